# Overload

Date: 2027-01-06. Area: limits, interfaces and operation. Status: current.

Admission limits the requests in flight, and queues the rest fairly.

## Problem

At three times its capacity a cluster should keep committing near its maximum, refuse the rest explicitly, spare
the clients and partitions that do not cause the load, and recover by itself.

## Options

Real processes: `stampede bench overload --duration 5 --stock-rows 200000 --shoppers 200000`, three one-worker
servers with disk durability on one 8-core virtual machine, one run each. The same servers committed 158,000 to
192,000 a second when offered 200,000 to 250,000.

| Policy | Offered per second | Goodput | Checkout p50 |
|---|---|---|---|
| Shed when a request has waited 20 to 40 ms in its socket | 450,000 | 69,000 (the generator lagged too) | 2,900 ms |
| Limit the requests in flight, queue the rest fairly, first version | 450,000 | 129,000 | 204 ms |
| **The final version** | 450,000 | 177,000 | 206 ms |
| The same | 600,000 | 160,000 | 205 ms |

The rows are different commits, and the later ones also have a faster core, so the goodput gain is not all the
policy's. At 600,000, goodput is 83% of the highest rate seen. After the load fell, the backlog was gone in under a second.

Socket delay failed because it measures the wrong queue. Reading a request is cheap, so the sockets stayed short
while the admitted work piled up between servers. Votes then missed their timeouts, and attempts restarted.

## What else went wrong

The simulator's overload scenario has very slow CPUs, on which refusing a request costs a sixth of serving it.
It found the first of these, and a migration benchmark the second.

- **The queue starved the sockets.** The worker spent its time on admitted requests, its input fell ever further
  behind, and every answer, refusals included, arrived after its deadline: 1,136 commits of 270,000. Lowering the
  limit to 8 did not help. Now a worker that reads a request older than 20 ms admits almost nothing in that
  turn: 50,478 commits.
- **The limit shrank without end during a migration.** It was the number of requests completed in 20 ms. If latency
  exceeds that for another reason, such as copying an image, a lower limit lowers the throughput, which lowers the
  limit. Checkout p99 reached 2.5 s at a fraction of the capacity. A target of 40 ms with a slow descent doubled the
  latency of quiet clients under real overload. Now the limit is four times higher until requests are
  actually shed.
- **Queued reservations counted as work in flight**, so an overloaded interactive row pushed reads of other rows into
  the admission queue (read p99 205 ms, then 12 ms). Work that waits for a lock or for an unavailable partition no
  longer counts.

## Refusing on arrival

A request that is refused after 200 ms was copied into the queue and read back from cold memory, and every admitted one
waited as long. Now, once anything is shed, the queue holds twice the in-flight limit, and the rest is refused on
arrival. A refused request also no longer prefetches its partition. `--rate 180000 --duration 3`, so 540,000 offered, on 8
cores of a shared machine, alternating runs:

| Version | Goodput | Checkout p50 | Checkout p99 |
|---|---|---|---|
| Shed after 200 ms, three runs | 128,000, 130,000, 167,000 | 204 to 234 ms | 301 to 512 ms |
| Refused on arrival, two runs | 137,000, 159,000 | 7 to 10 ms | 140 to 326 ms |
| **And without the prefetch**, three runs | 162,000, 202,000, 226,000 | 5 to 20 ms | 142 to 272 ms |

The machine's noise is as large as the differences in goodput, and the generator lagged in some runs. The latencies
include the time at half the load. On an idle machine, before this change, the servers committed 238,000 a second at
most, and 226,000, 222,000 and 165,000 when offered 570,000, 720,000 and 750,000.

`recovery_ms` was 400 to 600 on the idle machine. It is `null` on the shared one whenever half the rate is itself
outside the latency bound, although failures end within 300 ms.

Throttling in the client would spare the servers the refusals too. It was not built: a client would refuse its cold
partitions along with its hot ones.

## Gaps in the sequence numbers

The simulator's overload scenario failed on 2 of 60 seeds: at half the capacity, one server still refused requests more
than a second after the overload. Its log entries were twice their usual size. A refused id never gets an outcome, so it
leaves a gap in its block of 512 sequence numbers, and every later commit of the block logs the whole run-length record.
Refusals thus made commits costlier, which caused refusals, until the block ended.

| Option | |
|---|---|
| Reuse refused numbers | Not built. With 140 requests in flight, as many gaps exist at any time, so the record stays as large |
| Shorter blocks | Not built. It changes the stored format, and costs memory without any overload |
| **The client starts a new block after a refusal**, once it has used 32 numbers | Goodput rose from 48,000 to 62,000 commits a minute, and 300 of 300 seeds pass |

## Large results

64 KiB of pipelined requests can ask for more than a gigabyte, before the first response could pause the socket, and the
server then closed a connection that was reading as fast as it could. A window of requests per connection cannot bound
this, because the size of a result is unknown until it exists. Credits that return from the socket's worker would leak
whenever a failover drops a response. So the executing worker paces results of 16 KiB or more at 4 MiB per 4 ms, and the
socket's worker reports congestion to the others. A test pipelines 600 reads of 1 MB and reads nothing for 400 ms; all
are answered. The cost is a limit of 1 GB/s for one connection and worker. A burst of multi-partition reads
starts before any of its results is counted, and has [its own budget](../bugs/budgets/multi-partition-read-bursts.md).

While the socket's worker was stalled it reported nothing, so the other worker went on at 1 GB/s, and a stall of 260 ms
closed the connection. That worker now acknowledges each large result, and at most 4 MiB are unacknowledged. These credits
travel apart from the responses, so they cannot leak.

## Trade-off

A request may queue for 200 ms before it is shed, so latency at the start of an overload is about that. A shorter
time would shed sooner, but it would also turn a burst of pipelined requests or a brief stall into errors. Clients
that send little do not pay it, because the queues take turns (`tests/scenarios/fairness.rs`).

## Status queries

They were shed like new work, so the clients that most needed an answer got `outcome_unknown`. Admitting them without a limit would let
timeouts feed an overload. They now form their own flow, which takes its turn but has no deadline. A request on the row of an idempotency key
alone counts as one. For that reason the client no longer reads the key after `overloaded`: each refusal would have caused a read that cannot be shed.

## A saturated disk

In the simulator, with disks of 0.5 MB/s, three servers commit 4,790 deposits a second, and 4,600 (96%) when 15,000 are offered with the default timeout of 5 s.
On 2 of 12 seeds, some requests (0.6% on one) end neither committed nor refused.

With a timeout of 500 ms, goodput falls to about a quarter at 12,000 offered: a worker with idle CPU admits 4,096 requests, which take seconds on that disk.
Letting its limit follow the admitted rate while it sheds (`a95a65d`, removed in `576ae48`) reached only 37% at 15,000. Each increase of the limit raised the admitted rate, and so the
next limit, and it oscillated between 128 and 4,096.

### A limit from the latency of rounds

The limit now also follows the time that responses wait for replication. Its target is an eighth of the requests' timeout, and at least 60 ms. That
tells a queue from a long sync without probing: a sync that is long compared with the timeout fails the requests anyway.

The simulator, seven seeds, 17,000 deposits a second with a timeout of 5 s. At 7,000 offered, the same disks commit 6,600 to 6,700.

| Version, each including the earlier ones unless stated | Commits a second |
|---|---|
| The limit | 5,280 to 6,050 |
| Requests see the delay of the admission queue. They had not, so 3,500 direct attempts logged intents in vain | 5,770 to 6,140 |
| Checkpoints pause while requests queue | 5,660 to 6,430 |
| Instead, admission is paced over the round (21,000 offered) | 5,870 to 6,450 |
| **Both** | 7,400 to 7,720 |

Neither of the last two gains much alone. A slow round frees the whole limit at once, and refilling it at once left the disks idle for a tenth of the time,
in which the checkpoints ran. At 21,000 offered, goodput is 7,550, and 7,380 with a timeout of 500 ms.

The first quarter second of such an overload is admitted before any slow round has ended. With 500 ms timeouts, 2,000 to 3,500 of those requests time out on half of the seeds.
Starting the limit at a third of the target (`f86b899`, removed in `c31233b`) cured 12 of 13 seeds, but two of six network overloads then lost 12%.

## A backlog is not an overload

Shedding after 200 ms failed a third of a run beside a server that was slow for two seconds, although the timeouts were five. Up to 4,096 requests now wait for most of their
timeout. An overloaded CPU exceeds that length at once, so it still sheds after 200 ms.

A turn takes 128 requests from the queue at a time. Under overload, with memory durability on a busy machine, that lowered the checkout p99 from 807 and 934 ms to 167, 158 and 477,
at a goodput of 452,000 to 549,000 against 460,000 and 510,000. A third of the in-flight limit halved the goodput in one run, and was dropped.

A tick checked all work older than 10 ms, which on a worker that has fallen behind is all work: 16% of the CPU time in one profile. It now skips work younger than five times the
vote latency. Those functions then had about 2%. One pair of runs showed 838,000 against 818,000 commits a second, which is within the noise.

Three one-worker servers with disk durability, on an idle 32-core machine, alternating runs of 2 s. `--stock-rows 100000 --shoppers 100000 --timeout-ms 1000`:

| | `flash-sale` near saturation | `overload` | Offered |
|---|---|---|---|
| 9a75d6c (0.1.0) | 311,000, 323,000, 312,000 (all that was offered) | 346,000, 311,000, 245,000 | 750,000 |
| c31233b | 454,000, 443,000, 504,000 | 376,000, 365,000, 392,000 | 1,200,000 |

**That is 78 to 83% of the maximum, below the floor of 85%.** The likely cause is that serving became cheaper and refusing did not. It was not profiled with a disk.

## Shedding outlasts slow links

Seed 12037927 at `c2034cd` fails, one of 40,000. Slow links to a server's backups look like a saturated disk, so its limit falls and it sheds.
110 ms after the links have healed, it still refuses most of a burst of probes on arrival. Two remedies failed, and neither was committed:

| Shedding also ends | Result |
|---|---|
| When the queue is empty and half of the limit is free | The seed passes, but a quiet connection waits 80 ms during a real overload |
| When rounds take under 15 ms while their limit is still low | The seed still fails, and so does a scenario of overloaded disks |

Seeds 13046396 and 13081039 at `67d3325`, two of 100,000, end with the same refusal of a probe, 0.4 and 1.0 s after the faults were
repaired. Both have three servers of one worker and 320 partitions, and their histories had passed the check. Their cause was not traced.

Both this and the timeouts of a saturated disk were fixed later: see [refusals](../bugs/overload/refusals-outlast-an-overload.md) and [timeouts](../bugs/overload/saturated-disk-causes-timeouts.md).
