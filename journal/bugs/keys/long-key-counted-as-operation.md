# A long idempotency key counted as an operation

**Found by** a model tester of transactions: 4,096 puts under a key and a scope of 1 KiB each got "transaction of 4097 operations".

**Cause.** The key's `insert` was exempt up to 2 KiB, which left no room for its header and row.

**Fix.** The bound includes them. **Test:** `longest_idempotency_key_does_not_count_as_an_operation`. **Cost:** none.
