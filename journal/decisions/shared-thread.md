# One thread for a lightly loaded server

Date: 2027-01-08. Area: CPU and network. Status: superseded by [one-load-state](one-load-state.md).

One thread for the workers of a lightly loaded server: 31 to 27 ms, and a third less CPU time.

**Problem.** On 64 machines of four cores, one worker was faster than four. All figures are the checkout p50 and p99 in ms at
400,000 tx/s, from two runs of 4 s on a fresh cluster, not audited.

| Eight hops, one set of machines | Runs | Server cores |
|---|---|--:|
| 4 workers | 47, 124; 48, 106 | 0.75 |
| 1 worker | 40, 131; 36, 76 | 0.44 |
| 1 worker with the 8 replication peers of four | 43, 120; 44, 105 | 0.44 |
| 4 workers, turns of at least 1 ms | 48, 99; 47, 97 | 0.57 |
| 4 workers on two cores | 48, 121; 46, 93 | 0.70 |

There are two causes. Four workers replicate over twice as many connections. And a request waited 1.1 ms on average for the worker that
owns its partition, although each worker used a fifth of a core: the network's processing preempts them, so each was busy or runnable for half of the time.

## Design

While the network delay is at least 1 ms and the process uses less than a core, the first worker's thread runs the turns of all workers (61d63db). Partitions,
connections and messages stay as they are. Above 0.75 cores each worker returns to its own thread within 100 ms.

| Five hops, another set of machines | Runs | Server cores |
|---|---|--:|
| 4 threads | 32, 71; 31, 62 | 0.79 |
| **A shared thread** | 28, 65; 27, 56 | 0.55 |
| 1 worker | 25, 62; 23, 51 | 0.47 |
| 4 threads, turns of at least 0.7 ms | 31, 66; 33, 66 | 0.66 |
| 4 threads, send policy factor 0.7 | 34, 72; 33, 80 | 0.77 |
| 4 threads, factor 3 | 32, 61; 30, 68 | 0.80 |

The wrong guess was that longer turns would do the same. They save the wake-ups, and add as much waiting.

Sharing removes half of the difference here. The rest is probably the scatter width, which is 8 for four workers and 4 for one. The wider one halves what a failover
adds to each peer, so it stays. [Separate machines](../measurements/cluster-runs.md) repeats the comparison on a later build, where the gain in latency is within the noise.
