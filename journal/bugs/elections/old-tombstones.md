# Old disks of former members elected a second primary

**Found by** a model tester, on six real servers.

**How it showed.** A partition moved from X, Y and Z to A, B and C, and back while A was down. B and C then restarted, minutes apart, from directories
that predated the visit. When A returned, the three won a restart election. Once their epoch passed that of X, Y and Z, clients read a count of 10 instead of 110.
`status` and `verify` reported nothing.

**Cause.** R6 argues that two of three disks hold each later configuration, so one old disk hides none. That needs every rollback to be repaired before the next.
A copy is repaired, because it campaigns and is then removed or updated. A replayed tombstone counted as state and did nothing, so its rollback lasted forever.

## Options

| Option | Result |
|---|---|
| Ask the primary to confirm each tombstone after a start (the tester's patch) | The tombstone votes until the answer: for 2 to 4 s, or as long as the primary is unreachable. Each start costs a query and a round for each partition, or 4 million after a power cut of 1,000 servers |
| Count only voters with a copy | An old tombstone can fetch a copy from a deposed primary, and then counts again |
| Count a tombstone at or after the candidate's configuration | Safe, but it only helps a member that has just discarded a diverged copy, which is a damaged copy like any other |
| **A replayed tombstone is no-state** | Chosen. It has no interval, and is one line |

A primary already confirms a no-state learner before it sends an image, and a learner holds its copy durably before the joint configuration. So after a power cut every
server of the newest configuration has a copy with state, and nothing needs a tombstone's vote. That also made the queries of absent replicas unnecessary, and they are deleted: a
new server used to send one for each partition.

One race could break that argument. The primary may hold a second notice of removal while the learner fetches its image. On an idle partition that notice had the learner's
position, and deleted the acknowledged copy. A notice now names its round, and a follower that has accepted a later one ignores it.

## Old copies

The same three servers can return with old *copies*, from the time of their membership. No rule on their own state can refuse that election, but the rest of the cluster knows better.
So a starting server asks its first peers for their routes, and a restart election asks the servers of the route too (R36). The route is only a hint. The witness's log decides, so an
uncommitted or outdated route blocks nothing. A veto by the route alone was rejected: a route is published before its entry is durable, and would outlive the servers that it names.

Wrong guesses:

- The first campaign is scheduled 100 ms after a start, which seemed ample for the routes. A new connection starts it at once, and the simulator's old copies won after 1.7 ms, 0.6 ms ahead of the routes.
  A restart election now waits for one failure timeout.
- The first version sent every pre-vote to the witnesses, and needed their grants. Where two groups already exist, that invites the rival's notice of removal at each failover, and lets a rival with a shorter log block the right group.

## What remains

A second primary needs all of these at once:

1. Every server of an earlier configuration has a copy, and at least two of them were rolled back. Two of the three held the next configuration.
2. Neither rolled-back copy has heard from the current primary since.
3. The candidate reaches no current member, or no peer has given it the route within the failure timeout.

No protocol can refuse that election and keep P6 without waiting for other servers. Stop the three servers at the time of their snapshots, and lose all others: the partition has three intact copies and must resume.
Now let the cluster go on instead, move the partition, return the three disks to the snapshots, and cut them off. The three servers read the same bytes and receive the same messages in both histories. Waiting for a majority of
the cluster would not help either, because the saved server list is as old as the disk, and may name only those three. `old_copies_that_reach_no_member_elect_a_second_primary` shows the case.

Two quorums that share no server are proof of it, so the planner logs an error and `status` has a critical problem once both have reported for 3.5 s. `verify` asks every server directly, because each group may have its own
planner. Nothing is deleted automatically on that report, since positions do not tell which group is right.

## The old group displaced the current one

**Found by** reading the code after `two_groups_of_one_partition_are_reported` had failed now and then, and then shown in the simulator.

Once the old group had the higher epoch, its notice of removal deleted each current copy that failed to elect, as after a restart. A move of its planner replaced one by an image. No commit since
the old disks survived, and nothing was logged. A position is ordered by its epoch first, so the old group's short log counted as the later one.

**Fix.** Each epoch begins with a configuration, which follows all earlier commits. A notice now names the index of its configuration, as an image always did. If a copy has committed an entry at that index in an earlier epoch,
or a later configuration, the sender's log lacks it. The copy stays, and stops both groups as for conflicting recoveries (R22). So does a message from a second primary of the replica's own epoch, which could abort the process.
`recover` lists the other group, and keeps the longer log. Before cluster version 2 a notice names only its last index.

**Tests.** `former_members::rival_groups`. The three with two real groups failed without the fix.

The first version stopped a new partition in seed 1401: after a late `init`, a replica assumed that the first voter was the primary of an epoch that another had won.

**Cost.** A few bytes in a notice. A partition with two groups can now stop until `recover --accept-data-loss`.

## Either group discarded the other's commits

**Found by** reading the code of that fix.

The indexes prove nothing once the old group has logged more entries than the current one, and then elects or moves a copy. They also let a current group with the higher epoch delete the old one's commits.
Neither was reported. Comparing only the last index would miss every longer log, and the last restart alone is hidden by a second one.

**Fix.** A group from old disks begins with a restart election (R6), which is rare. So its winner logs a metadata record with the last 16 of them, each with its index and the winner's incarnation. An image
includes that record, and a notice of removal repeats it. Two logs of one lineage must agree on the elections up to the index that both have committed, or else the partition stops. `recover` compares the records too.
The barrier of `recover --trust-disks` writes it too, with the first index that it skips.
A restore replaces the record, so elections before it do not count. The record names its cluster, because a standby of version 0.2.0 copies it.

One copy is still replaced, with an error in the log: that whose own election is the first difference, and which has no timestamp after it. So servers that start from old disks and serve nobody need no operator.
The first version instead required that no unapplied entry changes anything. That stopped the system partition, whose planner writes after every election, and whose last entry is uncommitted after a replay.

**Tests.** Seven in `former_members::rival_groups`, six of which failed without the fix.

**Cost.** One entry of up to 500 bytes for each partition at each restart election, and as many bytes in a notice. It needs cluster version 2. An old group with commits now stops the current one when they meet.
So does a returning copy with commits that `--trust-disks` has lost to an old disk.

**Remains.** Only the indexes are compared for a group that has had 16 further restart elections, or that began below cluster version 2. Changes of settings have no timestamp, and so stop nothing in the case above.

## A longer rival copy is never replaced (open)

**Found by** a model tester of these fixes. A server started with the disk of a second group that had the same epoch, a longer log and no commits. It logged that it discards the copy, but never became ready.
Before the comparison of restart elections it stayed unready too. From the code, the copy deletes itself only if the logs share a position, and otherwise refuses the image as stale.
No fix was tried, because it would delete copies on more paths. The partitions serve from two copies. `reproductions/known_issues/longer_rival_copy_is_never_replaced.py` is an expected failure.

## Everything else that a start reads

| State | Why an old one does no harm |
|---|---|
| A copy, its epoch and its vote | Ordinary elections, commits and forwarding count only the process that the configuration names (R5) |
| An absent replica | It is no-state. `init` creates a copy only for a process that its plan names |
| The system partition | It is a partition under the same rules, and the tests move it too |
| Routes, and the planner's in the cluster record | They only choose a destination. A primary answers after a quorum's round (R2), and any real route replaces a replayed one |
| Addresses in the cluster record | The handshake checks the cluster and the server id, and the planner's table replaces them |
| The client generation | Tables only raise it. An id of an old generation meets the replicated floor (R11) |
| Readings of a partition's clock | They are lower bounds, so rows expire later, never earlier |
| A tombstone's position | It still refuses older candidates and images, and tells `recover` that a copy is superseded. An old one only refuses less |

## Cost

A cluster resumes about 200 ms later after all of its servers have stopped. A power cut together with one disk from before that server's membership now needs `recover --trust-disks`, like an empty disk.

**Tests.** `restarts::former_members`, the random runs with six or more servers, and four mutations. Without the fix, the 34th seed fails.

## Two groups that shared a server

A model tester moved a partition to two new servers, and started its three first ones from old disks. The partition stopped, but `recover --accept-data-loss` continued from the old group, listed no conflict, and lost 200 of 200 orders.
It had recognized two groups only by disjoint configurations. A log of a later epoch that ends at or below another copy's committed index now shows them too. Test: `recovery_keeps_the_longer_log_of_two_groups_that_share_a_server`.

## Two groups on the same servers

**Found by** a model tester of recoveries. Three servers ran twice from one set of disks, and then one of them got back its disk of the first run.

**The recovery never ended.** With both other copies in the second group, the barrier of `recover --accept-data-loss` commits only after an image, so that image ends in the old lineage. Each follower refused it as a rival's,
silently. A fenced copy fetches only for a primary that has passed R22, so it now skips that comparison.

**The logs merged.** Groups that have held equally many elections have equal epochs, so a follower found its last position in the other log, and appended the rest. The partition served 5 rows of one group and 35 of the other's 40.
A follower now asks for the primary's restart elections before it accepts the first entry of an epoch, unless its configuration names both processes and the lineage is the same. A difference stops the partition as it does for an image.
Where the copy may be replaced, as after that recovery, and the logs share a position, the follower deletes it, because the primary would otherwise send no image.

A random epoch for each restart election was rejected without a trial. It would put nearly every group from old disks above a current one that has only failed over, and the higher epoch wins the routing tables.

**Tests.** `former_members::shared_servers`, all of which failed without the fixes.

**Cost.** One round trip and up to 500 bytes for each copy when it first hears a primary after a start or a lossy recovery. An ordinary failover sends nothing. The query needs cluster version 2.

**Remains.** A copy compares only the elections that it knows to be committed. It does not query a primary that its configuration names together with itself.
