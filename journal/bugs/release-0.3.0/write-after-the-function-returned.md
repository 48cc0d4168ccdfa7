# asyncio committed a write that was made after the function had returned

**Found by** a model tester of the clients. A function started a task that debits and credits, and did not await it. The debit alone committed in 100 of 100 calls.
Also, the caller no longer saw the function's context variables, and its `SystemExit` or `KeyboardInterrupt` stopped the event loop.

**Cause.** The function [runs in a task of its own](function-suppressed-a-cancellation.md). The caller ended the attempt only when it woke, an iteration of the loop later.

**Fix.** The function's task ends the attempt and disarms its timeout in the step in which the function returns. The caller sends the commit, unless it was cancelled.
It also copies the function's context variables, and raises both exceptions itself.

**Rejected.** Running the function in the caller's task, as 0.2.0 did. A `TaskGroup` before Python 3.13 calls `cancel` on that task, suppresses the `CancelledError`, and can omit `uncancel`.
A function that suppresses the application's cancellation leaves the same exception and the same count. One call must commit and the other must not, and no public interface says who cancelled.

**Cost.** `current_task()` still differs from the caller's, and a `contextvars.Token` cannot pass between the two.

**Tests.** `test_write_directly_after_the_return_of_the_function_is_rejected` and `test_caller_receives_the_context_variables_and_the_exception_of_the_function`.
