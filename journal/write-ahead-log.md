# The write-ahead log

## Problem

Every commit waits for a sync on two servers, and a server may have one core for everything. At a start, the server must
tell a write that a power cut tore, which is harmless, from the loss of something that it acknowledged, which must
make it no-state (R5).

## Making a sync cheap

One write and one `fdatasync`, mean of 250, on ext4 in a virtual machine. Each cell is elapsed and CPU microseconds.

| File | 4 KiB, buffered | 4 KiB, direct | 64 KiB, buffered | 64 KiB, direct |
|---|---|---|---|---|
| Sparse | 296, 110 | 204, 76 | 344, 132 | 203, 78 |
| `fallocate` | 272, 103 | 199, 73 | 314, 110 | 227, 76 |
| Written before | 153, 57 | 134, 40 | 167, 59 | 155, 47 |

`fallocate` was the first guess and gains nothing: the first write to an extent still commits metadata. Filling a new
segment with zeros would pause commits and double the writes. So segments were created sparse, written with direct I/O, and
reused. A partial last block is written again at the next sync; padding it instead would add 20 MB/s to the log
at 5,000 syncs a second, and trigger checkpoints for nothing. Non-blocking writes later made both `fallocate` and
padding necessary in new files: see [the tail latency](disk-tail-latency.md).

One log serves all workers, so one sync covers them all, and a restart may use another worker count.

## Torn or damaged

A checksum alone cannot tell the two apart, and stopping at the first bad frame would silently drop acknowledged entries.

- A manifest lists each finished segment with its exact length, and the active one with its file size. A missing,
  short or bad finished segment is damage.
- Each frame says how much of its segment was durable when it was written. After a bad frame in the active segment,
  recovery searches the rest for a frame that declares it durable. Valid later frames alone prove nothing, because
  unsynced writes are reordered.
- Frames start with a random marker that is drawn for each use of a file. It invalidates the old frames of a reused file, and
  keeps a row that imitates a frame from making all three copies look damaged.
- The manifest may also name the next segment, in which the log continues before the manifest changes. Its first
  frame has the length of its predecessor, so damage at the end of that one is still detected.
- A start, and a retry after a failed sync, always begin a new segment, so nothing is ever written after a torn frame.

What remains undetectable is damage to the last sync before a crash. It equals a slightly old disk, which R5 covers.

Damage anywhere discards the whole log. Salvaging partitions would need to know whose records the bad frame held.

The test fails the simulated disk at a random operation and then cuts its power, 7,500 times. Of seven weakenings tried
against the tests, five were caught: no directory sync before a manifest, no sync of a manifest, of a new segment or of the replayed
segment, and treating any later frame as proof of damage. Two were not, and rest on the arguments beside the code: the directory
sync at open, and keeping spare files while no segment is active.

## Checkpoints

A cycle starts when the log has grown by twice the last checkpoint. That writes 1.5 bytes per logged byte, or [1.25 while the disk is slow](disk-bandwidth.md), and a restart
read one to five times the data before checkpoints were [paced evenly](disk-tail-latency.md). Other factors were not measured. Directories of 0.9 GB of rows held 1.3 to 2.3 GB.

## Restart

Three servers of two workers on one shared 8-core machine were killed and restarted together, each with 4 million rows
(0.9 GB) and 1.3 to 1.4 GB of segments. They were ready after 2.5, 3.2, 3.6 and 4.4 s in four runs, which is 2.7 to 4.8 s per GB.

The goal of 1 s per GB is not met. In a profile, 43% of the time is the kernel clearing new pages. The first touch of memory took
up to 4 s per GB and thread on these virtual machines, so more workers are the remedy there.

That log was mostly a checkpoint. One with 3.6 GB of segments for 1.4 GB of resident memory, after a minute of
`flash-sale`, spent its time in cache misses: consecutive records belong to different partitions. A worker now sorts
its records of each segment by partition, and applies their entries in prefetched batches. Two workers, warm page
cache, a shared machine, alternating runs:

| Replay | Seconds | User CPU seconds |
|---|---|---|
| In log order | 4.1, 5.3, 5.7 | 7.4, 10.0, 8.9 |
| By partition | 3.5 | 6.9 |
| And prefetching while it looks for its records | 2.4, 3.5 | 4.2, 4.5 |

Every worker still reads every record header, which limits what more workers gain.
