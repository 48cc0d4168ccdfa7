# Documented commands left two writable clusters

**Found by** model testers of standby clusters and of the admitted limits.

**Symptom.** The last item sold twice after each of these, and the first two printed "no commit is lost":

- `unfence` while a switchover waited for its cut;
- a switchover to a second standby of the same source;
- `promote` beside a running source.

`retire-source` beside a running source turned its committed keys into `aborted`.

**Cause.** A fence held only a timestamp, and no command looked at the source after setting it. `promote` and `retire-source` never looked.

**Fix.** Before it promotes, a switchover claims the fence in every partition, on condition that it is still the fence that the standby has passed. A claim names the
successor, and refuses `unfence` and other claims. Both the claim and `unfence` start at partition 0, so of two commands in a race the loser changes nothing.

The following process stores the addresses of the source in the standby. `promote` and `retire-source` inspect the source there, refuse if a partition serves, and claim the
fences that they find. If only the following process reaches the source, `promote` sees the cut advance, and refuses too.

The successor follows the role in its record, where 0.2.0 does not read. So a standby of 0.2.0 can still follow a source with a claimed fence.

**Designs that were rejected.**

| Design | Flaw |
|---|---|
| Only partition 0 stores the claim | A stalled `unfence` that has passed it opens the other partitions after a later switchover |
| The following process fences the source when it learns of a promotion | It may be dead, and a rehearsal on a copy would stop production |
| Refuse once the cut has advanced at all | Up to three cuts are still under way after the source has died |

**A model tester of the fix** found four ways around the check. A second standby was promoted once the old servers had stopped, so `promote` now also reads the claim that the standby has
replicated. Only the addresses of `--source` were stored, so the process now adds those of the servers. And `unfence` hid the stored addresses, which now only a backup drops.
The `switchover` of 0.2.0 took a claimed fence for its own, so such a partition now refuses the request to fence it.
Another tester found that a source at a minority of the addresses in `--source` counted as lost, so the check now supplies the source's name.

A model tester of anomalies then cut the source off from both the operator and the following process. `promote` took it for lost, and only printed a note. No command can tell those two
apart, so it now refuses unless every partition has shown its fence, or the operator passes `--source-stopped`. The other checks still run with that flag. A lease that makes the source fence
itself was not built: the loss of the standby would then stop production. `retire-source` needs no flag, because running it is that statement.

**Test.** The scenarios of `backups::standby::fences`. `commands_in_random_order_leave_at_most_one_writable_cluster` interrupts, repeats and delays the commands.

**Cost.** A promotion waits 2 s for a source that is silent, and at least 1 s for a cut that stands still, at the same time. A switchover needs its source at cluster version 2.

**Remains.** A false `--source-stopped` leaves two writable clusters. A backup holds no addresses, so after a restore
`retire-source` checks only with `--source`. The `promote` and `retire-source` of 0.2.0 check nothing.
