# Scenarios that fail under other seeds

A model swept the scenarios with `STAMPEDE_SEED_OFFSET`. That found a [split vote](slow-peers.md#two-candidates-voted-for-each-other) and a
[slow backlog](slow-rounds-collapse-baskets.md#the-backlog-drained-slowly), which are fixed. These failures remain, and no bound was changed. The first five scenarios
ran at offsets 1 to 30; the whole suite did not.

| Scenario | Offsets | Result | What the trace shows |
|---|---|---|---|
| `commits_resume_in_time_after_a_failure_beside_a_newly_slow_server` | 19, and also 47 and 57 | 1.00 to 1.16 s | The gap starts 95 to 451 ms before the crash, because the slow server is still the probe's home or participant. Those probes commit at most 0.91 s after the crash |
| `home_leaves_a_deposed_primary_for_replicas_that_it_does_not_watch` | 15, 17, 20, 23, 25 | 501 to 532 ms, against 500 | At 23, a participant that had not monitored the home answers a relayed `Prepare` over the failed link. The lost vote costs 180 ms. Bypassing the sender of every relayed message was not tried, because each cutover relays too |
| `busy_worker_allows_for_the_network_delay_in_its_limit` | 2 | A gain of 1%, against 10% | The clients send only 85% of the offered load, so their request windows appear to bind before the server's limit |
| `goodput_holds_after_a_sudden_load_of_ten_times_the_network_capacity` | 1 | 83% of the capacity, against 85% | The first burst delays pongs by over 600 ms, which causes ten failovers. Goodput is level from 3.5 s on. Whether the failovers lower that level is not known |
| `reads_among_equal_additions_are_linearizable_and_delay_none` | 14 | 18.75 ms, against 18 | Not traced. The history is linearizable |
| `overload_with_a_migration_causes_refusals_but_no_election` | 9 | Refusals at 80% of the assumed capacity | Direct attempts are declined at the start, and without them the cluster commits about 1,120 of 1,200 a second |

## Failovers on a degraded cluster

The longest gap of a probe around one power loss, in ten seeds. It can start before the failure. The last three are expected failures in `slow_member.rs`.

| Beside | Gap |
|---|---|
| 20% packet loss at one server, retransmitted after 20 ms | 0.30 to 0.74 s |
| The same after 200 ms, which equals the failure timeout | 1.5 s or more |
| 180 ms of jitter at one server | 0.96 to 1.36 s |
| Over three times the capacity | 0.99 to 1.59 s |

The scenario models packet loss as delays on the links between servers.
