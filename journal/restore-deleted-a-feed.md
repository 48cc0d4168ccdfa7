# A restore deleted a feed of the new cluster

**Found by** a model tester of the operator's tools, who ran `init`, `feed create` and `restore`. All exited with 0, and the feed was gone.

**Cause.** An image replaces the feeds of its partition, and only rows made a cluster count as used.

**Fix.** Before it closes any partition, the command refuses a feed that the backup does not have with the same name and all of its tables.
A feed that the backup has takes the backup's definition and cursor, as before. A command that finds a closed partition skips the check:
no feed can be listed, created or deleted then, so a refusal would leave no way forward.

**Test.** `restore_refuses_only_feeds_that_the_backup_lacks`, which failed before.

**Cost and limit.** One more request for each partition. A `feed create` that runs during the command, between that check and the closing of the first partition, is still replaced.
`restore_keeps_or_refuses_a_feed_that_is_created_after_its_check` shows it, as an expected failure. A second check cannot fix it, because a closed partition lists no feeds.
The request that closes a partition would have to check them, which changes the protocol and was not tried.

**Open: another backup after an interrupted restore.** A model tester of this fix killed a restore after it had closed partitions and before it had loaded a row,
then restored an older backup that lacked the cluster's feed. That exited with 0 and deleted the feed (4 of 4 runs): the check is skipped, although the first command
compared the feeds with another backup. `restore_keeps_or_refuses_a_feed_after_an_interrupted_restore_of_another_backup` shows it, as an expected failure.
Two fixes were considered, and neither was implemented. If closed partitions listed their feeds, the refusal would leave no way forward without the first backup,
so they would also have to delete feeds. Reopening the partitions for the check would let clients read absent rows, and write, while the first command may still run.
