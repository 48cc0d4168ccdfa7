# The latency of a sustained sale

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

A trace of 60 s, and thirteen variants. The minimum turn is removed, and blocks are zeroed ahead of a light log.

## Problem

`production-sale` on three servers of two cores met its bound at 150,000 tx/s, and at 300,000 with 8 clients, in some runs of 4 s and in none of 60 s.
We expected one periodic or growing cause. **With 8 clients that is the checkpoint cycle. With 320 clients we found none**: the workers are so near saturation
that the drift of the machine's speed appears to decide the result. Neither rate has met the bound for 60 s.

All runs are single ones, on otherwise idle virtual machines with 32 AMD EPYC threads and Linux 6.18. The servers share one virtual disk with ext4 and no journal.
An *interval p99* is the median, over 3 s, of the checkout p99 of each 100 ms. The p99 of a whole run is higher.

## Trace at `8b48a632`

| Run | Interval p99 before the first cycle, ms | During it | p99 of the run | Image threads, cores |
|---|---|---|--:|---|
| 150,000 tx/s, 60 s | 6.7 to 8.6 | 7.4 to 9.7 | 10.2 | 0.10 |
| The same with `--spare-cores 3` | 6.7 to 17.0 | 6.2 to 8.4 | 13.2 | 0.11 |
| Memory durability, 30 s | 3.9 to 6.2 | | 6.4 | |
| 300,000 tx/s, 8 clients, 60 s | 7.4 to 9.2 | 8.7 to 46.8 | 48.1 | 0.17, rising to 0.35 |

- The workers took at most 20 page faults a second, and waited for a CPU for 1% of the time outside a cycle.
- The two syncs are half of the median checkout: 4.7 ms against 2.5. A server syncs 1,600 times a second, in 570 us each, and a sync is three device requests.
- A cycle writes all data once per 3 GiB of log, so its cost grows with the orders.
- On one host, the disk's write latency rose from 0.1 to 0.9 ms after 50 s at about 330 MB/s, and 1.8% of the requests failed.

The share of a worker's time at 150,000 tx/s, in percent. It makes 2,000 to 3,300 turns a second.

| Execution | Client writes | Client reads | Peer writes | Peer reads | Starting syncs | Timers | The rest | Polling and idle |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 29 | 26 | 9 | 9 | 8 | 5 | 2 | 4 | 8 |

## Method

Equal runs differ by more than any variant gains. So a temporary patch turned each variant on or off by one bit of a hash of the wall clock, every 300 ms and in all processes.
We regressed the change of the logarithm of the latency between consecutive periods on those bits, without each period's first 100 ms. One run thus measures a dozen variants.
It measures the typical interval, with half of the other variants on, and not a saturated one.

## Variants

A cell has the coefficients of the checkout p50 and p99, times 100: small ones are percentages, and -32 is a factor of 0.73. The standard errors are 2 to 4 for the p50 and 3 to 5 for the p99.

| Variant | 320 clients, 135,000 tx/s | 8 clients, 240,000 or 250,000 | `flash-sale`, 450,000 | Interactive `hot-rows`, 25,000 |
|---|---|---|---|---|
| **No minimum turn** (`de1216e4`) | -3, +3; -4, -1 | -5, -6; -13, -5 | -29, -19 | |
| **Zeros ahead of the log** (`8eff58ec`) | -4, +1 | -8, 0 | -4, +10 | -32, -33 |
| A phase per partition for the timers of rounds and decisions (`8bdaa8fc`; `0ae15de2` removes it) | +5, +7 | +2, 0 | -2, -5 | |
| No sync at the end of a turn if another turn follows at once | -2, -2; -4, -4 | -4, +4; -1, -1 | -3, -12 | -4, -4 |
| Polling for 500 us before a sleep | -6, -4; -4, -1 | +4, +3; -4, 0 | | -33, -29 |
| A second read of the peers in each turn | -5, -5; -4, -1 | +1, +6; +3, +4 | | |
| Clients before peers | +2, +1 | +3, +3 | | |
| The sync starts after the writes to peers | 0, 0 | -6, -1 | | |
| Checking for a completed sync between socket calls | +7, +7 | +4, +8 | | |
| Forwarded outputs on loopback | +28, +26 | +27, +18 | | |
| Direct attempts from every client | +8, +5 | | | |
| Uncompressed images | | -7, -5; +2, +3 | | |
| Checkpoint parts of 16 KiB | | +4, +2 | | |

**The minimum turn** of [the flush policy](flush-policy.md) saved only idle time. On 20 workers with memory durability at 1.2 million tx/s, its removal gave -54 and -38.
Workers now report more CPU time below saturation, and so compress their log less often. The effects on the peak rate, on leveling and between machines were not measured.

**Zeros.** The first write to a preallocated block converts its extent, so the sync also writes the inode. The ring now writes zeros for the next eight groups beside the current one.
At 150,000 tx/s a sync then took 340 to 420 us, but the device wrote twice the bytes, and the p99 gained nothing: that run of 60 s, with the first four variants, had 18.3 ms.
So since `caff7bfa` only a log of small groups on a fast device is zeroed. That limit was not measured by itself.

**Polling** gains much at a light load, probably because each hop otherwise wakes a halted virtual CPU. It was not adopted, because its cost to the HTTP gateway and on shared CPUs is unmeasured.
The deferred sync is near the standard error in most runs, and was not adopted either.

With a round trip of 1 ms, 105,000 tx/s had a p99 of 13.7 ms at `8b48a632`. At 100,000, direct attempts from every client gave -6 and -4, and forwarding regardless of the load +7 and +7.

## The restart is limited by the device

`bench restart --workers 4 --rate 400000 --duration 3 --data-gb 3` took 0.98 s per GB. The three servers read 10.3 GiB together, at 3.5 GB/s in the two full seconds, where one sequential
direct reader gets 2.0 GB/s. So 0.5 s per GB probably needs a device for each server.
