# The planner tells the time

Date: 2027-01-10. Area: clocks. Rule: R70. Status: current.

One worker takes the median of a bounded sample of clocks, and every server asks it for the result, so idle traffic no longer grows with the cluster.

## Problem

A worker pinged all servers twice a second while any one sample was over 10 ms from its host's clock. With clocks 45 ms apart that never ended. Each of 480 idle one-core servers made 2,200 socket writes a second, of the 2,700 that its machine could carry.

## Options

| Option | Why, or why not |
|---|---|
| Each worker samples a few servers | The work is bounded, but the medians differ. Among 480 samples, one would have a majority of wrong clocks, and commit timestamps spread a fast one to all. It remains as the fallback |
| Every worker pings a fixed committee | The committee's work grows with the servers times the workers |
| The planner takes the median of all reports | A report has no round trip, so a delayed one looks like a slow clock |
| **The planner samples 16 servers, and answers queries** | Chosen. The query shares the packet of a report that asks for a reply, and the answer shares that of the reply |

A server also asks at once when its host's clock moves, and says whether the last answer has contradicted it. The planner pings its 16 only after such a dispute, or one of its own.
The peers' median could not be deleted: a restart of all servers, a recovery and cluster version 2 have no planner's answer.

An idle worker also sends its keepalive rounds and pings on one tick, so each peer gets one packet and sends one. A busy worker does not, because [aligned timers make long turns](long-turns.md).

## Results

Socket writes a second of a simulated idle server with one worker and the default scatter width, heartbeats included:

| Servers | Equal clocks | 45 ms apart |
|--:|--:|--:|
| 12 | 96 | 100 |
| 64 | 100 | 101 |
| 480 | 97 | 97 |

On real processes, without the heartbeats, the median of 12 and of 48 servers made 24 writes a second with equal clocks and 25 with skewed ones. Before, 48 servers made 38 and 227.

Without the planner's answers, the 12 servers need 140. Heartbeats are 80 of the 100, or 20 for each peer. Halving them was not built: a stall of 100 ms instead of 150 would then cause elections.

**Cost.** The median is that of about 20 clocks, and not of all. A server learns of a step of most clocks up to 4 s later, unless its own has stepped too.
