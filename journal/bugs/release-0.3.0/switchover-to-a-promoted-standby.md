# A switchover to a standby that was promoted earlier lost commits

**Found by** a model tester of the operator's tools.

**Symptom.** The source returned after a promotion and committed 50 orders. `switchover` then fenced it and exited with 0, without those orders.

**Cause.** So that it can be repeated, the command took any promotion that had begun for its own.

**Fix.** It continues a promotion only if the source is already fenced at or below its cut. Otherwise it fails before it changes anything.

**Test.** `switchover_to_a_standby_that_was_promoted_earlier_leaves_the_source_serving`.

**Cost.** None.
