# The tail latency of disk durability

Date: 2027-01-06. Area: storage. Status: current.

Workers submit their syncs through io_uring: checkout p99 from 21 to between 8 and 13 ms.

## Problem

At 400,000 tx/s on three servers of three cores, the checkout p99 was 2.4 ms with memory durability and 21 to 24 ms
with disk. A fourth CPU for each server gave 7 ms, so the disk itself was not the cause.

All runs are `stampede bench flash-sale --rate 400000` for 20 to 25 s on an otherwise idle 32-core virtual machine
with Linux 6.18, whose servers share one virtual disk. "Keyed" adds `--tls --idempotency-keys` and a fourth worker.
A temporary patch logged every turn and sync above 3 ms, with its page faults and preemptions. Other changes to
the core landed between the steps, so only the pairs within a step compare like with like.

## Causes, in the order found

| Cause | Evidence | Change | Checkout p99, ms |
|---|---|---|---|
| The disk thread took 0.8 of 9 CPUs, always from one worker at a time | Workers waited 0.9 CPU-seconds a second in run queues. Each wake-up cost about 35 us, and a sync has two | The workers submit the sync through io_uring | 21.0 to 8.3 and 12.8 |
| Starting a segment stopped the syncs for 5 to 8 ms, up to 11 times a second | 400 to 500 slow syncs in 20 s, nearly all on the disk thread | The next segment is prepared beside the syncs | 10.0, with 36 slow syncs |
| New files refused non-blocking writes | The disk thread still did every sync in them | New files are allocated, and each sync is padded to a block | With the previous row. The disk thread fell from 0.3 to 0.8 CPUs to 0.03 |
| A checkpoint doubled the write rate for half of the time | 8 to 11 ms while one ran, and 5 to 7 ms otherwise | One byte of checkpoint for two of log | Keyed: 31.2 to 13.8 |
| mimalloc returned memory every second, on a worker | Turns of 10 to 30 ms with hundreds of faults, each of which caused the next burst | The control thread returns it, when load or memory is low | 10.6 to 9.3; keyed 45.6 to 10.2 |
| A worker waited for a larger batch while it held the log | The median rose from 3.8 to 5.7 ms when the minimum turn became the default | It does not wait while it syncs | 6.8 and 6.9; keyed 10.6 and 11.9 |
| Removing a spare segment stalled the whole device | Two slow syncs on all servers, of 6 to 90 ms, once for each server | The log keeps the spares of a whole cycle | Not measured alone |

With one worker per server the disk thread had taken a third of the CPU. After the first three changes,
`sale-start` was back within the bound after 0.7 s instead of 2.3 s, and 1.7 s instead of 5.7 s with `--variant no-copy`.

## Before and after

Commits 82ee2e9 and 80aabb1, alternating, on a host that was a third slower than the one above. The later commit
also has a faster core.

| Run | Before | After |
|---|---|---|
| `flash-sale --workers 3`, 20 s: checkout p99, ms | 208, 209, 241, with 2 to 10% shed | 31, 17, 13, with none shed |
| `hot-rows --style interactive --rate 25000`, 6 s: p99.9, ms | 754, 258, 116 | 38, 34, 37 |

## The shared disk

Every run of 60 s collapsed after 29 to 46 s, to a p99 of 400 to 500 ms and 2 to 8% shed: four keyed runs and one
plain. In the two that sampled `/sys/block/vda/stat`, the device's mean write latency rose from 0.1 to 3 ms at that moment
and its throughput fell to about 430 MB/s, while the workers' CPU use fell. Touching all memory beforehand changed
nothing. The three servers together write 600 MB/s, or 700 keyed, of which 400 to 450 is the log without checkpoints.

The likely cause is that the host absorbs some 12 GB in its page cache, and then throttles to its own disk's rate;
the guest cannot confirm that. Slower checkpoints cannot get below 430 MB/s. That needed a
[smaller log](disk-bandwidth.md). Not tried: pausing checkpoints while the device is saturated, which would shed less but leave the log unbounded.

## The ring

One 64 KiB write and sync, mean of 500, in microseconds. The CPU time is that of the calling thread. The kernel
completes a ring's write on a thread of its own: all of those together took 0.33 CPUs under the load above, and
0.2 before. That time is not in `server_cpu_us_per_transaction`.

| File | Method | Elapsed | CPU | Refused as blocking |
|---|---|---|---|---|
| Written before | `pwrite`, `fdatasync` | 216 to 293 | 60 to 78 | |
| Written before | Ring, `RWF_DSYNC` and `RWF_NOWAIT` | 215 to 293 | 42 to 59 | none |
| Sparse | Ring | | | all |
| Allocated, the last block written again | Ring | | | all on Linux 6.18, none on 7.3 |
| Allocated, whole blocks | Ring | 261 to 392 | 48 to 63 | none |

So the ring saves only a third of the CPU time of an idle thread. The larger gains are that nothing preempts a
worker, and that the cost falls on whichever worker has time.

- Without `RWF_NOWAIT` the kernel would run refused writes on threads that have no priority over a busy worker, and
  ignore `--cpus`. The disk thread takes them instead.
- Linux AIO is allowed in containers, where io_uring often is not. It was not built: a process that has used it
  waits for RCU grace periods before it closes its sockets, which would delay every failover after a kill.
- The cost: a worker that stalls while it holds the log stalls the syncs of its whole server. On a journaling
  file system a submission may also wait for the journal, to update the file's time. That was not measured.
- Padding adds 2 KiB to an average sync, but only until the log has reached its size and reuses its files.
- Larger segments would have made the stalls rarer without a new format, but not shorter.

## Wrong guesses

- That checkpoints were slow for their CPU time. The pass over the rows is 3% of the profile; they mattered because
  they doubled the bytes of each sync and the rate of new segments. The first test of a slower pace showed nothing
  (12.5 ms against 12.8), because it also kept the log in new files.
- That TLS was the cost of the keyed load. Encryption and its copies are 3% of the profile. The rest is a fourth
  partition in each checkout, and two more records for its key.
- That huge pages caused the stalls. A fault on one does take 5 to 10 ms where the hypervisor must supply the memory,
  but without them the p99 was worse: 15.4 ms against 10.6, and 59.6 against 45.6 keyed.
- A data directory in `/dev/shm` is no "fast disk" for comparison: the disk thread then copies into new pages, and the
  servers committed only 332,000 tx/s.

## The cost of even checkpoints

A cycle now logs three times the data instead of two, so the log peaks at six times the data instead of five, and
a restart reads three to six times the data. Where space is short, checkpoints run at full speed as before.
[Freeing segments during a cycle](disk-bandwidth.md) later changed these ratios.
