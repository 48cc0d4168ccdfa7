# Moves on stale reports, and the tail of a sale's start

Date: 2027-01-09. Area: replication and placement. Status: current.

Only servers with a new report receive load, and what is left of the tail of a sale.

## A low first second

**Problem.** With seed 5, the first second of a contended overload committed 3,842 transactions, and each later one about 9,000.
Each row has the first second of seeds 1 to 16, at 15,000 offered.

| Build | Worst | Median | Seeds below 4,250 |
|---|--:|--:|--:|
| Before | 3,098 | 6,960 | 2 |
| Without 8cc4c389, which was the suspect | 3,414 | 6,760 | 1 |
| Balancing paused (seeds 1 to 12) | 6,721 | 8,090 | 0 |
| **Only servers with a report from the overload are targets** | 6,072 | 7,460 | 0 |

The coverage marks of each 50 ms showed handovers in every gap. The first server to report the load step looked like a hot spot, because the others
were too busy to answer within 25 ms and counted as idle. It gave up 16 partitions, and the next decision moved others back. A handover restarts the attempts
that queue at its partition, so each wave cost about 100 ms of commits. A decision now ignores servers that have not answered, and tests the median again with the new reports.

## Late refusals behind locks

A sample of the completion rate ended once as much had completed as was in flight. Behind locks that took up to a second, and an overload takes two samples.
Each row has eight seeds of `triple_load_of_contended_transactions_is_refused_within_half_a_second`, with the limit in every controller.

| Longest sample of a backlog | Highest median latency of any 200 ms, ms | Commits |
|---|---|---|
| None | 695 to 2,330 | 7,820 to 10,660 |
| **300 ms** | 311 to 573 | 8,110 to 9,560 |
| 225 ms | 266 to 559 | 7,870 to 9,730 |

At 1,500 offered a second, which is just above the capacity, as many commit, but 600 to 1,000 are refused instead of 110 to 220.
With the limit in every controller, an overloaded disk caused 1,778 timeouts, and the test of an overloaded network failed. So only the window of `Prepare`s has it.
Limiting a shed request to two retries did not help, here or on real servers.

## Real servers

All runs had a 32-core machine, disk durability and no profile-guided build. Each row is **one run** of `bench sale-start --duration 4 --stock-rows 100000 --shoppers 100000`, with the
first change above. The production mix saturated one server at about 78,000 tx/s. One server carried all 231,000 of the flash mix, so that rate is no longer 1.5 times its capacity.

| Mix, rate, variant | Change | First copy starts, s | Checkout p99 below 30 ms after, s | Later p99, ms | Failed |
|---|---|--:|--:|---|---|
| Flash, 231,000, `backups` | | none | 0.2 | 5 to 10 | none |
| Flash, 231,000, `no-copy` | | 0.26 | 0.3 | 4 to 10 | none |
| Production, 111,000, `backups` | | 1.39 | 2.8 | 8 to 24 | none |
| Production, 111,000, `no-copy` | | 0.28 | 2.9 | 10 to 18 | none |
| Production, 111,000, one partition on each server beforehand | | | 0 | 7 to 13; after 2 s, 10 to 67 | none |
| Production, 117,000, `backups` | A, B | 0.42 | 2.0 | 13 to 62 | none |
| | A, B, C | 0.38 | 1.6 | 9 to 31 | none |
| Production, 117,000, `no-copy` | A, B | 0.30 | 2.8 | 14 to 70 | **0.74%** |
| | A, B, C | 0.29 | 3.4 | 13 to 19 | 7 requests |

- **A, kept.** Handovers had spread the sale over five of six servers, so the one with two partitions was not 1.4 times as busy as the median. It needed 98% of the smoothed busy
  fraction, which takes a second after a step. A worker now reports 100% after 300 ms without idle time.
- **B, not kept.** A backlogged source sends 64 chunks in a turn instead of 16. A copy of 50 MB still took 1.0 s, against about 1.1.
- **C, not kept.** Other sources send 8 chunks instead of 2, and the window starts from 400 kB. A move of 500 MB took 2.5 s instead of 3.3, and the p99 reached 12 ms.

**Placement cannot bring the production mix back within the bound.** The load does end with one partition on each server. But even a cluster that starts so has six cores
at 97 to 99%, and its p99 rises once carts expire.

**Open.** With `no-copy`, the p99 rose by 0.9 s each second until the refusals at 2 s, while the median fell. So one queue was hardly served. `bench overload` at 450,000 offered and 310,000 committed has
the same slope. The untested guess is a worker whose turns are filled by replication and the `Prepare`s of other homes: its budget for a turn follows its own falling completion rate,
whereas its capacity remembers the earlier rate, so it sees no overload.

With memory durability, 500 MB moved in 0.77 s, so the target's image writes take most of the 3.3 s. With 64 unsynced parts instead of 16,
`fetched_image_survives_a_power_cut_before_its_last_chunks_are_written` failed its check that image chunks have been written. That variant was dropped without a measurement.

**Failover.** Five runs of `bench failover --workers 2 --mix production --rate 64000 --fault kill --duration 6` failed no request, and had no backlog after 0.3 to 0.5 s. Their `recovery_ms` was 300, 400, 400, 700
and 1,700. In the last two, single later intervals of 100 ms had a p99 of 16 ms beside others of 6 to 11, which restarts that clock. Nothing was seen to outlast the fault. One pause took 800 ms.

**The benchmark's own time.** One thread hashed 320 million keys to fill a partition of 500 MB, which took about 10 s. All cores do that now. `migration` takes 11 s and `sale-start` 9 to 16 s.
Earlier runs of 60 to 120 s were not reproduced.
