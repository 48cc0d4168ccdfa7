# An attempt committed without one of its writes

**Found by** a model tester of the clients. A Node function suppressed the `TypeError` of one order line, and the debit and the other line committed. A Python generator function committed its key without any write.

**Cause.** Node and Python encode a write before the attempt sees it, so the attempt never learned of the error. Rust's handle did not remember an error at all. The call of a generator function runs none of its body.

**Fix.** The handle that all languages share remembers the first invalid write, and Node and Python report their encoding errors to it. A function that returns a generator, or in Python a coroutine that it has not awaited, fails with a `TypeError`. Each leaves the key open.

At first a generator expression was allowed, as a lazy view of rows that were read. But a later tester's function returned one, or a `map`, of its writes, and committed its key without them. The client cannot tell the two apart, and
consuming the iterator could repeat side effects or never end. So Python and Node now reject every iterator.

**Cost.** A function can no longer try a write and continue after its error, and it must return a list in place of an iterator.

**Limit.** Java builds an `Operation` without its transaction. A function that suppresses the exception of that step has never passed the write to the attempt. Java, Go and Rust do not inspect a function's value.

**Tests.** `test_attempt_with_an_invalid_write_commits_nothing`, `test_generator_function_is_rejected_and_leaves_the_key_open`.
