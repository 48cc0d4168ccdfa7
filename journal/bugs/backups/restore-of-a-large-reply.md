# A backup with a stored reply of 8 MiB could not be restored

**Found by** a model tester of recovery: each `restore` timed out, and the partition stayed closed.

**Cause.** A part of the image ended after the record that passed 128 KiB, so it could hold 128 KiB and a reply of 8 MiB, which exceeds a frame.

**Fix.** A part ends before that record. Existing backups restore. **Test:** `backup_with_the_largest_stored_reply_is_restored`. **Cost:** none.
