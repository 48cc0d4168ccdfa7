# Forwarded outputs

Date: 2027-01-08. Area: replication and placement. Status: current.

Backups send votes and replies on a slow network: from between 35 and 38 to 31 ms on 64 machines.

## Problem

A held output takes three hops: the append, its acknowledgement and the output itself. A checkout has two such rounds. Between
machines, latency follows the number of hops. The primary and one follower are a quorum, so that follower can send the output
one hop earlier (R17).

## Design

| Question | Decision | Rejected |
|---|---|---|
| Where do the outputs travel? | In a frame of their own behind the round's batch, which the follower accepts like an empty append. Shared rounds are untouched | Inside the part, which costs every round a branch and every acknowledgement a mask |
| How does a follower find the client? | The client registers one random key on each connection that it uses. A follower without such a connection returns the response, which takes as long as an acknowledgement | A field of the handshake, which proxies and both drivers would carry. The client id, which change feeds reveal |
| What if the forwarder is slow or dead? | The primary keeps the output, and sends it if the receipt is 1 ms and two network delays later than the quorum | Treating it as lost. Clients do not resend on a working connection |
| What if the forwarder's link to the receiver has failed? | Retries are never forwarded. A client resends a flagged request after 250 ms, changes its key, and flags none for 2 s | Pings from every follower to every receiver |
| When do clients take part? | Only after a server has answered a query, which follows at least 16 requests | Always, which would add that resend to slow requests on a fast network |

## Measurements

Checkout p50 and p99 in milliseconds. `sale_latency --rows 20000`, one seed, before direct attempts existed, with every vote forwarded:

| Simulated servers, tx/s | Without | With | Packets per transaction |
|---|---|---|---|
| 4, 25,000 | 21.9, 31.0 | 17.9, 26.8 | 1.1, 1.1 |
| The same, packets free | 10.9, 13.0 | 9.0, 11.8 | 4.5, 5.0 |
| 16, 10,000 | 16.1, 23.9 | 15.8, 23.1 | 8.4, 8.6 |
| 16, 100,000 | 33.5, 69.0 | 26.9, 43.2 | 1.6, 1.6 |

64 machines at 400,000 tx/s (`e245107`). Every variant took 14,500 to 15,500 packets a second per server.

| `Prepare` comes from | Without | With | Read p50 |
|---|---|---|---|
| The home, so no vote is forwarded | 41, 86 | 40, 74 | 25, 22 |
| The client | 35 to 38, 78 to 91 | 31, 62 to 71 | 26, 22 |

**On one machine it only costs.** Three servers of two workers with disk durability, two interleaved runs of 2 s on a busy machine:

| tx/s | Forwarding | `--min-turn-us` | CPU us per tx | Checkout p50 |
|--:|---|--:|---|---|
| 400,000 | off | 200 | 10.9, 10.4 | 5.1, 4.8 |
| 400,000 | on | 200 | 11.8, 11.6 | 5.8, 5.4 |
| 400,000 | on | 280 | 11.6, 11.3 | 6.8, 6.3 |
| 20,000 | off | 0 | 141, 131 | 2.5, 2.6 |
| 20,000 | on | 0 | 145, 146 | 2.5, 2.7 |

We had expected fewer hops to allow longer turns. But the primary's report of its own sync is a hop too, so a write saves little where
syncs dominate, and a round no longer ends with the faster of two followers. So a worker forwards only from a round trip of 1 ms,
and while it is at most 80% busy. Neither threshold was tuned.

## What the simulator found

- **A follower confirmed votes that it could not deliver.** Its link to the home had failed, it did not monitor that server, and every retry took
  the same path. Since then only the vote of a direct attempt and the first `Commit` are forwarded.
- **A receipt timeout of 5 ms and four network delays** let a paused follower delay commits by 18 ms. A late receipt now costs less, because it
  only switches to the other follower.
- **A failover beside a newly slow server took over a second** in 3 of 16 timings before this change, and in 6 after it. The trace that we read
  had no forwarded output. The slow server won the election, and the client learned that only from it. A voter now names its candidate (`61c80e1`): 2 of 16. The
  resent transaction then waited for the abort of its own direct attempt. A new primary now has those aborts forwarded (`6fc764e`): none of 16.
- **Judging a candidate by its latest ping**, so that the slow server would lose, failed 27 of 32 timings. Probably the order of the candidates
  changed during the election, and the votes split. It was not committed.
