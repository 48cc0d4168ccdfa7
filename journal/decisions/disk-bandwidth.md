# The bandwidth of the log

Date: 2027-01-06. Area: storage. Status: current.

What the log and its checkpoints write, and how that was reduced.

The pace and the compression have changed since: see [the cost of the disk path](disk-path-cost.md).

## Problem

At 400,000 tx/s, three servers wrote 600 MB/s to their shared disk, or 700 with TLS and idempotency keys. Every run of 60 s
[collapsed](disk-tail-latency.md#the-shared-disk) when the device fell to about 430 MB/s. A test without Stampede showed the same:
three writers of new files held 600 MB/s for 45 s and then got 350, but held 480 MB/s for all of 120 s. Rewriting the same 6 GB
held 600 MB/s for 100 s, which fits a cache in the host.

The bytes of one keyed `flash-sale` transaction in one copy's log, from a parsed segment:

| Rows | Intents with an order | Other intents, and their deletions | Record and entry headers | Key rows and their expiry index | Outcomes | Decisions | Frames and padding | Total |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 210 | 37 | 45 | 31 | 20 | 12 | 7 | 12 | 374 |

Checkpoints added half of that again.

## Options

| Option | Gain | Result |
|---|---|---|
| Free segments during a cycle, and halve the pace of checkpoints | 1.25 bytes per logged byte instead of 1.5, at a lower peak size. The device: 600 to 550 MB/s | Built |
| Take the higher of the idle pace and the proportional one, not their sum | 2,904 to 2,713 MB in a short run | Built |
| LZ4 on each batch | 2,713 to 2,055 MB, for 15.6 to 16.9 us of CPU per transaction. The device, with both rows above: 390 MB/s, 425 keyed | Built |
| Resolve an intent by a reference to it | At most the 37 bytes above | Not built. It was the first guess, but the client already makes the largest write the home in half of the checkouts. It would break R1, on which images rely |
| Shorter headers | About 29 bytes, estimated | Not built: compression removes most of the same bytes |
| Checkpoint only while the log exceeds five times the current data | No checkpoint for minutes, because orders accumulate | Not built. It would only postpone the cost past the end of a benchmark |

## Freeing segments during a cycle

A cycle used to free nothing until it was complete, so the log swung between one cycle and two. Now each replica reports the segment in
which its newest image began, the oldest go first, and the log drops whatever precedes all of them. It stays one cycle long, which
allows a cycle twice as long. Three things went wrong on the way:

- **A log can now begin anywhere**, not only where a cycle did. If it begins inside a fetch, but before a checkpoint of the old copy, a
  replay loads that copy, misses the image that replaced it, and finds a gap. So no checkpoint starts during a fetch. Without that rule,
  10 of 7,096 simulator seeds fail, and so does `log_replays_if_a_checkpoint_cycle_starts_during_a_fetch`.
- **An image repeats the entries that commit while it is written**, and those used up the checkpoint's credit. At a pace of a quarter, the
  checkpoint of a partition with more than a quarter of the writes would never end. The old pace had the same flaw above a half. Repeated
  entries now count as logged bytes.
- **Spare files were removed in the middle of a cycle**, because the data had outgrown the last checkpoint's size. Each removal stalled the
  device for 5 ms, some twenty times in a row. None is removed during a cycle now.

The segment numbers are not saved, so the first cycle after a start frees nothing until it ends.

**The pace follows the disk.** The quarter applies only for 200 ms after a batch has taken over 4 ms to become durable. Otherwise the pace is a
half, as before: the log then has three times the size of the data instead of five, which a restart replays sooner. The rates of the device in
the table above are those of the quarter.

The fixed quarter came first, and wrote the least, but it did worse. Runs of 60 s, each row on one or two machines:

| Pace | Device, plain and keyed, MB/s | Checkout p99, plain, ms | Keyed, ms |
|---|---|---|---|
| A quarter | 390, 425 | 6.7, 19, 6.1; 17, 13, 6.6 | 7.4, 19, 8.0; 21, 8.4, 26 |
| Following the disk | 455, 495 | 6.1, 7.1, 6.6; 6.0, 6.0, 5.9 | 25, 8.6, 7.7; 7.9, 26, 7.9 |

With the quarter, the throttling began after 45 to 55 s. The likely reason is that the host's cache counts distinct blocks, and a shorter
log overwrites its files sooner. So this gain belongs to such a cache, and only postpones the throttling while the data grows. The
quarter also lengthened a restart after 30 s of load, from 3.0 to 3.5 s to 3.6 to 4.0 s, together with compression. The two paces were
not alternated on one machine.

## Compression

16 KB blocks of a real segment, on one core:

| Codec | Size | MB/s |
|---|--:|--:|
| `lz4_flex` | 0.72 | 730 |
| LZ4 in C; with acceleration 4; 16 | 0.71; 0.75; 0.86 | 670; 890; 1,560 |
| Snappy | 0.73 | 770 |
| Zstandard at level -3; 1 | 0.70; 0.58 | 520; 270 |

**The first measurement gave 0.44, and was wrong.** The generator cut the text of its rows from a pool of 16 KiB, so that neighbours
overlapped. Each row now has its own random text, and the table was measured with such text. What remains to gain is keys, field names and
headers; real rows should compress better.

The worker compresses, because it has the batch in its cache and the workers run in parallel. It skips that above 90% busy, so the
highest throughput does not pay for it. A segment still ends after 32 MiB of uncompressed records. Otherwise rows of constant text would
put gigabytes in one segment, and neither the memory nor the time of a replay would have a bound.
