# A cancelled asyncio `transact` committed, because its function had suppressed the cancellation

**Found by** a model tester of the clients. With `asyncio.wait_for` around a read, 110 to 165 of 1,600 acknowledged writes that followed `Task.cancel` were overwritten.

**Cause.** Python 3.11's `wait_for` drops the `CancelledError` if its inner task has just ended. `transact` learned of a cancellation only from that exception.

**Fix.** The function runs in a task of its own. If `cancelling()` of the caller's task has risen when that ends, the call raises `CancelledError`, and neither commits nor runs the function again.

**Rejected.** Testing `cancelling()` without that task. Before Python 3.13, a `TaskGroup` whose child fails leaves the count raised, so such a function would cancel its own call.

**Cost.** One task and two iterations of the loop for each attempt. The function has its own `current_task()`, and [a copy of the caller's context](write-after-the-function-returned.md).

**Tests.** `test_cancelled_call_ends_although_its_function_suppresses_the_cancellation` and `test_failed_task_group_in_a_function_does_not_cancel_the_call`.
