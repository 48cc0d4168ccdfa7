# A logged intent made every primary panic

**Found by** model testers of the limits and of recovery.

**How it showed.** Each new primary of one partition panicked with "the locks of an intent keep its conditions true", at every start, and
`restore` called a verified backup damaged after it had closed the partitions. One trigger was an intent of 0.1.0 with a comparison whose
result has since changed. The other was a `check` of an idempotency key that expired while the intent waited.

**Cause.** An intent that holds operations is executed again at its commit, by each new primary and by a restore, and that execution tested
the conditions. Servers also accepted any operation on reserved tables, whose packed keys no lock protects.

**Fix.** The conditions of a logged intent only yield its locks, and it reads no packed key. Servers accept only the three operations that
idempotency keys need on `$keys`, and none on other reserved tables; that also closes `$k`, the group of the packed records. Stored intents
are exempt from that rule. `restore` settles every partition before it closes any.

An `update` in an intent can still return an error for a type, an overflow or a row's length. Those depend only on locked rows and
escrowed fields. The other assertions that logged data reaches in `stampede-state` and `stampede-transaction` check encodings that the
primary wrote, under a checksum.

**Tests.** `directory_with_false_conditions_opens` and `backup_with_false_conditions_is_restored` use files on which c14ded4 fails.
`committed_intent_applies_although_its_conditions_are_now_false` and `reserved_tables_take_only_the_operations_of_idempotency_keys`.

**Cost.** `restore` loads the backup twice. Not measured.
