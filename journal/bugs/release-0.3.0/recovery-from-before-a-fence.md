# A lossy recovery from a copy that precedes a fence or a forced unfence

**Found by** a model tester of recoveries. One server was down during a switchover or a forced unfence. The other two were then lost, and `recover --accept-data-loss` continued from the first.
The fence and the unfence are log entries, so they were lost like commits, but with further effects.

## A committed key was aborted

**Symptom.** The status of a generated key from after the unfence was `outcome_unknown` on every query. Once a left-out server had started with its disk, it was `aborted`.

**Cause.** The unfence and the recovery each skipped a random count of client generations, from the same range. So the lost generation could be the higher one, and the returning server spread it.

**Fix.** A forced unfence skips only 16,385 generations, and every recovery exceeds about 60 such skips. The source needs no random range: it has lost none of its own outcomes, its successor's keys name
another cluster, and its successor's ids are at least a whole skip ahead, where they are `expired`. The test is `lossy_recovery_from_an_earlier_copy_skips_the_generations_of_forced_unfences`.

The first fix skipped 1,024, which counted as 17 hours that had elapsed. A model tester then found the outcomes of committed ids `expired` (`skips_of_generations_expire_no_outcome`).

**Remains.** A restore or a promotion continues from the generation of its source, which can be any, and an earlier copy has no trace of it. So no skip is certain to exceed it. A lost lossy recovery draws from the same range as the next,
and 32 bits are too few for a clock that orders skips of 2^20. `recovery_from_a_copy_before_a_restore_exceeds_the_lost_generation` is expected to fail.
A planner that skips again when a server reports a skipped generation was rejected on paper: servers also exchange generations directly, so the wrong answer would only be shorter.

## The source served beside its successor

**Fix.** Before its last steps, the command inspects the available partitions. If one is fenced, it fences those that it has recovered, and copies the claim.
The test is `recovery_restores_a_claimed_fence_that_another_partition_has`. A recovered partition serves between its election and that step.

**Remains.** If no surviving copy has the fence, the command has exactly the input of a cluster that never had one, which it must open. A switchover that waits for all three copies would
be impossible while a server is down, and an old disk would still lack the fence. The plan warns before the confirmation. `recovery_keeps_a_claimed_fence_that_no_surviving_copy_has` is expected to fail.

## Versions and feed positions fell

**Symptom.** Versions fell by 2.6e13, and a consumer dropped 10 of 10 new changes as repeats.

**Cause.** The unfence had started a version clock 2^44 + 2^43 above the wall clock (R38). The copy had none, so the recovery skipped about 2^39.

**Fix.** A restore or an unfence gives all partitions about the same version clock. If any reachable copy has one that is at least 2^42 ahead of the surviving copy's, the recovery continues at that clock.
The tests are `recovery_continues_above_a_forced_unfence_that_another_partition_has` and `recovery_from_before_forced_unfences_continues_at_the_clock_of_another_partition`.

**Remains.** If no reachable copy has that clock, no choice of indexes is right:

1. A lost restore can have started at any index, because its source can end a chain of any length.
2. To exceed a lost unfence, every lossy recovery would have to start where an unfence does. A later restore of an old backup must exceed any number of them, so further recoveries could not skip either.
   They would then [reuse versions when clocks are behind](forced-unfence-hid-lost-commits.md#clocks-that-point-into-the-lost-entries), in every cluster, and no longer only in a restored or reopened one.

The plan warns before the confirmation. `recovery_continues_above_a_forced_unfence_that_no_surviving_copy_has` is expected to fail.

## Cost

No format changes. A lossy recovery inspects each partition once more, which takes 1 s if one is unavailable. If one surviving copy has a fence that was removed later, the other recovered partitions get it too, until the next `unfence`.
A partition that takes another's version clock does not store it. Its next restore, promotion or forced unfence therefore skips again, and a later successor of an older copy stays below that.

## Open: the other partition's clock is forgotten

A model tester of these fixes showed what follows from that. After such a recovery, `--trust-disks` and another lossy recovery lowered 20 of 40 versions by up to 9e9. So did a restore elsewhere and a forced unfence, by the age of the backup.
No fix was tried. The barrier of the recovery would have to store the offset, which needs a field in `ForcedElection` at cluster version 2. Without the borrowed clock, the versions fell at the first recovery already.
`reproductions/known_issues/borrowed_version_clock_is_forgotten.py` is an expected failure.
