# Slow rounds collapsed contended baskets

**Found by** a benchmark on a busy machine: with rounds of 6 to 14 ms, baskets fell to [a twentieth](../../decisions/contention-collapse.md#slow-rounds-still-collapse-them) of their goodput.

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
| The stalling server kept its primaries | It is [demoted](../../decisions/slow-peers.md#stalls) |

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

**Found by** a model's sweep of the scenarios, which met another failing offset and ran that load for 8 s instead of 3.4: 15,000 baskets of 20 rows a second, about twice the capacity. In six of seven seeds,
one second had 365 to 1,987 commits. Each dip that ended within its run took about a second. The figures are simulated, apart from the last paragraph.

**The first guess was wounds.** The backlogs of the homes drift apart by a period or more, so one home runs alone while the windows of the others are full of younger attempts. Those prepare each revoked intent again at once, and the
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

**Cause.** A trace of each home's window showed dips with few wounds. The writers of one period do not wait for each other, nor do its readers. So votes outnumbered waits, and the window grew by a quarter in
each tick, to as many as 20,000 `Prepare`s at one home. Admission does not count deferred tasks, so nothing else bounded them. The backlog thus moved into the queues of saturated workers and into the lock tables.
There votes timed out and were repeated, by the thousand in 100 ms, and in one run partitions failed over.

**Fix.** While a worker is over 80% busy, and its unqueued votes take over 10 ms plus three round trips, it lowers a second limit by a quarter in each tick, as far as 512. That limit counts only tasks with a
contended participant, or other load could fill it and starve them.

**Test.** `goodput_of_contended_transactions_is_level_during_a_long_overload`, formerly an expected failure.

Commits a second, as the mean and the worst second of one run of 6 to 10 s. The first row has three runs of 8 s at 15,000 before, and four of 14 s at 18,000 with new seeds after.

| Rows, interactive share, round trip | Offered | Before | After |
|---|--:|--:|--:|
| 20, none, 0.2 ms | | 6,030; 167 | 8,440; 5,323 |
| 20, 2%, 0.2 ms | 15,000 | 6,090; 3,561 | 8,640; 7,063 |
| 2 to 200, none, 0.2 ms | 8,000 | 3,030; 1,662 | 5,400; 4,739 |
| 2 to 60, 2%, 3 ms | 8,000 | 4,990; 2,722 | 5,270; 3,044 |
| 2 to 10, none, 8 ms | 30,000 | 23,670; 3,794 | 23,390; 3,794 |
| 20, none, 8 ms | 15,000 | 3,890; 123 | 4,720; 123 |

At 3 and 8 ms the worst second is now the first, in which transactions create their rows and so take write locks.

**Cost.** On a busy worker whose votes are late for another reason, such as a slow disk or uncontended load, contended transactions get only 512 `Prepare`s at a time.

**Failed attempts.** Delaying the repeated `Prepare` of an intent that was revoked twice left a second of 3,922, and gained nothing on top of the fix. Shorter queues gave no clear gain either. A threshold of 20 or 40 ms
left seconds of 4,982 and 2,586. Without the allowance for round trips, 2 to 10 rows at 8 ms lost a fifth.

**What remains.** Refusals start only at 8,192 deferred tasks or near their timeout, which took about 5 s here. While the queues then shrink to 1,024, the homes' backlogs differ in age, and a second can be a third below the
mean. With 20 rows at 8 ms, the seconds after the first two range from 3,600 to 8,400.
The late refusals are the expected failure `overload_of_contended_transactions_is_refused_within_three_seconds`. Lower limits were not tried: the backlog beside a server that is slow for two seconds
is almost as old, and [must not be refused](../../decisions/contention-collapse.md#without-shedding).

The effect on real servers is unmeasured. On a machine with a load average above 100 the generator lagged, so one run of each build was void: 818 commits a second before and 513 after, with longest commit gaps of
2,390 and 361 ms. Both audits passed.
