# A cancelled Java `transact` stayed in the heap for up to 12 hours

**Found by** a model tester of the clients. With `untilSettled` and a function that never completed, 2,000 of 2,000 cancelled calls were still reachable after `close()`.

**Cause.** [The timer of the attempt](call-waited-for-its-function.md) refers to the call, and a cancellation did not remove it.

**Fix.** A cancellation completes the future that the timer belongs to. It costs nothing.

**Test.** `test_cancelled_call_whose_function_waits_is_collected`.
