# Damage that a backup found at its start raised no alert

**Found by** a model tester of the operator's tools. A continuous backup whose chain had lost a manifest while it was stopped logged an error and took a new base, but counted no gap.

**Cause.** Only the running writer raised `stampede_backup_recopied_partitions_total`.

**Fix.** A start counts each damaged chain, unless its writer has reported it and a later chain exists.

**Test.** `manifest_that_is_truncated_between_two_runs_is_counted_as_a_gap`.

**Cost.** Each restart raises the alert again, until the retention deletes that chain.
