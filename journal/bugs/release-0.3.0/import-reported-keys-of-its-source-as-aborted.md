# After an import, keys that the source committed were reported as `aborted`

Status: superseded by [every import records a source](../../decisions/every-import-records-a-source.md).

**Found by** a model tester of suspected faults. An export filled an empty cluster while its source kept running. A minute later, the new cluster answered `aborted` for 20 of 20 keys that the source committed.

**Cause.** The import raised the key floors once, which assumes that the source has ended. Only a restore and a promotion wrote the record of a source that may still commit (R67).

A later tester got the same from a converted export, and from one that went beside other rows. In both cases a UUID that 0.1.0 had committed [ahead of its date](../../decisions/keys-of-an-earlier-cluster.md#an-export-of-010) also committed again.
A third got it from a reformatted export whose first row had a sort key, because only that row was examined.

**Fix.** The import writes that record before its first row, by the request `RecordSource`, and prints the note on `retire-source`. It does so for every export, and for any JSON Lines that fill an empty cluster.
Only an administrator can undo the record, so a partition with rows takes it only from one, and anyone else's import of an export is refused. An export is also recognized by an empty `sort_key` in any row,
which survives reformatting. Beside rows, the import waits until the export is a minute old, because a floor in the future would stop that cluster's checkouts.

**Limit.** No fix is possible for a CSV file, or for bare JSON Lines beside other rows, such as a reformatted export in which every row has a sort key. A price list has the same bytes, so the only safe rule would take `aborted` from a cluster after every import, and delay each by a minute.
The importing cluster has the same state and input whether a running source commits a key later or no source exists, and only in the second case is `aborted` right.
`export_that_was_converted_to_csv_aborts_no_key_of_its_source` is the expected failure.

**Test.** `cluster_that_an_export_has_filled_aborts_no_key_until_its_source_is_retired`, `reformatted_export_is_recognized_by_the_empty_sort_key_of_its_last_row`,
`export_in_an_empty_cluster_expires_the_uuids_of_the_minute_after_it` and `only_an_administrator_records_a_source_in_a_partition_with_rows`.

**Cost.** One log entry in each partition, and up to a minute for a new export beside rows. Absent keys that were not generated are `expired` until `retire-source`. `--keep-keys` avoids all of it. Servers of 0.2.0 refuse the request,
so such an import needs their own command, or `--keep-keys`.
