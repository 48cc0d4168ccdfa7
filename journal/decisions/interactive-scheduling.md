# Scheduling interactive retries

Date: 2027-01-06. Area: transactions. Status: current.

One scheduler grants a retry all of its rows or none. Queues per row had saturated at 2,700 checkouts a second.

## Problem

Interactive checkouts of 2 among 50 rows saturated near 2,700 a second with disk durability, and fell to 1,400 to
2,200 when 5,000 were offered. A row serves one holder for three synced rounds and a round trip to the client, 3.5 to
4.5 ms. If all 50 rows were always in use, that would allow 5,500 to 7,000 a second. So more than half of the rows were
idle: reserved by a transaction that was queueing for its other row. That is a property of oldest-first queues per row,
and no tuning of them removes it.

## Options

| Option | Result |
|---|---|
| Answer the next `Reserve` before the entry that applies the previous intent is replicated | Not built. A version is a log index, and a failover can give that index to another write of the row, so validation could pass on a wrong value. It would save one round of three |
| Try-locks in each partition, released if the other row is taken | Not built. When three quarters of the rows are busy a handoff needs about four tries, each a round trip during which the row idles |
| **One scheduler that grants all rows or none** | Below |
| Fetch the first attempt's rows one partition at a time, so that it takes no read intents | 4,970 to 5,610 a second in the simulator, on top of the scheduler. Rejected: a transaction that only reads would then need a validation, which fails on rows that one-shot checkouts keep changing |

Reservations are policy, so the scheduler needs no log, no recovery and no agreement with the lock tables. Its two extra
round trips cost the rows nothing, because the client returns its grant when it *sends* the commit: the successor's
`Reserve` is queued at the row while the predecessor is still replicating.

Two rules had to change with it, and were not measured separately. The successor is often older than the holder, so a
queued reservation wounds or preempts only a holder that is 30 ms old. And a first attempt's version check fails at
once on a row that is merely reserved, because a row now has at most one queued reservation.

Aging by time was considered against starvation, and dropped: above the ceiling every waiter is old, and the order
would be oldest-first again exactly when efficiency matters. Only the single oldest waiter keeps its rows.

## Results

The simulator, with the setup of [hot-rows.md](hot-rows.md). Cells are p99 in ms / attempts at p99.9.

| | 2,000/s | 3,500/s | 5,000/s |
|---|---|---|---|
| Reservations alone (an earlier commit) | 25 / 3 | 623 / 3 | 1,424 / 3 |
| With the scheduler | 22 / 2 | 43 / 2 | 143 / 2 |

Offered 10,000 a second for 9 s, it commits 4,465 to 4,743 in every second, also after the backlog has reached the
timeout.

Real processes: `stampede bench hot-rows --style interactive --rate 25000 --duration 3 --shoppers 100000`, three
one-worker servers with disk durability, on 8 virtual cores. Every audit passed.

| Version | Machine | Checkouts/s | p99 | p99.9 | Attempts at p99.9 |
|---|---|---|---|---|---|
| Before | shared | 2,166; the rest time out | 2,769 | 2,785 | 2 |
| After | idle | 4,933 | 38 | 48 | 2 |
| After, `--cores-per-server 2 --send-interval-us 100` | idle | 4,935 | 22 | 28 | 2 |
| After, three runs | shared | 4,931 to 4,950 | 28, 81, 99 | 39, 106, 133 | 2 |
| After, while a plain write took 2.4 ms | shared | 4,075 | 1,458 | 1,516 | 2 |
| After, those two flags, while a plain write took 4.8 ms | shared | 3,223 | 2,556 | 2,621 | 3 |
| After, 7,000 and 10,000 offered, while a plain write took 2.1 and 2.5 ms | shared | 5,024 and 2,839 | 1,548 and 2,802 | 1,589 and 2,851 | 2 and 3 |

The ceiling is still inversely proportional to the latency of a synced round. 5,000 a second needs a plain write to
take less than about 2 ms. With few conflicts, a retry pays one more round trip.

## Slow rounds

The lease of 200 ms and the grace periods ran from the grant, but its answer is held until the predecessor's write is
replicated, the slowest partition answers up to three rounds after the first, and the home needs its reservation for one
more. With syncs of 100 ms most reservations ended before they were used, and each loser made the queue longer.

| Option | |
|---|---|
| Start the lease when the answer leaves | Covers one of the four rounds. Not built |
| The client renews it | Needs a message, and does not help with the grace periods. Not built |
| Scale by the mean vote latency, like the commit timeouts | It averages 64 votes, which is minutes at these rates, and one partition has none. Not built |
| **Extend by the highest recent latency of a round** | The timer of the reservations observes it, so the path of other transactions is unchanged |

The simulator, with syncs of 0 to 200 ms, four seeds of 20 s and the timeout of 5 s. Cells are failed of all checkouts, and
the median latency of the others.

| Rows, rows per checkout, checkouts/s | Before | After |
|---|--:|--:|
| 1, 1, 2 | 38 of 164, 0.54 s | 0, 0.52 s |
| 2, 2, 1 | 32 of 84, 0.81 s | 3, 0.80 s |
| 2, 2, 1.5 | 79 of 123, 0.90 s | 6, 2.08 s |
| 10, 2, 4 | 64 of 322, 1.38 s | 0, 1.00 s |
| 50, 2, 20 | 370 of 1,643, 1.29 s | 0, 1.04 s |
| 50, 2, 30 | 1,398 of 2,459, 2.26 s | 22, 1.70 s |

A worker that has had no reservation behind an uncommitted entry has no sample, so some still expire early: 60 instead
of 3,894 in the fifth row. The cost is that a frozen client delays writers longer while rounds are slow.

With fast syncs no change was visible in the noise of a busy machine. Three alternating runs of 5 s at 4,000 checkouts a
second had a p99 of 208, 37 and 62 ms before, and 47, 104 and 76 ms after, with at most 3 attempts.

## A shorter cycle

At 5,000 checkouts a second, the p99 had risen from 18 to 22 ms in version 0.1.0 to 28 to 29. No single cause was isolated. With the log in
memory-backed files the two versions had medians of 2.3 and 2.8 ms, one noisy run each, against 7 and 10 ms on a disk. So the likely cause is a
[slightly longer sync](disk-path-cost.md#choices). Each row was in use about 70% of the time, where a queue multiplies any delay.

Most first attempts failed, and a row's cycle was three rounds. The simulator, 1.5 s, one seed. Cells are p50 / p99 in ms, and each
row includes the bold ones above it.

| Version | 2,000/s | 3,500/s | 5,000/s |
|---|---|---|---|
| Before | 9.2 / 21 | 16 / 42 | 38 / 201 |
| **Reserve at the first read** | 5.7 / 17 | 9.5 / 31 | 20 / 90 |
| **Return reserved rows without a round** (R21) | 4.8 / 13 | 7.2 / 21 | 12 / 42 |
| Return the scheduler's grant after the commit instead of with it. Rejected | 5.5 / 88 | 10 / 42 | 33 / 188 |

- **The client predicts the conflict.** It remembers a row that it has reserved and written, for 256 times the latency of a reservation.
  It does not if the transaction only read the row, or read its rows in several calls: such a reservation would delay others for nothing.
  Thousands of clients that each rarely touch a row learn nothing, and still need two attempts.
- **Only reads of up to 8 rows reserve at once.** The first version had no such limit. A reservation passes the backlog, so under overload
  interactive baskets held the hot rows back to back, and real servers fell from 10,000 baskets a second to 1,000.
- **The third round** was kept above because a failover can reuse the index of the entry that applies an intent. The row now takes the index of the
  intent itself, which was committed before the vote.

Real processes on an idle 32-core machine, `stampede bench hot-rows --style interactive --rate 25000 --duration 4 --shoppers 100000`, alternating:

| | Checkout p50, ms | p99, ms |
|---|---|---|
| 9a75d6c (0.1.0) | 9.0, 8.3, 8.6 | 25.0, 22.3, 25.0 |
| c31233b | 4.9, 4.9, 4.5 | 15.5, 15.2, 13.9 |

The goal of 10 ms is missed. A sync takes 0.4 ms there, and a cycle still has two synced rounds and five hops. Letting the client send the
`Prepare`s of a reserved commit would save one hop, and was not built.

With syncs of 100 ms, two timeouts added work. A home restarted an attempt after one late vote if the *transaction* was a second old. And an intent counted as
stalled while its inquiry, or its decision, was only replicating. Fixing those alone still left 2 failures in 400 checkouts. With the shorter cycle the
slowest takes 2.8 s of its 5, and 17 of 17 seeds pass.
