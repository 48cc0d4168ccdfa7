# Backup, restore and export

Date: 2027-01-06. Area: storage. Status: current.

A cut by markers, whose intents are settled outside the cluster.

## Problem

A backup must hold whole transactions without pausing 4,096 partitions. A restore must not let a partition that is still
empty answer for the past.

## The cut

Each partition streams its image and then follows its log, until all have logged one marker. The command accepts a cut only
at exactly its own marker number, which it takes from the clock. Any higher number would also give a consistent cut, but a
concurrent backup may have logged that one before this backup began, and the cut would then lack acknowledged commits.
Streams go on after their cut, so when one breaks, only that partition is copied again, under a new marker.

At first a worker polled every open stream in every turn, and ended each log entry with its own message. With a stream on
every partition that is a scan of thousands of replicas per turn. It now visits only the replicas that it has flushed. The
change was made on inspection; the runs before it were too noisy to give its gain.

## Settling intents outside the cluster

The design restores intents and decisions and then runs ordinary recovery. That is unsafe while partitions are restored
one at a time: a restored participant asks an empty home about its intent, and is told "aborted" (R10).

| Option | |
|---|---|
| Stage all partitions, then activate all | The activations still differ in time, and a home whose primary fails in between elects an empty backup |
| Stage on all three copies behind a fence | Needs a new durable replica state, and a way out of it |
| **Apply R9 to the file** | The command collects the decisions of all partitions, applies the listed intents and drops the rest |

The last gives the state that recovery would reach, with the coordinator's own execution code. The cluster receives no intent, so
partitions are independent. Export needs the settled rows anyway. The rows of a settled intent take the index of the marker as
their version, which no other write has. With settling disabled, the audit of a backup under load failed in its first run.

A restored partition keeps its log indexes, and so its versions, but not its epoch. It starts a new generation, because the
empty partition's followers could otherwise hold an equal position with other content.
That turned out to be unsafe, and a restore is now [an election](forced-recovery.md).

The first plan for confirming a restored partition was to poll its replicas. That cannot tell a restored primary from an empty
one that was elected after it, nor memory from disk. Now the image carries the id of its stream, and the primary holds its answer
under R2. After a failover, the resent request finds the id or is told to start over.

The client's retry budget ended the first large restore with "overloaded" when the disk fell behind. These commands now wait.

## Continuing an interrupted restore

An interrupted restore used to cost the cluster. Partitions are independent and each is restored atomically, so a
second run only has to recognize the complete ones.

| Option | |
|---|---|
| Derive the stream id from the file | The order of records differs between runs, so a second run could continue a staged stream with other parts |
| Compare row counts | Cannot tell two backups apart |
| **A fingerprint of the file in the upper half of a random stream id** | The partition already keeps that id, so no format changes |

The status that carries the id is one replica's, so the command confirms it with a request that is held under R2. If
every partition is complete, the command fails: the cluster may have been used since, and success would claim a rollback.
The id also numbers the restores of one file. Without that, a second restore into an emptied cluster could not be continued:
the partitions that it had not reached kept the id of the first, and counted as complete.

## Measurements

Three servers of two workers, the load generator and the command on one shared 8-core virtual machine with one disk. Disk
durability, 4,096 partitions, 4 million rows, a file of 845 MiB. Single runs.

| | Seconds |
|---|---|
| `backup` under `flash-sale` at 50,000 tx/s, with verification | 6.3 |
| `restore` | 6.9 |
| `export` of the cluster; of the file | 11.0; 4.3 |

No request failed during the backup. The worst checkout p99 of any 100 ms was 18 to 34 ms outside it and 46 to 81 ms while it ran.
It reached 393 ms as the backup ended, probably because the file was synced to the disk that also held the three logs.

With 3 million rows on four servers, one server was paused during the backup and one of the new cluster was killed during the
restore. The sorted exports of both clusters were identical.
