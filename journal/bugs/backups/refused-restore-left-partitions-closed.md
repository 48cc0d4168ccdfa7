# A refused second `restore` left partitions closed

**Found by** a model tester of recovery. A client wrote a row while the command closed the partitions, and no repetition reopened them.

**Cause.** The command reopened partitions only in a cluster that had never been restored.

**Fix.** Every refusal reopens them, unless a restore has loaded only some.
**Test:** `refused_second_restore_leaves_no_partition_closed`. **Cost:** none.
