# A Python write that `close()` interrupted had no id

**Found by** a model tester of the clients. At the end of an `async with` block, up to 43 writes were `outcome_unknown` without an id, and most had committed.

**Cause.** `close()` dropped the tasks, and made the error without the client's state machine.

**Fix.** The state machine fails its requests, and the runtime lives until the last transaction has delivered that failure. Waiting for the tasks inside `close()` would need a timeout.
A Rust program that shuts its own runtime down drops the client's task, and still gets no id.

**Test.** `test_write_that_close_interrupts_can_be_settled`, whose four cases failed before.

**Cost.** None was measured.
