# Interrupted checkpoints fill the log

**Found by** a model tester of the storage. One partition had 50 rows of 1 MB, and the file systems were filled once. After twelve crashes under load, a server could not start in 5 of about 45 clusters.

Traces of the writer showed three causes.

| Cause | Fix | Test |
|---|---|---|
| A crash fell between the end of a checkpoint and the save of the manifest. That checkpoint replaced nothing, and a compaction kept it because it was complete. Each such crash left one more copy of the data | A start enters each complete image of its replay into the manifest. It drops the replaced segments once a batch tells the number of partitions | `start_drops_the_segments_that_unlisted_images_replace` |
| A compaction of over 500 ms counted as a stalled disk, which does not limit its primaries. They queued 45 MB of entries, whose uncommitted part the checkpoint wrote twice more | The limit holds until the next write, or until a compaction fails or frees nothing | `stalled_log_limits_the_primaries_only_while_it_can_reclaim_space` |
| After one failed allocation, every step of maintenance waited 100 ms. Removing the fragments of dropped segments, one a step, then exceeded a disk timeout of 5 s | Only the step after a failure waits | `maintenance_is_delayed_only_after_a_failure` |

With the first fix alone, a server still could not start in at least 2 of 76 clusters. With all three that happened in none of 99, but in one a server [stayed unready](full-disk-copy-never-catches-up.md).

**Cost.** Writes to a server's primaries wait while it compacts its log. After 500 ms they [hand their roles over](compaction-blocks-primaries.md).

**Open.** Neither expected failure of [a full directory](overload-fills-the-disk.md#a-directory-that-is-already-full) has one of these causes. A compaction returns space to the file system before it reuses it,
so a program that keeps writing can take it, and a directory without a free block has nowhere to write the first fragment.
