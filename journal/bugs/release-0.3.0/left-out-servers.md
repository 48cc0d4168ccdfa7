# Servers that a lossy recovery left out served old rows, and their commits vanished

**Found by** model testers of recovery.

**How it showed.** Two members were paused during `recover --accept-data-loss`, and resumed while the recovered servers were down. They returned the old rows and acknowledged ten orders.
When the groups met, the orders were discarded without a log line above `INFO`.

**Cause.** After a long pause the two [waited 400 ms](../elections/concurrent-recoveries.md#servers-that-a-recovery-left-out) for news of a recovery, and then served. A copy that had seen no recovery obeyed any higher lineage.

## Fix

Both need cluster version 2.

- **Paused members elect nobody alone.** A member that was paused for 4 s says so in its votes, until it has a primary again. An election needs one voter without that mark, or all servers of the configuration.
  `recover` proposes `--trust-disks` otherwise, as for two restarted members.
- **Later commits are a conflict.** Before a copy obeys a higher lineage, it reports its last entry and its highest commit timestamp. If that is over a second after the recovery, and the recovered log lacks the entry,
  the partition stops (R22), and `recover` lists the copy. Earlier commits are the loss that the operator has accepted. Every replacement of such a copy logs an error.

The first attempt exempted the voters of the recovery from that test, because their clocks may be ahead. A left-out primary then received the buffered request for its vote, and was exempt too. The log now decides.

The first mark ended at any append that arrived 400 ms after the pause. A model tester of the fix resumed the primary a second later: it finished its turn, and that append let both serve the old rows.
The mark now ends only once the primary's messages have spanned a further failure timeout, which `append_that_a_paused_primary_sends_late_lets_no_paused_member_vote` shows.

That turn could also apply writes with the present time, which passed for commits since the recovery, and stopped the partition in 6 of that tester's 22 runs. A primary that resigns after a pause now reports
no timestamp after the pause's start (`write_that_a_resumed_primary_cannot_commit_is_no_conflict`).

Three members that were all paused also waited 400 ms, because a candidate withholds its own grant for that long. A second group on old disks could displace them meanwhile, which made
`two_groups_of_one_partition_are_reported` fail now and then. The grants of all other servers now suffice.
`three_paused_members_elect_without_the_voting_delay` takes 2 ms, and 410 to 436 ms without that change.

## What remains

Two members that are cut off but keep running, or three that start again, still serve the old rows. Let the other servers fail in one run, and recover the partition in another. Those members have the same disks,
clocks and messages in both, and in the first they must serve (P4, P6). `members_that_are_cut_off_during_a_recovery_commit_nothing` is expected to fail.

Only the time separates an accepted loss from a later commit. So commits are discarded with just the error if they come within that second, if the left-out clocks are behind, or if the recovered side has had
another recovery since. If those clocks are ahead, the partition can stop although nothing was committed; emptying the left-out servers avoids that.

**Tests.** `forced_elections::left_out_servers`.

**Cost.** If two members were paused together for 4 s while the third is down, the partition waits for the third or for `recover --trust-disks`, instead of for 400 ms. A conflict takes a second recovery.
