# One limit per server in the client

Date: 2027-01-10. Area: limits, interfaces and operation. Rule: none. Status: current.

The client's limit follows the answers in its own running time. It replaced the [request windows](client-pacing.md#request-windows), which inferred congestion from pings.

## Problem

On 64 shared virtual machines, a run of only checkouts failed 0.5% of its requests although no server refused any. A client that is descheduled reads
all of its pongs late. Each window then froze at its current count, its floor fell to 1, and the backlog refused requests after 100 ms. On one machine, a client that was
stopped for 30 to 100 ms after every 60 ms refused 42% of 1,000 checkouts a second. The bulk loader had a second window, shared by all servers, and one batch that took
60 s ended a load on 480 servers.

## Design

[Load control](../../docs/load-control.md#the-clients-limit) has the rules. They replace 270 lines and 11 constants that estimated a target round trip.
The loader has no window of its own. It runs on the client's runtime, so the simulator tests it, and it settles a batch of unknown outcome with a status query.

The limit has two duties that pull apart. It must bound the queues in the network, which no server can see. And it must not bind when answers are slow for any other
reason, because a client that holds requests back also holds those for healthy partitions, and hides an overload from the server that could choose what to refuse.

## What each part gains

All figures are simulated. **Network** is the goodput of four servers of 1 MB/s, whose capacity is about 2,000 a second, at 6,500 and at 20,000 offered, with one seed unless a range
is given. Each row adds to the one above.

| Design | Network | What it showed |
|---|---|---|
| The limit is what the server answers in 500 ms, and a pong within 100 ms counts as an answer | 1,322; 1,010, with 11 failovers | Half a second of queue is too much |
| The same with 60 ms and a floor of 16 | 1,788; 1,759 | It cannot carry a round trip of 200 ms |
| 500 ms again, a late answer cancels four others, and a pong must take under 50 ms | 1,689; 1,681 | The servers repeated thousands of commit messages |
| With those repeated only after 2 s | 2,160; 2,103 | [Resends](resends.md) had to change first |
| Twice the growth, so that a distant client reaches its rate in time | 1,604; 1,336 | A prompt pong tripled the limit of the servers whose own links were idle, and their checkouts flooded the hottest link |
| A pong releases requests but raises nothing | 2,005; 1,464, with failovers | 16 requests for each ping are still too many |
| No pong releases requests after a late answer | 1,905; 1,857 | But syncs of 200 ms now made a client refuse 7% of 5,000 requests a second |
| A late answer counts only while some link has late pongs | 1,905; 1,857 | On 64 simulated machines some pong is always late: the clients refused 0.1% |
| Only after 300 ms of late pongs, and no pong releases requests meanwhile | 1,823 to 1,989; 1,426 to 2,096 | In one run of five, the limit that an earlier load had left admitted two seconds of work at once |
| **The limit stays within twice the cost in flight** | 1,847 to 1,967; 1,846 to 2,128 | |

**Halving on a refusal** matters where reading requests saturates a worker. In `overload_with_a_migration_causes_refusals_but_no_election`, 1.6% of the failures were
timeouts without it, and under 1% with it.

**The early refusal** of a backlog that has grown for two seconds was not planned. With refusals only near the deadline, the median checkout of a lasting overload took 3.2 s,
and the backlog outlived the overload by as long. With it, the median is 100 ms. The former rule refused within half a second, so the first two seconds of an overloaded
network are now slower.

**A slow recovery** after the limit has fallen to its floor. Once the queue had drained, the limit doubled in each round trip again, and the second burst silenced a server's interface
for 200 ms. At ten times the network's capacity that caused an election in 5 of 32 seeds, all after the first 1.4 s. With half of the growth for some seconds it was 2 of 48, and with a quarter none of 48.
Halving on a late pong changed nothing (5 and 6 of 32). A late threshold of 250 ms also gave none, but a slow machine's ordinary answers exceed it.

**Resends.** While followers may send responses, the client resent every request after 250 ms. A surge that queued for that long then looked like twice its load, and was refused.
It now waits while the server still answers earlier requests.

## Wrong guesses

- **A late answer is one after a sixth, a third or half of the timeout.** With timeouts of 500 ms and round trips of 40 ms, a server's own queue then made every answer late. The
  clients fell to their floor, and the goodput to between 66% and 93% of the capacity. The threshold is now fixed.
- **An unanswered ping also shows congestion.** It changed no run with the final threshold.
- **Comparing the limit with the cost in flight at each answer.** A descheduled client reads all answers at once, so its limit grew by only a fifth in each round trip.
  It now compares with the cost at the last send.
- **A pong without any credit suffices for a stalled server.** 2,000 requests then took 90 ms to leave the client. Released requests now add to the limit until the next answer.

## What remains

If over a fifth of a server's answers take more than 500 ms while the pongs of any link are late, its limit falls to 16, whatever the cause. A path that becomes over 50 ms
longer counts as congested until its connection is replaced.
