# Periodic passes over all partitions stalled busy workers

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

Passes over all partitions, spread over turns, took 11% off a typical interval's checkout p99.

## Problem

At 150,000 tx/s the checkout p99 of `production-sale` had a spike about once a second. [The previous trace](sustained-sale-latency.md) had found no periodic cause, because it summed each stage over a run.

A profile of a worker, sorted by time, showed runs of 1 to 4 ms in two passes over all partitions:

| Pass | Requested by | Per worker and second |
|---|---|--:|
| The metrics and the readiness | The sampler of the disk space, the check for lost quorums, probes | 2 |
| The load sample | Each report to the planner. A busy worker whose commits take 4 ms asks for more | 1 to 10 |

They are 0.4% of the CPU time, so no profile ranked them. But a checkout crosses most of the six workers, and a worker that is 85% busy needs several times a stall's length to work off its queue.
A temporary patch logged each turn above 1.2 ms with its stages. In two runs of 20 s there were 212 and 219 status passes with a mean of 2 ms, and about 100 samples with 1.6 ms.

## Options

| Option | Judgement |
|---|---|
| Keep the totals up to date in each change | It adds work to each transaction, and the readiness depends on the peers' state |
| Ask less often | A probe or a scrape would still cause a stall |
| **Visit 24 partitions in each turn, and finish within 50 ms** | Chosen. Checkout p50 -8% and p99 -11%, with a standard error of 4 ([method](response-coalescing.md#method)) |
| No early reports from a busy worker | After that change, +6 and +4, which is within the error |

A worker that is less than half busy still makes the pass in one turn. So does a report during a saturation, a suspicion or a change of primaries, because the planner's reaction must not wait.

## What failed

- Slicing small tables too changed the timing of a marginal simulated overload, and gains nothing: their pass is as short as a turn.
- Skipping blocks of partitions without a due timer left the timers at 2.6 to 2.9% of a worker's time. Its stale minima caused extra turns. It was not kept.

The planner's worker still handles each report in one turn of 1.5 to 2 ms.
