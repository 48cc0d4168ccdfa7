# A hung file system stops the control thread

**Found by** a model tester of the storage.

**Symptom.** When its file system stopped answering, a server accepted no connection, ignored `SIGTERM` and never handed its primaries over.

**Cause.** The space sample called `statvfs` on the single-threaded runtime that also runs the acceptor and the disk's health check.

**Fix.** The sample runs on a blocking thread.

**Test.** `servers_commit_while_statfs_hangs` blocks the call with a seccomp filter. It resumes only the first call of each main thread. A second call made
the test itself hang, because a failed start waits until its servers have stopped. The test now has a timeout for the start, and names the process that hangs.
