# Pacing in the client

Date: 2027-01-08. Area: CPU and network. Status: current.

The send policy in clients took the median on 64 servers from 44 to 31 ms. Request windows keep an overloaded network from collapsing.

**Problem.** A client wrote every request at once, so benchmarks set a send interval by hand. And an overloaded network
collapsed: a server neither sees nor can refuse what queues in front of it.

## The send policy in a client

Clients use the servers' [policy](send-policy.md) with the same settings (53254cf). Their queueing delay is half of the lower quartile
of the response times above the minimum. The quartile ignores lock waits. Requests that hold a reservation, and pings, are never held.

| 64 servers, 16 generators, 400,000 tx/s, one run each | Packets/s per generator | Checkout p50, p99, ms |
|---|--:|---|
| No holding | 30,400 | 44, 90 |
| **Factor 1.5** | 15,500 | 31, 62 |
| Factor 3 | 13,600 | 32, 73 |

In these runs a client's `Prepare`s still skipped the policy. On one machine (3 servers of 2 workers, 450,000 tx/s, two runs each) it changes
nothing: 8.0 and 8.9 us per transaction, against 7.9 and 8.7 with the former interval of 500 us.

## Request windows

[One limit per server](one-client-limit.md) has replaced them.

A client limits its requests in flight, per server and in all, while the round trip of its pings exceeds 80 ms, and then keeps that
at 40 ms. The excess waits in the client, and fails as `overloaded` only if the overload outlasts its timeout.

| Simulator, 4 servers of 1 MB/s, commits/s | 2,000 offered | 2,500 | 7,500 |
|---|--:|--:|--:|
| No window | 1,026 | 458 | 73 |
| The first window | 1,929 | 2,030 | 1,421 |

[Separate machines](../measurements/cluster-runs.md) has the final design on real ones.

## Wrong guesses

- **Response times as the signal.** They include lock waits and the servers' admission queues. The window then fought those, and
  two seconds of one slow server failed requests.
- **Commits as the clock** (53254cf). Under a sudden overload a client resends its requests after 250 ms and ignores the first answers. It saw no
  commit, set no limit, and in one seed of six committed nothing. Pongs alone now drive the window (6b984b9).
- **Removing the limit when reductions do not help.** That is meant for a long path, but a wrong verdict released the whole backlog at
  once. The window now raises its target and keeps a limit.
- **One threshold.** At 50 ms a server that stalls for 40 ms at a time started the limit, and at 75 ms the goodput was a quarter lower. So the limit starts high and aims low.
- **Counting every request in the total.** Those to a failed server filled a small window, and one seed in 30,000 shed a write during a failover.

## Connections

A client has at most 64 handshakes in progress, and a server 32. Both close a connection after ten idle minutes. No gain was measured for either, and
they [did not protect](../measurements/cluster-runs.md#950-servers) 950 one-core servers from a sudden load.
