# Forced recovery and restore as elections

Date: 2027-01-08. Area: replication and placement. Status: current.

`recover` and `restore` are elections, so no epoch is taken twice.

## The problem

`recover` and `restore` each made a replica the primary of the next *generation* without a vote. The number came from
the replicas that the command could reach, so it was not unique.

- `--trust-disks` was interrupted and repeated with another pair of servers. Both pairs took the same epoch, so two
  different logs matched by position. A copy that was reported healthy lacked five acknowledged rows.
- A failover during `restore` gave the old and the new primary the same epoch, and a server aborted.
- Both continued at the surviving log index, so they issued the versions of lost commits again.

No test interrupted these commands, and the random runs did not use them.

## Epochs

| Option | Result |
|---|---|
| Make the generation partly random, and keep everything else | Epochs are unique. But an interrupted attempt outranks every later ordinary epoch, so its server discards acknowledged commits when it returns. Rejected |
| An election within the current lineage (R19) | Chosen for `--trust-disks` and `restore` |
| A new lineage without a vote | The winner can hold an entry of the lineage before any other server has heard of it. A repeated command then draws the same generation, and loses to the interrupted one half of the time |
| A new lineage with a vote of its members | Chosen for `--accept-data-loss`. Two servers store the lineage before any log has it, so a repeat that reaches either starts a higher generation |

An epoch stays 64 bits, so stored logs need no conversion: 10 bits of generation, 22 random bits and 32 bits of term. The
generations of 0.1.0 read as lineages of generation 0. Two recoveries from disjoint servers remain rivals, and the higher
random number wins when they meet. Taking those bits from the clock would prefer the later one, but would give scripts on
both sides of a network partition the same lineage.

## A restored image is not committed

A primary installs the image after its election, and can then lose the role to a replica without it. The model of R19 did
not cover this, and the obvious implementation has two faults, both found by reasoning before the first run.

- The holder counts the image as committed, and refuses any image with an earlier position. A new primary whose only
  running follower is that holder can never commit its barrier. Accepting the earlier image would drop entries that the holder had
  acknowledged. So the new primary makes its own log, up to its barrier, the next revocable image. In 3,000 seeds, 285 restored
  a backup and 36 of those took this path.
- A follower can finish fetching an abandoned image after it has acknowledged a later primary's entries. A fetch now
  remembers the epoch in which it began.

Sending the backup through the log as ordinary entries needs neither rule, but gives every row a new version.

## Versions

A version is a log index, and nothing that survives says how far the lost log went.

| Option | Result |
|---|---|
| Skip a fixed 2^40 indexes | Two restores of one backup reuse each other's versions |
| Skip a random number | Reuse is improbable, but a later restore may issue lower versions than an earlier one |
| Put the lineage into the version | Exceeds 2^53, which JSON readers round. A restore starts no lineage |
| Continue at the operator's clock in microseconds | Chosen, and [later given a minimum skip](../bugs/elections/versions-from-the-wall-clock.md). It holds while a log averages under a million entries a second. A clock that is behind the log, or outside the years 2026 to 2112, gets the random skip |

`--trust-disks` skips too, because a rolled-back disk can make it lose commits. Skipping by an image would copy every partition
before it serves again. So the barrier is an entry that carries its own index. It also holds the configuration and a
metadata record, because a replica with only some of the three could campaign in the new lineage with the old members.

My first version tested `index <= last_index` before truncating a follower's log. A skipping entry is above every index,
so conflicting entries stayed before it. The audit's comparison of the copies caught that at once.

## What the random runs found

A quarter of the seeds end with a command that is interrupted, repeated and raced with faults. 12,000 seeds that all had one found two faults:

- A removed replica that had heard of an abandoned higher lineage ignored its removal for ever. It now rejects the notice, which
  fences the lower lineage until the operator decides.
- The lag of an aborted image stream underflowed after its replica had installed an image with a lower index.

100,000 further seeds at `f8e2d91` found two more:

- Two lossy recoveries of the system partition from disjoint servers both lived on (seed 7089353), because no replication message
  passed between them. A primary now steps down when its routing table shows a higher lineage.
- A demoted server was the only one of its zone, and so lost copies were not rebuilt until its demotion ended (seed 7047443).

The audit found that a killed restore's last image can arrive after the next command has inspected the partition. That command then
failed, and could reopen the other partitions. It now inspects again. No test forces this race.

Reading the other commands for the same kind of fault found two more. An interrupted `init` left servers that had joined without a copy, and
could not be repeated; a second one now fetches the first one's plan. A half-restored cluster reported the missing rows as absent; a restore now
first makes every empty partition refuse work.

An `init` that is killed after every server has its plan has created the cluster, so its repetition is refused like any second `init`. Of 24 that were killed after 2 to 18 ms,
4 ended that way, and all 24 clusters were healthy.
