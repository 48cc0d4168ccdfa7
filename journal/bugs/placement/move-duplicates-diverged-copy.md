# A move duplicated a diverged copy

**Found by** a model tester of the operator's tools, whose proxy flipped one bit on its way to a backup.

**How it showed.** After a `migrate`, `verify` discarded the only correct copy, and every read returned the corrupted value.

**Cause.** The learner copied the diverged backup and replaced the correct primary. The comparison then counted two copies of one error as a majority.

**Fix.** While the removed member is current and all three run, the primary adds the learner only after a new comparison has found equal copies. A diverged
copy is rebuilt first. Copying from the primary would only move the fault to that copy.

**Test.** `move_does_not_duplicate_a_diverged_copy`, with each member diverged. It failed before.

**Cost.** Such a move starts later by the time of a comparison, which a worker paces at 32 MB a second. A repair does not wait.

**A regression.** Comparisons ran oldest first, so a model tester of the fix saw a move of 1 MB wait 14 s behind `verify`. They now take turns
(`each_active_comparison_is_first_in_turn`). The same tester measured 10.2 s instead of 0.27 s for a drain with 450 MB in the cluster.

**A second fix.** A source that diverged after that comparison was still duplicated. The comparison now follows the learner's last image, so a move takes as long as
before. If any comparison since the start of the copy finds a difference, the primary discards the learner, waits for equal members, and requires a new image.
`move_does_not_duplicate_a_copy_that_diverges_during_it` failed before.

**What remains.** With only two running copies there is no majority, so a repair duplicates one of them unchecked. The result [has no vote at first](../release-0.3.0/duplicates-outvoted-the-correct-copy.md).
