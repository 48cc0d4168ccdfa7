# One load state for each turn

Date: 2027-01-10. Area: CPU and network. Rule: none. Status: current.

A worker describes its load once in each turn, with separate CPU and network delays. Three policies that the simulator never ran are gone.

## Problem

Seven policies read `network_delay`, which was a by-product of the [send policy](send-policy.md). It was zero below 1,000 writes a second, whatever
the network did, and positive when only the core was contended. So a contended host enabled forwarded outputs, lengthened the cuts and disabled a
rule of the balancer. Thread sharing both read that value and changed it. "80% busy" was defined in four places.

## Design

`LoadEstimator` derives a `LoadState` at the start of each turn, and every policy reads that. The send policy publishes nothing.

| Field | Source | Readers |
|---|---|---|
| `busy_fraction`, `is_busy` | The driver's idle time. Busy means 80% | Coalescing, forwarded outputs, log compression, the load report |
| `queue_delay` | The wait of new requests | Admission, background work, the load report |
| `cpu_delay` | 10 ms for each multiple by which a turn exceeds twice its CPU time | Only the send policy |
| `network_delay` | The queueing of pings, less three of the worker's own turns | The send policy, forwarded outputs, the balancer, the order of requests for timestamps |

The worker's own turns are weighted by their length, because a pong arrives more often during a long one. With the plain mean, a worker that
alternated one turn of 10 ms with seven short ones took 11 ms of its own work for a network delay.

A delay of up to 1 ms counts as none. With the send policy's 0.25 ms, the turns of busy peers counted as a network delay, and the balancer took over 7 s
to relieve a hot worker with four of six seeds. It still does with one, and with two more it stops too early. That cause was not found.

Response coalescing is now a part of the send policy, which is the only code that delays output. The server still peeks at requests while responses
coalesce. That changes no order and no time, and gained 14%.

## What was deleted

The bar was a gain of 10% beyond the noise. These figures are from the earlier entries, and were not measured again.

| Policy | Gain in the checkout latency | Why it goes |
|---|---|---|
| [Thread sharing](shared-thread.md) | 13% in two runs, and within the noise on a later build | It fed back into the send policy. It also saved a third of the CPU time, but only on nearly idle servers |
| [A second read of the peers](response-coalescing.md) | 5 to 7%, with a standard error of 4 to 6% | |
| [A deferred sync](response-coalescing.md) | 8%, with a standard error of 6% | |

The last two may together be worth over 10% of the latency at saturation. Commit 2787c556 removes all three, so that can still be measured.

## Do the holds help?

Each row is one run of the [scale profile](../measurements/scale-profile.md) on 64 servers, with one change. It has no feeds and no strict reads, so that
cuts do not hide the effect: `--without order-feed,stock-feed,strict-reads --rate 300000 --warm-up-ms 1000 --duration-ms 1500 --rows 50000`.
The p99 varies by a fifth between similar runs.

| Variant | Checkout p50, p99 in ms | Cart view p50 | Packets/s, thousands | Overdue receipts/s |
|---|---|--:|--:|--:|
| The factor of 1.5 | 58, 339 | 164 | 525 | 14,400 |
| No holds at all | 64, 431 | 213 | 865 | 14,700 |
| Servers: factor 0.6 | 58, 402 | 172 | 618 | 9,000 |
| Servers: factor 4 | 63, 375 | 176 | 455 | 23,700 |
| Clients: no holds | 55, 440 | 160 | 546 | 14,700 |
| Clients: factor 4 | 59, 302 | 164 | 519 | 14,500 |
| No deferral of acknowledgements | 58, 375 | 163 | 530 | 14,400 |
| A receipt timeout of 25 ms | 58, 355 | 175 | 518 | 4,400 |
| A receipt timeout of 60 ms | 60, 462 | 179 | 518 | 800 |
| No forwarded outputs | 59, 332 | 176 | 518 | 0 |

**The holds help, and their factor hardly matters.** They save 40% of the packets, and a tenth to a quarter of the median. So they stay as they were.

**The receipt timer only wasted work.** We had expected its duplicates to cost packets. They cost 1%, because they share writes that happen anyway. But its timeout
was shorter than the time for which the forwarder's send policy holds the receipt. It now includes that hold, up to 25 ms in all, because 60 ms lengthened the tail.
On a later build that gave 8,400 overdue receipts a second. The rest probably come from stalled forwarders, where a duplicate is useful.

**Forwarded outputs gain little here:** 58 against 59 ms, and 54 against 57 on that later build. They stay until machines have measured them.
