# After an import, keys that the source committed were reported as `aborted`

**Found by** a model tester of suspected faults. An export filled an empty cluster while its source kept running. A minute later, the new cluster answered `aborted` for 20 of 20 keys that the source committed.

**Cause.** The import raised the key floors once, which assumes that the source has ended. Only a restore and a promotion wrote the record of a source that may still commit (R67).

**Fix.** An import of an export into a cluster without rows writes that record before its first row, by the new request `RecordSource`, and prints the note on `retire-source`.
A partition with rows ignores the request, because only an administrator can undo it. Version 0.2.0 reads and applies the record, so it needs no new cluster version.

**Limit.** A converted export, or one that goes into a cluster with rows, writes no record: any price list would otherwise take `aborted` from a cluster in use.

**Test.** `cluster_that_an_export_has_filled_aborts_no_key_until_its_source_is_retired`.

**Cost.** One log entry in each partition. Absent keys that were not generated are `expired` until `retire-source`. Servers of 0.2.0 refuse the request, so such an import needs their own command, or `--keep-keys`.
