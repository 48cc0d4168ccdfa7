# A restored feed repeated a change under a new position

**Found in** the manual, by the model that listed the promises. A consumer that outlived a restore could receive a transaction twice, and
its `position` did not identify the repeat.

**Cause.** The transaction was decided before the cut, and a participant applied it afterward. The source gave the change a position that
the backup did not hold, so the restore gave it one above all of the source's. No position that follows from the cut alone is right: the source may
apply the transaction before or after another write, and a consumer may stop between the two.

**Fix.** In a partition with a feed, the stream goes on after the marker until the intents at the cut are resolved. The backup's index lists
these chunks, the *tail*, in a trailing field that earlier releases ignore. A restore settles the intents in the source's order, and gives each change its
position and version from the tail. The source's queue also held changes that the backup lacks, so a restored change stores the sequence number of its position
beside its number in the queue. That record raised the directory format to 5.

An addition can have been overtaken by one that the backup lacks. Its restored row then has another value, so it is another change: it gets a
position and a version above all of the source's. With the source's, one position and one version would name two different rows.

**Rejected.** The source's index with the restored queue's sequence number: a consumer that had stopped within a transaction would skip its other changes.

**Tests.** `transaction_in_flight_at_the_cut_keeps_its_position` and `position_names_the_same_change_in_the_source_and_after_a_restore` (simulator),
`restored_feed_repeats_changes_with_their_positions_and_versions` (processes).

**Cost.** With a feed, `backup` and an export of all tables wait for the transactions that are in flight at the cut. Backups of earlier releases have
no tail, so their changes in flight still get new positions.

**Since [commit timestamps](../../decisions/feeds-in-timestamp-order.md#positions-and-versions),** a position follows from the decision, and the tail gives only versions. An addition in flight keeps its position, and gets a new version.
