# A default CSV import kept a row's expiry time

**Found by** a model tester of suspected faults. An imported price vanished after five seconds, without a message.

**Cause.** The default mode writes an `update`, and refuses a file for which that differs from a `put`. It compared only the fields.

**Fix.** It also refuses a record whose stored row expires, and names `--merge` and `--replace`.

**Cost.** A `get` returns no lifetime, so the check scans the table in the partitions that the file writes. Its time grows with the table, also for a small file. `--merge` and `--replace` skip it.
A read that returns lifetimes would have changed the protocol.

**Test.** `csv_that_would_keep_an_expiry_time_is_refused_before_any_write`.
