# Retention enlarged a transaction's entry, and needed a write to run

**Found by** a model tester of the connectors. With 16 full feeds, a legal transaction made an entry of up to 268 MB, which no backup accepted.
And a backlog stayed at 17 times `--max-bytes`, because the memory limit refused the writes that would have dropped it.

**Cause.** Each new change dropped old ones and logged the whole cursor, for each feed. Nothing else enforced the retention.

**Fix.** A timer drops and deletes changes in entries of its own, and logs each cursor once for each step. A step is bounded by count and
size, plus twice the changes that have arrived since the last one, and is charged to the turn.

**Tests.** `dropping_changes_does_not_log_the_definition_for_each` and `backlog_returns_to_its_share_without_a_further_write` (simulator).

**Cost.** A burst above the share that nobody reads can be dropped without a further write.
[A later fix](feed-timer-dropped-a-constant-backlog.md) limits when.
