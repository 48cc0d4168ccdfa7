# The simulator, and whether its tests can fail

Date: 2027-01-06. Area: testing and measuring. Status: current.

Seeded faults on the real code, and a checker for counters as well as lists.

## Problem

The safety rules have many clauses that matter only when several faults overlap within a millisecond. Real
processes reach such states rarely and never twice. We wanted thousands of overlapping-fault runs a minute,
each exactly repeatable, on the code that ships.

## Choices

- **Real code down to the file system.** The workers, the write-ahead log and the client machine are the
  production ones; only sockets, threads and the directory are simulated. A model of the log would have
  been faster, but restart elections depend on what a torn group commit and a truncated checkpoint leave.
- **A blocked link delays and does not drop.** TCP delivers old messages after a partition heals, which is
  the harder case. Loss is injected separately, by resets and by a filter.
- **Faults aim at coverage marks.** Half of the faults wait until a rare branch has just run. Each seed
  also enables only a subset of the kinds of fault, so that one kind does not mask another.
- **One server at a time loses state.** Beyond that a partition rightly refuses work, and a run could not
  assert liveness. The price is that random seeds cannot catch a restart election that accepts two no-state
  voters; a scripted test does.
- **Shrunken budgets, production timeouts.** A 200-byte log segment makes every restart need an image.
  Shrinking the timeouts too would have made the one-second assertion meaningless.

At commit `366d54e`, seeds 2,000,000 to 2,999,999, which no earlier run had used, all pass: 338 million commits
in 1,628 hours of virtual time. The longest pause of commits after a single failure was 826 ms. The run took 21
minutes on 32 cores. Before it, 600,000 other seeds on the commits of the preceding hour had four failures,
which the [last sections](#failures-that-need-hundreds-of-thousands-of-seeds) describe.

## What it found

Details are in [replication.md](replication.md). All were failures of liveness; no run of unmutated code
has lost a write or given a wrong answer.

| Defect | Found by |
|---|---|
| An image from a primary waited for a commit that needed its receiver | 6 of the first 300 seeds |
| A stream counted uncommitted entries as lag, and aborted forever | 2 of 14,000 seeds |
| Two primaries without a direct link never committed together | the scripted one-way loss |
| A parked frame of an old incarnation kept a primary looking dead | 1 of 3,000 seeds |
| A lost image request delayed a rejoin by 5 s | the scripted tests under other seeds |
| A learner lost its timer and kept a surplus copy | 2 of 120,000 seeds |

## Wrong guesses

- **The first workload could not see stale reads.** Removing the quorum round for reads passed 2,000 seeds.
  Nearly every transaction wrote, and a read behind an uncommitted write waits anyway. And a primary that is
  cut off steps down just as its successor is elected. Read-heavy mixes, and a fault in which only the
  peers see a reset, catch it now.
- **The first CPU model made overload look fatal.** It charged for received bytes only, so a backup cost
  more than a primary and shedding saved nothing: at three times capacity 64% of requests ended unknown.
  With a charge for sent bytes, which a primary mostly pays, none did. A server whose replication input
  alone exceeds its capacity is still not protected by admission control.
- **A probe may be shed.** The timed failover first treated every failed probe as a defect. One seed in
  120,000 had a congestion limit of 4 KiB, and shed a probe in the 200 ms before a silent backup was
  suspected. P4 allows that answer. With a shrunken limit such a probe is now repeated, within the same
  one second; with the default limit it still fails the test. For the same reason the audit's final reads
  start four at a time: as one burst after a long run they were shed in 4 of about 100,000 seeds.

## Mutations

Each weakening was applied alone, as a temporary patch. Then seeds 0 to 1,999 and the scripted tests ran.
"Seed" is the lowest failing seed at that time; seed numbers change their meaning with the code. Tests
marked * were written or extended because the mutation had survived the scripted tests.

| Weakening | Seed | Symptom | Scripted test |
|---|---|---|---|
| No quorum round for reads (R2) | 239 | stale read | `deposed_primary_gives_no_stale_answer_after_a_pause` |
| A duplicate `Commit` is acknowledged at once (R2) | 811 | lost write | `repeated_commit_is_not_acknowledged_…`* |
| Held outputs are released by index after losing the role (R2) | 28 | dependency cycle | `deposed_primary_gives_no_stale_answer_…` |
| An intent commits by attempt, not by log index (R9) | 144 | aborted read | `duplicate_prepare_aborts_…` |
| A participant aborts on its own (R10) | 7 | lost write | `commit_has_one_outcome_…` |
| A participant asks only after a failover (R10) | 7 | an intent stays | `duplicate_prepare_aborts_…` |
| A status query leaves the attempt running (R11) | 4 | committed after "aborted" | `late_and_repeated_prepares_…` |
| A resend starts a second attempt (R11) | 39 | applied twice | `five_resends_across_a_failover_…`* |
| A refusal is trusted after a resend (R12) | 40 | aborted read | `write_is_neither_acknowledged_nor_visible_…` |
| The home's first test ignores intents (R13) | 32 | false "sold out" | |
| Pending conditions are not rechecked (R13) | 31 | an intent's condition is false at its commit | |
| Equal priorities do not wound | none | deadlock | `transactions_of_equal_priority_…`* |
| No incarnations (R5) | 22 | a partition never recovers | `damaged_disk_and_a_lagging_backup_…` |
| A restart election by majority (R6) | 6 | incompatible orders | `damaged_disk_and_a_lagging_backup_…` |
| Its request names no incarnations (R6) | none | a later process votes | `restart_election_request_is_refused_…`* |
| It accepts two no-state voters (R6) | none | a partition with one copy serves | `partition_with_two_or_three_empty_disks_…` |
| No-state is cleared by any copy (R5) | 133 | lost write | |
| No tombstone after an empty restart (R5) | none | an obsolete copy is elected | `obsolete_copy_gets_no_votes_…`* |
| A learner refuses to vote (R3) | 282 | stuck partition | `power_cut_during_a_membership_change_…` |
| A tombstone refuses to vote (R4) | 614 | stuck partition | |
| Only members campaign (R3) | none | stuck partition | `removed_server_with_the_longest_log_…`* |
| A joint quorum counts the old members only (R4) | none | two primaries | `old_members_cannot_elect_…`* |
| Old entries commit without the barrier (R3) | none | early commit | `entry_of_an_earlier_epoch_…`* |
| An entry is acknowledged before its sync | 74 | committed, then "aborted" | `two_stalled_disks_acknowledge_nothing` |
| A vote is sent before its sync (R3) | none | elected on a stalled disk | `vote_waits_for_the_disk`* |
| A deposed primary does not undo (R3) | 24 | copies differ | `deposed_primary_gives_no_stale_answer_…` |
| An image from a primary lacks the undo records (R15) | none | uncommitted rows in a copy | `image_from_a_primary_without_a_quorum_…`* |
| A graceful stop's checkpoint stays valid (R5) | 54 | gap in the replayed log | `memory_durability_survives_…` |
| A write ignores range locks (R14) | 4 | write skew | 12 tests, by their audit |

All 29 are caught, but 9 only by a script. For the unnamed incarnations, the barrier, the vote's sync and
the undo records, the script asserts the rule itself and not a lost commit: the shortest loss that we could
construct needs several more faults. Random seeds are weakest on membership changes with particular logs,
so a change to those rules needs its own scripted test.

## Failures that need hundreds of thousands of seeds

Only one run in seven times a failover. To find its rare cases sooner, we also ran a patched simulator in
which every run does, with a short safety phase. [Partial partitions](partial-partitions.md) lists what that
found about links, which includes seed 1049607 of commit `de7513b`. The others, each with a scripted test:

| Defect | Fix |
|---|---|
| A probe took 1.7 s (seed 1108680 of `de7513b`). Our first guess, a lagging backup, was wrong: the paused server held no copy. The workload kept the partition congested, and the probe was shed again and again, with a backoff of up to 500 ms | The backoff stays at 64 ms for 24 attempts. The slowest probe of the scripted test fell from 1,164 to 325 ms. A higher congestion limit for retries was rejected on paper: it starves every request that cannot prove its age |
| A rejoining backup had the same replication window as the others, so under overload it stayed the same distance behind | The window doubles behind the commit index |
| With a repair delay below the report period, zones counted as lost between reports, and one copy moved back and forth forever | A zone is lost only if its servers are down |
| A backup cached a route without a primary while it suspected that primary. The route was newer than the planner's, so the server never became ready | It caches the primary that it follows |

Two failures were the simulator's, both before the timed fault. Its probes met a notice of a memory limit whose
revocation was lost, so it now lets such notices expire. And it expected a copy to finish under load with 8 KiB
of log, where every latency spike aborts the stream. With a shrunken log it now pauses the workload after 15 s.
A copy that cannot keep up with the writes does not slow its partition, by design.

## Cost

A profile showed a fifth of the time in the system allocator. With mimalloc, no repeated events for cancelled
timers, an incremental sync of the simulated directory, and a search for coverage marks only after one was
counted, 600 seeds took 23.6 s of CPU time instead of 29.5 s. The rest is flat: no function takes 5%. Fat
link-time optimization gains another 14%, which repays its two minutes of building only at a million seeds.

## Scripted scenarios under other seeds

Most scenarios ran with one seed. With 30 to 40 other seeds, these failed:

| Scenario | Failing | Cause |
|---|---|---|
| A silent primary, under 250 ms | 4 of 40 | A candidate returned a `Prepare` to a voter, which parked it, and dropped it once the candidate had won. Fixed in the relay |
| A partial partition of a slow cluster, under 800 ms | 9 of 40 | A home probed only servers that it already watched, so a cut link to any other cost the whole vote timeout of 480 ms |
| Three of the balancer and of slow servers | 3 to 9 of 30 to 40 | See [planner.md](planner.md) and [slow-peers.md](slow-peers.md) |
| Large results and a stalled worker | 2 of 30 | The test: with one seed in eight, none of its three clients reached the stalled worker |

After the rewrite of the commit path, four scenarios failed with one or two of 12 other seeds, and were not traced: two bounds on
interactive checkouts of hot rows, requests that are neither committed nor refused on overloaded disks, and one extra election in a
new cluster. None is a failure of an audit.

Replacing servers under new ids failed 3 of its first 3,000 seeds. In two, a busy client never learned of the servers that had
joined, and was stranded once those that it knew were gone. The third was the simulator's: it had drained the only replacement.

## Runs of 100,000 new seeds

| Commit | First seed | Failures |
|---|--:|---|
| `f8e2d91` | 7,000,000 | 2: [two lineages, and a repair that a demotion blocked](forced-recovery.md#what-the-random-runs-found) |
| `b5f7fa4` | 8,000,000 | 1: [a client that knew only replaced servers](client.md) |
| `33c63be` | 9,000,000 | None, in 37 million commits. The longest failover took 732 ms |

All three were failures of liveness or convergence, and are fixed. At one in 100,000, a clean run does not show that none is left.

On `38706c8`, the 40,000 seeds from 72,000,000 on passed, with 16.7 million commits. The longest failover took 793 ms. A seed took about 0.2 s of CPU time.
