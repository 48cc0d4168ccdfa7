# Overload fills the disk with log

**Found by** a model tester of the storage.

**Symptom.** 900 clients that each set one field of a 1 MB row filled three file systems of 487 MiB with the log of 57 MiB of data.
The servers exited and could not start again. With `--disk-limit` two servers exited for their backlog, and with ample space the log
reached 36 times the data. On a file system that another program had filled, the third restart was fatal.

**Causes.**

- Admission counted requests, but a request of 100 bytes can log a megabyte. Nothing limited what followers log.
- Checkpoints got no budget while requests queued, and at most 128 KiB in a turn that logged 8 MiB.
- The space sample was skipped while a worker's status was stale, as it is in long turns.
- A cycle could start only with the first write to a segment, which after a restart precedes the first sample.
- A restart forgot the order of an interrupted cycle, so it repeated the finished checkpoints before it freed anything.

**Fix.** The writer computes a `LogPressure` after every change, from its backlog and from the space that the rest of a cycle needs. Primaries defer
writes beyond their share of its credit. Followers drop entries earlier, and catch up afterward. Uncommitted entries, which a checkpoint
writes again, have a budget per server. Logged bytes always pay for their share of the checkpoints, and a sample can start a cycle.
Only a stalled disk is abandoned for its backlog.

A log that has no file left truncates its sealed segments and continues in shorter ones. With transactions of 7 to 14 MB on a file system that another
program has filled, servers still run out of segments and need that. See [large transactions](#large-transactions).

**Rejected.** A notice that makes primaries wait for a congested follower: one slow disk would then limit every partition that it holds.
Enforcing a `--disk-limit` below five times the data: every cycle then cancelled the running fetch, and 4 of 1,500 random runs never recovered.

**Tests.** The first four scenarios of `log_space` and its random runs, `idle_log_completes_a_cycle_after_each_restart_on_a_full_file_system`
and `log_without_a_spare_file_continues_in_the_unused_ends_of_its_segments`.

**Cost.** A saturated disk gives a fifth of its bandwidth to a running cycle. A primary whose disk is slow, but not stalled, writes no faster than
that disk once its backlog has 128 MiB; it used to exit. While a cycle needs all remaining space, writes wait for it.

## A directory that is already full

The truncation did not suffice. No segment can be dropped before every partition has a later checkpoint, so clusters that the previous release had filled did not
start. Nor did one after 100 crashes within 60 ms of each start, on file systems that another program had filled.

**Fix.** If the truncation yields no whole segment, the log *compacts* sealed ones. It moves the last groups of a file into a compressed *fragment*, lists that in the
manifest and truncates the file, so it needs space for one fragment only. The file `scratch` reserves that. Each checkpoint that fits makes several times its size obsolete, and so
makes room for the next ones. A damaged file is left as it is.

With 1 or 4 partitions that still failed after the crashes: each start wrote the beginning of one large checkpoint, which nothing made obsolete. A replay now notes the
images that never end, and a compaction omits their content. While space is low, the manifest is also saved after each 4 MiB of complete checkpoints, so a start does not repeat them.

**Measured** with 57 MiB of data on file systems of 487 MiB, one run each. The cluster that c14ded4 had filled was ready in 6.9 s. Four clusters with 1 or 4 partitions were
ready 3.1 to 3.8 s after their 100 crashes. Before the second part of the fix, one with 256 partitions took 2.5 s, and two with 1 and 4 did not start.

**Limit.** A directory of an earlier release has no `scratch`. If the ends of its segments and the free space cannot hold one fragment and the checkpoint of one partition, it needs
that much space first (`full_log_without_a_scratch_file_or_unused_ends_completes_a_cycle`, an expected failure). Without a free block, any rewrite would overwrite the only copy of its records.

**Tests.** `log_whose_segments_fill_the_file_system_starts`, the log's `compaction` tests and `filter_selects_exactly_the_content_that_no_end_follows`.

**Cost.** 8 MiB of disk for each server. A replay inspects each record once more, which was not measured. A destroyed fragment is a longer gap than a destroyed write, so it
can cost the copies of all partitions.

## A failed allocation keeps its blocks

**Found by** a model tester of the log. On ext4, a directory that c14ded4 had filled did not start if no block at all was free.

**Cause.** A `fallocate` that fails on ext4 keeps every block that was free. So the attempt at a whole segment took what the truncation had freed, and no fragment fitted.
Also, `scratch` was allocated only at a start and after a compaction, so a server that recovered had none.

**Fix.** A failed allocation restores the length of its file. Removing the file would be unsafe, because a failed save of the manifest may have listed it. Between cycles, each change
of the directory other than a watermark allocates a missing `scratch`. That costs one `stat` per change.

**Tests.** `failed_allocation_leaves_the_free_space_to_the_compaction`, in which the in-memory file system allocates as ext4 does, and `scratch_file_is_allocated_when_space_returns`.

## Short segments count as free space

**Found by** a model tester of the storage. With 40 MB in two partitions and a file system that was filled once, a server did not start after 120 to 240 crashes, in 2 of 4 runs.

**Cause.** The log of one such server held about 150 MiB of entries after its last checkpoint, far more than `LogPressure` should admit into 224 MiB. No compaction can omit those.
The capacity of the log counted each file as a whole segment. So when a cycle dropped short segments, each became 32 MiB of free space until it was removed and the next sample
was taken. After a restart the writer did not know which files were short, so it kept them as its reserve. That this error admitted those entries is inferred, not traced.

**Fix.** A start reads the lengths of the files. A short file no longer counts once it is spare, and the last sample is corrected at once.

**Test.** `dropped_short_segments_do_not_count_as_free_space`.

**Cost.** A start removes short spare files before it writes, and another program can take their space.

## Large transactions

**Open.** With 56 MB of data on full file systems, 200 writers whose transactions log 14 MB caused write errors in all five runs of a model developer. A copy then lagged for 3 s to over 25 s,
and once a server exited. Transactions of 1 MB caused none.

Traces of the failed allocations showed three causes.

| Cause | State |
|---|---|
| A batch exceeds a segment, so no spare file holds it. The end of a checkpoint repeats the partition's uncommitted entries, here three of 14 MB, and a start needs them in the same batch. This was the first error on six of six servers | Open. A fix needs a batch that spans segments, which changes the format |
| Any credit admits a whole transaction, and so does each partition without uncommitted entries. A checkpoint writes such an entry twice more, and each leaves the end of a segment unused, so a few exceed the margin of a cycle | Open |
| An allocation failed after a checkpoint had freed files | [Fixed](failed-allocation-ignores-freed-files.md) |

**Failed attempts.** While space is low, large writes waited whenever the uncommitted bytes exceeded the credit: in one variant for all partitions, in another only for those with uncommitted entries.
Both still had write errors in two of two runs, and the first lets a partition without a quorum stop the others.

A third attempt deferred large writes while space was low and their partition had 4 MiB uncommitted, and added no checkpoint part to a batch of 8 MiB. With 14 MB, 2 of 5 runs still had write errors,
and with 7 MB 0 of 4. Checkpoints still ended with three uncommitted entries, which a primary admits while its own space is not low. It was not kept, because a load that fills every batch would stop the checkpoints.
