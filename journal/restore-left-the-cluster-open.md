# A replacement cluster served before its restore

**Found by** a model tester of the admitted limits.

**Symptom.** While `restore` read a slow pipe, the empty cluster reported rows as absent and committed a payment a second time. The restore then failed. A deletion between `init` and
`restore` was acknowledged, and the restore undid it without a warning.

**Cause.** The command connected only after it had copied and checked the whole backup. It took a cluster without rows for an unused one.

**Fix.** It first closes every partition under a reserved restore id, and opens those again if it fails before the real id has replaced that one. It refuses a cluster that retains the
outcome of a committed write, unless it has `--discard-commits`. It checks that again after the closing, so no write passes between the two.

**Test.** `cluster_is_closed_while_the_backup_is_read_and_reopened_if_that_fails` and `restore_refuses_a_cluster_that_has_acknowledged_a_deletion`.

**Cost.** A command that is killed while it reads leaves the cluster closed until it is repeated. A cluster that was emptied for a restore needs the flag.

**Remains.** Outcomes last about an hour, so an older deletion is not noticed. Before the command starts, the new cluster answers reads.
