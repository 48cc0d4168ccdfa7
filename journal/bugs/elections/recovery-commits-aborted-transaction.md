# `--accept-data-loss` can commit an aborted transaction

**Found by** a model tester of recovery.

**How it showed.** A primary logged a transaction that no backup received, and crashed. The next primary reported it as aborted. Both backups then lost
their disks, and the recovery from the first primary committed it.

**Cause.** A recovery commits the survivor's whole log.

**Why it has no fix.** The survivor's disk is the same if a backup did receive the entry, and the commit was acknowledged just before the crash or by
the next primary. Dropping the entries after the commit index would then lose an acknowledged commit that the surviving copy holds. Only the lost
disks knew which history happened.

Other servers may have cached the next primary's route, whose version has a higher epoch. That proves nothing either: a replica that has only voted publishes such a version, and a primary whose barrier
never committed can be followed by one that holds the entry. A wrong guess would drop an acknowledged commit. In the tester's cluster of three, no such route survived.

**What changed.** The plan names the entries in doubt, and its JSON has `committed` beside `last`.

**Test.** `lossy_recovery_commits_no_transaction_that_was_reported_as_aborted` is expected to fail.
