# A cancelled `transact` waited for its function

**Found by** a model tester of the clients. In Node, a call with a timeout of 500 ms and a signal of 200 ms ended after 8 s, with the slow service that its function awaited.

**Cause.** The packages awaited the function without a limit.

**Fix.** Each attempt states how long to wait for its function: the rest of the whole call, and 100 ms in which a read that ends at the timeout reports its own error. Node and Java then abort the attempt as
transient, and asyncio cancels the function. Node does the same at its signal, one turn of the loop later, so that a function which reacts to the signal still reports its own error.

**Cost.** One timer for each attempt. A function that only reads once, and outlasts the timeout, now fails instead of returning its value.

**Rejected.** The timeout of one request of `until_settled` as the limit: the resend would run the function beside its earlier run.

**Limit.** Go and blocking Python cannot interrupt a function. Rust does not drop its future, which the caller can do with `tokio::time::timeout`.

**Test.** `test_call_ends_while_its_function_waits`.
