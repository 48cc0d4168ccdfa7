# The write-ahead log

Date: 2027-01-06. Area: storage. Status: current.

Reused segments and direct I/O took a sync of 4 KiB from 296 to 134 us. How damage is told from a torn write.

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
reused. Format 3 wrote a partial last block again at the next sync, because padding it adds up to 20 MB/s to the log
at 5,000 syncs a second. That was wrong: a power cut may destroy the whole block, with the acknowledged records in it. Every
sync is padded now. Non-blocking writes also need `fallocate`: see [the tail latency](disk-tail-latency.md).

One log serves all workers, so one sync covers them all, and a restart may use another worker count.

## A sync that the kernel skips

The ring wrote with `RWF_DSYNC`, to files whose extents `fallocate` had left unwritten. In `fs/iomap/direct-io.c`, such a write
starts with the flag `IOMAP_DIO_WRITE_THROUGH`, and gets no sync if the flag is still set at its end. Kernel commit d279c80e0bac
("iomap: inline iomap_dio_bio_opflags()", March 2025) cleared the flag only for mapped extents. Commit 6b65028e2b51 ("iomap: Fix broken data
integrity guarantees for O_SYNC writes") repaired that, and reached the 6.16 series in August 2025. In between, the conversion of the
extent was not synced, so acknowledged blocks could read as zeros after a power cut. Both patches were read; the loss was not reproduced.

| Option | Judgement |
|---|---|
| Test the kernel's version | Distributions backport both commits |
| A linked `fdatasync` | It always runs on a kernel thread, which starts only after the submitter has entered the kernel again |
| `RWF_DSYNC` only for blocks that were written before | A reflink copy of the file makes them unwritten again |
| `RWF_SYNC` | Chosen. `__iomap_dio_rw` never sets the flag for it |

Median microseconds for 1,024 blocking writes of 32 KiB, three alternating runs, on ext4 without a journal:

| File | `RWF_DSYNC` | `RWF_SYNC` |
|---|---|---|
| Allocated | 293, 279, 182 | 291, 267, 186 |
| Written before | 187, 177, 118 | 185, 160, 132 |

A journaling file system also commits the modification time, and a device with FUA gets a flush instead. Neither was measured.

## Torn or damaged

A checksum alone cannot tell the two apart, and stopping at the first bad write would silently drop acknowledged entries.

- Writes are numbered, and one starts only after its predecessor is durable. So a valid write proves that all earlier ones were durable.
- The manifest has the last number of each finished segment.
- A write starts with a random marker that is drawn for each use of a file. It invalidates the old content of a reused file, and
  keeps a row that imitates a write from making all three copies look damaged.
- Its checksum depends on its offset. Fuzzing showed that a block which was copied within its segment was otherwise replayed twice.
- A start, and a retry after a failed sync, always begin a new segment, so nothing is ever written after a torn write.

This entry used to claim that only damage to the last sync stayed undetected. In fact any damage that reached the end did, because it
also destroyed the proof. The proof must be somewhere else:

| Option | Judgement |
|---|---|
| A header block in each segment | Detects only the loss of the whole file |
| Zero each file before its reuse, and take other bytes for damage | Doubles the writes, or makes each sync convert an extent. Misses zeroed blocks |
| A second write with each sync | Exact, but doubles the device's operations |
| A watermark file, written beside the syncs every 20 ms | Chosen: at most 50 writes a second |

What remains undetectable begins in the last 20 ms before a crash, and equals a slightly old disk, which R5 covers.

## Whose records were lost

Format 3 discarded the whole log after any damage, so one bit on each of three servers lost everything.

| Option | Judgement |
|---|---|
| Number each partition's records | Misses a partition whose last record is lost |
| List the partitions of each write in the next one | Not enough alone: under load one write has records of most of a server's partitions |
| A checksum for each record, in a directory before the payloads | Exact for damage to a payload, but not if the directory is hit |

The last two are built. They take 10 bytes per record, where its header took 6. The lists of still earlier writes fill the padding, which
is free, and the watermark's block. The manifest and the cluster file have two copies, overwritten in turn; that also needs no free space.

A replay learns whose records are missing only after the gap. It therefore finishes its scan and starts again, omitting each affected
partition up to its last loss. The log may already begin anywhere for a partition, so the core needed one rule only: a replica whose replay has
neither a complete image nor a tombstone is no-state. Without it, a later vote record would make it look like a tombstone with an empty log.

The test fails the simulated disk at a random operation and then cuts its power, 7,500 times. A cut keeps, loses or garbles each unsynced block.

## Checkpoints

A cycle starts when the log has grown by twice the last checkpoint. That writes 1.5 bytes per logged byte, or [1.25 while the disk is slow](disk-bandwidth.md), and a restart
read one to five times the data before checkpoints were [paced evenly](disk-tail-latency.md). Other factors were not measured. Directories of 0.9 GB of rows held 1.3 to 2.3 GB.

## A full disk

A log that cannot grow cannot shrink either, because truncation needs a checkpoint first. A ballast file that the server deletes in an
emergency was the first idea, but whatever filled the disk would take that space too. Spare segments are allocated already, and the log can
overwrite them as they are. So the reserve is the spare segments of one urgent cycle, and no other write needs free space.

The test fills the simulated disk after each number of batches from 1 to 99, and then restarts six times. It found that a failed preparation of the
next segment also held up the cluster file, and so every write; each file change now fails by itself. It also found that the space of one cycle is too
little for a short log, because a cycle can leave a longer log than it found.

On three separate machines, each ext4 file system was filled to its last block beside 0.24 GB of data. The servers carried 20,000 tx/s for 25 s
without a failure, restarted after a power cut, and deleted all 917,563 rows. Their logs then shrank from 1.9 GB to between 0.2 and 0.4 GB.

## Power cuts on separate machines

Three servers of two cores, ext4, io_uring, 512 partitions. The audit ran with its `checkpoint` load and a sale of 20,000 tx/s, and all servers lost power
together eight times in 190 s. None of 27,443 checked commits or 693,260 orders was lost, the history was strictly serializable, and no start reported damage.
These cuts drop unsynced metadata and cached writes, but tear no block; only the simulated disk does that.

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
