# An invalid write in `transact` had the index of another write

**Found by** a model tester of the clients: after two writes and a read, a write with `ttl=0` had `operation_index` 0.

**Cause.** Each batch of writes was validated by itself. **Fix.** The attempt counts its earlier writes, at no measured cost.

**Test.** `test_index_of_an_invalid_write_counts_the_writes_before_a_read`, which failed before.
