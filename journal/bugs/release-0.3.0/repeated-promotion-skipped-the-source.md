# A repeated promotion did not check the source

**Found by** reading the code, and then shown in the simulator.

**Symptom.** `standby promote --source-stopped` was interrupted, and the source came back. The repetition opened the standby and exited with 0, so both clusters committed. It did the same after `unfence --force`
had ended an interrupted switchover, and after another standby had claimed the source.

**Cause.** The check of the source ended as soon as any partition was frozen.

**Fix.** Only a complete promotion skips the check, because its repetition changes nothing. An open partition no longer reports the ancestors of its source, so the check reads those from its own record.
A repeated `switchover` was already right: it needs a fence in every partition, at or below the cut.

**Tests.** `repeated_promotion_is_refused_while_a_source_that_was_silent_serves` and `repetition_of_a_switchover_is_refused_after_a_forced_unfence` interrupt the command at each of its four steps on the standby, and repeat both commands.
The others are `repeated_promotion_is_refused_after_another_standby_has_claimed_the_source` and `repeated_promotion_recognizes_an_ancestor_of_its_source`.

**Cost and limits.** A repetition waits for the check: 1 s, or 2 s for a silent source. It then needs `--source-stopped`, even if the first command had claimed the fence. Partitions that the first command opened
keep serving after a refusal. They opened on the operator's statement that the source would never serve again.
