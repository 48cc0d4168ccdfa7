# The cost of feeds and of reads at cuts

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

Append-only buffers for queued changes: the two feeds of a sale fell from 9,600 to 6,500 instructions per transaction.

## Problem

Under callgrind, the state machines of `production-sale` took 43,400 instructions per transaction with its two feeds, and 33,800 without
(`core_cost --disk --mix production --batch 75 --cart-ttl-ms 150`). That is 13,700 for each change, where copying it to three copies and one consumer needs about 1,000.
Each change was a store record, which three copies hashed, allocated, inserted, found again and deleted. The primary looked it up seven times, and decoded and encoded its transaction id twice.

## Options for the queue

| Option | Result |
|---|---|
| Append to store records of several changes | Each append copies the record, and saves it for undo. Not built |
| A new replicated structure | Needs its own image, digest, backup format and migration. Not built |
| **The same records, held in an append-only buffer** | Chosen. Images, digests and backups see ordinary records. A large change stays in the store, and [at first](templates-and-folding.md#changes) a long backlog did |

The log has a short record for an append, and one record for the deletion of a range. Doubling a buffer's capacity failed the test that deletions free memory, so it grows by an eighth.

## Results

These changes landed together, and were not measured alone: the buffers, ids that are copied instead of decoded, an index without allocations for a row with one or two changes,
and polls in an order that spreads each batch over all workers. Consecutive partitions belong to one worker, so each batch used to reach only one worker of each server.

| | Before (cb1fefd6) | After (bc25546a) |
|---|---|---|
| Instructions of the feeds per transaction | 9,600 | 6,500 |
| Their log bytes per transaction | 296 | 211 |
| `--workers 2 --clients 8 --rate 280000`, thousand committed per second | 254, 255, 224 | 233, 238, 255 |
| The same `--without stock-feed` | 275, 266, 263 | 262, 259, 280 |
| `--workers 2 --rate 100000`, checkout p99 in ms | 53.5, 18.0, 8.8 | 27.3, 11.8, 12.0 |

The counts after the change are from a later commit and 200,000 rows. The timed runs alternated, for 4 s each on a 32-core EPYC. **They show no gain**: the expected 4% is below their noise.

Reading pages is now the largest part, at 2,200 instructions per transaction. A subscription that pushes changes was not built. In this sale every partition has changes in every round,
so it would save few requests, and each smaller page would need its own acknowledgement in the log.

## Reads at cuts

A cart view takes 26,500 instructions, of which 2,200 were the `serde` encoding of its messages, and its rows were not prefetched. A read of one busy row sent its own partition two messages.
The two frequent messages now have fixed layouts, the window prefetches their rows, and a read of one partition answers its client directly. None of this was measured alone.

The empty round of each share (R2) is about a sixth of a view. A count of elections in the notices of a cut could replace it, for about 1% of the sale's instructions. That needs a new safety rule, and was not built.
