# `status` and the dashboard misled beside fences, standbys and low rates

Date: 2027-01-10. Area: operation. Rule: none. Status: current.

A model tester read the dashboard in Chromium through ordinary events, and found these wrong or missing figures.

| Seen | Cause | Fix |
|---|---|---|
| A fenced cluster with two stopped servers lost its role, and was told to repeat an interrupted command | A partition without a report counted as unfenced. The cause of a blocked repair also replaced the role, because both use one field of the report | Only a partition that is known to serve contradicts a fence. The planner keeps the role beside that cause, and the page keeps the last role while no partition answers |
| 5 transactions a second showed as 0 on 12 servers | Each worker's rate was truncated before the sum | The status has an exact total. Rounding each server's sum would still show 0, and making that field a float would break typed readers |
| A put with an unscoped key counted as a checkout | The kind was "has a participant" | The partition of the key does not count |
| A standby without its process showed "no faults" | Only a metric had the lag | The status inspects one partition, which knows the cut of all. Reporting the lag through the planner would have changed every partition's report each second. Permitting `Inspect` to the capability `status` broke `import`, which tests for the admin token with it, so the status has its own request |
| A dead server was out of sight under "healthy" | The list scrolled, and a repaired cluster has no problem | The list does not scroll, and the header counts such servers |
| The first visit looked like an outage | A 401 was rendered like any failure | It asks for a token, and has a link to sign out |

**Tests.** `status_keeps_the_fence_beside_stopped_servers`, `status_warns_of_a_standby_whose_process_has_stopped`, `low_rate_of_many_workers_is_not_rounded_down`,
`write_of_one_partition_with_an_unscoped_key_is_no_checkout`, and the tests of `http::dashboard` in the browser.
