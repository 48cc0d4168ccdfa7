# Runs of version 0.2.0 on separate machines

Date: 2027-01-09. Area: CPU and network. Status: current.

The runs on 64 and 300 machines, where cuts failed and reads took locks; those of the previous release.

Each section states its question, which was written before the machines were started.
[The manual](../../docs/scaling.md) has the method, and the tables of the last two sets. Every figure is one run.

## Rehearsals on one machine

| 64 one-worker processes at 30,000 tx/s, on a shared machine | Checkout p50, p99, ms |
|---|---|
| `flash-sale`, 8b48a632 | p99 6 to 7 |
| `production-sale`, 8b48a632 | 135, 1,614; through proxies 33, 350 |
| With a period of cuts that grows with log2 of the servers, a read timeout of eight periods, and closes that are sent at once | 16, 74 |

Before, each server made 6,000 writes a second, and seven of eight reads of busy rows took locks. The three changes were not measured apart.

**950 processes failed.** `init` did not finish before they passed the 50 GB that they were allowed; an idle process has 42 MB. Links were then opened during `init`, and
10,000 dials failed. They now wait until the cluster is healthy, and 300 processes were ready 5 s after `init`. 950 were not tried again.

**Idle servers are not cheap yet.** Stopping the watermark's timer saved 50 wakeups a second, and shared ticks on the control thread 44, so 274 became 186. The CPU share stayed at 2%.
With the heartbeat thread, one of 300 had 220 wakeups, 142 of them its worker's, and 2.4%.

Found by reading: every server asked the first of its known peers to check its address every 3 s. Among 950, that is up to 630 handshakes a second on one seed.

## 64 servers, first run

**Question.** 64 processes saturate a 32-core machine at 100,000 tx/s of `production-sale`, so they cannot show the rate of 400,000, nor
what independent network delays do to a cut, which needs all 4,032 notices in time. Are cuts certified on 64 machines, and what are the latency,
the failures through a sale start, a kill and a zone's repair with 50 GB, and the cutovers? The target names 64 machines of 4 cores. 20 generators carry the 320 clients.

The build had only the first change to cuts. All rows offered 400,000 tx/s.

| Load | Checkout p50, p99, ms | Failed |
|---|---|---|
| `flash-sale`, 50 GB; the same with 300 MB, not audited | 82, 326; 80, 373 | 0.01%; 0.04% |
| `production-sale`: 20 clients; 320 through proxies; 320 directly (all void) | 189; 510; 467, and the timeout | 16%; 20%; 33% |
| `flash-sale` through a kill and a zone's loss, 70 s (void) | 143, 1,384 | 3.3% |

- **230 false suspicions a second**, at a pong age of 600 ms while frames arrived. The new failure detector had none in the same test.
- **One suspicion failed a cut for everybody**, because that server chose other members. Outputs still waited for each cut. A suspected server is now left out only once it has missed a cut.
- **`flash-sale` ran cuts too**, for reads of one row.
- 57 to 96 primaries a second changed without a fault, probably by demotions. A change spoils an open cut.
- In `flash-sale`, the clients' request windows on a few generators refused requests while no server shed any.
- Creating two feeds on 4,096 partitions took over 2 s.

## 64 servers, second run

**Question.** The first run's false suspicions and failed cuts appear neither on one machine nor in the simulator. Have the new failure detector and the
changes to cuts removed them? If strict reads still fail, what does the sale achieve with snapshot reads? The machines are as before.
They also show the highest rate of `flash-sale` on 64 servers, which needs 256 cores.

The build was 1399ad66 with an early form of the heartbeat thread (63e6f331), and without the moves of 296dc3cd.

- **Cuts are certified now.** In `flash-sale`, 43,000 reads a second used one and 59 took locks, against 33,000 and 26,000.
- **A wrong guess:** reads of one row were to start no cuts while their worker measured a network delay. Cuts ran anyway, probably because some worker always measures none. The rule now depends on the
  server count alone, which has not run on machines.
- **Another:** that `production-sale` failed because of cuts. With snapshot reads, which use none, it fails as much, and 53,000 reads a second took locks.
- The moves hit the run's time limit after 17 of 20. The sale start was left out; in the first run it failed none of 120,000 tx/s of the flash mix.

### Open: reads that take locks sustain each other

A read takes locks after its timeout, or when a participant's queue is full. The likely cycle: checkouts wait behind those locks while they hold intents on other rows, so further reads time out.
The mean lock wait of a checkout was 0.9 s, and 200,000 tx/s failed 9% too in the first run. A lock does not help a read that waits for an intent, since it waits for the same one.
`reads_that_wait_for_a_late_commit_take_no_locks` is the expected failure for the first step. No test reproduces the whole cycle.

Not tried: a participant reports that it waits, the home repeats a lost pass without locks, and a full queue refuses the read. For strict reads, an epoch from one sequencer, fetched
beside the `Prepare`s, would replace a barrier that waits for the slowest of all servers.

## 300 one-core servers

**Question.** Above 256 machines this network sets up each pair's path on first use, which broke it in the last run on 950. Loopback has no such cost. Do links that are
opened at a bounded rate let a cold cluster take its full load at once? 300 servers is near the smallest size that shows it. They get the load and the data per server of 950.

The same build. `init` took 6 s, the 30 sampled servers were ready 4 to 11 s after they had joined, and 16 GB loaded in 18 s. No link of the network was reported broken, even at three times the load, where
178,000 tx/s committed. No run had links that open on demand, so their gain is not isolated. At 80,000 tx/s a core was 62% busy, of which the server took 17 points.

`status` showed at most one unavailable partition in 43 samples, so the 1,993 that were once seen at this size did not recur. It still calls a partition unavailable if its report is 3.5 s late.
The run with a kill followed the overload at once, and was slower than the first; the cause was not traced. 950 machines were not started.

## 64 servers, third run

**Question.** The simulator shows [two causes](../decisions/late-reads.md) of the failures of `production-sale`, but its network is a guess, and it has no feeds, TLS or stolen CPU time.
With both fixed, does the sale still fail at 400,000 tx/s on 64 machines of 4 cores, and if so, which reads take locks? What do a kill, a zone's repair and 20 moves cost?
One machine cannot carry that rate among 64 processes. 20 generators are needed, as before.

**A trial of the first two fixes**, with 1 GB, 20 pipelining clients, and no audit. Every run was void, because its generators lagged.

| Load, 400,000 tx/s | Checkout p50, p99, ms | Failed |
|---|---|---|
| `production-sale`, 10 s | 203, 2,851 | 9.1% |
| Without feeds | 170, 2,818 | 6.2% |
| With `snapshot` reads too, 6 s; two of the 20 generators | p99 237 and 266 | 5.7% |
| With strict reads, but without feeds, cart views and quantities; the same two | p99 181 and 504 | 0 |

- Six machines lost 0.8 to 1.9 of their 4 cores to the hypervisor. The planner demoted 18 servers in a minute.
- The run without feeds committed the full rate until the first burst of elections. From then on 17,000 to 44,000 reads a second took locks.
- With `snapshot` reads none took locks. Two servers shed all of the excess, each while it used 0.93 to 0.97 cores. They probably held the hottest rows, whose history each snapshot read rolls back separately.
- The other generators' results of the last runs were lost: they exceeded the size of one transfer, which was noticed after the machines had been returned.

**The final runs** used 38706c8a without link-time or profile-guided optimization, and 50 GB. The clusters that they compare ran side by side on the same machines, and took the load in turns.
Each entry is the checkouts a second, their p50 and p99 in ms, and the failed share. Every audit passed, and every run of `production-sale` was void.

| Load | Build | Runs |
|---|---|---|
| `production-sale` | 38706c8a | 67,405, 135, 1,737, 12.4%; 72,560, 154, 2,589, 5.5%; 64,114, 159, 1,966, 14.2% |
| | 0.1.0, alternating | 39,400, 287, 2,982, 16.9%; 37,970, 256, 3,015, 21.3%; 38,775, 257, 2,966, 19.2% |
| | 38706c8a | 73,011, 140, 1,130, 6.7%; 70,817, 147, 1,991, 8.7%; 70,144, 136, 1,343, 10.0% |
| | bfc967ce, alternating: without [the changes](../decisions/late-reads.md), but with both optimizations | 50,446, 177, 2,867, 13.9%; 48,577, 191, 2,884, 14.2%; 48,206, 161, 2,802, 18.2% |
| With balancing paused | 38706c8a | 74,290, 101, 391, 5.5%; 70,203, 123, 1,532, 9.1%; 75,800, 101, 1,057, 4.7% |
| `flash-sale` | 38706c8a | 78,584, 111, 647, 0.88%; 78,787, 104, 713, 0.96%; 79,713, 99, 465, 0.27% |
| | 0.1.0, alternating | 80,123, 105, 205, 0; 79,948, 99, 202, 0; 79,948, 98, 819, 0.04% |

**The target is missed**, so no higher rate was tried.

- **The cycle of locks is gone.** In the steady runs, fewer than ten reads a second took locks, and checkouts rose by 45%. The feeds' lag p99 fell from 3 to 4.1 s to 0.9 to 1.3 s. The p99 of stock reads was 1.9 to 2.8 s, against 2.3 to 2.5.
- **The next cause is that changes of primary fail cuts.** The planner demoted servers 173 times in 23 minutes, also while the cluster was idle. Whenever primaries changed, one to five servers shed requests, probably
  because waiting reads had filled a hot partition's queue. In the two runs without a change, none did, and the p99 of cart views was 0.9 and 1.2 s.
- **The one after that is in the clients.** Those two runs still failed 5%, nearly all as `overloaded` on two to four generators. That fits the [request window](../decisions/client-pacing.md) on a machine that loses its CPU, but was not traced.
- **`flash-sale` has the median of the release** on the same machines, so the earlier gap of 60 against 26 to 35 ms was mostly one of machines, zones and TLS, or of the cuts that single reads no longer start.
  Its tail and its failures are worse, and those too are uneven among the generators. Later, alone on the machines, it took 69 and 190 ms.

Not tried: a queue limit for waiting reads apart from that of writes, which would keep the hot partitions from refusing checkouts; handovers that wait for the open cut's seal; and fewer demotions.
