# A mismatched `Prepare` was reported as `condition_failed`

A model tester of the core sent a `Prepare` that differed from its `Execute` and whose condition failed. The home recorded that failure
for an operation without a condition, because only a yes vote carried the digest of the operations.

A no vote on evaluated operations now carries it too, and a mismatch aborts with `invalid_request`.

Test: `failure_of_a_prepare_that_differs_from_its_execute_is_not_reported`. The cost is one hash for each no vote.
