# A forced unfence hid the loss of the successor's commits

**Found by** a model tester of the operator's tools.

**Symptom.** After a switchover and the loss of the promoted cluster, `standby unfence --force` opened the source. The keys that the successor had committed were `aborted`, and a UUID key
committed again. The feeds were not suspended and their positions were below the successor's, so a consumer dropped 20 of 20 new changes as repeats.

**Cause.** The request only reset the role.

**Fix.** Each partition opens with the barrier of a promotion (R62), and the command takes the last steps of a restore. It first fences and claims every partition, so a plain `unfence` cannot
finish an interrupted command. A repetition opens all partitions again. `--force` does all this for an unclaimed fence too, because a source
cannot know of a promotion that has not reached it.

A second model tester found two gaps in that fix. The command did nothing on a source without a fence, as after an unplanned promotion; now it fences and opens that too.
And the standbys took the source's claim of its own fence for another cluster's: the following process exited, and `promote --source-stopped` refused. They now ignore a stored claim that names the source.
While the source still holds that claim, `promote` and `switchover` name the unfinished unfence as their reason to refuse.

**Tests.** `forced_unfence_after_a_switchover_acts_like_a_restore` and `interrupted_forced_unfence_of_an_unclaimed_fence_is_finished_only_by_a_repetition`. For the gaps:
`forced_unfence_of_a_source_without_a_fence_acts_like_a_restore`, `standby_is_promoted_after_its_source_is_lost_during_a_forced_unfence` and `standby_keeps_following_during_a_forced_unfence_of_its_source`.

**Cost.** The command takes a few seconds. Its continuous backup and its other standbys copy all partitions again. A repetition of a completed command opens the partitions once more.

**Remains.** Versions are ordered as after a restore of the fenced source (R38). They can be below those of a successor's own successor, or of [a reopened successor](#a-reopened-successor).

## A late fence lowered the versions

**Found by** a model tester of the fix.

A lossy recovery puts a log days ahead of the wall clock. Its continuations were then ordered by the time since the log had ended, which a fence after an unplanned promotion understates. The source does not know the successor's cut,
and assuming an earlier one would put later restores of its backups below the reopened log.

**Fix.** Every continuation of such a log starts at least 2^44 above the wall clock, so only the time of the command orders them. That covers twelve lossy recoveries. A restored cluster has a version clock, and its recoveries stay below that.
The test is `later_continuation_of_a_recovered_log_is_higher_whatever_dates_its_end`.

**Cost.** Such a cluster uses up the versions of two more restores, once. If the command of 0.2.0 later restores the same backup, it continues below the restore of this release.

## An unfinished command disabled the next one

**Found by** a model tester of the operator's tools.

The command skipped the opening if no partition was fenced and any had the record of an incomplete opening. That record does not say which command wrote it, or when. So after a restore that was killed in its last step,
a forced unfence at any later time reported success, with unsuspended feeds and versions below the successor's.

**Fix.** The shortcut is gone. A repetition now costs the whole command. The test is `forced_unfence_acts_like_a_restore_although_an_earlier_one_missed_its_last_step`.

## A server of 0.2.0 left the source fenced

**Found by** the same tester. The command fenced a serving cluster, and then sent a request that 0.2.0 cannot decode, on every repetition.

**Fix.** At cluster version 1 it first asks for the servers' releases, and refuses while one of 0.2.0 runs. If such a server starts during the command, upgrade it and repeat the command.
The test is `forced_unfence_changes_nothing_while_a_server_lacks_cluster_version_2`.

## A repetition lifted the source above its backups

**Found by** the same tester. Each run added 2^43 to the version clock, and a restore or a promotion of an older copy adds that once. After two runs, a consumer dropped 20 of 20 changes of the restored cluster as repeats.

An unfence must exceed each successor of the present log, and a successor of an old copy must exceed any number of unfences. So after the first unfence, neither an unfence nor a successor may skip again.

**Fix.** A forced unfence appends the cluster's own id to the partition's record of source clusters, which backups and standbys of every release copy. Each continuation of such a log keeps its version clock, and starts there,
at least one era above the known log. It takes the ordinary skip if the log is over 4.7 s ahead of that clock. Other logs continue as before.

| Option, compared on paper | Result |
|---|---|
| A new record or field | A standby of 0.2.0 would not report it, and a source at version 1 could not store it |
| Skip if the clocks are before the last commit, as a recovery does | One clock that was ahead then lifts a successor above the next unfence |

**Tests.** `versions_rise_through_any_sequence_of_forced_unfences_and_successors` and `promotion_of_an_older_standby_continues_above_repeated_forced_unfences`.

**Cost.** The successor of a reopened source has the time since the unfence as its margin, instead of 2^43 indexes. It reuses versions if it lacks over 2^22 entries of a partition, and most clocks are so far behind
that the version clock points into those ([below](#clocks-that-point-into-the-lost-entries)). A command of 0.2.0 still skips, so a later unfence stays below its successor.

## A copy from before a lossy recovery continued lower

**Found by** a model tester of recoveries, who restored a backup from after a lossy recovery, and then one from before it. The second cluster's versions were 1.8e13 lower. A forced unfence in place of the first restore did the same.

**Cause.** Only a log that showed the recovery got the offset of 2^44, and an earlier copy cannot show it.

**Fix.** Every continuation of a log that was never restored gets that offset.

**Tests.** `restore_continues_above_a_later_lossy_recovery_and_forced_unfence`, `versions_rise_through_any_sequence_of_forced_unfences_and_successors` with up to twelve lossy recoveries,
and `versions_stay_exact_in_json_through_a_chain_of_400_restores`.

**Cost.** Each chain uses up the versions of two more restores, once. A later restore of the same source by a command of 0.2.0 is always lower.

## A fence ended an interrupted promotion

**Found by** the same tester, by reading. `fence` and `unfence --force` on a partly promoted standby replaced the roles of its open partitions before they failed. A repeated promotion reads the cut from those roles, and so found none.

**Fix.** A fence first inspects the partitions, and changes nothing if one is a standby. An unavailable partition delays the other fences by 1 s, and prevents them while a promotion is incomplete.
The test is `fence_leaves_an_interrupted_promotion_repeatable`.

## A promotion during a new copy skipped twice

**Found by** reading the code, and then shown in the simulator.

**Symptom.** A standby was promoted while it copied its source again after a first forced unfence. Its versions were 1.1e13 above those of the source's next forced unfence, so a consumer would drop that source's changes as repeats.

**Cause.** The promotion combined the highest index of the new image with the metadata and the time of the old cut. It took the skip of the unfence for a log that was ahead of its clock, and skipped again.
The extended property test then found the same mistake after a lossy recovery of a restored source, which added 2.6e12.

**Fix.** `plan_promotion` recognizes both from the index. One that is below the present version clock is dated at the present. One that a first forced unfence since the cut would yield is continued as a reopened log.
A record of the new image's metadata would be exact, but a standby at cluster version 1 could not store it.

**Tests.** `forced_unfence_continues_above_a_standby_that_was_promoted_during_its_new_copy`, and `versions_rise_through_any_sequence_of_forced_unfences_and_successors`, whose standbys now know later indexes.

**Cost.** No time and no format. A log can reach those indexes without an unfence, after over 20 lossy recoveries, at least eight with wrong clocks in a restored cluster, or a chain of restores without a version clock. While the clock passes it,
for about a day, its promotion has the margin of a reopened source: at least 2^22 indexes instead of 2^43.

## Clocks that point into the lost entries

This case stays open, because no choice of indexes prevents it. Let F(t) be the first index of a successor of an old copy, from before any unfence, when the clocks show t.

1. A forced unfence at t must exceed each earlier successor, and each later one must exceed it. Neither knows of the other, so it starts between F(t - 5 s) and F(t + 5 s).
2. A successor of a copy from after the unfence must precede the next unfence and follow the last, so it lies within 10 s of F too.
3. A source that was opened at t0 logs consecutive indexes from about F(t0). For any t1, enough entries take it past F(t1 + 10 s).
4. A successor whose clocks wrongly show t1, and whose copy precedes t1, has exactly the input of one whose source ended at t1. So it starts among those entries.

A steeper F needs more lost entries, but each factor divides the years until versions exceed 2^53. A larger skip for this successor alone is the bug of [the repetition](#a-repetition-lifted-the-source-above-its-backups).
Clocks that precede the copy itself look like correct clocks after commit times that were ahead, which the table there rejects.

`successor_of_a_reopened_source_reuses_no_version_although_the_clocks_are_behind` is expected to fail.

## A reopened successor

**Found by** a model tester of recoveries. After a switchover from A to B and a forced unfence of B, a forced unfence of A continued 2^43 below B. This stays open, because no choice of indexes prevents it:

1. A successor of B must reuse none of B's versions with any clocks, so it starts 2^43 above B's version clock.
2. B's forced unfence must exceed such a successor, of which it may know nothing. So it starts there too.
3. A's forced unfence has the same input whether B has done that or not, and for a chain of successors of any length. No finite skip exceeds them all.
4. A skip that covers a fixed length puts A above a later restore of its own backup, which is the bug of [the repetition](#a-repetition-lifted-the-source-above-its-backups). If that restore skips as far, so has B.

The manual and the help of `--force` state the limit. `forced_unfence_continues_above_a_reopened_successor` is expected to fail.
