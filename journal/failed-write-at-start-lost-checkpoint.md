# A write error during a start lost the final checkpoint

**Found by** a model tester of the operator's tools. With memory durability, one `EIO` on `cluster.copy` made a server exit without any of its copies.

**Cause.** The start invalidated the checkpoint in the manifest first, and repaired the cluster file afterward.

**Fix.** It first rewrites the unchanged manifest and the cluster file, so a lasting error shows while the checkpoint is valid. The invalidation comes last. If that write
fails, the start writes the earlier manifest back, which is safe because the server has sent nothing. A device that fails for good within that one write still
loses the checkpoint, like a crash just after the start.

**Test.** `start_that_fails_at_any_operation_keeps_the_final_checkpoint`. **Cost:** two more syncs at a start.
