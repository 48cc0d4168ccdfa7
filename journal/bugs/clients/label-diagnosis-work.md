# The search for a label stalled a server's HTTP requests

**Found by** a model tester of the limits. Eight checks with 1,024 conditions on a row of 200,000 fields paused other requests for 3.8 s.

**Cause.** The client tests the earlier operations of a failed transaction itself, and had no limit on the rows that it examined.

**Fix.** One turn examines at most 32 MiB. Beyond that the rows are read in smaller batches, and a single row that needs more gives
`limit_exceeded`, as it would on its server.

**Tests.** `diagnosis_stops_at_the_limit_on_examined_rows` and `rows_that_exceed_the_limit_only_together_are_examined_in_separate_turns`. Both failed before.

**Cost.** Such a search takes more round trips. Interactive transactions have no such limit, because they run only in the caller's process.
