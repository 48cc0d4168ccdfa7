# The change from one base to the next lost restorable times

**Found by** a model tester of backups, twice.

| Symptom | Cause | Fix |
|---|---|---|
| Just after a slow base, a restore ended 4.6 s before the newest cut in the metrics, and refused the times in between | The reader stopped at the newest chain with a cut, although its predecessor had stored later ones meanwhile | It also reads the last manifest of the previous complete chain, and takes the later end |
| A restart just after a base left 14 to 160 ms that could never be restored | Only the last complete chain was resumed | The previous one is resumed too, until it reaches the first time of the next |

**Rejected.** Running the previous chain until the new one has caught up: behind a slow output it never does, and stored chains would still need the reader's fix.

**Tests.** `chain_that_ends_after_its_successor_holds_the_last_cut`, `restart_continues_the_previous_chain_until_it_reaches_the_next_base`.

**Open.** The tester's script still found one gap in 228 restarts, on a loaded machine, and its output was lost. The script stops the backup just after its last restart,
perhaps before the previous chain has caught up. 60 runs of only that step on a quieter machine showed none.

**Cost.** A restore lists the manifests of one more chain, and fails if the store refuses that.
