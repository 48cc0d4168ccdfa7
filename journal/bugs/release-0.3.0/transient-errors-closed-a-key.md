# Timeouts, failed connections and cancellations closed an idempotency key

**Found by** model testers of the clients and of the operator's tools. In Rust, a boxed `Elapsed` or `io::Error` closed the key. In Node, the reason of an aborted signal did.

**Cause.** Rust recognized only Stampede's own errors, and Node recognized an abort only by the error's name. Python, Node and Java also missed an unreachable host, a failed name lookup, or the timeouts of their standard HTTP clients.

**Fix.** `Attempt::abort` treats any error of a cancelled call as transient. Each language recognizes the timeouts and connection failures of its standard library. It costs nothing.

**Tests.** `test_wrapped_transient_error_leaves_the_key_open`, `test_error_of_a_cancelled_function_leaves_the_key_open`.
