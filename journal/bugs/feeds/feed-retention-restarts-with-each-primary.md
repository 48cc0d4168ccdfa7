# Each new primary restarted the minute for which a feed may exceed its share

**Found by** a model tester: under repeated failovers, a feed far above `--max-bytes` dropped nothing for 100 s.

**Cause.** `FeedCursor::excess_start` and `last_receipt_time` are local times of the primary, and are not replicated.

**Effect.** While the primary changes more often than once a minute, a partition keeps up to 64 MiB above its share for each feed.
That limit needs no timer and still applies. No change is lost, and the excess is dropped once a primary lasts a minute.

**Fix.** The cursor logs the elapsed time every 2 s, and a new primary continues from at most 40 s. So time without a primary does not count, and a
consumer has 20 s to find the successor. Without that cap, a failover would drop the backlog of a consumer that is catching up. Primaries that each last under 20 s still keep the excess.

**Rejected, without code.** Logging the start on a clock counts the time in which no consumer can acknowledge.

**Test.** `backlog_returns_to_its_share_under_repeated_failovers` (simulator), which failed before.
