# `bench faults` reported 4% `invalid_request`

A model tester saw the figure in every run. The generator passed the empty writes of a read-only interactive transaction to `write`, which
requires an operation. The servers were not involved, but these transactions were recorded as aborted, so the checker never saw their reads.

The generator now commits them without a `write`.

Test: `random_faults_leave_strictly_serializable_histories` asserts that the error is absent. The fix has no cost.
