# After a lossy recovery, one version named two rows

**Found by** a model tester who followed suspicions from reading. A feed had shown version 10 with a balance of 100. After
`recover --accept-data-loss` the table had that version with a balance of 1, and a write under that `version` condition committed.

**Cause.** A feed gives the first change in commit order the version of the first applied one (R26). The surviving copy had applied only the later
addition, and held the intent of the earlier one. The recovery lost its decision, so it aborted, and the row kept a version that had been shown with another value.

**Fix.** When a primary aborts an intent from before the partition's last forced recovery, each row that the intent adds to, and that has changed since,
gets a new version in the same entry. That is an addition without terms, which release 0.2.0 applies alike. Until then the intent blocks every version check.

**Test.** `lossy_recovery_gives_a_new_version_to_a_row_whose_passed_addition_aborts`, which failed before the fix.

**Cost.** The new version is not a change in any feed, so a condition on the version of the feed's last change fails once. A restore has the same effect.
