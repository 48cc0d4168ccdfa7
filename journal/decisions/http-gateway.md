# The HTTP gateway

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

Budgets for connections and memory, and one event loop per worker, which runs in that worker's thread under load: 18% more at saturation.

## Problem

The gateway had no budget. Idle connections, which need no token, took the log's descriptors. Clients that stopped reading
each held a 7 MB response, and a 31 MiB body was parsed into gigabytes. All threads also shared one cluster client, whose single task
limited a server's rate.

## Connections

Refusing at the limit would let one leaking pool lock out health probes until the idle timeout. So a new connection closes the
least recently used. Each connection stores only since when it waits for its client. That one value also gives the idle timeout and
identifies stalled readers, without a timer per request.

## Memory

The size of a result is unknown until it arrives, and reserving 8 MiB for each request would allow few. So results are charged on
arrival, and the workers' pacing of large results bounds how fast they arrive. A write has committed by then, so its refusal must be
`outcome_unknown`. Small requests are not charged: otherwise large ones could starve checkouts.

A JSON value was a tree, in which `{"":0}` took a B-tree node of about 600 bytes. Lists and maps are now encoded while they are parsed, and so is each
operation. With the 31 MiB body the server peaks at 111 MiB.

## Throughput

Each thread has its own event loop and cluster client, and there is one thread per worker. The command is
`bench flash-sale --checkouts-only --workers 6 --duration 5`, with disk durability on a 32-core AMD EPYC, three alternating runs each.

| Keyed checkouts | Saturated rate, thousands a second | p99 in ms | at |
|---|---|---|---|
| Native | 311, 339, 351 (all that was offered) | 6.6, 6.3, 5.2 | 200,000/s |
| HTTP | 135, 143, 147 | 21.6, 21.6, 18.9 | 100,000/s |
| HTTP, gateway turns of 300 us (`0c4ac11`, removed in `2d5ba99`) | 134, 140, 151 | 30.2, 28.9, 19.8 | 100,000/s |

Context switches led a profile on unpinned cores, which suggested the turns. That was the wrong profile: on shared cores a gateway
thread already waits for its core, and collects a batch meanwhile.

At saturation the gateway takes half of a server's CPU time, two fifths of it in the kernel, and no function has more than 5% of it.

## Two threads on one core

100,000 a second missed the bound of 10 ms. A checkout crosses about 15 turns, and each could wait for the time slice of a gateway thread;
this kernel ticks every 4 ms. `cea524b`, removed in `4dd79b0`, has the schedules that were tried. They were compared in single runs
on a shared machine, with three servers of three cores and memory durability, so the table only chose what to build.

| Schedule | p50, p99 in ms at 50,000/s | Saturated rate |
|---|---|---|
| Unpinned threads | 2.5, 16.8 | 93,000 |
| Pinned, turns of 400 us, slices of 100 us | 3.1, 13.3 | |
| Pinned, `SCHED_BATCH`, so that it never preempts on waking | 1.9, 6.7 | 88,000 |
| **In the worker's thread** | 1.7, 11.5 | 103,000 |

`SCHED_BATCH` is less code, but it needs `--cpus`, and the gateway waits for a tick once its worker never sleeps.

A loop that always ran in a worker could not answer probes while the log loads or the worker stalls, and would cost every native turn a poll. So
it keeps its own thread. The worker takes the runtime from 1,000 transactions a second, and the thread takes it back 20 to 40 ms after the worker's last call.
The price: while hosted, a burst of TLS handshakes lengthens the worker's turns, by up to 64 tasks each.

Three servers of six cores, disk durability, an otherwise idle 32-core AMD EPYC, runs of 3 s. The first three rows alternated, and so did the last two.

| Build | p99 in ms at 100,000/s | p50 | Saturated rate, thousands |
|---|---|---|---|
| Own threads (`1679cba`) | 14.8, 12.0, 14.3 | 6.7 to 7.7 | 157, 155, 152 |
| The same with `--min-turn-us=300` | 11.5, 12.7, 12.3 | 7.7 to 8.3 | |
| Hosted (`3afc4ea`) | 10.7, 10.5, 9.8 | 6.9 to 7.3 | 183, 176, 191 |
| With the next two sections (`863ddd0`), and other work on the servers | 7.3, 8.0, 7.5 | 5.1 to 5.4 | |
| `77947c0` | 6.6, 7.9, 9.2 | 4.7 to 6.0 | 194, 162, 167 |

The host was contended during the last row's second and third runs. In its first, 125,000 a second had a p99 of 8.4 ms (the others 25.7 and 18.7), and 150,000 of 13.3 ms.
Native keyed checkouts passed at 300,000 (`1679cba`: 8.3 to 9.9 ms) and not at 350,000. So HTTP reaches a third to two fifths of the native rate, not the half that we aimed for.

## The wrong guess: longer turns

We expected a minimum turn to help. With hosting, 300 us raised the p99 to between 11.9 and 14.2 ms.

Runs on the shared machine differed by more than any setting did. So a temporary build switched among the settings every 30 or 60 ms within one run,
and the generator kept a histogram for each. Median latency with three servers of three cores:

| Setting | Before | After | Load |
|---|---|---|---|
| **No minimum turn** | 3.71 ms | 2.08 ms | 60,000/s, memory |
| **Run the tasks that a poll woke before the next turn** | 3.71 | 3.25 | the same |
| **Run a busy worker's loop every 50 us**, not 400; now every turn | 3.71 | 3.47 | the same |
| No `Prepare`s from the gateway's client | 3.71 | 3.78 | the same |
| Run the loop only every 400 us; every 1,000 us, for larger batches | 3.33 | 4.27; 5.50 | 35,000/s, disk |

Workers had a minimum turn at all only because a client's `Prepare`s counted as requests, four per keyed checkout. They no longer do.

## Cost and roofline

| Change | Instructions per checkout in the gateway, by callgrind |
|---|---|
| Before | 71,400 |
| UTF-8 validated once, strings without escapes not parsed twice, no B-tree of changes, presized buffers | 65,600 |
| `POST /v1/transactions` called without axum's router | 62,200 |

A request needs one socket read and one write. A bare epoll echo server with the same sizes takes 9 to 11 us for them here. Before these changes a pinned gateway thread took 59 us
at 6,700 requests a second, on the shared machine:

| Kernel | JSON | hyper and axum | Allocation | tokio | Client | Other |
|---|---|---|---|---|---|---|
| 28 | 7 | 6 | 5 | 3 | 3 | 7 |

At saturation HTTP now adds 44 to 62 us to a native checkout's 47, which is four to six times the roofline. What remains is implementation, not hardware.

The largest part is the hop to the workers: each loop has a socket to each server, so a turn writes to up to eight sockets instead of two. In one profile that was about 27 of 149 us.
Carrying those frames in the workers' existing packets to peers would remove it. It was not built: such a tunnel needs its own detection of loss, and must keep large results out of replication's way.
