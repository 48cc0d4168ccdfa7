# With memory durability, a graceful stop of all servers left a gap in a backup

**Found by** two model testers. The commits of the last 0.2 to 0.6 s before the stop were in no cut until every partition had been copied again.

**Cause.** The final checkpoint saved the state, but not the entries that a lease retains.

**Fix.** If a partition has a lease, its final checkpoint also holds its retained entries, and the replay puts them before the image. That needs cluster version 2.
The rows come first: a server omits the entries unless all of its resident memory would fit on the disk.

**Rejected.** Waiting for the readers before the exit: the primaries commit until they exit, and a stopped backup never catches up.

**Test.** `graceful_stop_without_a_log_on_disk_keeps_the_unread_entries`. **Cost.** A new disk record, and a final checkpoint that is larger by the retained log.
