# Each new primary restarts the minute for which a feed may exceed its share (open)

**Found by** a model tester: under repeated failovers, a feed far above `--max-bytes` dropped nothing for 100 s.

**Cause.** `FeedCursor::excess_start` and `last_receipt_time` are local times of the primary, and are not replicated.

**Effect.** While the primary changes more often than once a minute, a partition keeps up to 64 MiB above its share for each feed.
That limit needs no timer and still applies. No change is lost, and the excess is dropped once a primary lasts a minute.

**Not fixed.** Two designs were considered, and neither was built:

- Log the start on the partition's clock. That clock is carried over only while the partition has expiring rows, and it counts the time
  without a primary, in which no consumer can acknowledge.
- Log the elapsed time with the cursor every few seconds. That changes the disk and backup format, and a successor would drop changes
  before the consumer has found it.

Both can turn bounded extra memory into lost changes.

**Test.** `backlog_returns_to_its_share_under_repeated_failovers` (simulator) is an expected failure.
