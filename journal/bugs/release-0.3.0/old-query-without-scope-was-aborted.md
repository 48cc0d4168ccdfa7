# A query of 0.1.0 without the scope was `aborted`

**Found by** a model tester, from the known issues (`old_client_omits_scope_gets_aborted`). All 10 committed keys were `aborted`.

**Cause.** That client cancels the row of the empty scope itself, and derives the answer from it. It cannot state that a key has no scope.

**Fix.** A server refuses the insert and the inspection of a cancellation for a chosen key without a scope. Such a query still learns of a commit or a failure, and otherwise fails with `invalid_request` and closes nothing.
Answering `expired` was rejected, because that promises that nothing can commit.

**Test.** `query_of_release_0_1_without_a_scope_fails_and_closes_nothing`.

**Cost.** A client of 0.1.0 cannot abort an unused key that has no scope.
