# Details of storage and recovery

The policies, tuning constants and corner cases of version 0.2.0 that [Storage](../../docs/storage.md), [Backup](../../docs/backup.md) and [Recovery](../../docs/recovery.md) leave out. [The manual](manual.md) says why they are here.

## The log

All workers of a server share one log. Each sync covers whatever arrived during the previous one. On Linux 5.19
or later a worker submits it through io_uring and carries on, while a disk thread prepares the next segment and
replaces the manifest. Under a light load on a fast disk, the worker also writes zeros ahead of the log in a new file,
which shortens the later syncs and writes those blocks twice. Where io_uring is forbidden, as under Docker's default policy, or the file system has no
non-blocking direct writes, another thread does the syncs, which costs about twice the CPU time for each.
The server logs which applies, as `probed the data directory`. A sync fills whole blocks of 4 KiB, so no block with
acknowledged data is written again.

A worker compresses what it logs with LZ4 while it is under 80% busy, which it also is whenever the device is the limit. A segment
holds at most 48 MiB of uncompressed records.

## Checkpoints

A partition's state on disk is its image, and its records in the log since then. A checkpoint renews the image, and so does a copy from another
server or a restore. A thread of its own compresses and writes images, into free blocks of the pool, and no commit waits for it. Once the new image is durable, one record in the
log switches the partition to it. That frees the old image, and every segment that no partition needs any more. An interrupted image takes no space after a restart.

A cycle renews all images, oldest first. It starts when the log has the size of the data, and it is spread over the next 60% of that much log.
Under steady updates the log thus has about the size of the data, and checkpoints write about as much as the log does. With less data, both amounts of log are four times the data, from 256 MiB to 3 GiB,
so that checkpoints add only a quarter to the writes. Where space is short, cycles start earlier and run faster.

## Space

| | |
|---|---|
| To plan for | Three times the data, plus 128 MiB. With disk durability, a server refuses growth while it has less |
| In use | About twice the data, or less if it compresses, and up to 2.8 times in the first cycle after an import. A server with less than 5 GB or only a few partitions uses more, if it has the space |
| Allocated in advance | Room for the data that has no image yet, twice the largest partition of each worker, and at least 96 MiB and an eighth of the data for the log. Large partitions add up to 192 MiB for large transactions |

Give each server its own file system, or a `--disk-limit` that is its share. If another program fills the file system, the server refuses growth. It goes on committing the
writes that a limit allows, it restarts and catches up, and it gives space back after deletes. If a cycle falls so far behind that the log is full, writes wait, and after
500 ms the primaries hand their roles over. A file system without `fallocate` has no reserve, and a copy-on-write one does not honor it.

Earlier releases kept their checkpoints in the log. Such a directory opens as it is, and its first cycle writes the images into its spare files. If it has none and the
file system is full, free 64 MiB and the size of the data.

| Condition | What the server does |
|---|---|
| Resident memory above `--memory-limit` (Linux) | Refuses writes that grow the data with `out_of_memory`. Reads and prepared commits continue, and deletes make room again. The refusal covers every partition that the server holds, as a primary or as a follower, and the planner moves copies to servers with room |
| The images and the log would need more space than `--disk-limit` or its file system has: three times the data, plus 128 MiB. The final checkpoint of memory durability needs 4/3 of the data, plus 64 MiB | Refuses growth in the same way, with `out_of_memory` and a message that names the disk limit. Deletes or freed space end the refusal |
| Another checkpoint cycle would barely fit that space | Starts checkpoints early and runs them faster. If they fall behind, writes wait, so that updates do not fill the disk either |
| A peer acknowledges no data for 3 s | Closes the connection and dials again |
| The disk is full, failing or stalled | Keeps retrying, and withholds its acknowledgements, so the other two copies commit. A write error fails `/readyz`. After `--disk-timeout-ms`, or once the backlog exceeds an eighth of the memory limit (256 MiB to 2 GiB), hands its primaries over and exits with status 1. With memory durability it keeps serving and retrying |
| Other files, such as those of another server, fill the disk | Refuses growth, and goes on committing in its spare segments. A server without that reserve exits as above. If two do, their common partitions refuse work until they restart with free space |
| The log is damaged at start | Copies the affected partitions from the other servers |

## Bandwidth and starts

A server writes about 180 bytes for each `flash-sale` transaction of which it holds a copy, or 230 without compression. That is 73 MB/s at
400,000 tx/s on three servers, and 1.25 to 2.7 times as much during a checkpoint cycle. Its disk must sustain that rate, not only in bursts.

At a start, every worker loads the images of its partitions, and then replays its share of the log. The segments in memory take a fifth of `--memory-limit` at most, or 96 MiB.
The server joins once it has loaded all partitions. Until then `/readyz`, `/metrics`, its log and `stampede status` show its progress, and its copies are
not rebuilt elsewhere.
`bench restart` measures the time until every partition commits again.

## Memory durability

With `memory`, a graceful stop writes a checkpoint. It counts only if it is complete, and the next start
invalidates it before the server serves, so that a later crash cannot bring old state back. That happens only once
another server has confirmed the cluster and the durability, so a start that fails or is refused keeps it.
If the disk fails during the invalidation, the server exits only once it has undone that, or at a `SIGTERM` or `SIGINT` that follows its error message.
If the device fails in the last write of a start, and the server is killed before it works again, that server's checkpoint is lost.
The server refuses growth that the checkpoint could not hold, and retries a failed write without a time limit, so freeing
space still saves the rows. Once it has made no progress for `--disk-timeout-ms`, another `SIGTERM` or `SIGINT` discards them.
A running server keeps serving through an outage of its disk, however long.

## Damage

| Found at start | The server |
|---|---|
| An incomplete last write, as after a power cut | Drops it. It was never acknowledged |
| A damaged record | Logs an error, and copies that record's partition from the other servers |
| A damaged, outdated or missing image | Does the same for that image's partition |
| Destroyed blocks, or up to 16 unreadable ones in a segment | Does the same for the partitions that had records in them. The next intact write names those: always for one lost write, and for earlier ones as far as its last block has room |
| A longer gap, such as a missing segment | Does the same for all partitions |
| One bad or unreadable copy of `manifest` or `cluster` | Repairs it from the other |
| Two bad copies that can be read | Logs an error, renames the pool to `damaged-*`, and copies all of its partitions |
| An empty or an old directory | Catches up before it votes or answers |
| An unreadable `watermark` | Logs an error, and counts a bad record in the last write as damaged. Missing last writes then look like a slightly old disk |
| A later format version, or any other read error, as in both copies of `manifest` or `cluster` | Refuses to start |

Damage costs nothing for a partition that has a complete checkpoint after it. Every start reports damage to the log until checkpoints
have replaced its segment.

Damage that spares none of the writes after it, and begins within the last 20 ms before a crash, looks like an incomplete write,
and so like a slightly old disk. The other copies cover that. Two copies of one partition that are both silently rolled back
cannot be detected if they restart with the third and reach no later member. If later members exist, the partition then has
two groups. A directory from a time at which it held no copy of a partition counts as empty for that partition.

## Backup

A backup to a pipe needs no disk, and waits for a slow reader. If the writes meanwhile exceed the servers' budget, or it stalls for a minute,
it copies the affected partitions again, and fails after twelve attempts for one. It is not read back, so check its exit code
(`set -o pipefail`) and verify it. `restore` copies a pipe to `TMPDIR`, to check all of it before the first write.

| Flag | Default | |
|---|---|---|
| `--output` | | A directory, or `s3://BUCKET/PREFIX`. It holds the backup of one cluster, so a restored cluster needs a new one |
| `--retention` | `7d` | How far back every time stays restorable |
| `--base-interval` | `6h` | The longest time between two **bases**, or full copies. One also begins once the changes exceed both 16 GiB and four times the last base |
| `--metrics-address` | | Serves `/metrics`, without TLS or a token |
| `--json` | | Logs JSON |

| Metric, after `stampede_backup_` | |
|---|---|
| `age_seconds` | The time since the latest restorable time, by the command's clock |
| `newest_cut_timestamp_seconds`, `oldest_cut_timestamp_seconds` | The restorable range, or 0 before the first base |
| `recopied_partitions_total` | Each increase is a gap in that range |
| `written_bytes_total`, `write_failures_total` | The writes to the output |

A restore first copies the last base before that time and the changes since to `TMPDIR`, uncompressed. An export with `--table` keeps less.
A restored row can have more of its lifetime left than it had: up to a sixteenth of it or 250 ms, and at most a minute.

## Restore

The command checks the whole file first, and refuses a cluster that holds other rows, or in which a server would exceed its disk limit by an eighth, or its memory limit by 256 MiB.
For a server that does not answer, the limit that it last reported to the current planner counts, if any.
The backup's feeds replace the cluster's, so it also refuses a feed that the backup lacks, or has without one of its tables. Create such a feed after the restore.
From then on each partition answers
`unavailable` until it is restored. The command first waits about 5 s, so that a later restore gets higher feed positions. It returns when two copies hold each of them. It survives a failover. If it is interrupted, run it again with
the same file: it keeps the partitions that are complete and loads the others. If all are complete, it exits with 1 and
reports that the backup has already been restored.

| After a restore | |
|---|---|
| Transactions in flight at the cut | Applied in every partition or in none |
| Row versions | As in the backup. Later writes get versions above all that the source issued. If the source has accepted data loss since the backup, that holds for one such recovery with clocks up to 80 days behind, or for seven with correct ones. They are also above all that an earlier restore of the same backup issued, with any recoveries, if the backup is at most eight years old and most clocks of the command and the servers are correct |
| Change feeds | Suspended until `feed resume`. They then continue at their cursors in the backup |
| Expiring rows | Continue with the lifetime that they had left |
| A transaction id in the backup | Has its outcome, unless that is older than the retention period |
| A transaction id from after the backup | `expired` |
| An idempotency key from after the backup | `expired`, and a resend is refused. Under an undated key it executes |

## Recover

While a move changes a partition's members, the old and the new members each need two copies. So `--accept-data-loss` is needed if both the target and a member that was to stay have lost theirs.

The system partition is recovered first. If its records show an earlier recovery that left the reachable copies out, the command shows a new plan.

Each recovery is an election, so an interrupted command can be repeated, with any servers. No row version is used again. After
`--accept-data-loss`, transaction ids whose outcome may have been lost are reported as `expired`, and feeds are suspended. Versions skip at least 2^32 with
`--trust-disks`, and 2^39 with `--accept-data-loss`. In a restored cluster they skip to one for each microsecond since the restore, so that a later restore starts above them.
That needs most clocks of the command and the servers to be correct. Like a restore, `--accept-data-loss` first waits about 5 s.

- **Empty the servers that it has left out.** The command names them, in JSON as `servers_to_empty`, unless they may hold the only copies of another partition, or a partition has resumed with them since the plan. One that starts with its disk while a recovered server runs
  discards whatever differs. But all three servers of a partition, or two that were only cut off, serve the old rows until they reach a server that knows of the recovery. Their commits then [stop the partition](../bugs/release-0.3.0/left-out-servers.md).
