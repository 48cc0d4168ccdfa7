# The row store

Date: 2027-01-06. Area: storage. Status: current.

Extendible hashing, so that no resize takes time in proportion to a partition.

## Problem

A worker holds hundreds of replicas with seven stores each. Most are tiny, and one can hold millions of rows. No step
may take time in proportion to a store's size, a pass over the records must survive any change, and a 200-byte row
should cost at most 1.25 times its size. A dependent cache miss costs about 300 ns on the test machines, so a lookup
should have few, and they must be known early enough to prefetch.

Figures are from shared AMD EPYC virtual machines, and from single runs unless a range is given. The microbenchmark is
`cargo run --release -p stampede-store --example measure_store -- 2500000`: rows of 200 bytes with 22-byte keys.

## Index

| Option (only the last was built) | Why not |
|---|---|
| One `hashbrown` table | A resize moves every row at once, and invalidates a cursor |
| A B-tree over whole keys | Several dependent misses per lookup |
| Linear hashing | Buckets that are not split yet carry twice the load, and their overflow chains add a miss |
| **Extendible hashing over segments of at most 1,024 slots** | |

A slot is one word: a 45-bit address and 19 further bits of the hash. A segment therefore grows without reading any
record, and only a split reads its 800 or so. The directory still doubles at once, but it has one entry per 400 to 800
groups.

Slots are kept sorted by hash (ordered linear probing), so the whole store has one order, `(hash, group, sort key)`, that
no resize changes. A cursor is just the last key, and a pass visits each key exactly once. The price: copying a store
into one with the same seed delivers the keys in hash order and lengthens the probes, so each replica draws its own.

A group with several records is a B+ tree whose nodes hold the sort keys, so inserting an order reads the slot and
one leaf, and no other order. Nodes are exactly sized and rebuilt on each change, which makes rebalancing unnecessary.

## Memory

mimalloc's size classes at this size are 224 and 256 bytes, so a 234-byte record would take 256, and 268 with its slot.
The store has its own classes, 8 bytes apart, up to 1 KiB.

| One server, 4,096 partitions, 200-byte carts with keys of about 26 bytes | Resident | Per row | Over row and key | Over the row alone |
|---|---|---|---|---|
| Empty | 89 to 99 MiB | | | |
| 4 million rows, first version | 1,476 MiB | 387 B | 1.71 | 1.93 |
| 4 million rows | 1,157 to 1,183 MiB | 303 to 310 B | 1.34 to 1.37 | 1.52 to 1.55 |
| 12 million rows | 3,118 MiB | 272 B | 1.21 | 1.36 |

The first version's excess was not in the store: after a bulk load, the log of each replica kept a buffer of up to
128 KiB. Freeing that spare capacity on the replica's timer saved 360 MiB by itself.

A per-thread cache of freed blocks, added for speed, kept 787 MiB resident after all rows were released, because each
cached block pinned a 2 MiB chunk. `release_records` now flushes the cache: 149 MiB, most of it the benchmark's tables and
the prefaulted reserve.

## Time per operation

| Nanoseconds | First version | Now, huge pages | Now, small pages |
|---|---|---|---|
| Get | 452 | 376 | 530 |
| Get, prefetched in batches of 32 | 119 | 118 | 131 |
| Overwrite, prefetched | 137 | 133 | 145 |
| Delete and insert, prefetched | 274 | 205 | 261 |
| Visit, per record | 45 | 50 | 100 |
| Insert into groups of 10, prefetched | 851 | 319 | 333 |
| Append to one group of 2 million | 913 | 400 | 351 |

A prefetched access loads seven cache lines, and did not get faster with fewer instructions. The last two rows are not
comparable across versions: they include page faults, and the later runs had a second prefaulting thread.

- **Empty sort keys.** Comparing two empty slices called `memcmp` with a dangling address, on which its masked AVX-512
  load is very slow. Testing the length first took a prefetched overwrite from 252 to 151 ns.
- **Five prefetched lines, not four.** Most 232-byte records span five. A visit went from 85 to 51 ns.
- **Varint headers were a mistake.** They saved 3 bytes per record, and a lookup took 220 instructions. A fixed header,
  inline hashing and comparison of short keys, an overwrite that leaves the key alone, and the thread cache together took
  the core from 35,393 to 30,240 instructions per `flash-sale` transaction (callgrind; not measured one by one).

## Page faults

The first write to a huge page took up to 9 ms here, because the hypervisor supplies the memory only then. At 500,000
inserts a second, 304 of 2.5 million took over 1 ms. A thread that touches chunks in advance reduced that to 21, and the
mean from 1,574 to 619 ns.

That moved the problem instead of solving it. The kernel clears a huge page without being preemptible, so on a server
without a spare processor the thread stalls a worker just as long, at any priority. Small pages cost about 10% of a
prefetched access, but replaying 0.9 GB took 5.1 s with them and 2.9 s with huge ones. So a server replays with huge pages,
times the faults, and serves with small pages if they were slow.

| `flash-sale` at 250,000 tx/s, 3 servers of 2 workers, 8 s, three runs | Stalls over 2 ms in page clearing |
|---|---|
| Huge pages | 43, 34, 31 |
| Small pages once serving | 2, 1, 9 |

Other load on that machine made the latencies of these runs useless, so the gain in the tail is not measured. The remaining
stalls are on workers, presumably in mimalloc's own huge pages, which hold the hash slots and buffers. Building it without them gave a
worse p99.9 in both of two runs (39 and 49 ms, against 3 and 17), so they stay.

**Giving up huge pages for good was a mistake.** Four slow faults ended them, and a host is often slow only for the first memory that a
process gets: of 300 faults in a row, the first 50 took 6 to 11 ms and nearly all others 0.1 ms. With 4,096 partitions on three workers,
two clusters on the same CPUs cost 9.9, 11.2 and 11.3 us per transaction with small pages for rows, and 9.5, 10.6 and 10.7 us with huge
ones. So a slow fault now starts a backoff, which grows eightfold from 25 ms to a minute. A host that is always slow causes five stalls in the
first minute, where it caused four, and then one a minute. Doubling would cause twelve, enough to reach the p99 of a short run.
A worker that finds no prefaulted chunk times its own fault too. The effect of those stalls on the
tail was not measured.

## Three mechanisms, measured alone

Two `core_cost --disk` processes ran at once on one CPU, with and without the mechanism. Each cell is the change in server CPU time
without it, for four such pairs. Identical processes differed by -0.2 to +0.6%.

| Mechanism | Without it | Result |
|---|---|---|
| Eight blocks per heap lock | 0, +0.2, -0.5, +0.2% | Removed. Real servers showed no difference either |
| Prefetching the end of a group | 0, -0.7, -0.7, +1.0% | |
| The same, with `--idempotency-keys` | -0.3, -0.8, +0.2, +0.5% | |
| The same, with `--rows 3000`, where each shopper has many orders | +4.9, +4.2, +5.3, +3.1% | Kept. The first two rows nearly had it removed |

The backoff from huge pages was measured on real servers, in [the runs of the disk path](disk-path-cost.md). The checkout p99.9 was 8.0, 8.0 and
8.3 ms with it, and 8.5, 9.6 and 7.6 ms without. Those runs took 5 s and probably reused memory that the host had supplied already, so they
may not have had the slow faults that it is for. It stays, and its gain in the tail is still not shown.
