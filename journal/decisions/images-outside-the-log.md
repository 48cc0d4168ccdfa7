# Images outside the log

Date: 2027-01-09. Area: storage. Status: current.

One log record switches a partition to an image in free extents. Peak disk fell from 8.1 to 2.2 times the data.

## The problem

Checkpoints and fetched images were records of the log. Freeing a segment therefore needed room for a whole cycle first: the reserve was twice the data, and a directory
reached 8.1 times the data. At 5.9 times, every cycle was urgent. Its batches queued ahead of commits, and the checkout p99 was about 100 ms on a disk of 125 MB/s.
Interrupted images stayed in the log, which led to a compaction, a scratch file, short segments and a tracker of abandoned images.

## Options

Only the last row of each question was built. The others were rejected by estimate.

| Question | Option | Assessment |
|---|---|---|
| Where | A file per image | 4,096 creations and removals per cycle, and another program can take the freed space |
| | A second log | Space is freed only in order, so one slow worker holds the old images of all |
| | **Extents in the log's pool** | Any freed block serves the next image. Preallocation by doubling keeps the extents of an image few |
| The switch | A save of the manifest | Two more syncs before a fetched image may be acknowledged, and a second order of durability beside the log's |
| | A log record that waits for the image's last write | Every commit behind it waits too, without end if the image has no space |
| | **A log record, followed by the chunks that are not yet durable** | Nothing waits. A checkpoint first lets its chunks sync, so it logs almost nothing. A fetch logs at most its window |
| The pace | By each worker's own logged bytes, as before | An idle worker falls behind, which took the urgent and overdue modes to correct |
| | **One fraction from the log** | Logged bytes over the planned growth, or over the free space if that is less |

The manifest only indexes the switches. A start reads the open segments anyway, so it knows each partition's last image before it loads any, and never loads a replaced copy.
An image is merely a prefix of its partition's records, so the replay did not change, and an earlier directory needs no conversion: its partitions have empty images.

## Results

Single runs. All three servers shared one virtual disk.

| Run | Result |
|---|---|
| A simulated disk of 125 MB/s, 0.73 GB, a limit of 3.9 GB, on a busy machine | The worst second of a cycle had a checkout p99 of 15 ms, against 98 to 117 before. Without a cycle it was 19 |
| `bench checkpoints --mix production --clients 8 --workers 4 --data-gb 5 --rate 150000`, 7.4 GB, 115 s | Peak disk 2.2 times the data. The p99 was 4 to 9 ms in half of the seconds, and 13 to 406 ms in the others |
| The restart after it; `bench restart --workers 4 --rate 400000 --duration 5 --data-gb 4` | 1.27; 1.18 s per GB. The previous release published 0.96 for the latter |
| A restart with 129 MiB in a container of 512 MiB | A peak of 493 MiB, against 744 |

The targets of 10 ms in every second and of 0.5 s per GB are missed. The slow seconds recur about every 37 s, which is not the period of the cycles. The host's writeback is a guess that was
not tested. Nor is it known whether the shared disk or the workers limit the restart.

## Wrong guesses

- **One ratio for all sizes.** With a cycle at one times the data, a server of a few hundred MB checkpointed almost continuously, and `production-sale` lost its bound. A log of up to 3 GiB is cheap,
  so small data has the earlier ratio of four again. The run of 7.4 GB preceded that change.
- **Twice a partition bounds its image.** On a primary with an uncommitted transaction of 14 MB, the image holds the rows, their earlier values and the entry. On a full file system it did not fit,
  the cycle did not end, the followers dropped entries, and so the transaction never committed. A larger reserve made that rarer: 3 of 6 runs on 300 MiB still stalled. Now followers may use
  the log's margin while an image does not fit, and 6 of 6 passed. A switch still needs a little log space, so this is a margin and not a proof.
- **Half a free segment leaves space for the switches.** One turn can accept several entries of 14 MB. In 2 of 14 runs on a busy machine a group found no segment, and a server never became ready again. During a cycle,
  a follower now accepts only entries that fit, and 1 of 12 runs still failed. With that bound between cycles too, 24 of 24 passed, but a pool of under two files never started a cycle.
- **Each partition can rejoin once it is loaded.** Its later records are spread over the shared log, so all partitions finish in the last segment. That would take a log in memory, or several passes, and was not built.
- **Any progress may postpone a repair.** A server that is always killed during its load would postpone it forever, so only a new maximum counts.
- **Random runs catch a switch that omits its unsynced chunks.** Twenty with constant cycles did not. A directed power cut does.

A pool without any spare file cannot checkpoint on a full file system. The deleted compaction could, if its segments had unused ends.
