# A copy of a running backup was refused as damaged

**Found by** a model tester of the operator's tools. `tar --sort=name` copied a running backup in 2 s, `HEAD` first as the manual said. `restore` reported a missing object, and named no time that worked.

**Cause.** `changes` sorts before `manifests`, so the copy had manifests whose changes were written after that directory was listed. The opposite order is no remedy, because changes without manifests prove a loss.

**Fix.** A search for the last cut ends, with a warning, before a manifest that lacks an object, if that manifest follows `HEAD` and no changes of a later one exist.
Every other missing object is still an error: one up to `HEAD`, one before later changes, one that `--until` needs, and one without a `HEAD` or from a writer of 0.2.0, which does not update `HEAD`.
A search for a time among those manifests tries the previous chain, so that the printed `--until` repeats the restore. The error for a missing or altered object of changes now names the last cut before it.

**Tests.** `copy_of_a_running_backup_ends_at_its_last_complete_cut_with_a_warning`, `incomplete_end_of_the_previous_chain_does_not_replace_a_later_cut` and
`missing_changes_that_a_copy_cannot_explain_are_damage_and_name_the_last_time` failed before the fix.

**Cost and limits.** The search reads `HEAD` and lists the changes after it once more for each chain. A real loss of all changes from some manifest after `HEAD` on is now a warning, as the loss of the last manifests is.
Above 8 MiB of changes per manifest, or if its listing takes long, a copy can hold later changes beside a missing one. It is then refused, with the time for `--until`.
