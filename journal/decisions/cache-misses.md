# The stalls of twenty workers

Date: 2027-01-08. Area: CPU and network. Status: current.

The engine's own tables are prefetched too, for 4%. The roofline from what a transaction must do.

## Problem

Fewer instructions had bought little time ([the transaction path](transaction-path.md)), and the profile by function was flat. So we listed
the samples of real servers by instruction, and classified each by the instruction before it. That is four servers of five workers at
1.8 million tx/s, with memory durability and turns of at least 450 us, on a machine with other load.

| Samples after | Share of all CPU time |
|---|--:|
| A load, other than from the stack | 35% |
| A prefetch, mostly the first one of a row, which waits for a page walk | 9% |
| A store, a load from the stack, a vector load or a locked instruction | 14% |
| Anything else in user space | 17% |
| `libc`, mostly `memcpy` | 6% |
| The kernel | 20% |

A transaction moves about 150 cache lines through a second-level cache of 1 MiB, which two hardware threads share. So whatever a worker has
not touched for half a millisecond is gone. We had assumed that attempts, intents and locks stay in the cache because their memory is reused. They
are revisited after a round trip, and were not prefetched.

## Changes

"Core" is the time of `core_cost`, with both builds running at once on each of five CPUs. Equal builds differ by up to 0.5%.

| Change | Gain by itself |
|---|---|
| One prefetchable index for attempts, intents and locks; reused buffers for plans; passes that visit only the messages that they concern (`45b0044`) | Core 4.3%. The parts were not measured separately |
| One buffer for the frames between two workers, and surplus buffers go back to their sender (`fba8738`) | 2.5% and 4.4%, in two runs of two clusters on the same CPUs |
| A feed filters tables without loading its state, and prefetches its queue and pages (`f96704e`) | A feed on the orders adds 12% to the core, not 20% |
| Searching only the recent pending items, and not moving short buffers that were just written (`1418722`) | Core 0.6%, barely above the noise |
| Fast faults shorten the backoff from huge pages (`7a0a472`) | Not timed alone. With forced huge pages, the stalls at the first prefetch of a row fell from 5.0 to 2.5% of the samples. On an idle machine, 98 to 99% of a server's memory is now in huge pages |

Batches between workers were meant to be reused. But a worker that sent more of them than it received allocated and grew eight vectors for
each, while another freed its surplus.

An attempt's number no longer names its slot, because a direct attempt needs a lookup anyway.

## What gained nothing

| Attempt | Result |
|---|---|
| Sorting a turn's messages by type, for the branch predictor and the instruction cache | Core 0.2 to 0.6%. A few lines, not committed |
| Comparing sort keys by words; tree nodes of 14 children instead of 32 (`78de51c`, removed by `babe41b`) | With 27 orders per shopper, 0.4% and 1.9% slower |
| Handing cold partitions over from 1.1 times the median load instead of 1.4 (`1e93e20`, removed by `4f29213`) | Saturated, 2.13 to 2.37 million tx/s with it and 2.09 to 2.36 without, in three runs. The guess came from one run in which two workers had no idle time and the median had a fifth. It was not measured below saturation |

## The roofline, from what a transaction must do

These are estimates. They count only the work that any design with three copies and two-phase commit has, at the rates measured on
these machines ([prefetching](prefetching.md), [the first roofline](roofline.md)).

| Over all copies | Read | Cart write | Checkout | Mix |
|---|--:|--:|--:|--:|
| Lookups of rows and outcomes, at 150 instructions | 1 | 6 | 18 | 6.4 |
| Messages and copies of log entries, at 100 | 2 | 5 | 23 | 7.4 |
| Validated bytes, at 1.5 | 40 | 240 | 450 | 200 |
| Instructions | 400 | 1,800 | 5,700 | 2,000 |
| Cache lines of rows and hash slots | 4 | 21 | 51 | 20 |

| Resource | Per transaction of the mix |
|---|--:|
| 2,000 instructions, at 1.5 per cycle and 2.8 GHz | 0.5 us |
| 20 overlapping misses, at 15 ns | 0.3 us |
| 840 bytes through loopback TCP, at 1.5 GB/s | 0.6 us |
| 200 bytes of new memory | 0.1 us |
| A turn of 50 us in every 500, which the latency bound needs | a tenth of the time |
| Sum | 1.7 us |

Saturated servers take about 6.5 us on 6 cores with disk durability, and 8.1 us on 20 cores, when all 32 hardware threads are busy.
**So the product is four to five times above this roofline, and the cause is the implementation, not the hardware.** It runs 16,000 instructions
and takes 150 misses where the table has 2,000 and 20. About half of those misses are the state of 4,096 partitions, yet [one log per
group](group-log.md) would gain at most a tenth. The rest is spread over general code for conditions, lifetimes, undo, outcomes and timeouts,
in which no function has more than 7% of the samples. We found no further change that is worth more than 2%.
