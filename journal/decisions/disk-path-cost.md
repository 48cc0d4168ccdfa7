# The cost of the disk path

Date: 2027-01-08. Area: storage. Status: current.

Each disk mechanism alone. Compression saves a quarter of the bytes, and runs while a worker has CPU time to spare. An early sync raises the rate; the device limits a restart.

## Problem

A profile at 150,000 tx/s gave LZ4 12% of the servers' CPU time, and checkpoints added 42% to the device's bytes. Several mechanisms of this
path had never been measured alone.

## Each mechanism alone

Commit 53cf1e0 has a switch for each, and 0f63d86 removes them. The load is `stampede bench flash-sale --workers 2 --rate 250000 --duration 5
--stock-rows 300000 --shoppers 300000`, on an idle 32-core virtual machine whose three servers share one virtual disk. It precedes the typed log
records. The variants ran in turn, three times, and every audit passed. The base has neither compression nor a cycle due to the log's size.
Bytes are relative to it; three runs counted a sixth fewer bytes than their repetitions, probably because the counters are sampled once a second.

| Variant | CPU us per transaction | Checkout p50, ms | p99, ms | Bytes |
|---|---|---|---|--:|
| Base, six runs | 16.0 to 17.7 | 4.5 to 5.0 | 6.4 to 7.4, and 20 | 1 |
| Always compress | 17.2, 18.4, 17.6 | 4.8, 5.1, 4.8 | 6.7, 6.9, 6.4 | 0.75 |
| Cycles at 3 times the data, pace by sync time | 18.1, 16.7, 16.4 | 5.1, 4.6, 4.5 | 7.0, 6.4, 6.1 | 1.20 |
| Cycles at 4 times, a fixed quarter | 18.1, 17.6, 15.9 | 5.3, 5.2, 4.6 | 7.4, 7.0, 6.2 | 1.04 |
| No yield after a turn | 15.9, 16.3, 16.4 | 4.6, 4.6, 4.8 | 6.3, 6.4, 6.7 | 1 |
| Syncs at least 1 ms apart | 15.2, 15.4, 15.5 | 5.0, 5.1, 5.0 | 6.5, 6.8, 6.6 | 0.99 |
| A log for each worker | 15.6, 16.1, 16.3 | 4.8, 4.7, 4.9 | 6.5, 6.5, 6.9 | not counted |
| `RWF_DSYNC` | 15.9, 15.9, 15.8 | 4.6, 4.6, 4.5 | 6.5, 6.2, 6.1 | 1 |
| Memory durability | 14.0, 12.5, 12.3 | 2.7, 2.5, 2.5 | 3.9, 3.6, 3.5 | 0 |

The base drifts by 10%, so only the bytes and the larger differences count.

## Choices

The first has [changed since](#fewer-bytes).

- **Compress only while the device is saturated.** Compression cost 0.6, 0.8 and 0.2 us more than the base run just before it. That is 4% at most,
  not the profile's 12%, and within the drift: below saturation, a worker spends saved time on more turns. The price is a third more bytes on a device that
  keeps up. The trigger is a series of large, slow writes. Its thresholds are estimates, and it was not measured on a throttled device.
- **Start a cycle at four times the data, at one pace.** With the typed records, the log of `flash-sale` grew 3.6 times as fast as its data, so it needs
  no cycle while orders are kept. Under pure updates the cost is a log of 6.0 to 6.5 times the row bytes in the simulator, where a fast disk had
  under 4.5, and a longer replay. The pace that followed the sync time is gone.
- **No yield.**
- **Syncs are not spaced.** The 5 to 10% that it saves is idle capacity. Near the limit a turn is so long that syncs are about 1 ms apart anyway.
- **One log for all workers.** Separate logs should have saved the wait for the write in progress, and saved nothing. The likely reason is that this
  virtual disk serves one request at a time. A device with parallel queues, or more than two workers, was not measured. One log also orders the records of a
  partition that moves between workers.
- **`RWF_SYNC` stays**, although it may cost 0.1 ms: see [the log](write-ahead-log.md#a-sync-that-the-kernel-skips).

About 3 us per transaction and 2 ms per checkout remain between memory and disk. A blocking write and sync of 32 KiB to a new extent takes 0.2 to
0.3 ms and 80 to 120 us of CPU time on such a machine, half as much again as an overwrite. A log without checkpoints writes only new extents.
Filling files with zeros first would double the device's bytes, and was not built.

**A wrong first version** compared the log with a sample of the data that was up to half a second old. During an import that started a cycle,
which wrote the whole import again. The segments since the sample no longer count.

## Together, against release 0.1.0

Commits 9a75d6c and 91bd6ad alternated on the same kind of machine: three servers of four workers, 400,000 tx/s for 20 s, then a kill of all servers.
Each held 0.86 GB of data and restarted on four CPUs, with nothing in the guest's page cache. The later commit also has the typed log records.

| | 0.1.0 | Now |
|---|---|---|
| Log bytes per transaction, all copies | 1,017, 1,014, 1,017, without padding | 661, 640, 641 |
| Checkout p99, ms | 6.7, 7.9, 7.2 | 6.6, 6.5, 7.0 |
| Checkout p99.9, ms | 13, 25, 24 | 10, 8.6, 12 |
| Files of one server, GB | 2.9, 2.6, 3.1 | 4.1, of which 1.7 are the reserve |
| Loading one server, s | 1.30, 1.42, 1.36 | 1.35, 1.55, 1.29 |
| Loading three on one disk, the slowest, s | 4.67, 2.34, 2.39 | 2.46, 2.62, 2.36 |

**A restart is no faster.** Reading on several threads and past the page cache was expected to shorten it. At most it made up for an uncompressed
log that holds entries instead of a checkpoint; it was not measured alone. Three servers read 2.6 GB/s together, which is probably the device's
limit. So a load takes 1.5 to 1.8 s per GB with a disk for each server, and the goal of 0.5 s would need a shorter log or a faster device.

## When a sync starts

All runs from here on are `stampede bench` with three servers of two workers, on an otherwise idle 32-core virtual machine with one virtual disk.
Every audit passed.

At 520,000 tx/s on a busy machine, disk durability cost about 0.7 us of CPU per transaction and 0.2 to 0.3 CPUs of kernel threads, of 8.2 us. The checkout
median rose by about 2 ms. A sync takes 0.5 to 0.7 ms, although one request takes the device 0.1 ms: the data, the inode and the flush follow each other, and the
three servers make 5,000 syncs a second. So latency, more than CPU time, is what the disk costs. Commits fb6c2c5 and 8e2e22c have the switches.

| Variant, `flash-sale` for 3 s | Checkout p50 at 560,000 tx/s, ms | At 660,000 | At 740,000 |
|---|---|---|---|
| One batch at the end of a turn | 6.3, 5.2, 5.1 | 8.1; 25 with 2% shed | 30 with 3% shed |
| **A first batch right after the peers' appends** | 6.1, 4.8, 5.3 | 7.9, 9.0 | 10.2 |
| The next write starts at each completion | 6.1, 5.2, 5.4 | | |
| The first batch, and a poll before the output | 5.3, 5.2, 5.2 | | |
| The first batch, and a time slice of 100 ms; at 560,000 with that poll | 5.2, 4.9, 5.0 | 7.6, 8.7 | 13.5 |

The first batch stays. It is within the noise until turns are as long as syncs, and then it saves a turn in each round. The 660,000 and 740,000 runs used a later build.

**A wrong guess:** that the kernel thread which completes a write waits behind a busy worker for a whole time slice. A longer slice for the worker
should have let it preempt. It waited only 20 to 30 us.

## Fewer bytes

A parsed segment had 28 bytes of headers for a record of one entry. The record's own header shrank from 13 to 3, because its index follows from the
previous record. A second batch in each turn and more syncs took that gain back: 702 bytes per transaction at 400,000 tx/s, against about 690. Rows and keys alone
are about 490, by estimate, so 500 needs compression.

| At 400,000 tx/s, two runs of 3 s | Device bytes per transaction | CPU us | Checkout p50, ms | p99 |
|---|---|---|---|---|
| No compression | 702, 703 | 10.8, 11.2 | 4.5, 4.6 | 6.0, 6.2 |
| **LZ4 while the worker is under 80% busy** | 550, 544 | 12.1, 11.6 | 5.1, 4.8 | 7.0, 6.4 |

Near saturation that rule compresses little, and the bytes are 650 to 680. It replaces the detector of a saturated device: such a device leaves the workers
idle, so they compress. With the detector, a run that the device throttled for 40 s still wrote 681 bytes. A segment now also takes more compressed records, so the files of that run
took 64 GB instead of 75.

## 180 seconds at 400,000 tx/s

| One run each | Checkout p50, ms | p99 | p99.9 | Failed | Slow period |
|---|---|---|---|---|---|
| 681 bytes per transaction | 4.8 | **17.9** | 37 | 0 | 40 to 80 s |
| 542 bytes | 4.9 | **13.0** | 99 | 0 | 50 to 100 s |

Both miss the bound. In the slow period the median is 6 to 10 ms. Outside it, fewer than 1% of the 100 ms intervals have a p99 above 10 ms. In both
runs it lasts while the logged bytes go from 11 to 22 GB, which points at [the host's cache](disk-tail-latency.md#the-shared-disk). The guest cannot confirm that.
Neither run needed a checkpoint cycle, since the orders grow with the log. Three servers of one core would need 7.5 us per transaction at full load, and were not tried.

## The roofline of a restart

`bench restart --workers 4 --rate 400000 --duration 20` leaves 0.86 GB on each server. Every partition committed again after 2.66 s without compression
and 2.33 s with it, in one run each: 3.1 and 2.7 s per GB. Loading took 2.08 s of the latter, for about 5.4 GB of logs, or 2.6 GB/s. One `dd` with direct reads
got 2.0 GB/s from that disk. So the device is the limit, and 2 s per GB on it needs a log of 1.5 times the data. That would take a byte of checkpoint for
every logged byte or more, on a device that already throttles.

On a machine that had not touched its memory, 44% of the CPU time was the kernel clearing pages, and 6% applying writes.

Not built: starting a cycle at twice the data while the log grows slowly. It would halve the longest restart of a server that logs a few MB/s.

An idle server with expiring rows still syncs 33 times a second. That interval is what bounds the growth of a lifetime across a power cut to 50 ms.

## A failover at 80% of the peak

`bench failover --rate 500000`, with 2,400 commits in flight. The two survivors then have almost no capacity to spare.

| Cause | Evidence | Change |
|---|---|---|
| With a follower down, every primary left its fast path | 7 to 9% of the profile in `finish_unsteady_turn` | A suspected follower is skipped on the fast path. Not measured alone |
| The backlog was admitted thousands of requests at once | Turns of 20 to 40 ms, of which a probe crossed several | At most 128 in one pass |

| Admission | Fault | Gap, ms | `settle_ms` | p99 of the next four seconds, ms |
|---|---|---|---|---|
| Unbounded | Kill | 145 | 503 | 279, 130, 99, 170, with 1.8% shed |
| | Pause | 275, 308 | 616, 589 | 373, 11, 13, 25; 373, 13, 77, 66 |
| 128 | Kill | 78 | 216 | 112, 24, 26, 65 |
| | Pause | 280, 295 | 544, 508 | 309, 16, 14, 15; 322, 15, 18, 10 |

During a migration, at 100,000 tx/s, the gaps were 41 and 240 ms, and `settle_ms` 76 and 276. In the table, `settle_ms` after a pause includes the time in
which an idle client of the benchmark detected the failure. That client now does so during the burst.

A silent failure cannot take less than the timeout of 200 ms. A shorter one was not tried: page faults alone stall a worker for that long on these machines.
On a busy machine with another kernel, a killed process took 106 to 134 ms to exit, against 6 to 12 ms, and the gap after a kill was 250 ms or more.
