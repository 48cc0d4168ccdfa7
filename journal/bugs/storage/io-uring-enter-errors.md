# Errors of `io_uring_enter` were silent

**Found by** a model tester, who read the code.

**Symptom.** Where a policy allows `io_uring_setup` but forbids `io_uring_enter`, no write completed, and no message named the cause.

**Cause.** Every error counted as transient, and the probe never made that call.

**Fix.** The probe makes it, so such a server uses the write thread. A later error is logged once and retried until the disk timeout.

**Test.** `servers_commit_where_io_uring_enter_is_forbidden`. Whether this explains an `init` that hung once is unknown.
