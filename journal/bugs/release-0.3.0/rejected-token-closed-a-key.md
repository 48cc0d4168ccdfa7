# A read that failed during a token rotation closed the idempotency key

**Found by** a model tester of the clients, by reading.

**Cause.** A function that returned the `unauthenticated` error of its read had failed with an error that is not transient. If the token was valid again by then, the abort recorded `function_failed` under the key.

**Fix.** Such a read ends the call with its own error, as a retryable one does, and the key stays open, as for a one-shot transaction.

**Cost.** A function that ignores the error can no longer commit.

**Test.** `read_that_fails_with_unauthenticated_leaves_the_key_open`.
