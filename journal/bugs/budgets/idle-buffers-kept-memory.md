# Idle buffers kept hundreds of MiB

**Found by** model developers and testers. A server with four workers and 1 MiB of data was 332 MiB resident, and ever less data fitted a limit of 400 MiB over cycles of
filling and deleting. Hash tables were suspected, but a count of the live allocations showed under 10 MiB in their sizes.

**Causes.** An empty buffer kept up to 1 MiB for reuse, however many such buffers a server had: one for the outputs of each primary, 36 for each pair of workers, and one for
each recently active connection. With 4,096 partitions on three servers, the first kind alone could exceed the allowance of 512 MiB. And mimalloc purges no page that belongs to another
thread, so the workers kept their empty ones.

**Fix.** A primary keeps 128 KiB between rounds, and 8 KiB at its periodic check. The buffers between workers share 64 MiB. All but 16 send queues keep 64 KiB. Before a purge, the
workers give up their empty pages.

| MiB per server, one run each on a busy machine | Before | After |
|---|---|---|
| Growth after 2,000 sequential reads of 900 KB, with 1,024 partitions | 294 | 2 |
| Resident with four workers and no data, after 10 s of large writes | 361 | 136 |
| Data that fits 400 MiB, in the first and in the fifth cycle | 266, 207 | 299, 261 |

In a run of 13 cycles with the second and the last of those changes, the fifth held 272 MiB and the last 270. Before, that fell from 213 to 172.

**Tests.** `spare_buffers_of_all_workers_share_one_budget`, `few_queues_keep_the_capacity_of_a_large_response`, and an invariant of the output gate that every simulation checks.

**Cost.** Batches above those sizes allocate their buffers anew. A worker visits its pages once for each purge. Throughput was not measured.

**Not adopted.** Building mimalloc without its pages of 4 MiB saved 35 to 60 MiB before these changes, but needs a compiler flag in every build.
