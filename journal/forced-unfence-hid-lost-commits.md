# A forced unfence hid the loss of the successor's commits

**Found by** a model tester of the operator's tools.

**Symptom.** After a switchover and the loss of the promoted cluster, `standby unfence --force` opened the source. The keys that the successor had committed were `aborted`, and a UUID key
committed again. The feeds were not suspended and their positions were below the successor's, so a consumer dropped 20 of 20 new changes as repeats.

**Cause.** The request only reset the role.

**Fix.** Each partition opens with the barrier of a promotion (R62), and the command takes the last steps of a restore. It first fences and claims every partition, so a plain `unfence` cannot
finish an interrupted command. A repetition opens all partitions again while any is fenced, and otherwise only takes the last steps. `--force` does all this for an unclaimed fence too, because a source
cannot know of a promotion that has not reached it.

**Tests.** `forced_unfence_after_a_switchover_acts_like_a_restore` and `interrupted_forced_unfence_of_an_unclaimed_fence_is_finished_only_by_a_repetition`.

**Cost.** The command takes a few seconds. Its continuous backup and its other standbys copy all partitions again.

**Remains.** Versions are ordered as after a restore of the fenced source (R38). They can be below those of a successor's own successor.
