# Earlier runs on 64 and 1,000 machines

Date: 2027-01-06. Area: testing and measuring. Status: current.

Past runs.

[The runs of 0.1.0](cluster-runs-0.1.0.md) have the method, and the runs that replaced these. None of these builds had the
[standby backup](../decisions/standby-backup.md) or the handover in one round trip. Their timelines are in the history of `docs/images/timelines`.

## 64 servers

4,096 partitions, 50 GB and 400,000 tx/s, on two sets of machines. Every run of a set used one cluster, in the order of the
table, and the audit of each passed.

| | Commit | Scatter width | Generators | Load time |
|---|---|---|---|---|
| A | 114fa11 | 12 (default) | 16 | 25 s |
| B | e3373f4 | 4 | 12, chosen among 18 for low lag | 48 s |

| Run | Length, s | A: checkout p50, p99, p99.9, ms | A: longest commit gap, ms | B: checkout p50, p99, p99.9, ms | B: longest commit gap, ms |
|---|---|---|---|---|---|
| No fault, after the load | 12; 15 | 53, 132, 176 † | 27 | 42, 109, 144 | 41 |
| No fault | 30; 60 | 48, 113, 148 † | 38 | 40, 99, 130 | 44 |
| During a sale start | 24 | 50, 121, 183 | 67 | 42, 121, 235 | 37 |
| The sale itself: 120,000 tx/s more on six partitions of one server | 11 | 56, 381, 569 | 120 | 36, 393, 533 † | 227 |
| During migrations | 36; 60 | 44, 108, 163 | 34 | 41, 105, 272 | 79 |
| The partition that moves: 40 MB, 30,000 writes/s more | 10; 20 moves | 39, 87, 137 | 52 | 39, 95, 165 | 117 |
| 800,000 offered | 8 | | | 55, 133, 180 | 28 |
| 1,400,000 offered: **1.1% failed** | 8 | | | 128, 860, 1,188 | 287 |
| One server silently cut off for 5 s | 15 | 45, 122, 226 | 278 | 42, 125, 365 † | 358 |
| Power loss on one server | 15 | 45, 127, 291 | 362 | 42, 135, 274 † | 306 |
| Source killed during a migration, which then completed | 15 | 44, 111, 225 | 277 | 44, 123, 238 | 309 |
| Power loss in the zone of those servers: **0.3% failed in B** | 45; 55 | 59, 220, 406 | 301 | 61, 221, 449 † | 285 |

† The generators sent over 1% of the requests more than 5 ms late (p99 of 5.2 to 8.6 ms), which voids the run. That lag is
part of the latency shown.

- No request failed in any other run. Gaps during a fault are those of eight partitions of one failed server.
- The sale spread to five or six servers without an operator. Its latency was back at the earlier level after about 1.5 s.
- A power loss here ends the process without closing its connections, but keeps unsynced writes; the power cuts
  [of dense servers](cluster-runs-0.1.0.md#dense-servers-and-restarts) drop them. Failed servers were not restarted, so repairs overlap the later runs.
- The other two zones rebuilt 97% of the lost copies in about 25 s in A, and 94% in about 37 s in B, after the repair delay of 10 s. In B
  that took them to 5.1 GB each, the limit of their 25 GB disks, and they refused growth with `out_of_memory`.

## One-core servers

180 servers with memory durability and scatter width 4, 12 generators, Zipf 0.6 and 300 MB. A build just
before 114fa11, runs of 8 s, not audited. The first rate is, per server, that of 400,000 tx/s on 950.

| Offered, committed, tx/s | Failed | Checkout p50, p99, ms |
|---|---|---|
| 76,000, all | 0 | 23, 144 |
| 150,000, all | 0 | 73, 252 |
| 300,000, 272,000 | 9.7% | 348, 999 |

Throughput does not fall under overload at this size. That does not show that it would hold on 940 servers, where fewer
messages share a packet.

## 1,000 machines

These runs used commit 0d5860c, which lacks the [adaptations to a slow network](cluster-runs-0.1.0.md#settings-for-a-slow-network).
940 one-core servers with **memory durability**, `--min-turn-us 3000` and scatter width 4, and 60 generators. 4,096
partitions, 50 GB, Zipf 0.6. `init` took under 10 s. Most generators loaded their share in 18 s, and the slowest in 72 s.
Up to 16 machines had broken tunnels at some time, which adds unplanned faults. The rows are in the order of the runs.

| Run | Offered, committed, tx/s | Length | Longest commit gap | Checkout p50, p99, ms | Failed | Audit |
|---|---|---|---|---|---|---|
| First run, connections still opening | 100,000, all | 6 s | 73 ms | 52, 138 | 0 | passed |
| Overload | 400,000, 134,000 | 20 s | 17 s | 827, timeout | 65% | passed |
| No fault | 100,000, all | 25 s | 63 ms | 25, 108 | 0.001% | passed |
| Kill | 100,000, all | 12 s | 303 ms | 21, 49 | 0 | passed |
| Pause for 5 s | 100,000, all | 12 s | 279 ms | 21, 59 | 0 | passed |
| Five migrations of 1 MB at 500 writes/s | 100,000, all | 15 s | 197 ms | 21, 57 | 0 | passed |
| No fault | 200,000, all | 15 s | 73 ms | 24, 90 | 0.001% | passed |
| Overload | 300,000, 134,000 | 12 s | 4 s | 2,753, timeout | 55% | **failed** |
| Overload | 400,000, 139,000 | 12 s | 4 s | 1,368, timeout | 64% | passed |

**The failed audit** found 9,192 checkouts whose status queries had no definite answer. They ran while the next run was
overloading the cluster, and that build tried each only once; the audit now repeats them. It also found 415 more stored orders than acknowledged ones, and on each generator no more than
that generator's unanswered queries. No generator had fewer stored orders than acknowledged ones, and stock was conserved.
That is consistent with no wrong answer, but does not prove it.

**Overload lowers the throughput at this size.** At 400 transactions a second per server, few messages share a packet: a
transaction costs 6 to 8 socket writes. On the one machine whose samples were kept, the core was full under overload while
the server used 8% of it; the tunnel and the hypervisor took the rest. That build's fixed timeouts caused resends, which
add packets, so socket writes rose to 25 per committed transaction. The cluster recovered when the load fell.

264 such servers with disk durability and `--min-turn-us 4000` carried 112,000 tx/s, the same rate per server as 400,000 on
940, with no failure and a p99 of 130 to 144 ms. A pause stopped commits for 322 ms. Those runs were not audited. A migration
at 5,000 writes/s overloaded its one-core primary.
