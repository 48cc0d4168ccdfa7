# The production sale: its baseline, results and roofline

Date: 2027-01-09. Area: CPU and network. Status: current.

The main benchmark: a baseline of 50,000 tx/s against a roofline of 400,000.

## Problem

Three servers of two cores carry 500,000 tx/s of `flash-sale`, and a tenth of that with a shop's baskets, quantities, cart views, keys,
expiry, feeds, TLS and 320 clients. No benchmark had those, a network's round trip, or a peer under the same load.

**The baseline is `4d95198` with `scripts/benchmarks-for-4d95198.patch` of 82086d5f**, which changes no server or client code. `b3742812` is the first commit
with the benchmark, but follows a change to the workers' clocks.

## Baseline

An otherwise idle virtual machine with 32 AMD EPYC threads, `--workers 2`, disk durability. **These runs took 3 to 5 s, so they are no published
throughput.** A cell lists every run.

| `production-sale` | tx/s | Checkout p99, ms | Read p99, ms | CPU, us |
|---|--:|---|---|---|
| Default | 30,000 | 4.5, 4.5, 4.7 | 5.6, 5.6, 5.6 | 155, 155, 155 |
| | 50,000 | 6.8, 7.1, 7.8 | 9.0, 9.8, 10.6 | 104, 105, 107 |
| | 70,000 | 24, 21, 53 | 31, 27, 67 | 76, 78, 80 |
| `--clients 8` | 60,000 | 8.9, 10.7, 10.0 | 11.9, 13.4, 13.1 | 85, 88, 86 |
| | 100,000 | 2,589, 2,736, 2,753; 5 to 7% failed | 2,785 in each | 55, 54, 55 |
| `--clients 8 --without stock-feed` | 100,000 | 10.9 | 17 | 56 |
| | 150,000 | 18 | 28 | 37 |
| | 200,000 | 45 | 80 | 29 |
| `--clients 8 --without expiry` | 60,000 | 11.3 | 15 | 90 |

**No run met the whole bound.** The client polls each of 4,096 partitions once a second, so the feed lag p99 was at least 1.065 s.
`--max-feed-lag-ms 2000` lets a search ignore that. The generator did not lag at 500,000 offered tx/s (without views and the stock feed), but the servers refused three quarters of it.
So the consumers are untested at that rate.

One search of `hot-reads` found a capacity of 23,000 tx/s. At 70% of it nothing failed, the checkout p99 was 14 ms and the read p99 19 ms. At 8,000 it met its bound.

## Results

`f59f60aa` ("new") alternated with the baseline, three runs each, on the same kind of machine. [Performance](../../docs/performance.md#version-020) has the commands.
Later commits are unmeasured here, among them `20334797`, which changes admission. A cell lists every run in order. Every audit passed,
and the virtual CPUs waited at most 3.2 s for the host in a series of 97 to 139 s.

| Load; no request failed | Within the bound | Checkout p50, ms | p99 | p99.9 | Cart view p99 | CPU, us |
|---|---|---|---|---|---|---|
| Baseline, `production-sale`, 50,000 tx/s, 60 s | no, no, no | 2.9, 2.8, 2.7 | 8.8, 8.3, 10.6 | 15, 14, 47 | 11.9, 11.4, 13.5 | 108, 107, 104 |
| New, 65,000, 60 s | yes, yes, yes | 3.4, 3.1, 2.6 | 7.6, 6.9, 5.9 | 10.2, 9.6, 8.3 | 12.0, 11.3, 9.1 | 86, 85, 81 |
| New, 90,000, 5 s | no, no, no | 4.4, 4.4, 4.0 | 10.05, 10.2, 10.6 | 12, 14, 14 | 15.2, 15.6, 15.9 | 63, 63, 62 |
| New, `--clients 8`, 120,000, 5 s | no, yes, no | 5.1, 4.1, 4.2 | 12.2, 9.5, 10.05 | 15, 12, 13 | 19.5, 14.5, 16.1 | 47, 44, 45 |
| New, `hot-reads`, 16,000, 5 s | yes, yes, yes | 2.8, 2.1, 2.8 | 4.0, 3.1, 4.3 | 5.4, 3.4, 5.4 | 9.5, 7.8, 9.7 | 218, 207, 226 |
| New, interactive `hot-rows`, 25,000, 5 s | no, no, no | 5.5, 4.4, 5.9 | 18.3, 14.0, 18.4 | 25, 19, 24 | | 86, 83, 86 |

The feed lag p99 was 1.09 s in each run of the baseline, and 0.53 to 0.54 s in the new ones. The counter `checkpoints` grew by 0, 2 and 3 in the new runs of 60 s, and by 0 in the baseline's.
The rates were chosen, not searched, so the highest rate within the bound is unknown: none between 65,000 and 90,000 was tried. 65,000 is a sixth of the [roofline](#roofline).
The interactive p99 was 14.6 to 15.6 ms in [an earlier series](../measurements/figures.md), which did not alternate with this one.

| `flash-sale` mix | Measure | Baseline | New |
|---|---|---|---|
| 1,000,000 tx/s offered, 4 s | Committed, thousand tx/s | 650, 880, 971 | 696 (void: the generator lagged), 668, 667 |
| | CPU, us | 8.9, 6.6, 5.9 | 8.3, 8.8, 8.6 |
| | Failed, % | 31, 9.2, 4.2 | 34, 31, 36 |
| | Checkout p50, ms | 62, 29, 25 | 51, 684, 207 |
| | Checkout p99, ms | 930, 705, 375 | 2,032, 2,212, 1,614 |
| A kill at 300,000 tx/s; none failed | Longest gap, ms | 107, 81, 67 | 115, 84, 69 |
| | Settled, ms | 257, 155, 115 | 203, 213, 141 |
| | Back within the bound, ms | 400, 200, 200 | 500, 300, 200 |
| | CPU, us | 10.9, 10.0, 9.5 | 9.8, 10.6, 9.9 |
| `sale-start` at 280,000 tx/s, 3 s | Failed, % | 4.0, 0, 0 | 0, 0.03, 0 |
| | Checkout p99, ms | 334, 299, 142 | 148, 909, 49 |
| | Back within the bound, s | 2.2, 2.4, not within the run | twice not within the run, 2.1 |

**Saturated `flash-sale` is worse**: its median rate is 0.76 of the baseline's, though inside the baseline's wide range, and its p99 is higher in every run. These runs do not show the cause.
A regression of failover was suspected, but the ranges overlap.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| Lag from a sampled join of transaction ids | A time in each row | A stock row cannot hold one and remain an addition |
| The stock feed is audited against the orders' lines and the final rows | Only the final rows | That would miss a lost intermediate change |
| Clients connect before the load | A longer warm-up | With one generator core, 320 clients committed nothing for 3 s, and the backlog reached the measurement |
| A TCP relay for the round trip | netem, or a TUN device | Both need privileges, and a TUN device would move receive processing off the servers' CPUs. Neither was built |

**The relay** first spun on ten CPUs. It carried 500,000 tx/s of `flash-sale`, whose checkout p50 went from 4.6 to 10.4 ms. But its probe, which includes two wakeups,
measured a median of 1.2 ms and a p99 of 2.5 to 4.2 ms for a requested 1 ms, even at 10,000 tx/s. `production-sale` had a checkout p99 of 19 to 23 ms at 10,000 to 20,000 tx/s.
The virtual CPUs waited 21 s for the host in 47 s, against at most 3 s without the relay. Since `b49b4300` it sleeps on a timer. That version's accuracy is not yet measured on an idle machine.

**Valkey 9.1.0** with TLS between its copies had a checkout p99 of 393, 277 and 161 ms at 40,000 tx/s with 2, 3 and 6 shards, and saturated at 49,000 to 57,000 (one run each).
The suspected cause is that a replica reads one TLS record for each sync. So since `f4b42652` its replication is unencrypted, which favors it. One pair of runs
on a busy machine had 455 and 202 ms, which proves little. Its rate within the bound is not yet known.

## What a transaction costs

The baseline's state machines, over all copies, under callgrind with a last-level cache of 1 MiB. The load is
the patch's `core_cost --disk --batch 25 --cart-ttl-ms 400 --mix production`, which is 50,000 tx/s; checkouts alone use `--batch 5`. The single types include the feed's polls, and expiries left from the warm-up.

| Load | Instructions | Cache misses | Frames received | Network bytes | Log bytes |
|---|--:|--:|--:|--:|--:|
| Stock read | 9,200 | 43 | 1.6 | 263 | 22 |
| Cart view | 36,900 | 335 | 9.2 | 1,376 | 521 |
| Cart write, with its expiry | 33,200 | 171 | 1.6 | 924 | 849 |
| Checkout | 130,000 | 1,218 | 14.4 | 5,404 | 4,639 |
| **The mix** | 41,500 | 412 | 4.6 | 1,644 | 1,314 |
| Without expiry | 35,600 | 373 | 4.6 | 1,621 | 1,277 |
| Without the stock feed | 36,400 | 341 | 4.6 | 1,383 | 1,034 |
| `flash-sale` | 17,500 | 148 | 3.3 | 905 | 641 |

## Roofline

These are estimates of the work that any design with three copies has, at the rates of [the earlier roofline](cache-misses.md).

| Over all copies | Read | View | Cart write | Checkout | Mix |
|---|--:|--:|--:|--:|--:|
| Lookups, at 150 instructions | 1 | 3.5 | 9 | 20 | 8.3 |
| Messages and copies of log entries, at 100 | 2 | 7 | 5 | 27 | 8.7 |
| Feed changes, at 300 | | | | 3.5 | 0.7 |
| Validated bytes, at 1.5 | 40 | 130 | 240 | 600 | 240 |
| Cache lines | 4 | 14 | 30 | 66 | 28 |
| Log bytes | | | 750 | 1,400 | 580 |

| Per transaction, us | 320 clients | 8 clients, ten requests per read |
|---|--:|--:|
| 2,700 instructions and 28 overlapping misses | 1.0 | 1.0 |
| 850 network bytes, through loopback and AES-GCM | 1.2 | 1.2 |
| A read and a write of the client's socket, as in [a bare echo server](many-clients.md) | 11 | 1.1 |
| The fixed cost of their two TLS records | 0.4 | 0.04 |
| Sum, with a tenth for turns, peer sockets and syncs | 15 | 3.7 |
| Transactions a second on six cores | 400,000 | 1,600,000 |

So with 320 clients the two system calls are three quarters of the roofline. The baseline is at an eighth of it, and with 8 clients at a twenty-fifth.
Its CPU time per transaction falls as the rate rises, because workers fill spare time with small turns: it uses 4.6 of 6 cores at 30,000 tx/s.

## A second series

These are three runs each at `76d177bd`, after a change to admission. The saturated ones alternated with `4d95198`.

| Load | Result |
|---|---|
| `flash-sale`, 1,000,000 offered | 752 (void), 705 and 758 thousand committed, against 848, 910 and 881. The mix has 5.5% more instructions, which explains only part. [Profiles](write-path.md) later explained about 7% |
| `production-sale --round-trip-us 1000`, 30,000 tx/s | Checkout p99 8.6, 10.7 and 7.9 ms. The round trip had a median of 1.25 ms and a p99 of 2.1 to 3.5 |
| Valkey 9.1.0, six shards, the production mix at 20,000 tx/s | Checkout p99 16.2, 14.9 and 16.8 ms, so its rate within the bound is still unknown |
| `rolling-restart --mix production`, 25,000 tx/s | All void, as the generator lagged. No request failed, and the longest gaps were 23 to 24 ms |
| `failover --fault pause`, 300,000 tx/s | No request failed. Gaps of 276, 295 and 302 ms; back within the bound after 800, 1,600 and 500 ms |

## A third series

`48e1b711` has the [profile-guided build](profile-guided-builds.md), [cheaper expiry](expiry-cost.md), [cheaper checkouts](cost-of-a-checkout.md), [shorter turns](long-turns.md) and
[one scheduler](one-scheduler.md). Its runs alternated with the baseline. Those of `59f44ce9`, which narrows a saturated worker's window of contended Prepares, did not.
No request of the production sale failed. The number of checkpoints in the long runs was not recorded.

| Commit | Clients | tx/s | Seconds | Checkout p99, ms | CPU, us |
|---|--:|--:|--:|---|---|
| Baseline | 320 | 65,000 | 10 | 28.4, 12.2, 15.0 | 85, 83, 83 |
| `59f44ce9` | 320 | 110,000 | 60 | 6.4, 6.0, 5.8 | 49, 48, 47 |
| `48e1b711` | 320 | 125,000 | 4 | 6.8, 6.2, 6.2 | 42, 43, 42 |
| | | | 60 | 13.6, 6.1, 6.7 | 42, 41, 42 |
| | | 150,000 | 4 | 10.2, 10.0, 7.8 | 37, 38, 37 |
| | | | 60 | 19.1, 11.2, 15.0 | 37, 37, 36 |
| | 8 | 220,000 | 60 | 25.1, 7.0, 7.7 | 24, 23, 23 |
| | | 250,000 | 4 | 7.9, 7.4, 11.1 | 22, 21, 21 |
| | | 300,000 | 4 | 10.9, 56.8, 9.3 | 18, 19, 18 |
| `59f44ce9` | 8 | 250,000 | 3 | 8.9, 9.6, 8.0 | 23, 22, 21 |

At 150,000 the long runs have a higher p99 than the short ones at the same CPU time. The cause is not traced; the image thread, which shares a worker's core, is a suspect.

Saturated `flash-sale` committed 864, 772 and 926 thousand tx/s at `48e1b711`, against 827, 856 and 883 of the baseline, which has no profile.

Valkey had a checkout p99 of 7.6 ms at 8,000 tx/s and 10.4 at 15,000 with three shards, and 9.0 and 17.2 with six (one run of 4 s each). With one shard the comparison program
failed, for a reason that is not traced. Two shards were not tried.
