# Node reported a cancelled status query as `RetryableError`

**Found by** a model tester of the clients. A handler passed its aborted signal to `getStatus`, took the error for the payment's outcome, and paid twice in 20 of 20 cases.

**Cause.** `getStatus` shared the check that refuses any request with an aborted signal.

**Fix.** It skips that check, so the shared binding cancels the query with `outcome_unknown`, as in Go. It costs nothing.

**Test.** `test_cancelled_write_cannot_follow_a_later_write`, which also cancels a query.
