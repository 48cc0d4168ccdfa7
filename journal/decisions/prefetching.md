# Prefetching, and the instruction count

Date: 2027-01-06. Area: CPU and network. Status: current.

Cache misses of a batch overlap: about 230 ns each become 7.

**Problem.** The `baseline` commit (6bfd6b0) sustained about 200,000 flash-sale transactions a second on
6 cores, at 21.6 us of server CPU each, against a goal of 4 us.

**First guess, wrong.** The rows: two dependent misses per lookup. But with 10,000 rows instead of a
million the cost fell only from 23.7 to 22.7 us. With 12 partitions as well it fell to 15.7 us. So the
misses were in the per-partition state, and more than half of the cost was not misses at all.

**The machines have no usable L3 cache.** A pointer chase on an 8-core AMD EPYC virtual machine:

| Working set | Dependent load | Prefetched 32 ahead |
|---|---|---|
| 256 KiB | 5 ns | 1 ns |
| 1 MiB | 11 to 17 ns | 2 ns |
| 4 MiB | 165 ns | 6 ns |
| 256 MiB | 224 to 237 ns | 6 to 7 ns |
| 1 GiB, huge pages / small pages | 305 / 435 ns | 7 / 15 ns |

A worker has about 600 replicas and visits each about once per millisecond, while rows and socket
buffers turn its 1 MiB of L2 over in half that time. Every structure that a message touches is
therefore a memory access: the replica, the primary's state, the coordinator, the log tail, the queues
of held outputs and undo records, the lock table, and the hash maps of tasks, intents and decisions.
The first touch of a page costs 0.6 to 3 s per GB, depending on whether the host has it.

**What was done.**

| Change | Effect, by itself where it was measured alone |
|---|---|
| Passes over a window of 48 messages, one per level of pointers; hash maps replaced by a prefetchable `SmallMap`; commit acknowledgements and decision deletions share the next round (1.8 to 1.4 rounds per transaction); timers cancelled when idle. Measured together | 21.6 to 15.5 us on real processes at 200,000 tx/s, with turns of at least 500 us |
| Direct codecs for mutations, appends and acknowledgements | 40,000 to 35,400 instructions per transaction |
| Handling replication messages in place; cheaper trimming | 35,400 to 34,200 instructions |
| Fat LTO with one codegen unit | 9.18 to 8.81 us and 8.22 to 8.10 us in two pairs of runs. Rejected: 3% for a much slower build |
| `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` | 23.7 to 21.8 us, one run each, within the noise. Most of the arena already had huge pages |

The `core_cost` example of `stampede-sim` runs the state machines without sockets or threads, so that
callgrind can count instructions. It showed the second surprise: with 3 partitions and everything in
the cache, a transaction still cost 6 us, spread over some 100 calls of `memcpy`, 13 store lookups and 7
messages, with no function above 8%.

**Considered and not built.** Sending rounds to one backup and batching the other's would save about
9% by instruction count and half of the replication packets, but a stall of that one backup would then
show in the latency, and stalls are what limits the throughput within the bound.

**Confirming reads through one backup** (commit 0d5860c, removed by the next). A read needs one backup's
answer, so its round went to one, with a deferred round to both as a hedge. The guess was 5%. It saved 3 of
1,005 network bytes per transaction and cost 0.8% more instructions: under load most reads share a round
with a write or a deferred commit, which goes to both anyway.

**Window size.** 18 workers at overload, three alternating runs, CPU us per transaction:

| Window, partitions per flush | Runs |
|---|---|
| 24, 24 | 14.2, 13.7, 14.4 |
| 48, 96 | 14.5, 13.8, 14.9 |
| 96, 256 | 15.2, 13.2, 15.3 |

The differences are small. Smaller won two of three, presumably because the L2 cache is shared with a
sibling thread, so the window is 32 and the flush threshold 24.

**The disk thread beside busy workers.** 3 servers of 3 workers on 3 cores each, 400,000 tx/s, checkout p99
in ms of three alternating runs: 18.9, 16.2 and 7.2 unchanged; 15.2, 7.8 and 7.5 with a `sched_yield` after each
turn; 37.6, 8.6 and 8.4 with the workers at nice 10. The evidence is weak, but a yield costs nothing
measurable, so a worker yields while the disk has a backlog.

**Profile-guided optimization** (`scripts/build-optimized`). 6 cores, 550,000 tx/s offered, two alternating runs:
the ordinary build saturated at 504,000 and 511,000 tx/s with 11.4 and 11.2 us each, and the optimized one
carried the load with 10.2 and 10.3 us. It is not the default build because it needs `llvm-profdata` and a
training run.

**The end of an ordered group.** Orders and the expiry index are appended to B+ trees, of which only the first
five lines of the root were prefetched. Following the last child level by level changed `core_cost` by less
than the noise between runs (7.6 to 8.2 us before and 6.6 to 8.5 us after, with idempotency keys). Relative to the
client's time in the same run, which tracks the machine's speed, it gained about 7% with keys and nothing
measurable without.

## A second pass: from 28,000 to 22,000 instructions

**Method.** Two builds of `core_cost` run at once on each of six CPUs and report their CPU time, so both see the same
noise. Run one after the other, the same build gave 4.8 to 7.9 us, and no change below 20% could be seen. Instructions
are callgrind's, per transaction, with 5,000 rows.

| Change, in order | Instructions | Time against the row before |
|---|--:|--:|
| One inbox for a turn's input, and no call of the coordinator after an acknowledgement | 28,200 | +1% |
| A window's buffers on the stack. The allocator took a fresh page for each | 27,300 | -4% |
| Backups apply 6 KiB at a time and skip overwritten writes; appends and acknowledgements at a fixed width | 24,700 | -4% |
| Appends and acknowledgements bypass the inbox; a hot partition sends two rounds per turn at most; a request is decoded once | 21,900 | -6% |

The inbox is for real servers, whose input comes in many small pieces, and `core_cost` has none of those. With early
forwarding it took 20 workers at 1.2 million tx/s from 15.4 to 14.7 us, in one pair of runs. The fixed width costs
70 network bytes per transaction.

**Failures.**

- *A rolling pipeline* in place of windows: each step started the next pass for 16 messages and handled the oldest two,
  so that loads would overlap with work. It was 6% slower, and real servers cost 8.6 to 9.2 us against 8.2 to 8.8. The
  profile showed why: the time is in the prefetch instructions themselves, which wait for a free fill buffer or a page walk.
- *Gathering the addresses* of a pass, and prefetching them in one tight loop so that page walks overlap: 0.4%.
- *Huge pages for rows* in the guest: 8.9 us against 8.6 to 9.2. The host seems to map small pages anyway.
- *A fixed-width header for commit messages*, with no flush after a routine append: 1%, for 35 more network bytes per
  transaction. That was enough to fail the simulator's overload scenario, whose capacity is in bytes.
- *Sending to the second backup only every 40 ms*, and *answering reads without a round* (unsafe, tried only as a bound):
  both within the noise of 10%. Not applying on backups at all, the bound for batching it, gave about 10%.
- *Waiting 25 or 50 ms for a round to share*, instead of 10: 1.40 rounds per transaction became 1.34 and 1.33.
- *Fat LTO*, again: 1%.

## A third pass: 4,096 partitions on three workers

**Problem.** At its most efficient point a server took 0.51 of Valkey Cluster's CPU time per transaction, and the target was
half. There each worker has 4,096 replicas, so nearly every message finds its partition out of the cache.

**Method.** `core_cost --partitions 4096 --rows 300000 --batch 130`, two or more builds at once on each of six CPUs. A repeated
comparison agrees within about 0.5%. The machine was busy with other work throughout, so only ratios mean anything. Samples of
`perf` were listed by instruction, which tells a stalled prefetch from a load that nothing prefetched.

| Change, each against the build before | Time |
|---|--:|
| Direct codecs for `Execute`, its response and four commit messages, with the same bytes. A window holds only those, and passes them by reference. 22,300 to 20,200 instructions | -5.6% |
| While a message is handled, the next partition's state is prefetched again. A window's state is three times the first-level cache | -2.1% |
| A routine append causes no flush; appends and acknowledgements have separate loops; a complete commit clears the undo records without reading them | -3.2% |
| A partition's header takes 7 cache lines instead of 10, and later 6; a store's takes 1; only the hot part of the locks in use is prefetched | -2.9% |
| An acknowledged round cancels its retransmission timer, which had fired ten times a second on every active partition | -0.8% |
| Each kind of message prefetches only the buffers that it writes | -1.5% |
| The headers of a batch are prefetched in one loop | -0.6% |
| A backup prefetches its entries when their batch becomes due, not when it applies them | -0.7% |
| A flush with nothing to send skips the send loop; no `enumerate` over operations, which was not inlined | -2.0% |
| The store's heap moves eight blocks per lock; a target hashes its key, not the copy | 0% |

The last row is for real servers, where deletions overflow the thread's cache. Two clusters that shared their CPUs differed by
-1.7, -3.5, -2.5, 0, +5.7 and -9.4%, and all but the third and fourth pair were saturated. That is weak evidence.

The rows multiply to -18%, but the first and the last build differ by 12.4%. Unrelated commits between them added work to each
round (2% in the one interval that was measured), and the generator in the same process came to use more of the cache.

Real servers, alternating, in us per transaction. Each run, or in the last series each round, followed a touch of 5 GB. On the busy machine no run of
either build was within the latency bound.

```sh
stampede bench flash-sale --durability memory --threads 2 --send-interval-us 1000 --server-arg=--min-turn-us=400 --rate 300000
```

| Series | Before (commit 2c419fe) | After | Mean |
|---|---|---|--:|
| 8 s, without the last row | 7.48, 7.11, 6.90 | 6.42, 6.32, 6.19 | -12% |
| 10 s | 7.13, 8.01, 7.26, 8.09 | 6.70, 7.08, 6.56, 6.87 | -11% |
| 8 s on a slower host, where all but one run shed requests | 10.64, 11.15, 10.24 | 9.39, 8.12, 8.72 | -18% |

In the last series, turns of 600 us gave 8.96, 7.83 and 7.20 us.

**Failures.**

| Attempt | Time | Why, as far as known |
|---|--:|---|
| A pool that lends the log tail and the queues of outputs and undo records to busy primaries | +2.3%, +1.3% | The guess was that a buffer just emptied is in the cache. It was written a round trip earlier, and is not |
| A shorter header for appends, which ended inside a `SmallVec` | +1.7% | Its length is its last field. That one load cost 3.4%, so the configurations became a `Vec` |
| The [standby backup](standby-backup.md) on a fast network | +12% | A quarter fewer frames, but its timers and bookkeeping load more state than the appends did |
| Fat LTO with one codegen unit | +0.3% | Before this pass it gained 3% together with an inlining threshold of 800 |
| Windows of 12, 20 or 64; round batches of 16 or 128; flushing after 48 acknowledgements | -0.4 to +1.8% | |
| Prefetching ahead in the flush loop | +0.3% | |
| Applying 2, 12 or 16 KB at a time | +0.7, +0.3, -1.0% | Not worth the memory |
| Deferring rounds by 30 ms | -1.0% | Too close to the 50 ms after which a `Commit` is repeated |
| Non-temporal prefetches of rows; of a backup's log | 0%; -0.9% | What the hint does differs between processors |
| Finding all addresses of a pass first, again, in two forms | +0.4, +1.1% | With small pages -1.1% and -0.1% |
| Boxing the overflow of a `SmallMap` | not alone | Under overload, each `is_empty` on a partition that had once overflowed was a miss |

**Not built.** Backups already cancel an intent or a decision that one batch both writes and deletes. Skipping the after-image when
a home or participant only tests its operations would save about 1% of the instructions.

**What is left** on a real server: the kernel 19%, `memcpy` 5%, and prefetch instructions that wait 15%, half of that for rows and their slots. No other
instruction has 1% of the samples.
