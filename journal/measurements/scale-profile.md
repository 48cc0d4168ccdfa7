# A simulator profile of 64 shared virtual machines

Date: 2027-01-10. Area: testing. Rule: none. Status: current.

With stalls, packet costs, clock offsets and feeds, version 0.3.0 fails 6.5% of the sale on 64 simulated servers, against 6.9% on the machines.

## Problem

On 64 machines of four cores, `production-sale` at 400,000 tx/s failed 6.9% of its requests, and on 16 of them none. The simulator's
`sale_latency` failed nothing at any size. It had no slow machine, no feeds and no keys, and its workers paid nothing for a packet.

## The model

`cargo run -p stampede-sim --example scale_profile` runs it in 3.5 minutes of one core, with 2.5 GB.

| Part | Model | Measured on the machines |
|---|---|---|
| Stalls | All threads and the interface of a machine stop together. A tenth of the machines stall for a third to half of the time, and the median one for 10%. Clients stall too | Stolen time: median 10%, 90th percentile 31%, highest 64% |
| Length of a stall | Exponential, with a mean of 8 to 30 ms that grows with the share, and at most 100 ms | Not measured. Commits had gaps of 35 to 87 ms |
| A hop | 1.4 to 2.8 ms, and 38 us of the tunnel at each end, or a quarter of that behind another packet of the connection | Five bare hops took 10 to 15 ms at a light load |
| A worker | 40 us a turn, 18 a write, 6 a read, 14 for each KiB and 14 for each commit | 0.68 cores in user mode and 0.38 in the kernel, for 15,400 writes and 6,400 commits a second |
| A sync | 0 to 2 ms | 1.1 ms |
| Clocks | Spread evenly over 45 ms | 45 ms |
| Load | The production mix with scoped keys, expiry, and both feeds with a consumer in each of 20 clients. A timeout of 3 s | The same, with 4,096 partitions and 50 GB instead of 1,024 and 200,000 stock rows |

To save time, a run starts a quarter of the transactions, and charges four times the CPU time for their bytes and commits. Packets and
periodic messages keep their cost. The report counts the requests that end in the 2 s after a warm-up of 3 s.

## The fit

The code is that of 0.3.0. Each figure is one run, with seed 1. Latencies are p50 and p99 in ms.

| Run | | Failed | Checkout | Stock read | Cart view | Elections/s | Packets/s of a server |
|---|---|--:|---|---|---|--:|--:|
| The sale | Machines | 6.9% | 176, 1,606 | 371, 2,933 | 823, 2,982 | 24 | 15,400 |
| | Simulated | 6.5% | 141, 1,303 | 247, 2,962 | 900, 2,983 | 29 | 10,100 |
| On 16 servers | Machines | 0 | 113, 320 to 450 | p99 840 to 940 | | | |
| | Simulated | 1.2% | 122, 931 | 271, 2,728 | 774, 2,883 | 42 | 8,300 |
| No feeds | Machines | 2.8% | 80, 1,139 | 201, 2,458 | 489, 2,785 | 11 | 14,500 |
| | Simulated | 2.7% | 109, 1,583 | 243, 2,082 | 639, 2,883 | 32 | 10,500 |
| No feeds, `snapshot` reads | Machines | 2.9% | 69, 301 | 56, 442 | 197, 532 | 24 | 15,400 |
| | Simulated | 4.1% | 62, 1,363 | 48, 906 | 171, 1,326 | 36 | 8,400 |
| No feeds or cart views, `stale` reads | Machines | 7.2% | 98, timeout | 27, timeout | | 38 | 13,300 |
| | Simulated | 0 | 49, 178 | 16, 170 | | 18 | 7,300 |
| | `--scale 2` | 0.002% | 63, 1,329 | 19, 788 | | 36 | 9,100 |
| Only the 80,000 checkouts | Machines | 0.5% | 58, 733 | | | 12 | 13,500 |
| | Simulated | 0 | 46, 211 | | | 38 | 6,000 |
| | `--scale 1` | 0.06% | 75, 694 | | | 32 | 9,600 |

The causes agree too. In the sale, reads wait 525 ms for a cut (590 on the machines). Without feeds, a checkout's replication falls from 44 to 21 ms
(from 62 to 18). With `snapshot` reads, the hottest row's server refuses. With only checkouts, no server refuses, and the clients' windows do.

## Misses

- **Stale reads do not collapse.** At half of the real rate their tail grows, but hardly a request fails.
- **Sixteen servers are too bad.** They fail 1.2%, and their tails are two to three times too long. The 16 machines may have had no very slow one.
- **In the sale, the wrong party refuses.** On the machines, the hottest row's server made most refusals. Here the clients do, and more reads time out.
- **Limits that count requests bind four times too late**, and a server sends a third to a half fewer packets. Use `--scale 1` for a question about either.
- **Seeds differ by a factor of two**, because they decide which machine has the hottest row. With `--scale 8`, seeds 1 and 2 failed 12.7% and 7.1%.

## What was tried

| Change | Sale on 64 servers | Lesson |
|---|---|---|
| An eighth of the transactions, a hop of 1 ms, stalls of at most 16 ms on average | 0.4% failed | |
| Stalls of 24 to 30 ms | 4 to 11%, and one server with a write time of 116 to 291 ms | That server was an artefact, which the next row removed. It probably relayed the notices of cuts, whose bytes cost eight times too much |
| Only the bytes of transactions cost a multiple | 0 to 1.3%; without cuts, a checkout took 30 ms instead of 69 | The network was too fast |
| A hop of 2.1 ms, and 38 us for a packet | 7 to 13%; with `snapshot` reads 0.1% | With an eighth, no server reached its limit of 4,096 tasks |
| A quarter of the transactions | The table above | It costs only a fifth more time, because turns and packets dominate |

## In the tests

The scenario `scale_profile` runs 64 servers of one worker at 60,000 tx/s, in under 20 s. Version 0.3.0 fails no request there, but its read p99 of 860 to 950 ms
misses the bound of 405. With [the sequencer](../decisions/one-read-algorithm.md) it passes.

One random seed in 41 has 9 to 64 servers, and in half of those the machines stall. Before the sequencer, 299 such seeds passed and none failed.
