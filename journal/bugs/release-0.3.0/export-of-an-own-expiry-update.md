# One row whose `on_expire` named itself made an export impossible to import

**Found by** a model tester of backups. A `$chosen` in an `on_expire` was bound to the sort key of the expiring row. The transaction committed, and
`import` then refused the whole export with "on_expire updates the row that expires".

**Cause.** Validation can only compare literal sort keys. The expiry drops such an update (R43), but the export wrote it.

**Fix.** The lines of `export`, `archive` and `scan-table` leave that update out. It has no effect, so the imported row behaves alike. This also covers
the rows that 0.2.0 has stored. The transaction is not refused, because the binding follows the votes and must not fail (R42).

**Test.** `row_line_omits_an_expiry_update_of_its_own_row` in `stampede-json`.

**Cost.** None.
