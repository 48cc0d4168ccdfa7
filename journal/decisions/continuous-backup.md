# Continuous backup, and cuts at a timestamp

Date: 2027-01-09. Area: storage. Status: current.

A cut at a commit timestamp replaces the markers, so a running backup restores any time.

## Problem

The only backup was a full one, so an hour at 80,000 checkouts a second exposed 288 million of them, and no mistake could be undone. Its
[markers](backup.md) did not suit a backup that keeps running:

- Each cut logged an entry in all 4,096 partitions, and was no instant: it held some of the concurrent commits.
- A stream that followed the log made its replica apply and send each entry by itself, and kept the replica on its worker.
- A broken stream cost a new image, because the other copies had trimmed the entries.
- The simulator ran a second implementation of the command.

## The cut

| Option | Result |
|---|---|
| A marker several times a second | Not built: 8,000 to 16,000 synced entries a second in an idle cluster, and `--until` only as fine as the markers |
| Filter every record by its timestamp | Not built: outcomes, key floors and feed cursors have none, and a feed's queue would have holes |
| A prefix of each log, with intents settled by the decisions | Wrong: the removal of a decision has no timestamp, so it can precede the home's cut while the participant's commit follows its own |
| **A prefix of each log, and its late commits** (R32) | Chosen |

The commit clock is a Lamport clock, so it already does what the marker did. Waiting for the resolved timestamp puts the resolution of each
intent into the participant's own log. Partitions then settle independently, the capture parses no record, and any nanosecond is a cut.

One case nearly escaped. An addition to a row above 4 KiB is logged as an after-image, but shares the row, so a late one can include additions above the cut.
The restore runs that intent again, and takes only its additions from there.

Markers are gone from the messages, the log and the command, with their limits for readers. Reading formats 1 to 3 still needs the decisions.
**Cost:** a backup now waits for a transaction in doubt, and fails after a minute. With a feed it already waited.

## The transport

| Option | Result |
|---|---|
| Keep the pushed streams, and send resolved timestamps through the log | Not built: a message per entry, and a logged entry per cut |
| **Poll each primary** | Chosen: one request per partition and interval. The client's routing handles failovers, and R2 makes the page committed and its timestamp binding |

A lease caps the primary's trim index, which the followers already obey. Only the readers' ids are logged, once: logging their indexes would make an
idle cluster write at every poll. A new primary therefore trims nothing until they return.

The target of a move has no entries from before its image. Copying that partition again is correct, but a cut needs all partitions at once, so steady moves
would have allowed none. The capture first asks the other members for the missing entries.

## The store

One object per cut would be limited by one `PUT` at a time. With concurrent ones, a crash leaves holes that look like damage. So objects of changes are written
concurrently, and manifests in sequence, with `If-None-Match`, which also stops a second writer. A new base is a second capture beside the first, so it leaves no gap.
A restore turns a chain into an ordinary backup file, and shares all checks with one.

## Measurements

At 120,000 tx/s on a shared machine, in one run, the age was 0.67 s at the median and at most 1.03 s. Reading and converting the log took 0.3% of a server's profile.

Four servers with 4,096 partitions, `production-sale` at 8,000 tx/s and the backup, all on four busy cores. One run:

| During | Highest age, s |
|---|---|
| No load | 1.5 |
| A kill of the command, and its start 2 s later | 3.5 |
| A killed server; its return | 1.0; 0.9 |
| A server paused for 3 s | 1.1 |
| The drain of one server | 1.4 |
| A kill and start of all servers, without load | 2.3 |

No partition was copied again. After the drain, the exports of the cluster and of the backup had the same 181,517 rows.

## A truncated time

A model tester restored up to an order's `commit_time_us`, and lost that order: the value is truncated, and cuts are in nanoseconds. A time with up to six decimals now means the end of its microsecond.

## One byte

Without the marker's byte in each commit message, `goodput_holds_when_one_server_drains_a_sudden_load_slowly` had 82% of its peak goodput, for a limit of 85%.
No backup runs in it, and the cause was not found. The byte stays in the header as `reserved`, so every message has its former size.

## Tests

`backups::continuous`, and the backup of each random run, which kills and resumes the capture under faults and compares its cuts with the commit timestamps.
The scripted tests of markers now choose a timestamp. One of them expected holes in a restored feed, and now requires a prefix. Five mutations cover R32 and R59.

## Missing manifests at the end

A chain without its newest manifests is a valid shorter chain, so a restore ended earlier without a message. Objects of changes hold the sequence number of their manifest,
and a crash leaves at most two manifests unwritten. Changes beyond those prove a loss, which is now an error. Changes within them give a warning.

| Option | Result |
|---|---|
| An object that names every last manifest | Not built: half as many `PUT`s again |
| **An object that names one every 5 s** | Added later, as `HEAD`: it shows the loss of both kinds of object, and of a whole chain. `loss_of_the_newest_manifests_with_their_changes_fails_a_restore` tests it |
| **List the changes after the last manifest** | Chosen: one more request. Alone, it misses a loss of both kinds of object |

A location that lacks its newest objects and has the `HEAD` of that time equals, byte for byte, one whose writer stopped then. No reader can tell those two apart.
