# `restore` loaded bytes that it had not verified

**Found by** a model tester of the operator's tools, which flipped a bit of the file during a restore.

**Cause.** The checksum was tested once, and each partition was read again later.

**Fix.** Opening a backup records a hash of each partition and then tests the checksum again. Each later read must match that hash.
**Test:** `damage_after_the_verification_of_a_backup_is_reported`. **Cost:** one more sequential read of the file.
