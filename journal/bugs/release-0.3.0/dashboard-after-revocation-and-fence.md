# The dashboard kept a revoked token's data, and misled about roles and servers

**Found by** a model tester of the operator's tools, in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a token was revoked, the figures and row keys stayed, and the next principal on that tab saw them | A refused status only dimmed the page, and the list of slow requests was never emptied | A status of 401 or 403, or a new token, resets the page. A response to the previous token is discarded | `dashboard_is_cleared_when_its_token_is_revoked` |
| A fenced cluster or a standby opened as healthy, and then blamed "a partition that does not answer" | The page ignored `passive_role`, and its own probes were refused with `unavailable` | The header shows the role. In such a role the page sends no probes, and lists refusals as failures but not as a problem | `dashboard_shows_a_passive_role_instead_of_an_alarm` |
| After `drain --remove`, a tile opened the details of another server | A reused element kept its click handler | The id is an attribute of the tile, which one listener reads | `dashboard_tile_selects_its_server_after_a_removal` |
| "Balancing is paused" disappeared without a planner | Only the planner reports the setting | The page keeps the planner's last value. One that is opened during the outage has none | `dashboard_shows_paused_balancing_without_a_planner` |
| Charts drew a line across a suspension of the page | Only a late or failed request interrupted a line | So does a pause of the page's timers | `dashboard_draws_no_line_across_a_suspension` |
| The headline latency switched between reads and checkouts | It showed each second's slowest kind | It shows checkouts, else writes, else reads, by the last minute's kinds | `dashboard_headline_keeps_its_kind_of_request` |

The tests of the tile, the headline and the standby's label edit the status in the browser. The fence, the revocation and the outage are real.

**Cost.** The first probe waits for the first status.

## Causes in the servers

**The throughput after an outage.** Two runs reported 8,614 and 8,971 tx/s, while the busiest second had 1,214 commits. A change of state triggers an early report, which divided the burst of queued commits by
as little as 100 ms. The rate now covers about one report period. The tester's script then showed 870 tx/s. Test: `early_report_does_not_extrapolate_a_burst_of_commits`, which showed 5,000 tx/s for 500 commits before.
The planner's request rates keep the short window, because it must react to a sale at once. So do the failure rates, which an early report can still overstate.

**The probes.** Each open page added 16 reads a second to the load that it showed. A probe is now a `GetKeyHorizon` request, which a primary answers after the same round as a read, but which is no transaction.
Subtracting the probes in the page was rejected, because it knows neither the servers' windows nor the other pages. Test: `latency_probes_are_not_counted_as_load`, an expected failure before.

**The advice of `status`** also blamed "a partition that does not answer" for the requests that a standby or a fenced cluster refuses. It now lists no problem for those, which
`status_of_a_fenced_cluster_blames_no_partition_for_refusals` shows.
