# A partition that could not commit stopped its worker's other partitions

**Found by** a model tester of the core. With the disks of both backups stalled, every request for a healthy partition of the same worker failed with `overloaded`. `status` showed no unavailable partition.

**Cause.** The backups answered pings, so the primary kept its role. Its held outputs counted as in flight, and filled the worker's admission limit.

**Fix.** A primary is stalled once one output has been its oldest for five failure timeouts. Its outputs then do not count, it refuses new work with `overloaded`, and it reports no current member, which `status` shows as unavailable. Resends and status queries are held up to 16 MiB, and then refused. It does not step down: with syncs of over a second, no successor would commit its barrier.

**Failed attempt.** Refusing with `unavailable` made 2,000 writes a second into 250,000 requests, because clients retry that code without a budget while a primary is known.

**Test.** `partition_that_cannot_commit_is_unavailable_and_blocks_no_other`, which failed before.

**Cost.** After a second of stall, a transaction is refused instead of waiting. Within that second the other partitions can still be blocked.
