# A continuous backup reported health after its directory was moved

**Found by** a model tester of backups. The age stayed at 1 s, and nothing could be restored until the next base.

**Cause.** The local store creates missing directories again, and the writer never read what it had written.

**Fix.** Each running chain reads its manifests back every second, from the first one on after a restart, and compares a listing with them every 5 s,
or after 1 ms for each object if that is longer. The follower lists the chains every 5 s. A damaged chain is logged, leaves the metrics, counts as a gap, and is replaced by a new base.
The content of older objects of changes is not read back: `restore --verify-only` does that.

Three leads of the same tester, from reading, were in the same code:

| Lead | Fix |
|---|---|
| S3 answers 409 while an earlier attempt is under way. The writer then found no object, and exited with "damaged" | That is a failed write, and is repeated |
| A repeated write found the file of an attempt whose directory sync had failed, and took it for durable | It writes the file again |
| An interrupted deletion looked like damage, and staging files were never deleted | A deletion first stores a marker, and removes the whole directory |

A model tester of this fix found that each restart resumed the damaged chain, and reported its gap again. The writer now marks that chain as abandoned.

**Tests.** `lost_object_or_moved_directory_is_reported_and_replaced_by_a_new_base`, `interrupted_deletion_is_no_damage_and_its_repetition_removes_staging_files`.
No test injects the failed sync.

**Cost.** On S3, about five `GET` and at most two `LIST` requests a second, and one `GET` for each manifest of the chain at a restart.
