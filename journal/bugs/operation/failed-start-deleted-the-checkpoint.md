# With memory durability, a failed or refused start deleted the only checkpoint

**Found by** a model tester of storage. Starts that ran out of descriptors lost every commit on all three servers. A start with a wrong
`--durability memory` deleted the log before its peers refused it.

**Cause.** The checkpoint was invalidated before the threads and descriptors of the workers existed, and before any handshake.
The final checkpoint also had no disk limit, and its last writes no retry.

**Fix.** All threads are created first, and block until the log opens. It opens only once another server has confirmed the cluster and the
durability. Growth is refused once the final checkpoint would not fit the disk, and closing the log is retried until `--disk-timeout-ms`.

**Tests.** `failed_starts` in the cluster tests.

**Cost.** With memory durability, a restarted server accepts no client until a second server runs, and the disk needs
4/3 of the data plus 64 MiB.
