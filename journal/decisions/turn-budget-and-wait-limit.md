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
| A sale that starts on one server at 1.5 times its capacity, and needs copies | No request failed in 20 seeds. With the sequencer, most seeds refuse some again |
| The production sale on three one-worker servers at 1.2 times the capacity, three seeds | 76 to 81% of the checkouts and 76 to 80% of the other requests commit. One second later the checkout p99 is 20 to 23 ms, against 18 ms before the overload |
| The same at three times | 23 to 25% and 22 to 23% commit, at 68% of the capacity. The p99 is 20 to 22 ms one second later |

Checkouts first committed at only 82 to 98% of the others' share. The test for a refusal on arrival included the request's own cost, and checkouts are the largest requests.
Leaving that out gave 100 to 112%. An extra admission for every fourth checkout gave 110 to 130%, and was not needed.

On 64 real machines with the sequencer, no server refused a request at 400,000 or 800,000 tx/s. At 1.2 million, five did, and all five deferred tasks in their contention windows: a single wait marked a
partition as contended for a second. The hottest of them was also in turns for 93% of the time. A partition now counts only while a quarter of its `Prepare`s wait. That has not run on the machines yet.

## Options

| Option | Result | Kept |
|---|---|---|
| No contention window | Baskets of 20 rows at 15,000 a second committed 1,000 to 3,300, against 6,500 to 13,000 | No |
| A fixed window of 2,048 `Prepare`s; of 512 | 4,900 to 6,800; 9,800 to 12,800 | 512. It first grew while few `Prepare`s waited. With the stricter test for contention, four loads committed as much without that |
| Growth on a busy worker too | Single seconds of a long overload fell to 3,089 | No |
| Not counting the transactions that await votes at all | Three-partition deposits at twice the capacity ended with unknown outcomes | No |
| Counting all of them | Those for a failed server filled the limit | A worker that is not saturated exempts 4,096 |
| A wait limit of twice the latency at its floor, for distant followers | Saturated disks made 20% as many timeouts as commits | No |
| A floor of 256; of 64 | Saturated disks caused 2 to 3% timeouts; syncs of 200 ms caused 4% refusals | 128 |
| Turns of 10 ms | No gain, and more reads were repeated | No |
| The rate of starts as the capacity | The first 512 `Prepare`s overstated it, and a triple load was not refused for 3 s | No |
| **Pacing** the budget by time for a second after a saturation, in 44e10d2e, removed in fc87c785 | The p99 of a double load stayed at 2.6 to 4.6 s. On 64 machines the mean admission delay rose from 3 to 19 ms | No |

The window's detector first saw only contended tasks. A slow server makes the usual tasks contended, which looked like a rise of the load from zero, and 253 were refused. Counting all tasks fixed that, but diluted a real
overload of locks. The stricter test for contention made it unnecessary.

## Other policies

Each was switched off or fixed in the simulator, with one seed.

| Policy | Without it | Decision |
|---|---|---|
| The adaptive period in which writers precede readers | Fixed at 4 ms or at 66 ms, four contended loads committed within 3% as much | Fixed at 4 ms |
| The client's send policy | On 16 machines, 39% more packets, and a checkout median of 56 instead of 59 ms | Kept. On 64 real machines it [took the median from 44 to 31 ms](client-pacing.md) |
| Reserving contended rows at the first read | The backlog of a pause did not drain | Kept |
| The early test of a home's operations, and pings that follow the response time | 80 scenarios of hot rows, direct attempts and failovers passed without either | Kept. They are for a sold-out row and for thousands of clients, which those scenarios do not load |

## What was not merged

The contention window stays at the home, with the same refusal rule. Only a plan names the participants, and its tasks start in the order of their ranks. The bounds on large results and
large executions stay too: they are fixed sizes of different memories, and only defer a transaction.

**A double load of multi-partition transactions still has a p99 of 3 to 4 s**, and at some seeds an unknown outcome. A trace showed a convoy. During one long turn of a peer, a worker's short turns
start its whole queue, because the CPU time of those transactions falls later. Their votes then arrive together. Deferred tasks also leave the wait limit, so the scheduler passes its excess on to the window.
Classifying contended requests before they are admitted would close that gap.
