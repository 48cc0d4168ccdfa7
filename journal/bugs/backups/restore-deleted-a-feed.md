# A restore deleted a feed of the new cluster

**Found by** a model tester of the operator's tools, who ran `init`, `feed create` and `restore`. All exited with 0, and the feed was gone.

**Cause.** An image replaces the feeds of its partition, and only rows made a cluster count as used.

**First fix.** Before it closes any partition, the command refuses a feed that the backup does not have with the same name and all of its tables.
A feed that the backup has takes the backup's definition and cursor. That left two races:

- A `feed create` between the check and the closing of the first partition was still replaced.
- A closed partition listed no feeds, so a command that found one skipped the check. After an interrupted restore, another backup deleted the feed in 4 of 4 runs.

**Final fix.** The primary compares its feeds with those of the staged image, in the request that installs the image. No interval is left between the test and the replacement.
A closed partition now lists and deletes feeds, so a refusal leaves a way forward. The command keeps its own check, which refuses the common case before anything is closed.

**Rejected, without code.** A second check by the command, after closing: another command can reopen the partitions while the first still runs.

**Tests.** `restore_refuses_only_feeds_that_the_backup_lacks`, and the two named `restore_keeps_or_refuses_a_feed_*`. Each failed before its fix.
