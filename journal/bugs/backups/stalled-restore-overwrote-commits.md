# A stalled `restore` overwrote acknowledged commits

**Found by** a model tester of the operator's tools. A suspended command continued after a repeated one had completed. It replaced every
partition without rows: 20 deleted rows returned, and 200 idempotency keys sold 394 items.

**Cause.** A server accepted an image for any empty partition, and the command decides only once what to load.

**Fix.** Closing a partition names the restore that may load it, and is conditional on the stream that the command saw there. A partition that
was restored before accepts only the restore that it awaits.

**Test:** `stalled_restore_changes_nothing_after_another_has_completed`. **Cost:** `restore` of c14ded4 does not work with these servers.
