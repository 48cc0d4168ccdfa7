# One transaction stored a row above 1 MiB, which broke every backup and stalled a feed

**Found by** a model tester of holds. A transaction added to a small row, scanned or added again, deleted that row, and then wrote placeholders into a row
just below the limit. It committed a row of up to 1.7 MB. From then on `backup` and `export` failed with "the backup is damaged", and a feed never got past the change.

**Cause.** The length of a row with placeholders is checked only once the transaction has staged more than 1 MiB. The after-image of an addition was counted without
its `on_expire`, or not at all if a scan had built it. A `delete` then subtracted its whole length.

**Fix.** Every after-image is counted when it is built. For the rows that 0.2.0 has stored, a backup, a restore and a standby no longer check the length of a stored row,
and the largest page of a feed takes one change of any length.

`import` refused such a row, because it writes with ordinary transactions. For a file in the form of an export, it now sets a flag in the `Execute` of a batch that has one. The home then takes `put`s of
up to 3.5 MiB, the most that placeholders could produce. The flag needs `admin`, so the limit holds for applications, and cluster version 2, because 0.2.0 cannot back up the row. All rows must belong to the home,
so no `Prepare` or intent holds one, and no peer message or disk record has changed. `--merge` still refuses the row, and a line is still limited to 8 MiB, which only megabytes of control characters exceed.

A model tester then found that only the home tested `admin` and the cluster version, so a refused import had already written thousands of rows, and `--dry-run` passed. If the check of the file
finds such a row, the command now inspects every primary before its first write. That request needs `admin` too, and reports the active version.

A model tester of the operator's tools found the same in `restore`: during a rolling upgrade, a primary of 0.2.0 refused the row after the other partitions were loaded. The check of the backup now notes such a row,
in a table or a feed, and the command then changes nothing while a running server has 0.2.0. That costs one more pass over the loaded records. `reproductions/standby/restore_of_oversized_row_fails_midway.py` tests it with that release.
A server of 0.2.0 that is down at the check, and becomes the primary during the restore, still interrupts it until that server is upgraded.

**Tests.** `deletions_of_other_rows_do_not_hide_a_row_that_binding_would_make_too_large` failed before the fix. `stored_row_above_the_limit_is_kept` and
`largest_page_takes_one_row_above_the_limit` cover stored rows. `only_an_administrator_imports_an_oversized_row_and_only_from_an_export` and
`oversized_puts_are_exempt_only_from_the_row_limit` cover the import.

**Cost.** The additions in a group that a transaction also scans now count towards its 16 MiB of written rows.
