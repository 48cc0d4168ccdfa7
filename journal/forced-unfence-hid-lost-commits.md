# A forced unfence hid the loss of the successor's commits

**Found by** a model tester of the operator's tools.

**Symptom.** After a switchover and the loss of the promoted cluster, `standby unfence --force` opened the source. The keys that the successor had committed were `aborted`, and a UUID key
committed again. The feeds were not suspended and their positions were below the successor's, so a consumer dropped 20 of 20 new changes as repeats.

**Cause.** The request only reset the role.

**Fix.** Each partition opens with the barrier of a promotion (R62), and the command takes the last steps of a restore. It first fences and claims every partition, so a plain `unfence` cannot
finish an interrupted command. A repetition opens all partitions again while any is fenced, and otherwise only takes the last steps. `--force` does all this for an unclaimed fence too, because a source
cannot know of a promotion that has not reached it.

A second model tester found two gaps in that fix. The command did nothing on a source without a fence, as after an unplanned promotion; now it fences and opens that too.
And the standbys took the source's claim of its own fence for another cluster's: the following process exited, and `promote --source-stopped` refused. They now ignore a stored claim that names the source.
While the source still holds that claim, `promote` and `switchover` name the unfinished unfence as their reason to refuse.

**Tests.** `forced_unfence_after_a_switchover_acts_like_a_restore` and `interrupted_forced_unfence_of_an_unclaimed_fence_is_finished_only_by_a_repetition`. For the gaps:
`forced_unfence_of_a_source_without_a_fence_acts_like_a_restore`, `standby_is_promoted_after_its_source_is_lost_during_a_forced_unfence` and `standby_keeps_following_during_a_forced_unfence_of_its_source`.

**Cost.** The command takes a few seconds. Its continuous backup and its other standbys copy all partitions again. A repetition of a completed command opens the partitions once more.

**Remains.** Versions are ordered as after a restore of the fenced source (R38). They can be below those of a successor's own successor.

## A late fence lowered the versions

**Found by** a model tester of the fix (`reproductions/standby/late_fence_lowers_versions.py`).

A lossy recovery puts a log days ahead of the wall clock. Its continuations were then ordered by the time since the log had ended, which a fence after an unplanned promotion understates. The source does not know the successor's cut,
and assuming an earlier one would put later restores of its backups below the reopened log.

**Fix.** Every continuation of such a log starts at least 2^44 above the wall clock, so only the time of the command orders them. That covers twelve lossy recoveries. A restored cluster has a version clock, and its recoveries stay below that.
The test is `later_continuation_of_a_recovered_log_is_higher_whatever_dates_its_end`.

**Cost.** Such a cluster uses up the versions of two more restores, once. If the command of 0.2.0 later restores the same backup, it continues below the restore of this release.
