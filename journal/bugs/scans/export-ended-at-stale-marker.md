# After a clock step, an export lacked an acknowledged commit

**Found by** a model tester of the connectors.

**Cause.** The marker was the maximum of the wall clock and of those in the streams, which may come from lagging copies. While an old marker
exceeded the clock, an export could choose one that was already logged, and cut there.

**Fix.** The marker is one above those that the primaries report, so it is logged after the command has begun.
**Test:** `marker_follows_those_of_the_primaries_and_not_the_clock`. **Cost:** one more request per partition.
