# `stampede transact` dropped `key_retention_ms`

**Found by** a model tester of the clients, in the code. Without an `idempotency_key`, the generated key got the default retention, whatever the request said.

**Cause.** Only a key that the request names was built with the request's options.

**Fix.** The generated key takes the retention, as it already took the scope.

**Test.** `key_that_transact_generates_has_the_retention_of_the_request`.

**Cost.** Not measured. The key is stored for as long as the request asks.
