# A late request deleted a recreated feed

**Found by** a model tester of the connectors. A `Delete` that the kernel retransmitted after `feed delete` and `feed create` had ended
removed the new feed from some partitions. Up to 415 of 5,000 changes were lost, with `lost_count` 0.

**Cause.** A request had only the name of its feed.

**Fix.** Each creation and deletion takes a fencing token, a log index of partition 0, and is applied there first. A partition refuses a
deletion below the token of the feed, and a creation below that of any deletion. That needs no record for each deleted name; a creation
that overlaps another feed's deletion starts again. The token is a trailing field of the stored cursor, so the formats keep their numbers.

**Test.** `late_requests_neither_delete_a_new_feed_nor_restore_a_deleted_one` (simulator).

**Cost.** Earlier clients cannot delete a feed, nor create a new one after a deletion. Deleting needs partition 0.
