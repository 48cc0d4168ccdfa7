# Rows that expired together stalled every server

**Found by** a model tester of the limits: 2.4 million rows paused other writes for 1.5 s, with 4,550 elections.

**Cause.** A sweep was bounded per partition and by rows, and one turn ran the sweeps of all partitions.

**Fix.** Sweeps of rows and of idempotency keys are charged to the turn's budget by their bytes, and wait while it or the log's credit is spent.

**Test:** `rows_that_expire_together_are_deleted_in_several_turns`.

**Cost.** A worker deletes at most about 400,000 rows a second, so memory is freed later. No request sees an overdue row.

**Still open.** A scan deletes the overdue rows that it meets before it answers, so it waits for seconds behind a million of them.
