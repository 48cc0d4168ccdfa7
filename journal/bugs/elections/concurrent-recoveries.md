# An earlier recovery discarded the commits of a later one

**Found by** a model's reading of the manual, which only warned of it. The simulator reproduced it, and a model tester of recovery broke the first fix.

**How it showed.** `recover --accept-data-loss` ran twice, with no disk in common. When a server of the first run returned, the commits since the second
were lost.

**Cause.** Any higher lineage replaced any lower one. But a lineage's number does not say what its recovery knew: within a generation it is random.

**A fix that failed.** Of two lineages of one generation, the one with the higher log indexes moved to the next generation. That missed an earlier side that
had been recovered more often or had a quorum, and a later command that found two copies, trusted them and so started no lineage: 10 of 16 partitions lost a
commit. It also let two clocks decide, without an operator, whose commits were lost.

**Fix (R22).** The record that each recovery barrier writes now names that recovery, and all that it supersedes: its ancestors, and those that the inspected
replicas knew of. A copy with a recovery in its log, even an uncommitted one, asks a higher lineage before it accepts entries, an image or its removal, or votes.
If its recovery is not listed, both sides are fenced and keep their copies. `recover` then shows both, and proposes the later one.

**Tests.** `forced_elections::conflicting_recoveries`, of which three discarded a copy before. The simulator asserts after every turn that no process gives up a recovered
copy unless an operator's request has named it.

Two tests expected one side to replace the other without an operator, and now run `recover` at that point:
`server_of_an_earlier_recovery_rejoins_the_later_one` and `complete_configurations_of_two_lineages_converge_without_a_common_server`.

**Cost.** One returning server of an unknown recovery stops a partition until `recover --accept-data-loss` runs, even if its side committed nothing. Recoveries by
earlier releases have no list, so a copy from between two such lossy recoveries also conflicts, and their `--trust-disks` is not protected.

**Rejected.** Letting the later side serve while the other's copies are set aside. Only the clocks say which is later, and the rows that it serves may lack
acknowledged commits although no operator has accepted that.

## The abandoned side stopped the chosen one again

A model tester kept the earlier of two conflicting recoveries, and then started the other side with its disks. The partitions stopped again. A plan learned of an unreachable
recovery only from the epochs of the replicas, and the fence had replaced those.

A replica now remembers each recovery that it was compared with, and reports it in its status. The plan says that it discards that recovery, and the barrier lists it. A side that the inspected processes have never met,
that was recovered again, or that has committed since the command still stops the partition. So does one that they have forgotten in a restart, because the list is only in memory, and a higher lineage's
`--trust-disks`, whose id no message carries. Each of these loses nothing. The test is `abandoned_side_of_a_conflict_rejoins_only_if_the_chosen_side_has_observed_it`.

A model tester then found that the plan hid that line if ten other partitions preceded it. Such partitions are now listed first, and a closing line counts them
(`plan_reports_discarded_recoveries_of_any_number_of_partitions`). The manual had also promised a stop for any returning side without that line. But a second group, or a side that kept serving,
has no recovery of its own, and is replaced like any left-out copy.

## Servers that a recovery left out

They served old rows while a reachable server knew better. A server sent only the route of a recovered planner on a new connection, and a restart lost the lineage
of its routes. It now sends every recovered route, keeps the lineage across a restart, and the receiver fences its copies at once.
In `excluded_quorum_is_fenced_by_any_server_that_knows_of_the_recovery` that takes 11 to 96 ms; with only a server without a copy, it had not happened after 20 s.

Two paused members still answered their queued reads from the old rows as they resumed, in four runs of four, although every recovered server ran. A worker that finds that it
was paused for 4 s now gives up its primary roles, and for 400 ms needs the pre-votes of both other members
(`paused_quorum_answers_no_queued_read_when_it_resumes_after_a_recovery`, which failed before). That costs an election after such a pause. They [now wait for the third member](../release-0.3.0/left-out-servers.md).

**No fix is possible if they hear from no such server.** Let A and B be members, and C the third. In one run, C has failed and no operator has acted. A and B
must serve, since one failure may not stop a partition. In another, C was recovered while A and B were cut off, and no message from a server that knows of it has
arrived yet. A and B have the same disks, clocks and messages in both runs, so they serve in both. Hence the operator must stop them first.

## A recovery that only the planner knows of

A model tester of this fix saw `recover` trust two copies that an earlier recovery had left out. Only the system partition recorded that lineage, and its planner fenced them after
the command had reported success. The command now recovers the system partition first, and plans again if the planner has a higher lineage for one of the others.
The test is `recovery_covers_the_lineages_that_only_the_planner_knows`. A plan without a flag cannot read those records, and may still propose `--trust-disks`.

## The invariant of one committed log

One of 40,000 random runs reported two committed entries at one index. One was the old lineage's. The other was the survivor's last entry, which the new lineage had
committed, and which a follower held before the barrier. The first exception skipped every replica whose epoch was of a higher lineage than its commit position,
fenced ones included. It now skips only the entries that the first primary of a lineage held uncommitted, on replicas that have entered that lineage.
