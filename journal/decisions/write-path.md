# The cost that every transaction pays

Date: 2027-01-09. Area: CPU and network. Status: current.

Why saturated `flash-sale` fell, 3% regained, and five attempts without a gain.

## Problem

Saturated `flash-sale` had [fallen to 0.85](production-sale.md#a-second-series) of `4d95198`, with only 5.5% more instructions. The aim was 1.3.

## The regression

`526a60c6` alternated with `4d95198` on an idle virtual machine: `--workers 2`, 3 to 4 s, and `perf` in the runs at 700, 1,000 and 1,100.

| Offered, thousand tx/s | 700 | 800 | 850 | 900 | 1,000 | 1,100 |
|---|--:|--:|--:|--:|--:|--:|
| `4d95198` committed | 676 | 743 | 668 | 900 | 669 | 849 |
| `526a60c6` committed | 670 | 673 | 793 | 785 | 697 | 654 (void) |

The host's speed varies more than the builds differ. The profiles differ in about 7% of the workers' samples:

| Cause | Share | Since |
|---|--:|---|
| Each read of a hot row undid all changes since its cut | 2 to 3% | Equal reads share that work (`9ccea6d7`, `34a052a2`) |
| Recording the row history, mostly a miss on its bucket | 1.1% | Prefetched |
| More copying, probably for a queue of requests that was seven times as long | 3% | Admission was replaced (`5d121449`) |

Clocks, cuts and larger structures, which were suspects too, did not show. At 300,000 tx/s on three workers the builds took 8.57 and 8.66 us, in one run each.

## Changes

The figures are the servers' time in `core_cost --disk --partitions 2048 --rows 200000`, with the builds running at once on each of four CPUs.
Copies of one build differed by up to 1%, and one comparison gave 0 to 2% when repeated, so the gains below are barely above the noise.

| Change | `flash-sale` | Production mix |
|---|--:|--:|
| A steady primary cancels its retransmission timer; a disk batch is sized by the last two, and prefetched (`d07bdd43`). Measured with the lazy trim below | -1.2% | -1.1% |
| Prefetching the row history, the primary of a message that logs nothing, deferred entries and longer held outputs (`eaf2ab3f`). Measured with a change to reads | -1.9% | not measured |

[Expiry](expiry-cost.md) was the only large part.

## What gained nothing

| Attempt | Result |
|---|---|
| A thread-local stack of freed blocks in front of mimalloc (`bf215dd0` and `d8886b1f`, removed by `850805eb`) | In `core_cost`, -3 to -5% for the production mix and +2 to +3% for `flash-sale`. On real servers the allocator's share of the samples fell from 4.5 to 2.6%. But in 17 pairs of clusters that shared four CPUs, the time per transaction changed by +0.9% and -0.7% on average, and by up to 7% either way in a pair. `core_cost` runs three servers and a client on one heap, so it is no model of an allocator |
| Other prefetch instructions, patched into the binary | Non-temporal 0%, for writing 0%, into the second-level cache +18%. Without any prefetch: +37% |
| Prefetching the partition table's slots and a batch's part headers; comparing keys and field names without `memcmp` | 0% for `flash-sale`, 0 to -2% for the production mix |
| Trimming a log below 2 KiB without moving its entries | 0% and +1.5% by itself |
| Scanning the partitions' deadlines eight at a time | 0% |

## What is left

No instruction has more than 2.5% of the samples. The largest are prefetches that wait: for the log's tail on each copy, a row's hash slot, and the undo buffer.
A write on a primary touches about a dozen allocations of its partition, each on its own page. Placing them together is untested.
The load report visits every partition, and lengthens one turn by 0.5 to 2 ms: once a second, and up to ten times under saturation.
So local changes do not reach 1.3.

Saturated clusters of `44a1bef5` and `4d95198` that shared four CPUs, with one worker per server, took 7.97 and 8.01, 9.29 and 8.98, 7.24 and 7.01,
and 7.87 and 7.77 us per transaction of `flash-sale`. Neither build was profile-guided.
