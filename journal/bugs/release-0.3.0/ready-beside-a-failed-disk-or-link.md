# `/readyz` allowed a stop beside a primary's failed disk, or beside a cut link

**Found by** a model tester of the operator's tools. `/readyz` answered 200, `status` showed no problem, and the next graceful stop left partitions without a quorum.

**Cause.** Readiness rested on each primary's view of its followers. A primary counted itself as current whatever its disk held, and no primary sees the link between its two followers.

**Fix.** A primary whose disk has lacked a commit for the stall timeout reports itself as catching up, so its partition is `degraded`. It already timed that lag, to hand over its role under load.
The planner gives no verdict of full redundancy while a server suspects one with which it shares a partition. `status` names a link whose ends suspect each other; a suspicion in one direction is usually a server that has just failed.
A disk that has hung for 500 ms fails its own server's probe, and sets `disk_failing`. No peer message changed.
Another model tester saw 200 beside copies that differ without a majority. They fail the probe too, which `three_different_copies_are_reported_and_kept` shows.

**A regression.** A model tester of the fix found every server unready for good, after one had returned from a pause that outlasted its repair. A worker kept reporting a suspicion whose watch had ended.
Each report now reads the failure detector (`servers_are_ready_after_one_has_returned_from_a_pause_beyond_its_repair`).

**Tests.** `no_server_is_ready_while_the_disk_of_a_primary_lacks_a_commit` and `no_server_is_ready_while_two_followers_cannot_reach_each_other` failed before the fix.

**Cost.** Rollouts and optional moves wait while a primary's disk is behind. A fault is still unknown for the stall timeout and one report, and a disk's until something is written.
