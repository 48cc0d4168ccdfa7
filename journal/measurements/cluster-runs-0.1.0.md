# Runs of version 0.1.0 on separate machines

Date: 2027-01-08. Area: testing and measuring. Status: current.

Past runs.

[docs/scaling.md](../../docs/scaling.md) summarizes these. The mechanisms and settings named here are those of that version.

| | Target | Measured | |
|---|---|---|---|
| 64 servers, 50 GB | 400,000 tx/s, checkout p99 under 25 ms | 400,000 tx/s, p99 87 to 97 ms | **latency missed**; the [network alone](#the-network) takes 36 to 89 ms |
| | Commits resume within 1 s of a failure | 0.26 to 0.33 s, also for a whole zone | met |
| | Cutover under 50 ms | Median 19 ms, worst of 20 42 ms, with a partition of 40 MB | met in one run |
| 945 one-core servers, 50 GB | 400,000 tx/s, checkout p99 under 50 ms | 150,000 tx/s, p99 39 to 50.4 ms, with memory durability. Requests fail from 200,000 on, and at 400,000 the cluster [collapses](#1000-machines). With disk durability, 100,000 tx/s and p99 108 ms | **missed** |
| | Commits resume within 1 s of a failure | 0.25 s after a kill, at 150,000 tx/s. Not measured for a pause | met for a kill at that rate |
| | Cutover under 50 ms | Median 64 ms, worst of 20 101 ms, at 200 writes/s | **missed** |
| 3 servers, 50 hot rows | 5,000 checkouts/s, p99.9 under 50 ms | 34 to 50.2 ms on quiet hosts, 56 to 88 ms on busy ones | met in 5 of 6 runs on quiet hosts only |
| 4 servers, 500 MB at 30,000 writes/s | Worst of 20 cutovers under 50 ms | 19, 21 and 49 ms in the last three runs; 74 and 153 ms in two [earlier ones](#hot-rows-and-migration-between-machines) | met in 3 of 5 runs, and not on busy hosts |

## Method

The machines are shared AMD EPYC virtual machines with 4 GiB per core. Their speeds vary: in a set of 64, a few lose a third
to a half of their CPU time to the hypervisor. Servers have 4 cores and disk durability, and take three zones, unless stated.

The load is [`flash-sale`](../../docs/benchmarks.md#several-generator-machines) from separate 4-core machines, one generator thread
on each, without TLS. Each figure is **one run**, and its length is stated. Every machine starts with the same command, apart
from its id and zone:

```sh
stampede server --listen 0.0.0.0:7400 --insecure --seeds $SEEDS --zone $ZONE --workers 1
stampede init --cluster $ALL_SERVERS [--scatter-width 4]     # once
stampede bench flash-sale --cluster $SEEDS --data-gb 50 --rate 400000 --duration 60 --warm-up 2 --threads 1 \
  --send-interval-us 2000 --generator-count 12 --generator-index $INDEX --step run --start-at $TIME --result run.json
```

`bench/plot-scaling` draws the plots from the timelines in [images/timelines](../../docs/images/timelines). They include the
warm-up and the drain at the end. Sizes in GB count row values, without keys, for one copy.

### The network

The machines' network is a tunnel in user space, which is much slower than a data center's and runs on their own cores.
A checkout needs four round trips in sequence. These are four bare ones to random peers, with no Stampede server, disk or
locks involved, on two sets of 64 machines. Each figure is the median machine's, over 4 s.

```sh
cargo run --release -p stampede-server --example measure_network -- 0.0.0.0:7500 $CHAINS_PER_S 4 $PEERS
```

| Chains per second and machine | Messages that each sends per second | One round trip: p50, ms | Four: p50, ms | Four: p99, ms |
|---|---|---|---|---|
| 100 | 800 | 1.9, 2.0 | 8, 9 | 22, 19 |
| 1,000 | 8,000 | 2.2, 2.6 | 11, 13 | 43, 36 |
| 2,000 | 16,000 | 4.2, 5.2 | 21, 25 | 89, 80 |

At 400,000 tx/s a server makes 9,000 to 10,000 socket writes a second. So the network alone exceeds a p99 of 25 ms at this
load, and nearly reaches it when idle.

## Settings for a slow network

Each worker measures how long round trips spend in queues (`network_delay_seconds`), and adapts without a setting. None of this
happens on loopback.

| From a delay of | What changes | Cost |
|---|---|---|
| 1 ms | The acknowledgement of a `Commit` [waits for a packet to share](../decisions/flush-policy.md#three-more-changes-for-a-slow-network) | A home keeps a decision up to 25 ms longer |
| 1 ms | Syncs of the log start at least 2 ms apart | Up to 2 ms per round |
| 2 ms | A worker [spaces its writes](../decisions/flush-policy.md#between-machines-an-interval-per-connection) to each connection | Up to 20 ms per hop; about 3 ms on 64 servers |

The timeouts of commit messages grow with the latency of votes, up to four times, and so does the admission limit. A server that is
far slower than the others [gives up its primary roles](../../docs/placement.md#slow-servers).

What remains to choose:

- **Prefer few large servers** to many small ones. Eight carry 400,000 tx/s with a tenth of the packets per transaction of 64.
- **Use few `--workers`**, because each has its own connection to each peer. One suffices for 25,000 tx/s per server.
- **Narrow `--scatter-width`** if the servers have headroom for a [larger share of a failed peer](../decisions/copysets.md).
  Width 4 instead of 12 took about an eighth off the packets and the median on 64 servers.
- **Give the disk room for a repair.** A partition stays degraded while no server has room for its copy.

## Throughput by cluster size

Commit e3373f4, which lacks the first three adaptations above. Zipf 0.99, runs of 6 to 8 s, not audited below 64 servers. The rate is
the highest tried at which none failed. [64 servers](#64-servers) has newer figures for that size.
Packets are those that all servers sent, TCP acknowledgements included. The runs on 16 servers are left out, because most of
their rows had not been loaded.

| Servers, workers | Rate, tx/s | Checkout p50, p99, ms | Packets per tx | Committed of the highest rate offered, tx/s |
|---|---|---|---|---|
| 4, 2 | 300,000 | 58, 327 | 0.05 | 305,000 of 400,000 |
| 8, 2 | 600,000 | 52, 132 | 0.11 | 687,000 of 800,000 |
| 32, 2 | 1,600,000; the generators lagged | 97, 343 | 0.28 | all |
| 64, 1 | 800,000 | 55, 133 | 1.2 | 1,390,000 of 1,400,000 |

At this skew the hottest row is in an eighth of all checkouts, and has one worker. With more servers, a server's output divides
among more connections, so its batches shrink.

## Hot rows and migration between machines

```sh
stampede bench hot-rows --cluster $SEEDS --rate 25000 --duration 60 --warm-up 20     # 3 servers
stampede bench migration --cluster $SEEDS --moves 20 --warm-up 20                    # 4 servers
```

Each result of a row is from a different set of machines. No request failed. "Stolen" is the CPU time that the hypervisor took
from a set's worst server, on average.

| Scenario | Commit, workers | Stolen | Result |
|---|---|---|---|
| `hot-rows`, checkout p99.9 | 114fa11, 2 | 5 to 10% | 35, 38 and 44 ms. Reads: 46 to 55 ms |
| | 114fa11, 4 (default) | not recorded; the same machines | 34, 37 and 50.2 ms. Reads: 49 to 61 ms |
| | bd2b7a7, 2; not audited | 9 to 13% | 56, 68 and 80 ms |
| | bd2b7a7, 4; not audited | 10 to 23% | 66, 67 and 88 ms |

`migration` moves a partition of 500 MB under 30,000 writes a second, with two workers per server. The runs used three sets of
machines, each twice. The **whole move** includes the copy, and so any stall of a machine during it. The **handover** counts only
the gaps within 250 ms of a move's end.

| Set | Commit | Data directory | Moves | Each takes, s | Whole move: median, worst gap, ms | Handover: median, worst gap, ms |
|---|---|---|---|---|---|---|
| 1 | f7b10cc | 32 GB disk | 20 | 10 to 17 | 14, 19 | 10, 14 |
| 2 | dc7e102, with tracing | 32 GB disk | 20 | 10 to 20 | 17, 49 | 10, 24 |
| 3 | f7b10cc | 32 GB disk | 20 | 11 to 43 | 16, 21 | 9, 15 |
| 1 | f7b10cc | 8 GB loop device | 20 | 10 to 27 | 17, **74** | 15, 34 |
| 2 | f7b10cc | 8 GB loop device | 19 † | 10 to 28 | 18, **153** | 16, **122** |
| 3 | f7b10cc | 8 GB loop device | 12 † | 16 to 38 | 19, 31 | 12, 16 |

† The orders filled the disk, so the planner refused the next move and the run was not audited.

- The other four runs passed the audit, and no request failed. The worst server of a set lost 4 to 9% of its CPU time to the hypervisor.
- "f7b10cc" was built just before that commit was rebased. The runs on a loop device came first, with a warm-up of 45 s.
- Three runs of a slightly earlier build were stopped after 2 to 9 moves, on hosts that took up to half of a server's CPU time. Their worst gaps were 63,
  171 and 180 ms, and 38, 44 and 44 ms at a handover.
- At 150,000 writes a second these machines could not keep up: two moves of 40 MB had gaps of 60 and 157 ms.

Loading the partition and 300 MB of other rows takes 10 to 14 s. Latency is higher for some seconds after a load, hence the warm-up.

## 64 servers

Commit 171ba8b, 4,096 partitions, scatter width 4, 50 GB, 14 generators and 400,000 tx/s. The runs used one cluster, in the order of
the table. The audit passed, no request failed, and no generator lagged. A script read each server's metrics every 3 s.

![Steady load, a sale start and the loss of a zone](../../docs/images/64-servers-load.png)
![Three failures of one server](../../docs/images/64-servers-faults.png)

| Run | Length, s | Checkout p50, p99, p99.9, ms | Longest commit gap, ms |
|---|---|---|---|
| No fault, after the load | 12 | 37, 97, 134 | 67 |
| No fault | 60 | 37, 87, 114 | 31 |
| During a sale start | 22 | 39, 95, 137 | 27 |
| The sale itself: 120,000 tx/s more on six partitions of one server | 11 | 43, 313, 395 | 96 |
| During migrations | 50 | 37, 93, 124 | 27 |
| The partition that moves: 40 MB, 30,000 writes/s more | 20 moves | 33, 77, 102 | 42; 27 at a handover |
| One server silently cut off for 5 s | 16 | 40, 99, 201 | 303 |
| Power loss on one server | 16 | 41, 108, 283 | 262 |
| Source killed 0.35 s into a migration, which completed 0.16 s later | 16 | 40, 106, 221 | 330 |
| Power loss in the zone of those servers | 50 | 50, 189, 348 | 288 |

- Gaps during a fault are those of eight partitions of one failed server.
- The sale spread to six servers without an operator. Its latency was back near the earlier level after about 2.5 s.
- A power loss here ends the process without closing its connections, but keeps unsynced writes; the power cuts
  [further down](#dense-servers-and-restarts) drop them. Failed servers were not restarted, so repairs overlap the later runs.
- The repair of the zone doubled the latency for 16 s. It then stopped with 71% of the partitions at three copies, probably because
  the survivors, at 4.2 GiB resident, had no more room on their disks.

The same machines with 300 MB of rows, in runs of 10 s. No request failed. The last three rows used one new cluster, in this order,
and its audit passed.

| Rate, tx/s | Checkout p50, p99, ms |
|---|---|
| 400,000; two clusters, not audited | 40, 93 and 44, 106 |
| 800,000, straight after the load | 66, 578 |
| 1,400,000, the highest tried | 76, 216 |
| 100,000 | 20, 39 |

## 1,000 machines

950 one-core servers and 49 generators of 4 cores; 4,096 partitions, scatter width 4, 50 GB and Zipf 0.6. Two clusters ran on the
same machines, each with its rows in the order of the runs. At most times the tunnels of 2 to 10 machines had broken links, and
dozens under overload, which adds unplanned faults. The second cluster left out five machines whose links had broken in the first.

![Three rates on 945 servers](../../docs/images/945-servers-load.png)
![A kill, a pause and migrations on 945 servers](../../docs/images/945-servers-faults.png)

| Cluster | Run | Offered, committed, tx/s | Length, s | Checkout p50, p99, p99.9, ms | Longest commit gap | Failed |
|---|---|---|---|---|---|---|
| Disk durability, 171ba8b | Connections still opening | 100,000, all | 10 | 54, 175, 459 | 112 ms | 0 |
| | Overload | 200,000, 199,000 | 12 | 62, 1,425, timeout | 1.1 s | 0.24% |
| | Overload | 400,000, 95,000 | 15 | 561, timeout | 4.7 s | 77% |
| | No fault | 100,000, all | 25 | 18, 108, 363 | 66 ms | 0 |
| **Memory durability**, 1748319, 945 servers, plotted | Connections still opening | 100,000, all | 22 | 31, 85, 176 | 61 ms | 0 |
| | No fault | 150,000, all | 12 | 9.5, 39, 209 | 267 ms | 0 |
| | Overload | 200,000, 198,600 | 18 | 14, 2,769, timeout | 8.9 s | 0.62% |
| | No fault | 150,000, all | 40 | 9.9, 50.4, 268 | 49 ms | 0 |
| | Kill | 150,000, all | 14 | 10, 49, 352 | 247 ms | 0 |
| | Pause for 5 s † | 147,000, all | 16 | 10, 47, 268 | not measured | 0 |
| | During 20 migrations | 150,000, all | 30 | 10, 43, 561 | 80 ms | 0.005% |
| | The partition that moves: 10 MB | 200 more, all | 28 | 19, 240, 1,540 | 101 ms; 76 at a handover | 0 |
| | Overload, not audited ‡ | 400,000, 256,000 | 10 | 430, timeout | 7.9 s | 37% |

† Void: the generator that probes for gaps missed the start. ‡ Void: the generators lagged, by 5.9 ms at the p99.

The audits of all other runs passed. The first cluster's build does not count traffic this sparse as a slow network, so at 100,000
tx/s it used no standby.

**The tunnel is the limit.** These are medians of 24 sampled servers in the second cluster. The sample lacks the servers with the longest logs.

| Offered, tx/s | Socket writes/s | Packets/s | Core busy | Of which the server | Stolen by the hypervisor |
|---|---|---|---|---|---|
| none | 87 | 220 | 26% | 1.8% | 1% |
| 150,000 | 1,040 | 1,380 | 48% | 6% | 2% |
| 200,000 | 1,290 | 1,800 | 54% | 7% | 5% |
| 400,000 | 2,390 | 5,090 | 59% | 7% | 35% |

- Heartbeats and reports take at most the idle server's 1.8% of a core, 2.3% on the worst one sampled. The planner's server was not sampled.
- A packet costs about twice the CPU time that it does among 64 machines. There, one-core servers carry the same load per
  server as 400,000 tx/s here, [with a median of 12 ms](../decisions/standby-backup.md#measurements).
- **Overload lowers the throughput at this size.** At 400,000 the cluster kept up for about 4 s, and committed an eighth of that after
  10 s. Writes per transaction doubled, and half of the packets were not writes. The first cluster recovered when the load fell.

## Cost per server as the cluster grows

Idle one-worker processes on one 4-core machine, from `stampede local --servers N`. Each figure is the median server's.

| Servers | 16 | 32 | 64 | 128 |
|---|---|---|---|---|
| Socket writes per second | 410 | 430 | 311 | 276 |
| Bytes sent per second | 34,600 | 17,800 | 9,700 | 5,500 |
| Share of a core | 3.2% | 2.3% | 2.3% | 1.9% |
| Resident memory, MB | 61 | 60 | 58 | 58 |
| Sockets, before and after a load with checkouts | 26, 28 | 26, 41 | 28, 73 | 27, 131 |

Only connections grow, one for each worker and each server that it has shared a transaction with. They are not closed when
idle. [journal/decisions/planner.md](../decisions/planner.md) has the planner's work for up to 1,000 simulated servers.

## Dense servers and restarts

| Setup | Result |
|---|---|
| 3 servers of 2 GB, six power cuts of all three at 30,000 tx/s | The audit and the history check passed. The slowest server loaded in 11.5 s after the first cut, and 6.1 to 8.5 s after the others: 3 to 5.8 s per GB |
| 3 servers of 7.6 GB, killed together, cold page cache | Ready after 32 s, 4.3 s per GB. The audit passed |
| One of 64 servers: 2.4 GB, one worker | Loaded in 16 s, 6.7 s per GB |
| 7 servers of 8 cores and 19.7 GB, 500 MB partitions, memory durability | 46 GB loaded in 137 s. 25.4 GB resident per server: 1.29 bytes per byte of values |
| The same, stopped gracefully and started together | Each saved 27 GB in 11 to 25 s. Six were ready after 83 s, 4.2 s per GB, and one after 99 s |
| The same, one killed at 100,000 tx/s | Commit gap 297 ms. One copy took about 14 s. The survivors lacked the memory for all 39, and 0.2% of requests failed with `out_of_memory`. The audit passed |
