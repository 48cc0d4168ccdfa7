# 132 `Schedule` requests stalled a worker for up to 31 s

**Found by** a model tester of the limits.

**Cause.** Each removal tested up to 128 waiters for each of its rows, and each test visited that waiter's rows.

**Fix.** One removal tests about 32,768 rows at most. The oldest waiter is always tested, so each is still granted eventually.

**Test:** `removal_tests_a_bounded_number_of_rows_and_every_waiter_is_granted`.
**Cost:** beyond that bound, a free row can stay idle until the next removal.
