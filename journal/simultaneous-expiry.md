# Rows that expired together stalled every server

**Found by** a model tester of the limits: 2.4 million rows paused other writes for 1.5 s, with 4,550 elections.

**Cause.** A sweep was bounded per partition and by rows, and one turn ran the sweeps of all partitions.

**Fix.** Sweeps of rows and of idempotency keys are charged to the turn's budget by their bytes, and wait while it or the log's credit is spent.

**Test:** `rows_that_expire_together_are_deleted_in_several_turns`.

**Cost.** A worker deletes at most about 400,000 rows a second, so memory is freed later. No request sees an overdue row.

## A scan waited for the deletions

**Found by** a model tester of transactions: a scan behind a million overdue rows took 2.4 s.

**Cause.** A scan deleted each overdue row before it answered, so that no later primary with an earlier clock could return it.

**Fix.** A logged clock proves the same. A scan that meets 1,024 overdue rows records the range around them, within the turn's budget, logs the
clock and skips each range that has no lock. A write splits its range. Visiting the rows again in each scan was rejected: one step would be unbounded.

**Tests:** `large_transactions::mass_expiry`.

**Still open.** A scan in a participant or in a reservation still waits, and so does one among overdue rows that alternate with live ones. Its range lock
would keep the skipped rows from being deleted, and an intent that runs again would see them.
