# The audit passed while five kinds of bug existed

**Found by** model testers, whose scripts showed bugs in 0.2.0 that the audit had passed. It lacked their requests and faults.

| It lacked | Addition | Violations on 0.2.0, with its own client | Now |
|---|---|---|---|
| Two lines of a basket on one row, and a replay of failures | The workload `choices` tries every serial order of a basket and a sale | 20 of 732 rounds: a false "sold out", or a returned row from before half of the sale | 0 of 1,083 |
| Clock steps | The fault `clock-step`, and a check of each commit time against its request | 508 of 852 commit times, after a step of an hour | 0 of 1,177 |
| Additions to large rows | The fault `large-rows` | 13 of 678 transfers in a feed | 0 of 847 |
| Any promotion | The fault `promotion` | Half of a transfer in 2 of 2, and in 7 of 12 without the other workloads | 0 of 3 |
| A backup that waits for its output | The fault `slow-backup`. Any failure of `export --as-of` was also only printed | "The backup is damaged", in 2 of 2 | 0 of 2 |
| Cancelled writes | The workload `cancellations` | 2 of 1,566 drafts overwrote the next write | 0 of 1,754 |

The runs had four servers on a busy machine. 0.2.0 has no `promote --force`, so a wrapper removed that flag.
No export and no restore of 0.2.0 split a transfer in these runs, which had few of them: the script of that bug needs hundreds of exports.

**Attempts that found nothing on 0.2.0.**

| Attempt | Why |
|---|---|
| All transfers from one client | The large rows were then the homes. Each of six clients now has its own |
| One small row before a scanned large one | Probably the scan looked ahead to the large row, and so locked it. There are three now |

**Cost.** CI's short audit runs the two workloads and the check of commit times, and none of the four faults.
