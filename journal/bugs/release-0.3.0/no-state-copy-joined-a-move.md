# A no-state copy became the target of a move

**Found by** a random run of the simulator. After a power cut during a move and the loss of one disk, `recover` demanded `--accept-data-loss` although two copies had survived.

**Cause.** The joint configuration named a target that was still no-state (R5), so its new half had one voter with state. A primary [tells a no-state learner](../elections/empty-disk-vote.md) that it is no member, which ends the mark,
but learns of the mark only from a rejection. A server that had copied the partition after losing its disk, was replaced before it rejoined, and missed the notice of that, accepted every append of a later move.
This sequence was derived from the code. Whether the random run took it was not traced.

**Why `recover` cannot count that copy.** The target and the lost member may have committed the final configuration and later entries by themselves. If the target was then emptied and copied a deposed primary, the disks are the same.

**Fix.** A no-state copy rejects each append after which its newest configuration leaves its server out. It keeps the entries, so a member still reaches the configuration that names it.
A primary starts a joint configuration only for a follower that has acknowledged the current one. No message changes.

**Test.** `move_to_a_server_with_a_no_state_copy_and_one_lost_disk_need_no_lossy_recovery`.

**Cost.** Such a target copies the partition again. A target that runs 0.2.0 still has the bug.
