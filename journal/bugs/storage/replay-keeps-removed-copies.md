# A replay keeps removed copies

**Found by** a model tester of the storage.

**Symptom.** After 29 partitions had moved away, a server with 200 MiB of data took 1,392 MiB at its restart.

**Cause.** The replay rebuilds a removed copy, and its tombstone queues it to be freed. Only a turn drained that queue.

**Fix.** The replay frees the queue after each segment. The same restart peaked at 570 MiB; one with no removed copy takes 563 MiB.

**Test.** `replay_frees_the_copies_that_were_removed`.
