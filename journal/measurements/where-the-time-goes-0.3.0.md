# Where the time goes in release 0.3.0

Date: 2027-01-10. Area: CPU and network. Status: current.

At commit 82086d5f, 16 machines carry the production sale, 64 fail 7% of it, and 480 cannot load their data. The machines mostly wait.

## The main job at full size

`production-sale` at 400,000 tx/s on 50 GB: 64 servers and 20 generators of 4 cores, three zones, TLS, default settings. **Each figure is one run of 10 to 20 s.** The audits, which cover all runs on this data set, passed when merged with p1 and k2.
The generators' lag p99 was 5 to 17 ms (48 with 320 clients), so nearly all runs are void by the rule for one machine. The latencies include that lag.

**The limit** is the same machines sending only the messages of a two-item checkout (`message_pattern`, five hops). A larger basket needs more, so it is a lower bound.

| Run p1 | Typical, ms | Slowest 1%, ms | Mean time in the servers, ms |
|---|--:|--:|---|
| Bare messages, four runs | 24 to 53 | 110 to 350 | |
| Checkout | **176** | **1,606** | Admission 29, locks 2, votes 92, replication and holds 62 |
| Cart write | 64 | 938 | Admission 14, replication and holds 49 |
| Stock read; cart view | 371; 823 | 2,933; 2,982 | Admission 14, **waiting for a cut and for intents 590**, replication 26 |

**6.9% of the requests failed.** The typical checkout takes about five times the limit, and the slowest 1% about ten times.

| Cores of one server, of 4 | Median | 90% | Highest |
|---|--:|--:|--:|
| Computing | 0.68 | 0.83 | 0.95 |
| Its system calls: sending, receiving, syncing | 0.38 | 0.40 | 0.43 |
| The rest of the machine, mostly the network's tunnel | 1.31 | 1.42 | 1.55 |
| Taken by the hypervisor | 0.41 | 1.24 | 2.57 |
| Idle | 1.18 | 1.44 | 1.89 |
| A sync, ms | 1.1 | 2.4 | 8.8 |
| Its mean checkout; its mean read, ms | 146; 596 | 218; 701 | 326; 946 |

| Phase | Half of the machines, s | 90% | Last |
|---|--:|--:|--:|
| Loading 50 GB into 64 servers | 27.4 | 28.0 | 31.1 |
| Auditing 31 million orders | 4.7 | 5.6 | 10.7 |
| 480 servers ready, from their start | 52 | 71 | 82 |

**The machines mostly wait, so the coordination must change.** Every server's reads are slow, because all wait for the same barrier. A server's replication time does not follow its own stolen time (r = -0.13).
The hottest row's server made 71% of the refusals while its busiest worker was 70% busy: waiting reads had filled the limit that checkouts need. Without any fault there were 24 elections a second.

## One change at a time

| Run | Load, at 400,000 tx/s unless stated | Checkout p50, p99 | Stock read p50, p99 | Failed | Shows |
|---|---|---|---|--:|---|
| x2 | **The same sale on 16 of the machines**, with 12 GB and 8 generators; not audited | 113, 320 to 450 | p99 840 to 940 | **0** | More servers make it worse |
| p3 | 100,000 tx/s | 81, 811 | 90, 2,949 | 2.9% | It is not the load |
| n1 | No feeds | 80, 1,139 | 201, 2,458 | 2.8% | The holds for feeds (R39) double a checkout |
| s6 | No feeds, `snapshot` reads, so no cuts | 69, 301 | 56, 442 | 2.9% | Ending cuts is not enough: the hottest partition still refuses |
| s1 | No feeds or cart views, `stale` reads | 98, timeout | 27, timeout | 7.2% | Even `stale` reads wait, and collapse |
| c1 | Only the 80,000 checkouts, no feeds | 58, 733 | | 0.5% | Writes alone are near the limit. No server refused; the clients' windows did |
| f1; f3 | `flash-sale`; the same for 45 s beside ten moves | 56, 234; 65, 375 | 36, 193; 41, 295 | 0.02%; 0.2% | |
| p4 | No request windows | 163, 1,057 | 348, timeout | 8.2% | They are not the main cause |
| p2 | 320 clients | 274, 2,294 | 492, timeout | 24% | Packets and windows |
| k2 | One server killed | 166, 1,638 | 344, timeout | 14% | The commit gap is 0.8 s. From 7 s after the kill, failures rise fivefold; the cause was not traced |
| c3, c4 | Only checkouts, 300,000 and 600,000 a second | 85, 451; 110, 1,057 | | 4.8%, 15% | **The hottest row's worker saturates**, while its server commits 26,000 checkouts a second, and 15,000 under the higher load. The cluster commits 508,000 |
| m30 | Bare messages at 3 million tx/s | 40 to 87, 3,750 | | | With 4 cores, the hottest server's machine is the likely limit there too |
| m3 | Bare messages of commit by votes, three hops | 15 to 41, 55 to 100 | | | The next step for latency |

Ten moves of a 12 MB partition under 30,000 writes a second, beside `flash-sale`, took 1.7 to 13 s each, and 27% of those writes were refused. The gap around the handover was 35 to 145 ms, and above 50 in five.

## 480 one-core servers

More than 500 machines were not available. A machine here saturates at about 2,700 socket writes a second.

| Step | Result |
|---|---|
| Idle | **2,200 socket writes a second per server.** 96 servers were demoted, and 22 to 47 copies moved each second |
| Loading 50 GB | **Failed** on 15 of 16 generators: partitions had no primary for a minute, although no machine failed |
| `flash-sale`, Zipf 0.6, 1 GB more: 40,000; 120,000 tx/s | Checkout p50 643 and 594 ms; 8% and 44% failed. The servers' own code took 0.11 of a core |
| `production-sale` | Not measured: the step started late |

The causes were the pings of every server for the time, demotions that followed noise, and elections that did not end under long delays.

## One machine

Three alternating runs of 8 s (20 s in the first row) on an idle 32-core machine. The figures are the checkout p99 in ms. Every audit passed.

| Servers x cores | tx/s | 0.2.0 | 0.3.0 | CPU, us |
|---|--:|---|---|--:|
| 3 x 2 | 130,000 | 10.8, 6.2, 5.4 | 8.1, 40, 8.8 | 45 |
| | 160,000 | 10.4, 7.8, 9.9 | 13.5, 15.6, 635 | 37 |
| 3 x 6 | 200,000 | 5.3, 4.7, 4.2 | 5.7, 5.2, 10.5 | 82 |
| | 300,000 | 11.3, 9.5, 8.8 | 10.4, 8.7, 15.2 | 57 |
| | 400,000 | 12.0, 35, 14.8 | 16.3, 14.7, 14.8 | 44 |
| 3 x 6, 8 clients | 400,000 | 5.6, 5.7, 4.9 | 6.7, 6.4, 6.4 | 42 |
| 9 x 2 | 200,000 | 15.5, 6.7, 6.6 | 25, 29, 29 (void) | 87 |
| 18 x 1 | 100,000 | 5.9, 5.1, 5.5 | 6.2, 5.7, 10.2 | 165 |

The host was contended in the third run of 0.3.0. Here the machines are busy, so each must do less: of 45 us, sockets take 21 and the engine 24, and **the limit is 11.5 us**: 9.3 us for a packet each way, 0.5 us for lookups, 0.9 us for the bytes to peers and feeds, and 7% for peer writes and syncs.
Three times the cores carry about twice the load.
