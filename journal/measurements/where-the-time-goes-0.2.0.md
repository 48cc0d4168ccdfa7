# Where the time goes in the production sale

Date: 2027-01-10. Area: CPU and network. Status: current.

`production-sale` on 64 machines: a checkout takes 10 to 14 times its limit, nearly all of it waiting.

**Question.** What limits `production-sale` at this size: 64 servers, 4,096 partitions, 50 GB and 400,000 tx/s?

**Answer.** Waiting, not work. The servers use a fifth of their cores, and a checkout takes 10 to 14 times its limit. Most of that time passes between machines, and
the requests that fail are mostly those of the three generators whose machines lost most CPU time.

## Method

The build is the release build of 2b73da5a, with default settings and TLS. The 64 servers have 4 cores each, in three zones. The 20 generators have 2 cores and one pipelining client each, instead of the benchmark's 320 clients.
[The commands](../../docs/scaling.md#method) are the manual's. The target of 2 TB was not run.

All are shared virtual machines. Their network is a tunnel in user space on their own cores, with an idle round trip of 2 ms, so it is slower than a real one, and speeds differ between machines and runs.
Each machine recorded `/proc/stat`, `/proc/diskstats` and its processes' CPU times every second, and each server its `/metrics` every three.
The audit passed. **Every run of the sale is void**, because its generators lagged by 9 ms or more at the 99th percentile.

## The table

A range covers three runs of 15 s at 400,000 tx/s. The load and the audit ran once. For those two, the times are those at which half, 90% and all of the generators had finished.
The sale has a fixed duration, so its rows show single requests. The shares are means over the servers' cores, up to the 90% mark.

| Phase | Limit, and how it was counted | Half, or the median request | 90% | The last, or the slowest 1% | Where the time went | Why the last were last |
|---|---|--:|--:|--:|---|---|
| Load of 50 GB | About 12 s: each server logs 2.3 GB, and its disk wrote 73 MB/s while 37% busy | 31.1 s | 32.8 s | 41.9 s | Computing 16%, the server's system calls 15%, the tunnel 10%, stolen 15%, waiting for the disk 1%, idle 30%, other 13% | A slower machine: the last generator lost 32% of its CPU time, against a median of 15% |
| Checkout | 7 ms: five hops of 1 ms, and two syncs of 0.9 ms | 72 to 101 ms | | 926 to 1,311 ms | Computing 12%, the server's system calls 8 to 9%, the tunnel 14%, stolen 14 to 16%, waiting for the disk 2%, idle 32 to 33%, other 17%. In the home, on average: admission 2 to 13 ms, locks up to 1 ms, **votes 34 to 47 ms**, replication 13 to 17 ms | Slower machines, and in two runs a full queue on one server: see below |
| Cart write | 4 ms: three hops and one sync | 31 to 42 ms | | 606 to 1,028 ms | Admission 2 to 3 ms, **replication 14 to 21 ms** | The same |
| Stock read | 3 ms: three hops | 143 to 172 ms | | 1,139 to 2,916 ms | Both kinds of read together: admission 2 to 4 ms, **the stage `votes` 157 to 550 ms**, replication 8 to 11 ms. About 95% of them used a cut | Waiting for others: a cut needs all 64 servers, of which the worst lost 55 to 60% of its CPU time |
| Cart view | 5 ms: five hops | 330 to 561 ms | | 1,409 to 2,966 ms | As for the stock read | The same |
| Audit of 8.2 million orders | About 0.1 s: each generator receives 100 MB, at [1.5 GB/s](../decisions/roofline.md) | 2.5 s | 4.7 s | 7.9 s | Computing 6%, system calls 5%, the tunnel 8%, stolen 13%, waiting for the disk 1%, idle 59%, other 9% | Slower machines: the last three lost 50 to 61% of their CPU time, against a median of 8% |

The system calls are those of sockets and of the log together. "Other" is the remainder, which was not split: interrupts, and the other processes, the recorder included.
In the sale the disks were 35 to 36% busy, and the busiest worker 61 to 67%. The servers used 52 of their 256 cores, or 130 to 145 us for each transaction, against [8 to 13 us](../decisions/roofline.md) for the simpler `flash-sale` at the hardware's rate.

## More and less load

Each row is one run on the same cluster. They ran in the order 20,000, 400,000, 200,000, and then as listed.

| Offered, tx/s | Committed | Checkout p50, p99, ms | Cart view p50, ms | Failed | Failed on the median generator; on the worst | New primaries a second | Servers' cores in use |
|--:|--:|---|--:|--:|---|--:|--:|
| 20,000 | 19,961 | 24, 151 | 213 | 0 | 0; 0 | 39 | 27 |
| 200,000 | 192,335 | 67, 1,294 | 324 | 3.6% | 0.1%; 38% | 61 | 40 |
| 400,000 | 384,895 | 72, 926 | 330 | 3.3% | 0; 41% | 23 | 52 |
| 400,000 | 349,977 | 91, 1,122 | 426 | 10.5% | 0.8%; 85% | 75 | 53 |
| 400,000 | 346,626 | 101, 1,311 | 561 | 12.8% | 2.5%; 85% | 55 | 52 |
| 400,000, balancing paused | 376,941 | 80, 1,008 | 322 | 5.7% | 0; 81% | 0 | 51 |
| 800,000, balancing paused | 697,516 | 110, 1,409 | 424 | 13.6% | 1.5%; 82% | 0 | 67 |

## What stands in the way

1. **Hops, not CPU time.** From 200,000 to 800,000 tx/s the servers' socket writes only rose from 720,000 to 830,000 a second, and the median checkout from 67 to 110 ms. The servers measured a network delay of 4 ms at the median and 14 to 26 ms at worst.
   How much of a hop is the tunnel's queue, and how much the output that the send policy holds, was not measured.
2. **Cuts wait for the slowest of all servers.** A cart view took 213 ms at a twentieth of the load, nine times as long as a checkout. This needs another way to coordinate, such as the [sequencer](../measurements/cluster-runs-0.2.0.md) that was never tried.
3. **The failures belong to a few generators.** The same three failed most in each run from 200,000 tx/s on, nearly always with `overloaded`. They usually had the most stolen time, 46 to 73%, against a median of 12 to 15%.
   In three of those runs no server shed a request, so the refusals were those of the client's own window.
4. **Demotions.** The planner demoted slow servers 68 times in six minutes. The two runs with the most new primaries at 400,000 tx/s had the slowest reads, and in both one server shed 900 to 4,900 requests a second.

Nothing was changed to speed this up.
