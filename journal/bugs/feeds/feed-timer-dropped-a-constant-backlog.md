# The retention timer dropped changes ahead of an active consumer

**Found by** a model tester of the feed fixes. After an import of 6.7 MiB, a slow consumer lost 2,169 of 23,000 changes without a further write.

**Cause.** The [timer](feed-retention-timer.md) took a minute without a receipt in one partition for a stopped consumer. But a round over
all partitions can take longer, and a consumer may run only periodically.

**Fix.** An excess is dropped if it grows after its minute. Otherwise it is dropped only if the server has reached its memory or disk limit
meanwhile, or the partition alone has exceeded the feed's `max_bytes`. Faster polls would not have helped released clients or periodic consumers.

A model tester of reads then found 96 MiB in a feed of 8 MiB, 90 s after a burst, because no partition exceeded the limit alone. Each server now reports the backlogs of its primaries, and the planner
answers with the feeds whose total has exceeded `max_bytes` for longer than a report is valid. It needs cluster version 2. A limit for each worker's share would need no message, but would again drop
changes of a feed that is far below its limit.

**Tests.** `backlogs_that_exceed_the_limit_only_in_total_return_to_it_after_a_minute`, `backlog_that_does_not_grow_is_kept_while_memory_is_free` and `kept_excess_is_dropped_at_the_memory_limit_or_when_it_grows` (simulator).

**Cost.** An unread burst within `max_bytes` stays in memory until the server reaches its limit, which a partition with an excess checks four times a second.
Writes can be refused until that memory is free. At the limit, a consumer whose round exceeds a minute still loses the excess.
