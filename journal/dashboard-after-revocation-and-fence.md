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

## Still open

These causes are in the servers. No fix was tried.

| Symptom | Cause | Expected-failure test |
|---|---|---|
| When an outage ends, the throughput is overstated: two runs reported 8,614 and 8,971 tx/s, while the busiest second had 1,214 commits | From reading: a change of state triggers an early report, and `WorkerMeter::take_sample` divides the burst of queued commits by as little as 100 ms | The script `throughput_is_overstated_after_outage` |
| Each open page adds 16 reads a second to the load that it shows | A probe is an ordinary read. The page cannot subtract its probes, because it knows neither the servers' windows nor the other pages | `latency_probes_are_not_counted_as_load` |
| `stampede status` blames a partition for the refusals of a fenced cluster or a standby | `check_failures` ignores `passive_role`. Once it does not, the filter in the page's `renderProblems` can go | `status_of_a_fenced_cluster_blames_no_partition_for_refusals` |

**The advice of `status`** also blamed "a partition that does not answer" for the requests that a standby or a fenced cluster refuses. It now lists no problem for those, which
`status_of_a_fenced_cluster_blames_no_partition_for_refusals` shows.
