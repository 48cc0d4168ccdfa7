# A consumer kept orders that a restore had lost

**Found by** a model tester of the example shop. After a restore, its consumer held 2,170 orders that the cluster lacked, and every `lost_count` was 0.

**Cause.** The feed continued at its cursor in the backup, and nothing told the consumer.

| Option | Result |
|---|---|
| Compare the consumer's cursor with the end of the restored queue | A cursor holds the receipts of one page, not a position for each of 4,096 partitions. A restarted consumer has none. Not built |
| Raise `lost_count`, or add a field to the page | One page carries it, a program can ignore it, and the documented reaction to a loss only adds rows. Not built |
| Fail one read | A consumer that a supervisor restarts would go on. Not built |
| Fail every read until the consumer resumes the feed | Chosen |

The acknowledgements after the cut are lost with the commits, so the cluster cannot know whether a consumer is ahead. It assumes so, even for a feed that had never been read.
`recover --trust-disks` loses nothing, and suspends nothing.

A primary suspends a cursor that was last written before the partition's latest data loss. So the commands send no further request, and an interruption cannot omit one.
The flag is per partition, so each segment's process gets the error. A consumer scans first and resumes afterward: in the other order, a crash between the two would hide the loss.

**A second loss during the scan.** A model tester of anomalies showed that the request to resume also cleared a loss after the consumer's scan. Each error now names a history id, a hash of the last data loss
of every partition, and a resumption must name the id from before the scan. It sends each partition the index that went into that hash, so a loss during the call is refused too.
A client keeps the id of its first error, so the documented program of 0.2.0 is correct unchanged in all five languages. The command line and HTTP keep no state, and need the id as an argument.
The time of the error was rejected as the id, because a lossy recovery may have any clock. The cost is one request to each partition for each such error, which so needs all of them available.

**Tests.** `resumption_does_not_clear_a_loss_after_the_error_that_preceded_the_scan`, `restored_feed_fails_in_every_interface_until_its_segment_is_resumed`, `only_a_lossy_recovery_suspends_a_feed`, `test_restored_feed_raises_until_it_is_resumed`.
