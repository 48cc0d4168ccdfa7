# A server with a slow inbound link kept its primaries (partly fixed)

[Liveness](../../decisions/liveness.md) has replaced the rules below, and both expected failures now pass.

**Found by** a model tester of the operator's tools. With the packets to one of three servers limited to 1 Mbit/s, its partitions committed nothing for up to 11.8 s of 12 (P4).

**Cause.** Any pong counted as a sign of life, however old its ping was. A queue of seconds delivers a stream of old pongs, and the next one ended each suspicion.
An election needs both backups to suspect the primary at once, which they rarely did.

**Fix.** A round trip 600 ms above the shortest one is a suspicion too, unless the worker itself stalled. A suspicion for late pongs ends only with the pong of a later ping, so it lasts
one round trip, and a server that a quorum needs still returns. Both rules apply only while another peer has had no pong 30 ms late for 2 s.

| Version | Longest gap on real processes at 1 Mbit/s, six runs | Failovers in 12 simulations of ten times the network's capacity |
|---|---|---|
| Before | 6.2 to 11.9 s | 29 |
| Old pongs end no suspicion | 0.5 to 3.6 s | 29 |
| **And a late pong starts one** | 0.5 to 1.1 s | 29 |

With a queue of 60 KB, four runs had 0.7 to 1.3 s. All processes were debug builds, on 32 cores with a load average above 100.

**Tests.** `commits_continue_beside_a_server_with_slow_inbound_links`, whose two cases paused for 4.8 and 1.6 s before,
`suspicion_for_a_late_pong_lasts_until_a_later_ping_is_answered` and `late_pong_causes_no_suspicion_after_a_shared_delay_or_a_stall`.

**Cost.** A server with late pongs stays suspected for up to one round trip longer.

**Regression.** A model tester raised the round trip between two sites to 700 ms and killed a primary. The suspicion recurred after every recovery, so a quorum that needed the distant server paused for
41 to 48 s of 50, and was never repaired. Such a suspicion now recurs only once the delay has grown by the failure timeout (`constant_delay_causes_only_one_suspicion_for_a_late_pong`, which failed before).
In three runs each, the tester's script then paused for 5.9 to 6.5 s in all, as it did before the first fix, and the longest gap at 1 Mbit/s was 1.3 to 1.5 s.

## Failed attempts

| The rules apply | Result |
|---|---|
| Whenever the worker itself does not look slow | An overload soon leaves a queue at one server only. Its failovers rose from 29 to 134, or to 96 with the first rule alone |
| While another peer has had no pong 100 or 200 ms late | Still 29 failovers, but little gain at 10 Mbit/s: 1.2 to 3.1 s in eight runs, against 1.7 to 4.3 s in four |

## What remains

- If the healthy servers' pongs are 30 ms late too, nothing has changed: `commits_continue_beside_slow_inbound_links_while_all_pongs_are_late`, an expected failure, pauses for 3.8 s.
- At 10 Mbit/s with rows of 6 KB, real processes paused for 2.7 to 6.9 s in four runs. Late pongs among the healthy servers probably explain a part of that. It was not traced.
- The round trip must first reach 600 ms. `commits_continue_beside_slow_inbound_links_with_equal_queues`, an expected failure, pauses for 1.12 s with a third of the seeds. It was not traced.
- Demotion is unchanged, and often misses such a server. The probable cause is that pings from before the end of a suspicion give no sample.
