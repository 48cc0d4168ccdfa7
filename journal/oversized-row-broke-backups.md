# One transaction stored a row above 1 MiB, which broke every backup and stalled a feed

**Found by** a model tester of holds. A transaction added to a small row, scanned or added again, deleted that row, and then wrote placeholders into a row
just below the limit. It committed a row of up to 1.7 MB. From then on `backup` and `export` failed with "the backup is damaged", and a feed never got past the change.

**Cause.** The length of a row with placeholders is checked only once the transaction has staged more than 1 MiB. The after-image of an addition was counted without
its `on_expire`, or not at all if a scan had built it. A `delete` then subtracted its whole length.

**Fix.** Every after-image is counted when it is built. For the rows that 0.2.0 has stored, a backup, a restore and a standby no longer check the length of a stored row,
and the largest page of a feed takes one change of any length.

`import` still refuses such a row, and names its line. It writes with ordinary transactions, and their limit must hold. A `put` or a `delete` of the row repairs it, and so does shortening its line.
That stays open (`export_of_oversized_row_cannot_be_imported`). Dropping or cutting the row would lose data. Storing it takes a write that is exempt from the limit, which every `read-write` token could then send,
and which would break the backups of 0.2.0 again. That was judged on paper and not built. A backup and a restore do carry the row.

**Tests.** `deletions_of_other_rows_do_not_hide_a_row_that_binding_would_make_too_large` failed before the fix. `stored_row_above_the_limit_is_kept` and
`largest_page_takes_one_row_above_the_limit` cover stored rows.

**Cost.** The additions in a group that a transaction also scans now count towards its 16 MiB of written rows.
