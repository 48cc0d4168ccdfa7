# Unknown outcomes in one partition stopped all writes of a client

**Found by** a model tester of the clients, as a regression of [the order of abandoned writes](late-write-overwrites-its-successor.md).

**Cause.** At the limit of 32,768 remembered rows, every write waited for status queries that the unavailable home could not answer.

**Fix.** At that limit a write waits only for the abandoned writes whose home is one of its own partitions.

**Test.** `limit_on_abandoned_writes_does_not_block_other_partitions`, which failed before.

**Cost.** Each further partition that fails adds its writes in flight beyond the limit.

**Kept.** The same tester showed that one HTTP write with an unknown outcome holds other callers' writes of its rows at that server, while its
home is unavailable. Without that wait it could overwrite them, and safety outranks availability.
