# Responses share writes under saturation

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

The responses of a saturated worker share writes and acknowledgements, at the cost of single reads.

## Problem

With 320 clients at 150,000 tx/s, the writes to clients took 25 to 27% of a worker's time, or 11 us each, and the reads 9 to 10%. [Fewer system calls do not help](many-clients.md), because the cost is per packet.
The work that grows with the rate was about 80% of the time. A turn's length is its fixed cost divided by the remainder, and a checkout takes about ten turns.
So when the host slowed down by a tenth, the checkout median went from 4.5 to 7.4 ms at the same rate.

## Design

A connection gets a response every 6 ms. One that waits for the next saves a packet, and so shortens the turns of every checkout.

| Question | Choice | Why |
|---|---|---|
| Which responses | Those to one operation without a reservation | They need few turns, so they have time to spare. Redirects and refusals never wait |
| Which clients | Those whose requests have overlapped in the last 500 ms | A client with one request in flight sends no other, so its response would wait in vain |
| When | While the worker is 80% busy, and a turn reads more than four connections | Long turns alone may have another cause. A few pipelined clients already share packets |
| How long | Until the request is 3 ms old for each further connection in a turn, and 12 ms at most | The saving shortens the turns, so the wait limits itself |

[The send policy](send-policy.md) instead counts from a connection's last write. With random arrivals and an interval of 3 ms, that would save 8% of the writes by calculation, and this saves 32%.

**The cost is the latency of single operations.** Near saturation, the median stock read takes 10 to 12 ms instead of 3. Its p99 was 17 to 20 ms, against 19 without coalescing (150,000 tx/s, single runs).

## Method

Equal runs differ by more than most variants gain, so we used [the regression over random periods](sustained-sale-latency.md#method), with periods of 400 ms.
Each series has two runs of 55 s on three servers of two workers, without the build profile, on an otherwise idle virtual machine with 32 AMD EPYC threads.
A cell has the coefficients of the logarithms of the checkout p50 and p99, times 100.

| Variant | 140,000 tx/s; standard error 4 | 155,000, saturated, with coalescing; 6 | Kept |
|---|---|---|---|
| Coalescing, 0.5 ms for each further connection | -8, -10 | | |
| 1 ms | -10, -13 | | |
| **3 ms** | -21, -24 | | Yes |
| From 2.5 connections instead of 4 | | +4, +5 | |
| Also for reads of several rows | | -7, -3 | No: it would lengthen interactive transactions |
| **Peeked requests** | | -14, -13 | Yes |
| **A second read of the peers in a long turn** | -7, -5 | -6, -6 | Yes |
| **A long turn leaves its last sync to the next** | | -8, -8 | Yes |
| Uncompressed images | -4, -4 | +5, +4 | No: `f813b379`, which the next commit removes |
| The watermark every 200 ms | -4, -3 | | |
| No zeros ahead of the log | +3, +3 | | |

`flash-sale` at 500,000 tx/s had +5 and +6 for the second read, 0 and -2 for the deferred sync, and -5 for coalescing, all with a standard error of 5.
So the second read and the deferred sync applied only while responses were coalesced. Both were [later deleted](one-load-state.md).

## Half of the saving went to acknowledgements

Coalescing took the writes from 24.5 to 17.8% of the time, but the reads rose from 9.2 to 12.4%. Linux sends a bare acknowledgement when a read empties a socket that has two small unacknowledged segments,
and a waiting response leaves the first one unacknowledged. `TCP_QUICKACK` does not affect that rule.

So the worker only peeks at such a request, and removes it after the next write. In a test of two requests and one response, the server then sent one segment instead of two.

## Together

`11e86ca2` alternated with `3b7464a0`, both without the build profile. The later commit also has [the sliced passes](periodic-stalls.md) and cheaper execution. No request failed, and every audit passed.

| `production-sale --workers 2` | Figure, ms | Before | After |
|---|---|---|---|
| 135,000 tx/s, 20 s | Checkout p50 | 5.1, 4.7, 5.8 | 4.4, 4.7, 3.7 |
| | Checkout p99 | 10.1, 9.0, 16.4 | 11.3, 9.2, 7.7 |
| | Stock read p50 | 2.2, 2.0, 2.5 | 7.6, 8.1, 4.7 |
| | Stock read p99 | 12.2, 11.3, 16.6 | 14.7, 14.2, 13.8 |
| `--clients 8`, 220,000 tx/s, 8 s | Checkout p99 | 9.0, 11.3, 9.5 | 6.8, 6.3, 5.7 |

With 320 clients the ranges of the p99 overlap. The regression measures the typical interval, while the slowest seconds decide the p99 of a run.

## What remains

- **The shared disk.** In one run at 155,000 tx/s, syncs took 5 ms and up to 100 from the first checkpoint cycle on. That is probably [the host's cache](disk-tail-latency.md#the-shared-disk).
  It may also be why uncompressed images gained nothing. The same occurred at 300,000 tx/s with 8 clients, after 15 s.
- **The host's speed**, which drifts by more than a tenth within a run. The workers' shares were equal, and the slowest one changed between runs.
