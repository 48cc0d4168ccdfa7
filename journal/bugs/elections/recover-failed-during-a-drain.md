# `recover` failed after a successful recovery, if a drain was running

**Found by** a model tester of the operator's tools.

**Symptom.** It exited with 2 and "the server holds no copy", and abandoned the partitions that it had not reached.

**Cause.** It polls the copy from which a partition continues. The recovered planner resumed the drain, which removed that copy between two polls.

**Fix.** A tombstone of a later epoch than the inspected log proves that the partition commits again, and ends both waits.

**Test.** `recovery_succeeds_after_a_drain_has_removed_the_recovered_copy`.
