# A replacement cluster served before its restore

**Found by** a model tester of the admitted limits.

**Symptom.** While `restore` read a slow pipe, the empty cluster reported rows as absent and committed a payment a second time. The restore then failed. A deletion between `init` and
`restore` was acknowledged, and the restore undid it without a warning.

**Cause.** The command connected only after it had copied and checked the whole backup. It took a cluster without rows for an unused one.

**Fix.** It first closes every partition under a reserved restore id, and opens those again if it fails before the real id has replaced that one. It refuses a cluster that retains the
outcome of a committed write, unless it has `--discard-commits`. It checks that again after the closing, so no write passes between the two.

Model testers of the fix found three more bugs:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A second `restore` failed and reopened the cluster under the first, which then undid an acknowledged deletion | The second had taken the partitions over, and reopened whatever it held. A first fix, which took over only after reading the backup, left every later failure | Each command has its own reserved id. It takes over by compare-and-set, and on failure puts back the id that it found | `second_restore_that_fails_after_reading_its_backup_reopens_nothing` |
| Between `init` and `restore`, the replacement reported committed rows as absent | Nothing told the new cluster that it was a replacement | `init --for-restore`, the manual's procedure, puts the closing records into each partition's first image. No later request could do that without a gap | `cluster_that_is_created_for_a_restore_is_closed_until_one_succeeds` |
| One failed checkout made `restore` refuse the empty cluster | The client records a key's failure with a transaction, which counted as a write | A partition has user commits only if it has more committed ids than such rows | `failures_of_keyed_requests_neither_block_a_restore_nor_hide_a_deletion` |

**Test.** `cluster_is_closed_while_the_backup_is_read_and_reopened_if_that_fails` and `restore_refuses_a_cluster_that_has_acknowledged_a_deletion`.

**Cost.** A command that is killed while it reads leaves the cluster closed until a restore succeeds, and so can two concurrent ones that both fail. A cluster that was emptied for a restore needs `--discard-commits`.

**Remains.** Outcomes last about an hour, so an older deletion is not noticed. A plain `init` cannot know that a restore will follow, so that cluster serves until the command starts.
