# A replacement cluster served before its restore

**Found by** a model tester of the admitted limits.

**Symptom.** While `restore` read a slow pipe, the empty cluster reported rows as absent and committed a payment a second time. The restore then failed. A deletion between `init` and
`restore` was acknowledged, and the restore undid it without a warning.

**Cause.** The command connected only after it had copied and checked the whole backup. It took a cluster without rows for an unused one.

**Fix.** It first closes every partition under a reserved restore id, and opens those again if it fails before the real id has replaced that one. It refuses a cluster that retains the
outcome of a committed write, unless it has `--discard-commits`. It checks that again after the closing, so no write passes between the two.

A model tester of the fix found that the failure of a second command reopened the cluster under the first. Each command now has its own reserved id, reopens only that, and closes and
checks the cluster again once it has read the backup.

**Test.** `cluster_is_closed_while_the_backup_is_read_and_reopened_if_that_fails` and `restore_refuses_a_cluster_that_has_acknowledged_a_deletion`.

**Cost.** A command that is killed while it reads leaves the cluster closed until it is repeated. A cluster that was emptied for a restore needs the flag, and so does one in which a keyed request has failed, because closing its key is a write.

**Remains.** Outcomes last about an hour, so an older deletion is not noticed. Before the command starts, the new cluster answers reads.
