# A cancelled read blocked the commit of its transaction

**Found by** a model tester of the clients. A function gave up a read of an unavailable partition with `asyncio.wait_for`. Its commit, which did not need that partition,
waited until the transaction's timeout and then failed. A dropped future in Rust did the same.

**Cause.** The running request owns the state of the transaction, and later steps queue behind it. Python also did not drop the future of a cancelled read.

**Fix.** Python drops it. The client then takes the transaction back from its request or reservation, and fails the read with a final error. The attempt continues,
as it does after a read that exceeds a limit. This is safe because the function has seen no row of that read, and its late answer is discarded.

**Tests.** `test_cancelled_read_of_an_unavailable_partition_does_not_block_the_commit`, which failed before, `commit_neither_awaits_nor_validates_an_abandoned_read` and
`read_is_abandoned_while_it_waits_for_a_reservation`.

**Cost.** One small allocation per interactive transaction, and one pass over the client's requests in a turn that abandons reads.

**A regression.** In the first version, a reservation that was granted after its read had been abandoned lasted until it expired. A model tester found that ten
cancelled calls a second cut a contended row from 75 to 21 commits a second. The client now releases each late reservation or scheduler grant.
The end of `read_is_abandoned_while_it_waits_for_a_reservation` failed before.
