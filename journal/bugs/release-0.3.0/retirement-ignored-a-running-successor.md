# `retire-source` took a running cluster for a silent one

**Found by** a model tester of the operator's tools.

**Symptom.** A backup of cluster A was restored to replace A's successor B. `retire-source --source B` said that B did not answer, and succeeded. A key that B then committed was `aborted` in the restored cluster.
`standby promote` had the same gap if a restore had replaced its source at the stored addresses.

**Cause.** The check ignored every cluster that was not an ancestor.

**Fix.** It ignores only the command's own cluster and a standby that still follows. For a promotion, the fence of another cluster does not replace `--source-stopped`.

**Test.** `other_cluster_at_the_addresses_of_the_source_must_be_fenced_too`.

A successor with another name still counted as silent, because a `--source` without a name got that of the source. If no cluster of that name answers within 2 s, the command now takes whichever is at those addresses
(`retirement_is_refused_beside_a_running_successor_with_another_name`).

A model reviewer saw that a mistyped `--source` then let `promote --source-stopped` and `retire-source` claim the fence of an unrelated cluster, which `unfence` refused from then on. Both commands now fail unless
the cluster that answers is an ancestor of theirs, or descends from one (`fence_of_an_unrelated_cluster_is_never_claimed`, `promotion_with_a_wrong_source_does_not_claim_an_unrelated_cluster`).
Taking it for a silent source was rejected, because the real source would stay unchecked.

**Cost.** A `--source` without a name that does not answer takes 2 s longer. An unrelated cluster with the source's name and addresses needs `--force`, and so does one that `import` has filled.
