# A write error during a start lost the final checkpoint

**Found by** a model tester of the operator's tools. With memory durability, one `EIO` on `cluster.copy` made a server exit without any of its copies.

**Cause.** The start invalidated the checkpoint in the manifest first, and repaired the cluster file afterward.

**Fix.** It first rewrites the unchanged manifest and the cluster file, so a lasting error shows while the checkpoint is valid. The invalidation comes last. If that write
fails, the start writes the earlier manifest back, which is safe because the server has sent nothing.

**Test.** `start_that_fails_at_any_operation_keeps_the_final_checkpoint`. **Cost:** two more syncs at a start.

## A device that keeps failing

If the rollback failed too, the server exited, and its checkpoint was gone when the device returned. The process now repeats the rollback until it succeeds, or until
`SIGTERM` or `SIGINT`. A model developer failed one server's writes with `strace` for 3 s from the last sync on: the cluster needed `recover` before, and now resumes by itself.
The test is `rollback_keeps_the_final_checkpoint_after_a_persistent_failure_at_any_operation`. A model tester then found that `/healthz` failed during that wait, so that a liveness probe
gave the checkpoint up. The HTTP service now keeps running.

A model tester also suspected that a `SIGTERM` from before the failure ended the rollback. It did, after one attempt: the start blocks the runtime while it writes, so the signal stayed pending.
The server now discards pending signals for 100 ms before it logs the failure. The cluster tests in `failed_starts::rollback` cover that, the loop and `/healthz`.

No fix is possible if the process is killed before the device returns. Any invalidation has a last write, which a device can store although it reports an error. The disk then equals that of a server
which served and crashed, whose checkpoint must not count. The expected failure is `start_that_is_killed_before_its_rollback_keeps_the_final_checkpoint`.
