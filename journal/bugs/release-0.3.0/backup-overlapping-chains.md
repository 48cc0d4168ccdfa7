# The change from one base to the next lost restorable times

**Found by** a model tester of backups, twice.

| Symptom | Cause | Fix |
|---|---|---|
| Just after a slow base, a restore ended 4.6 s before the newest cut in the metrics, and refused the times in between | The reader stopped at the newest chain with a cut, although its predecessor had stored later ones meanwhile | It also reads the last manifest of the previous complete chain, and takes the later end |
| A restart just after a base left 14 to 160 ms that could never be restored | Only the last complete chain was resumed | The previous one is resumed too, until it reaches the first time of the next |

**Rejected.** Running the previous chain until the new one has caught up: behind a slow output it never does, and stored chains would still need the reader's fix.

**Tests.** `chain_that_ends_after_its_successor_holds_the_last_cut`, `restart_continues_the_previous_chain_until_it_reaches_the_next_base`.

**The last gap.** The script still found one in 228 restarts, about one for every ten runs. Each run stops the backup for good just after its last restart, as soon as the new chain is current, and the
resumed previous chain can store its first manifest later than that. So the cause was the order of two writers: a new chain stored its first cut while its predecessor was up to a poll behind, and any
stop for good in that moment left the gap. This was found by reading, because the output of that run was lost.

A new chain now omits its cuts from its manifests until the previous one has durably reached its first time. So no kill can separate them. If the previous chain stalls for 5 s, the new one
logs a warning and stores its cuts anyway, because the newest commits matter more. `new_base_stores_no_cut_before_the_previous_chain_reaches_it_or_times_out` blocks the previous chain.

**Cost.** A base completes up to a second later. A restore lists the manifests of one more chain, and fails if the store refuses that.
