# The retention timer dropped changes ahead of an active consumer

**Found by** a model tester of the feed fixes. After an import of 6.7 MiB, a slow consumer lost 2,169 of 23,000 changes without a further write.

**Cause.** The [timer](feed-retention-timer.md) took a minute without a receipt in one partition for a stopped consumer. But a round over
all partitions can take longer, and a consumer may run only periodically.

**Fix.** An excess is dropped if it grows after its minute. Otherwise it is dropped only if the server has reached its memory or disk limit
meanwhile, or the partition alone has exceeded the feed's `max_bytes`. Faster polls would not have helped released clients or periodic consumers.

**Tests.** `backlog_that_does_not_grow_is_kept_while_memory_is_free` and `kept_excess_is_dropped_at_the_memory_limit_or_when_it_grows` (simulator).

**Cost.** An unread burst stays in memory until the server reaches its limit, which a partition with an excess checks four times a second.
Writes can be refused until that memory is free. At the limit, a consumer whose round exceeds a minute still loses the excess.
