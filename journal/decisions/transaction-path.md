# The transaction path, rebuilt

Date: 2027-01-08. Area: transactions. Status: current.

One execution, typed records and one lock manager per worker: a checkout went from 72,700 to 50,800 instructions.

## Problem

At `9a75d6c` a checkout took 72,700 instructions and 2,973 log bytes over its three copies. Its profile showed six
executions for three partitions, ten record writes with undo, and 7,500 instructions of prefetching for the
per-partition maps of tasks, intents and locks. Three faults shared the same code: a scan of all locks for each range,
a pass over all waiters for each release, and a restart of the whole attempt for each wound.

Counts are from `bench/count-instructions` (callgrind, 585 partitions, disk records, all copies).

## Steps

| Step | Checkout | Cart | Read | Mix | Log bytes, checkout and mix |
|---|--:|--:|--:|--:|--:|
| `9a75d6c`, with about 700 of the client's instructions | 72,722 | 13,916 | 5,650 | 22,734 | 2,973; 927 |
| One execution, typed records, commit by reference, deltas, one engine per worker | 54,723 | 13,561 | 4,693 | 19,113 | 1,543; 630 |
| Fixed-width commit messages, varints by words, one-byte additions, estimators in microseconds | 50,813 | 13,584 | 4,653 | 18,343 | 1,549; 631 |
| The split replica and shared rounds, which have their own entry | 44,656 | 11,339 | 4,055 | 15,746 | 1,575; 641 |

The second and third rows landed together as `e7e7def` and `537c27b`, and were counted in a prototype. The parts of
each row were not counted one by one.

## The wrong guess: that instructions are the cost

The second and third steps removed 30% of a checkout's instructions, but only 8% of its time in `core_cost` (22.6 to
20.9 us, both builds at once on one CPU of a busy machine, one run). For the mix, six such pairs gave 0 to 7%, and three
pairs on separate CPUs gave medians of 5.3 and 4.4 us. The processor completes about one instruction per cycle here,
because it waits for memory. With 21 partitions in place of 585 the time hardly changed, so the rows and buffers matter
as much as the partitions.

Our estimates of instructions were also half of the truth. We expected 27,000 for the design. A store lookup is 70 and
not 30, a lock and its release 700, and a prefetch 60 for each level. No function has more than 11%.

Two stalls were found by address: a `clone` of a response enum, whose overlapping loads waited for earlier stores that
had missed the cache, and a slab lookup inside a prefetch pass, which reads the item's tag and so takes the miss itself.
`Pool` replaced the slab for that reason, and a follower no longer touches its primary's service. Together they took
the mix from 4.8 to 5.1 us down to 4.0 to 4.3 us in four runs, but the unchanged client code in the same runs got faster by as much.
So that gain is not established.

## Whole servers

`9a75d6c` against `f0b838c`, in three alternating runs of 4 s each, with `--servers 4 --workers 5 --send-interval-us 1000`. The builds differ
by more than this entry's changes. Latency is the checkout p99, and CPU is the servers' time per transaction.

| Load | Offered, tx/s | `9a75d6c` | `f0b838c` |
|---|--:|---|---|
| `flash-sale`, memory durability | 1,500,000 | 5.3 to 5.4 ms; 11.3 to 11.5 us of CPU | 5.2 to 5.3 ms; 10.4 to 10.6 us of CPU |
| The same | 2,000,000 | 182 to 198 ms; 1.79 to 1.84 million committed | 6.3 to 7.1 ms; 2.0 million committed |
| `hot-rows`, disk durability | 1,000,000 | 12.5 to 15.6 ms | 11.8 to 12.0 ms |
| One row | 600,000 | 7.6 to 72 ms | 6.7 to 7.1 ms |
| Six rows per checkout, Zipf | 150,000 | 7.8 to 8.4 ms | 7.6 to 8.0 ms |
| Interactive, on the default cluster | 25,000 | 18 to 33 ms | 21 to 37 ms |

`9a75d6c` against `690314c`, on three servers of two workers with disk durability, in runs of 6 s:

| Offered, tx/s | Measure | `9a75d6c` | `690314c` |
|--:|---|---|---|
| 400,000 | CPU per transaction, us | 13.5 to 13.9 | 11.7 to 12.8 |
| 700,000 | Committed, tx/s | 496,000 to 563,000 | 553,000 to 641,000 |

`9a75d6c`, which is version 0.1.0, also alternated with `8736e2e` in [three rounds](../measurements/figures.md#the-earlier-runs-of-8736e2e).
Every audit passed.

| Load | Seconds | Offered, tx/s | `9a75d6c`: p99, ms | CPU, us | `8736e2e`: p99, ms | CPU, us |
|---|--:|--:|---|---|---|---|
| `flash-sale`, memory durability | 60 | 1,700,000 | 8.3 | 10.8 | | |
| | 60 | 1,850,000 | | | 455, 6.3, 324 | 10.0, 9.5, 9.8 |
| | 60 | 2,000,000 | 236, 245 | 11.4, 10.1 | | |
| `flash-sale`, disk durability, two workers | 20 | 500,000 | | | 7.7, 6.4, 6.8 | 9.6, 8.6, 9.1 |
| | 20 | 550,000 | 14.7, 29, 12.6 | 10.1, 10.1, 10.1 | | |
| TLS and idempotency keys | 15 | 400,000 | 9.3, 10.4, 9.6 | 19.7, 19.4, 20.3 | 7.2, 6.4, 6.6 | 16.6, 15.6, 15.5 |
| `hot-rows` | 5 | 800,000 | 18.2, 10.3, 12.0 | 20.6, 20.4, 20.6 | 10.6, 9.8, 10.2 | 18.4, 17.4, 17.9 |
| One row | 5 | 600,000 | 295, 13.2, 60 | 22.4, 22.5, 22.3 | 6.4, 7.7, 6.4 | 20.9, 20.7, 20.8 |
| Six rows per checkout, Zipf | 5 | 150,000 | 7.8, 7.7, 8.4 | 74, 74, 76 | 7.1, 6.9, 6.9 | 66, 66, 66 |
| Interactive | 5 | 25,000 | 22, 18, 18 | 92, 91, 90 | 29, 28, 29 | 76, 79, 79 |

| Longest commit gap, ms | `9a75d6c` | `8736e2e` |
|---|---|---|
| After a kill | 67, 71, 67 | 49, 46, 42 |
| After a pause | 246, 250, 250 | 229, 239, 228 |

- **The first two loads give no ratio of throughput.** By a bug in the script, both builds shared one rate, which rose after a run within the
  bound and fell after a miss. So they never ran at the same rate.
- **Failures.** `9a75d6c` failed 15.6% and 6.1% of the requests at 2,000,000 tx/s, and 2.2% and 0.33% in its first and last run on one row.
  `8736e2e` failed 0.44% and 0.25% in its two misses at 1,850,000.
- **Interactive checkouts got slower**, in the median too: 9.5 to 10.0 ms against 6.3 to 7.5. The cause was not isolated.

## Decisions

- **The old mutation is one kind of log record.** Its first byte never has three low bits set, so the typed records use
  those tags, and format 3 replays with no flag. Only its keyed intents and decisions are converted.
- **A resolved intent stays in its table until that is committed.** So the tables need no undo records, and an image can
  list them as of its start. They must come first: an entry that deletes a row through an unknown intent would leave an
  earlier after-image of that row in the image for good.
- **Large rows keep the old way.** A delta of 30 bytes on a row of 128 KiB would let a backup that catches up traverse a
  gigabyte in one turn, and an intent with after-images would let one small request hold 4,096 rows of 1 MiB twice.
- **The expiry index is derived**, so a commit by reference needs nothing but the intent. An expiry time is therefore
  fixed at the vote, which lies within the transaction.
- **Locks are found by the hash of their group**, and hold no copy of it. A collision only makes a transaction wait. More
  than 8 ranges of one group in a transaction, or 32 in the table, become one lock on the group.
- **A waiter is woken by one of its locks**, and then moves on to the next that blocks it. A release tests only the oldest
  waiters of each mode.
- **A wound revokes one intent.** This and the home's queue position did not end the collapse under contention by
  themselves: 53% of the reproduction's requests still failed, because waiting attempts kept sending notices.
- **A worker move is a handover.** Moving slots and locks between engines would save those clients one redirect.

## Tried and restored

The prototype dropped the `Replicating` notice, for which no gain was recorded. The scenario of a vote behind a slow
backup requires it, so it stays.

## Tried and rejected

Fat LTO with one codegen unit raised the instruction counts: a checkout from 45,082 to 45,703, and the mix from 15,820 to 16,422.

## Not done

A log per group of partitions, commit by votes, and `Prepare`s from the client were not built then. See
[direct attempts](direct-attempts.md) and [commit by votes](commit-by-votes.md).
