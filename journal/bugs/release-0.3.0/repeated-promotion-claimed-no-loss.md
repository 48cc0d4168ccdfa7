# A repeated promotion claimed that no commit was lost

**Found by** a model tester of the fixes, on real processes (`repeated_promotion_claims_no_loss`).

**Symptom.** `standby switchover` was killed after it had opened the standby. The source served again after `unfence --force`, committed, and was fenced. `standby promote` then completed the promotion with
`is_lossless: true`, although it dropped that commit.

**Cause.** The command returned the flag that the switchover had stored when it opened the partitions.

**Fix.** A command that completes a promotion reports it as lossless only if it has itself seen a fence at or below the cut, which only `switchover` does. `promote` cannot know what a silent source has committed, and with `--force`
it does not look. It sends `RecordLoss` before it completes the promotion. That clears the stored flag, so a later repetition agrees, suspends the feeds, and records that the source may still commit, like any unplanned promotion (R67).

**Tests.** `repetition_of_a_switchover_is_refused_after_a_forced_unfence`, which now checks the flag, and `promotion_that_completes_a_switchover_without_its_source_needs_a_retirement`. Both failed before.
The first fix left the feeds of opened partitions running (`promotion_that_completes_a_switchover_suspends_every_feed`).

**Cost and limits.** `promote` after an interrupted switchover always reports a possible loss and needs `retire-source`, as it already did after an earlier interruption. A repeated `switchover` stays lossless.
A standby at cluster version 1 cannot store the correction: the command that completes the promotion reports the loss, but a further repetition prints the stored flag, and the opened feeds keep running.
