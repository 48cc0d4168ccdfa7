# A turn budget and a wait limit

Date: 2027-01-10. Area: limits, interfaces and operation. Rule: none. Status: current.

A worker no longer limits its work in flight by how busy it is. This replaces the limits of [the first scheduler](one-scheduler.md), and keeps its queue and its refusal rule.

## Problem

On 64 machines the hottest row's server made 71% of all refusals while its busiest worker was 70% busy. The limit on work in flight allowed a latency of 80 ms plus three
network delays at that load, and the other machines' stalls made its transactions slower than that. The limit had six inputs, among them the network delay, the idle share and its own overload flag.

## Design

[Load control](../../docs/load-control.md#the-scheduler) has the rules. The turn budget alone protects the CPU, and is charged by the size of a request. The wait limit bounds what awaits
other servers by the requests' deadlines. The contention window lost its second completion-rate limit. The refusal rule uses its fast threshold only on a saturated worker, because the rate of any other does not show its capacity.

## Results

All figures are simulated.

| Load | Result |
|---|---|
| The production sale on 64 machines, with [the client's new limit](one-client-limit.md), and still with cuts | No server refuses a request. A checkout waits 3 ms for admission, against 29 ms on the machines before |
| A sale that starts on one server at 1.5 times its capacity, and needs copies | No request fails in 20 seeds. Most failed some before |
| The production sale on three one-worker servers at 1.2 times the capacity | 79% of the checkouts and 80% of the other requests commit. One second later the checkout p99 is 21 ms, against 19 ms before the overload |
| The same at three times | 24% and 21% commit, at 71% of the capacity. The p99 is 22 ms one second later |

## Options

| Option | Result | Kept |
|---|---|---|
| No contention window | Baskets of 20 rows at 15,000 a second committed 1,000 to 3,300, against 6,500 to 13,000 | No |
| A fixed window of 2,048 `Prepare`s; of 512 | 4,900 to 6,800; 9,800 to 12,800 | 512 is the floor. Growth remains, because one queued `Prepare` would otherwise limit a hot worker with distant participants |
| That growth on a saturated worker too | Single seconds of a long overload fell to 3,089 | No |
| Not counting the transactions that await votes at all | Three-partition deposits at twice the capacity ended with unknown outcomes | No |
| Counting all of them | Those for a failed server filled the limit | A worker that is not saturated exempts 4,096 |
| A wait limit of twice the latency at its floor, for distant followers | Saturated disks made 20% as many timeouts as commits | No |
| A floor of 256; of 64 | Saturated disks caused 2 to 3% timeouts; syncs of 200 ms caused 4% refusals | 128 |
| Turns of 10 ms | No gain, and more reads were repeated | No |
| The rate of starts as the capacity | The first 512 `Prepare`s overstated it, and a triple load was not refused for 3 s | No |
| **Pacing** the budget by time for a second after a saturation, in 44e10d2e, removed in fc87c785 | The p99 of a double load stayed at 2.6 to 4.6 s. On 64 machines the mean admission delay rose from 3 to 19 ms | No |

The window's detector first saw only contended tasks. A slow server makes the usual tasks contended, which looked like a rise of the load from zero, and 253 were refused. It now counts all tasks.

## What was not merged

The contention window stays at the home, with the same refusal rule. Only a plan names the participants, and its tasks start in the order of their ranks. The bounds on large results and
large executions stay too: they are fixed sizes of different memories, and only defer a transaction.

**A double load of multi-partition transactions still has a p99 of 3 to 4 s**, and at some seeds an unknown outcome. A trace showed a convoy. During one long turn of a peer, a worker's short turns
start its whole queue, because the CPU time of those transactions falls later. Their votes then arrive together. Deferred tasks also leave the wait limit, so the scheduler passes its excess on to the window.
Classifying contended requests before they are admitted would close that gap.
