# The cost of expiry

Date: 2027-01-09. Area: CPU and network. Status: current.

Runs of packed keys halve the instructions of a write that expires. Batched removals save 42% of a renewal.

## Problem

In `production-sale`, a cart write with its expiry took 33,000 instructions over all copies, against about 11,500 without a lifetime.
Subtracting a callgrind profile of the mix `--without expiry` from one with it left 5,200 instructions per transaction:

| Part | Instructions |
|---|--:|
| The expiry index, on three copies | 3,800 |
| The sweep, the deletions, their entries and rounds, and the logged clock | 1,400 |

The index was one group of the row store, with a record for each row. That tree's nodes have their exact size, so each insertion and
removal allocated a record and rebuilt a node. We had suspected the sweep's entries and rounds first.

## Options

| Option | Result |
|---|---|
| A timing wheel that leaves the references of renewed or deleted rows in place | Not built: a row with a lifetime of a day that is renewed constantly would take unbounded memory, or need a compaction with a lookup for each reference |
| No index on backups | Not built: a new primary would read all rows before `on_expire` could return any stock |
| One record that expires a whole interval | Not built: a locked row outlives its time and backups know no locks, so the record would list exceptions. Deletions add only 2% to the log |
| A standard B-tree | Not built: its misses cannot be prefetched, and it would need its own incremental release and compaction |
| Sweeping less often | Not built: `on_expire` and a feed's `expire` would be later |
| **Sorted runs of packed keys** | Chosen |

A run holds about 1 KiB of index keys. The first and the last run are plain buffers, and the others are records of the same tree as before.
Rows with equal lifetimes append to one buffer and leave from the other, so the tree changes once for some 27 rows. Any other order, such as a
renewal or the load of an image, searches one run. The index stays exact, and no format changed.

## Results

The figures are the servers' time in `core_cost --disk --partitions 2048 --mix production --batch 75 --rows 200000 --cart-ttl-ms 800`, in us per
transaction. Both builds ran at once on each of four CPUs of a busy machine, so only the ratios count.

| Change | Before | After | Gain by itself |
|---|---|---|--:|
| Runs (`d636224c`) | 17.7, 16.3, 18.6, 17.8 | 15.7, 14.5, 17.0, 15.6 | 11% |
| The sweeps of one phase prefetch their index, rows and locks together (`2c093c5a`) | 15.8, 17.6, 15.7, 15.5 | 15.2, 17.1, 15.4, 15.0 | 3% |

The second build also had a cache of rollbacks, which was not committed, and a prefetch in the row history.

A cart write with its expiry now takes 17,400 instructions, and the mix 31,600 against 29,700 without expiry (`bench/count-instructions --mix production
--batch 75 --cart-ttl-ms 150`, with other changes of the same day). By time, expiry still adds 8% to the state machines with a lifetime of 2 s. The largest
part of the index's samples is now the removal of a renewed or deleted row, which takes three misses in turn. Overlapping them gained nothing measurable.

## Real servers

Two saturated clusters shared four CPUs of a busy machine, each with `production-sale --workers 1 --partitions 2048 --clients 4 --rate 75000 --duration 6` and
200,000 stock rows and shoppers. The figures are the servers' CPU us per transaction, and each column is one pair of runs.

| Build | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| `44a1bef5` | 22.0 | 23.7 | 28.6 | 21.9 |
| The same without these changes and those of [the write path](write-path.md) | 27.0 | 30.7 | 33.8 | 24.5 |
| `44a1bef5` | 25.1 | 23.3 | 23.8 | 26.5 |
| The same, `--without expiry` | 23.1 | 22.2 | 24.0 | 24.6 |

So the changes save 11 to 23%, which includes the cost of the slower cluster's additional refusals. Expiry still adds 0 to 9%. Its cost to the rate within
the latency bound was not measured.

## Renewals

The benchmark's carts live for 2 s, so few are renewed and each index has two or three runs. A shop's carts live for half an hour, and most writes renew one.
In `core_cost --disk --mix production --only cart --rows 200000 --partitions 64 --batch 100`, such a write took **6.7 us, against 1.2 without a lifetime**. Half of that was the removal of the
old index key: two descents of a cold tree, and a copy of the run, on each of three copies.

The index now appends such a removal to a buffer. At a quarter of the stored runs' size, or 32 KiB, it sorts the buffer, rebuilds each affected run once, and merges runs that have become sparse.
It also does so before an affected run becomes the first, and before a removed key is inserted again. Iteration filters the buffered keys, so the index stays exact.

| `--cart-ttl-ms` | Load | Before, us | After | Gain |
|--:|---|---|---|--:|
| 1,800,000 | The cart writes above | 6.27, 5.83, 8.31 | 3.79, 3.24, 4.83 | 42% |
| 1,800,000 | The whole mix, `--rows 400000 --partitions 256 --batch 60` | 14.64, 14.60, 14.07 | 13.17, 13.29, 12.66 | 10% |
| 2,000 | The same with 2,048 partitions | 13.38, 10.79, 13.43 | 13.36, 10.74, 13.62 | none |

Both builds ran at once on each of three CPUs of a busy machine. The cost is a burst: one write applies up to about 900 removals.
