# A cursor of one restore skipped the changes of another, if the feed had dropped many

**Found by** a model tester who followed suspicions from reading. A feed had dropped 1.7 million changes before its backup. Of two simultaneous restores, one
took the other's cursor for its own, and acknowledged ten unread orders.

**Cause.** A receipt names its log by the sum of the recovery index and the number of lost changes (R68). The indexes of the restores differed by less than that number.

**Fix.** The index is multiplied by a large odd constant first, which spreads close indexes over 64 bits. A cluster that was never restored or recovered issues the same receipts as before.

**Test.** `receipt_of_a_close_recovery_index_is_foreign_although_many_changes_were_lost`, and the tester's script, which failed before the fix. A scenario with
two simulated restores passed without the fix, and was dropped.

**Cost.** In a restored or recovered cluster, a primary treats a receipt of the other release as foreign during the upgrade. It may then repeat one page, or the report of a loss.
