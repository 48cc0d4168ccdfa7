# A handover for load compares the copies afterward

Date: 2027-01-10. Area: replication and placement. Rule: R55. Status: current.

A handover for load relies on the last comparison, so its duration no longer grows with the partition.

## Problem

Every handover that the planner requested [waited for a new comparison](../bugs/release-0.3.0/duplicates-outvoted-the-correct-copy.md). A saturated worker hashed about 120 MB/s, and it
rotated among its partitions, so all of them finished at the end. In `bench sale-start` at 50,000 tx/s, the handovers of three partitions of 500 MB took 14.2 s, and 2.7% of the requests failed.
With a patch that skipped the comparison they took 0.03 s, and none failed. Those are single runs of 0.3.0 on a shared host.

## Options

| Option | Assessment |
|---|---|
| Finish one comparison before the next | Kept, but it does not suffice: see the results |
| Skip the comparison in every handover | Rejected. `migrate` once made a diverged follower the primary, and `planned_handover_makes_no_diverged_copy_the_primary` forbids that. An operator, a drain and a returning primary can wait |
| Require a recorded match of the successor | Rejected. Results are kept in memory and a cycle takes 15 minutes, so a sale soon after a restart would wait as before |
| **Skip it for load, unless a difference is known** | Chosen. It is the risk of a failover |

A copy that was never compared is eligible. So is a duplicate, because its errors are those of its source, which was eligible too. A move still compares before it removes a copy.

## What the choice needs

- **A new command**, `HandOverForLoad`, from cluster version 3 on. Until then the planner sends the old one.
- **The comparison follows.** The old primary asks its successor for a paced one until one has finished.
- **No result arrives during the handover.** It cancels the running comparison, and none starts until it ends.
- **A new primary learns of a difference.** One that had restarted knew no result, and the comparison before a handover used to find it again. The members now forward it.
- **A move cancels a comparison that precedes its image.** Otherwise the comparison after a handover would delay a following move by up to one pass. That gain was not measured.

## Results

`sale_start_on_large_partitions_is_spread_within_a_second` offers 1.5 times a worker's capacity to three partitions for 3 s. Each has 7,630 chunks, as many as 500 MB has. The simulator
charges no CPU time for hashing, so only the pace counts. These are runs of one seed.

| Build | The last read above 10 ms was sent after |
|---|---|
| Compare first, in rotation | 2.99 s, which is the end of the run |
| Compare first, one at a time | 2.99 s |
| Compare afterward | 0.09 s |

`bench sale-start` was not run again.

## What it exposed

`slow_commits_move_partitions_before_requests_queue` allows no read above 10 ms during three handovers. It failed with 6 of 30 seeds before, and with 13 afterward, when the handovers could start in one turn.
A primary without held outputs votes in the turn of its announcement, and then parked its clients' requests until the successor appended. It now redirects them at once, and the test fails with 5 of 30 seeds.
In the one traced failure, a read that met the handover took about 10.2 ms.

A random seed failed the simulator's check of the commit clocks, because the turn in which a process exits was not checked, and had completed a fetch.

## What remains

The balancer can still start a copy while the handovers drain the queue. A worker's report has no queue delay from which to tell.
