# `backup` counted cancelled keys as rows

**Found by** a model tester, as a lead. After one status query, the backup of an empty cluster "saved 1 rows".

**Cause.** Cancelled and failed idempotency keys are rows of a reserved table. **Fix.** `backup` and `restore` omit that table from their count.

**Test.** `backup_counts_no_cancelled_key_as_a_row`, which failed before. **Cost.** One more pass over the rows in the command's memory.
