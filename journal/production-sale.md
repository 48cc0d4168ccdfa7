# The production sale: its baseline and its roofline

## Problem

Three servers of two cores carry 500,000 tx/s of `flash-sale`, and a tenth of that with a shop's baskets, quantities, cart views, keys,
expiry, feeds, TLS and 320 clients. No benchmark had those, a network's round trip, or a peer under the same load.

**The baseline is `4d95198` with `scripts/benchmarks-for-4d95198.patch`**, which changes no server or client code. `b3742812` is the first commit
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
