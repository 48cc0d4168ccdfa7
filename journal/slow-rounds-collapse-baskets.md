# Slow rounds collapsed contended baskets

**Found by** a benchmark on a busy machine: with rounds of 6 to 14 ms, baskets fell to [a twentieth](contention-collapse.md#slow-rounds-still-collapse-them) of their goodput.

**Reproduction.** The stability experiment with syncs of up to 12 ms, 2 to 60 rows, half of them reads, and 2% interactive. It committed about 330 of
1,000 offered a second, and 370 of 4,500, with or without interactive checkouts and with almost no wounds.

**Cause.** Within one period, the adds of a hot row precede its readers. The period follows the lifetime of intents, but was capped at 32 ms. With slow
rounds, one alternation of adds and reads takes longer than that, so each period started later than the last. The window of `Prepare`s then
admitted only as many transactions into a period as had ended in 32 ms, so the groups stayed small.

**Fix.** The cap is 512 ms.

| Simulator, one run of 6 s each, commits a second in each half second after the first 1.5 s | 32 ms | 128 ms | 512 ms |
|---|---|---|---|
| 1,000 offered | 290 to 340 | all, p50 392 ms | all, p50 94 ms |
| 4,500 offered | 310 to 422 | 742 to 3,492 | 1,322 to 3,962 |
| 700 offered, 20% interactive | 156 to 260 | | 112 to 904 |
| 2,000 offered, 1 to 10 rows, 5% interactive, syncs of up to 24 ms | 1,066 to 1,422 | | 1,472 to 2,300 |

Four real servers on a busy machine, one run each, in which the generator lagged. Every audit passed.
`stampede bench baskets --servers 4 --workers 1 --partitions 128 --stock-rows 20000 --shoppers 20000 --duration 9 --server-arg=--min-turn-us=3000`:

| Commits a second, and failures | c14ded4 | 4a3a17f |
|---|---|---|
| 2 to 60 rows, 600 offered, a failover | 150, 68% | 628, none |
| 20 rows, 2,000 offered | 98, 95% | 1,138, 38% |
| 2 to 200 rows, 2,000 offered | 114, 93% | 269, 87% |

**Test.** `contended_baskets_keep_their_goodput_when_rounds_are_slow`.

**Cost.** While intents last over 16 ms on average, a reader of a contended row can wait for up to 512 ms of later adds, instead of 32.

**Without a clear gain:** a minimum window of 4,096 `Prepare`s, and a period of four lifetimes.

## The backlog drained slowly

After that fix, baskets on a network of 3 ms needed two seconds to recover from a slow server, and goodput still fell above the capacity. Simulated traces showed five causes.

| Cause | Fix |
|---|---|
| A deferred task got the rank of its start. Readers filled the window, and each one that ended made room for a writer of the same period, which wounded the others | Deferred tasks keep the rank of their arrival and start in that order, with a period that has already ended |
| The job of a redirected or expired task stayed queued, and started the next task in its slot out of turn | A task's end removes its job |
| Reservations at the first read are never deferred, so they took the hot rows at the offered rate | A client makes none for a second after a report of overload |
| The period followed the lifetime of intents, which includes a wait of about one period. A long period sustained itself | It is limited by the latency of votes that did not wait |
| The stalling server kept its primaries | It is [demoted](slow-peers.md#stalls) |

Commits a second in the simulator, with round trips of 8 ms and half of the baskets reads. Each is the mean of 10 s of one run. The last column has only the first three fixes.

| Rows, interactive share of the checkouts | Offered | Before | After |
|---|--:|--:|--:|
| 2 to 200, 2% | 600 | 570 | 610 |
| | 2,000 | 1,110 | 1,610 |
| 2 to 60, 2% | 1,200 | 850 | 1,190 |
| | 4,000 | 1,280 | 2,820 |
| 2 to 60, none | 4,000 | 2,090 | 4,260 |
| 2 to 60, 20% | 1,200 | 170 | 880 |
| 2 to 10, 2% | 8,000 | 2,050 | 5,590 |

**Tests.** `baskets_on_a_slow_network_recover_from_a_slow_server_within_a_second` and `goodput_above_the_capacity_holds_when_rounds_are_slow`.

**Cost.** A multi-partition transaction whose home has no backlog, or a reservation, now waits on a contended row for the older backlog of other homes. Commits
come in larger groups, so single seconds differ by a factor of five.

**Failed attempts.** Starting writers and readers in alternate halves of a period left the cluster idle, and the backlog never ended. With the client's priority as the rank, a home
with redirected requests ran alone while all others waited. A fixed period of 512 ms brought the wounds back when the queue was short.

## What remains

- The run in which commits took 3.4 s to settle after a kill was not reproduced.
- **A cutover under contended overload lowers the goodput for about 600 ms.** `goodput_of_contended_transactions_does_not_fall_under_overload` failed for one of 23 seed offsets.
  There the planner moved one primary for its load, and the commits per 200 ms fell from 1,524 to 810, 323 and 498 before they recovered. The run had 356 vote timeouts, and
  an earlier failing run 716. The likely cause, not confirmed, is that homes learn of `Prepare`s lost at the former primary only by that timeout, which is 480 ms under load.

## Dips during a long overload

**Open.** A model's sweep of the scenarios found another failing offset, and ran that load for 8 s instead of 3.4: 15,000 baskets of 20 rows a second, about twice the capacity. In six of seven seeds,
one second had 365 to 1,987 commits. Each dip that ended within its run took about a second. `goodput_of_contended_transactions_is_level_during_a_long_overload` is the expected failure. All figures are simulated.

**Cause.** The backlogs of the homes drift apart by a period or more, so one home runs alone while the windows of the others are full of younger attempts. Those prepare each revoked intent again at once, and the
next older transaction wounds it again. In 100 ms of a dip, 57 commits came with 10,817 wounds, and the workers were 76 to 98% busy. Moves for load add to it, although all servers are saturated.

| Attempt, none kept | Seeds | Commits a second in the last 4 s | Worst second |
|---|--:|--:|--:|
| Unchanged | 7 | 4,560 | 365 |
| After 16 to 19 revocations, an attempt restarts and prepares only the participant at which it has queued longest | 7 | 5,700 | 2,115 |
| The same after 8 or 9 | 7 | 5,650 | 212 |
| The same after 4 | 7 | 5,090 | 1,216 |
| The same after 2 | 7 | 4,740 | 2,100 |
| Balancing paused | 4 | 5,910 | 1,075 |

None removes the dips, and the restart would change every contended workload.
