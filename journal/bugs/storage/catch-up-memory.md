# A returning server exceeded its memory limit

**Found by** a model tester. Three servers held 1.31 GB each, under a limit of 1.9 GB. One missed 600 MB of log and restarted under 20,000 tx/s. It peaked at 2.6 to 2.7 GB, and 18,000 to 27,000
requests failed with `out_of_memory`.

**Causes.** Each worker fetched four images beside their outdated copies, and faster than it freed those. The server's limit then made every primary refuse growth, although it counted toward no quorum.

| Option | Result |
|---|---|
| Free 64 times as many records per turn (the tester's experiment) | Peaks of 2.0 to 2.3 GB, and a checkout p99 of up to 1.2 s |
| Start a fetch only if it fits beside the running ones and the unfreed copies | Kept. It cannot suffice: a partition of 437 MB never fits in 430 MB |
| Delete the outdated copy first | A power cut before the image ends then needs `recover --trust-disks`, as the mutation `unloaded-copy-leaves-the-disk` shows |
| Unload it from memory only | Kept. The replica votes as a tombstone meanwhile, and its checkpoint waits, so the disk keeps the copy |

A copy is unloaded only if the primary says that the other members commit without it, and its log ends before the primary's begins. An image that a quorum needs, or a move's, runs alone instead.
A primary ignores the limit of a member that has restarted or needs an image. Such a member fetches no image that would take it 256 MiB above its limit.

**A wrong guess.** The freed rows were expected to serve the next image. With 192 partitions the server still crept up to 1,914 MB. Freeing starts a compaction, which takes memory before it returns any. A sixteenth
of the limit is now left to it, and a fetch without room waits for its end. Those two changes were measured only together.

One run each, on a busy machine with the logs on tmpfs:

| Partitions | Peak before, MB | Peak now, MB | Failed requests now | Ready after, s |
|--:|--:|--:|--:|--:|
| 3 | 2,696 | 1,918 | 0 | 9.8 |
| 12 | 2,709 | 1,781 | 0 | 15.4 |
| 192 | 2,585 | 1,821 | 0 | 9.2 |

In each run the highest sample was at the end of the replay, which has no memory budget. The checkout p99 of a second reached 8 to 30 ms during the fetches.

**Tests.** `catch_up::memory`, and a fault point in the random runs. With that point forced, 1,000 new seeds passed, and 238 of them unloaded a copy.

**Cost.** With a log without space, an unloaded copy is gone. If all servers stop before its image ends, that partition needs `recover --trust-disks`.

## A graceful stop during a catch-up

**Found by** a model tester of the disks. With memory durability, all servers exited with 0 while one fetched an image, and the partition then needed `recover --trust-disks`.

**Cause.** The final checkpoint of an unloaded copy is a tombstone, which is no-state after a start (R5) and so blocks the restart election (R6).

**Fix.** With memory durability the outdated copy stays beside the image, as long as both fit within 256 MiB above the limit.

A larger image still unloads the copy. From cluster version 2 on, its final checkpoint is then a record of its own, and the next process continues as that unloaded copy. It votes with its position and keeps its state.

An [old disk](../elections/old-tombstones.md) with that record is no worse than one with the outdated copy. Both vote with the same position, and the unloaded one cannot campaign. A tombstone was dangerous because it did nothing, so its
rollback lasted forever. An unloaded copy asks for its membership as a copy does, and is then removed or gets an image.

**Tests.** `graceful_stop_during_a_fetch_needs_no_operator_with_memory_durability`, `graceful_stop_after_a_copy_was_unloaded_needs_no_operator_with_memory_durability` and `saved_unloaded_copy_of_a_former_member_is_removed`.

**Cost.** One more kind of disk record. No recovery can continue from an unloaded copy, because its rows are gone.

## One image for each worker

**Found by** the same tester. With four workers and a limit of 400 MiB, a returning server fetched four images of 300 MB at once and held 1,290 MiB.

**Cause.** Each worker compared only its own image with the server's free memory.

**Fix.** The workers share a counter of the memory that they have reserved for images. An image that does not fit beside those of the other workers waits for them. Images that a quorum or a move needs do not wait.

**Test.** `workers_do_not_admit_images_against_the_same_free_memory`.

