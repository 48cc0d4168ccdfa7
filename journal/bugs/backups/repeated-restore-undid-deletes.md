# Repeating an interrupted `restore` undid deletions

**Found by** a model tester of the operator's tools. Clients had emptied the complete partitions, and the repetition loaded them again.

**Cause.** A cluster without rows was taken for one that was emptied for a new restore.

**Fix.** If the partitions differ in the restore that loaded them, that restore continues.
**Test:** `repeated_restore_keeps_complete_partitions_that_clients_have_emptied`. **Cost:** one more request per partition.
