# Scale: from 4 machines to 1,000

Date: 2027-01-06. Area: CPU and network. Status: current.

From 4 machines to 1,000, packets are the limit.

[The runs of 0.1.0](../measurements/cluster-runs-0.1.0.md) have the method and the results, and [another entry](../measurements/earlier-cluster-runs.md) the runs that
they replaced. Every figure here is a single run of 4 to 10 s on
machines whose speeds vary, so only large differences mean anything. Up to [What was fixed](#what-was-fixed), the 64-server runs used 04d094c with the probe change
described there, the 264- and 940-server runs 0d5860c, and the smaller ones builds from f711846 on. The later sections start from 82ee2e9.

## Packets are the limit

With default settings, 8 servers had a checkout median of 37 ms at only 50,000 tx/s. Each sent 20,000 packets a second, and
the server process used a third of the machine's busy time. The first guess was that queueing explained all of the latency.
It explains half: at 2,000 tx/s the median was still 10 to 14 ms, four round trips of 2.5 ms. No flush policy reaches a p99
of 25 ms on this network.

| 8 servers, 200,000 tx/s | Packets per tx | Checkout p50, p99, ms |
|---|---|---|
| 4 workers, no minimum turn (on a slower file system) | 0.80 | 61, 256 |
| 1 worker, no minimum turn (the same) | 0.45 | 39, 430, and 5% failed |
| 1 worker, 1,000 us | 0.33 | 30, 69 |
| 2 workers, 1,000 us | 0.50 | 33, 74 |
| 2 workers, 2,000 us | 0.35 | 36, 70 |
| 3 workers, 3,000 us | 0.33 | 41, 79 |

An [interval per connection](flush-policy.md#between-machines-an-interval-per-connection) has since replaced this setting.

## A write pacer, built and removed

A minimum turn delays everything, disk completions included, and does not bound the packets of a worker with many
destinations. Commit f7c17ef (its subject, `--help`, is a slip) limits a worker's socket writes per second instead. Output
waits per connection, and the connection with the largest total wait is written first.

| Servers, tx/s | Policy, one worker | Packets per tx | Checkout p50, p99, ms |
|---|---|---|---|
| 16, 400,000 | 1,000 us | 0.53 | 41, 103 |
| | 8,000 writes/s | 0.35 | 48, 123 |
| | 4,000 writes/s | 0.23 | 50, 161 |
| 64, 400,000 | 2,000 us | 2.9 | 54, 166 |
| | 4,000 us | 2.2 | 61, 293 |
| | 1,000 us and 8,000 writes/s | 1.7 | 51, 942 |
| 64, 400,000, width 4, one prober | 2,000 us | 2.4 | 37, 140 |
| | 1,000 us and 12,000 writes/s | 2.3 | 35, 256 |
| 48 of one core, 20,000, memory | 2,000 us | 7.6 | 18, 53 |
| | 1,500 writes/s | 4.7 | 45, 86 |

It saved packets everywhere and never improved the tail. The likely reason is that the home of the hottest row has the most
destinations, so its `Prepare`s wait longest. A later commit removes it.

## Scatter width and durability on one-core servers

48 one-core servers at 20,000 tx/s and Zipf 0.6 have the load per server of 400,000 tx/s on 960.

| Durability | Minimum turn, us | Width | Packets per tx | Checkout p50, p99, ms |
|---|---|---|---|---|
| disk | 0 | 12 | 9.0 | 38, 117 |
| disk | 2,000 | 12 | 7.2 | 28, 85 |
| disk | 4,000 | 2 | 4.0 | 33, 53 |
| memory | 0 | 12 | 8.6 | 13, 62 |
| memory | 2,000 | 12 | 7.6 | 18, 53 |
| memory | 2,000 | 4 | 6.6 | 17, 42 |
| memory | 2,000 | 2 | 4.8 | 16, 31 |

That predicted a pass at 1,000 machines with memory durability and width 4, and so did the throughput of 264 servers. Both
were wrong: 940 servers carried half the rate. A rehearsal with the same load per server has fewer connections per server,
and so fewer unshared acknowledgements and tunnel links, and it samples fewer slow machines. The test network opens a link on
first use, so each machine sent one datagram to every other before the load. Stampede's own connections open on first use
too: the median at 100,000 tx/s was 52 ms in the first run, and 21 ms in the fourth.

## What was fixed

- **Heartbeats grew with the cluster when it was slow.** One late vote made a worker ping that server for 10 s, 20 to 40 times
  a second, and report the suspicion to the planner. With 939 possible participants that is more packets than a one-core machine
  can send. Such a server is now probed until its first pong, and only servers that share a partition are reported. This was
  found by reading, and the gain on real machines is not measured. In the simulator, the pings after one late vote fell from 40 a
  second to none.
- **The benchmark loaded the hottest server.** Every generator process probed its partition at 1 kHz, so 24 processes more than
  doubled its requests. Now one does. The p99 on 64 servers went from 166 to 131 ms, which is within the noise.
- **Repair overfilled dense servers.** With 25 GB resident on each of 7 servers and a limit of 32 GB, the planner took the
  survivors to 33.2 GB, and moved 17 further copies between them. It ran about three copies at once. It now needs room on the
  target, postpones balancing during a repair and runs more copies. That is tested only in the simulator.

## Slow servers

**Problem.** On 64 servers the checkout p99 was 300 to 690 ms under every flush policy, while the median server looked healthy.
Four to six machines lost half of their CPU time to the hypervisor (`steal` in `/proc/stat`). A checkout involves three
primaries, so a fifth of the checkouts met one of them.

| Option | Result |
|---|---|
| Shed load on a server whose network delay exceeds 10 ms | **Much worse.** 3 to 9% of all requests failed. The votes that such a server owes filled its limit of requests in flight, so it committed none of its own |
| The same above 100 ms | Never reached, even under overload, where the worker counts as busy anyway. Removed |
| Detect it by steal time | Not built: it sees one cause of slowness, and only on virtual machines |
| **Take its primary roles** | p99 of 99 to 132 ms, on two other sets of machines, whose slowest lost about 40%. No run isolates this change |

The network delay separates the servers well: 17 to 63 ms on the slow ones, 7 ms at the median, and 5 to 15 ms on the one with
the hottest row. It needs no setting, because each server is compared with the median. The roles return by a timer, because a
server that has lost them no longer looks slow. A new planner forgets the demotions, and repeats them within seconds.

The comparison assumes similar load. During an audit, which few servers were busy with, it demoted five healthy ones.
[Slow peers](slow-peers.md) describes the exemption that followed.

## Timeouts

With fixed timeouts of 50 ms for a `Commit` and 120 ms for a vote, slow rounds caused resends, which slowed them further. A late
answer from a server outside the copyset also counts as a suspicion, which restarts every attempt that waits for it. The retry
interval is now eight times the mean latency of votes, from 50 to 200 ms, and the vote timeout 2.4 times that.

| Resent `Commit`s | Fixed | Adaptive |
|---|---|---|
| 64 servers, 400,000 tx/s, per second | 39,000 to 46,000 | 1,800 |
| 180 one-core servers, 150,000 tx/s, per second | 73,000 | 110 to 220 |
| The same at 300,000 offered | 205,000 | 6,300 to 54,000 |

The upper limit keeps a failover within one second. A worker that is only a participant sees no votes, which the first version
missed, so the lifetimes of intents count too.

## Admission

A busy worker admitted what it completed in 20 ms. Where a checkout takes 45 ms in any case, that limit lowers the throughput,
which lowers the limit. The target now grows by three times the network delay. In the simulator, with round trips of 40 ms, an
overloaded cluster commits 5,653 requests instead of 4,124. On 64 servers the sale start and the repair of a zone, which had
failed 11.5% and 1.4% of their requests, failed none; the workers had also become faster by then.

## Bulk loads

The loader kept one batch per partition in flight, to keep the order of writes, so 500 MB into one partition took 143 s. Only
the order per row is observable, so batches now overlap unless they share a row: 10 to 21 s, with 300 MB of other rows.

Its fixed window of 128 batches queued pongs for over 600 ms. The window now shrinks while batches take 50 ms longer than the
fastest one. That ended the suspicions during loads on 4 servers. On 64, which loaded 50 GB in 25 s instead of 49, the slow
machines were still suspected about 500 times.

## A move that failed after ten seconds

Two of three runs of 20 moves ended with "server is unresponsive", and no log showed a suspicion. The primary renewed its watch
of each follower inside an `all` that stopped at the first one with an unacknowledged round. Under load that skipped the learner,
whose watch expired after 10 s. The next late vote from that server was then an immediate suspicion. It needs a copy of over
10 s to a server that shares no partition, which neither the simulator's scenarios nor one machine had produced.

## Stalls that are not the server's

Gaps of 50 to 150 ms appeared in the first seconds after a load (76 and 60 ms in the first two of 20 moves without a warm-up),
while no worker had a turn or a sync above 15 ms. The first
guess was huge-page faults in the allocator. Turns of 30 to 70 ms with only 3 to 9 faults did occur, but during the load, and
disabling huge pages only traded them for turns with 1,000 faults.

Touching 13 GB on each machine beforehand made it far worse: for 35 s afterwards, requests stalled for up to a second. The
likely cause is that these machines return freed memory to their host, and pause their network meanwhile. That would also
explain the gaps after a load, and some after a move, which frees 700 MB. Those three runs of `hot-rows` had a p99.9 of 469 to 619 ms. The
published runs have a long warm-up and no such preparation.

## Servers that stall

On 64 one-core servers the p99 of one setting ranged from 40 to 120 ms. Two or three machines lost 30 to 50% of their time, in bursts.
Their network delay is a median, and was 5 to 6 ms against 2.7, so one of them was never demoted. A healthy server was, after it had
inherited roles of a neighbor.

| Signal | Worst machine, median machine | |
|---|---|---|
| Mean latency of rounds | 5.9, 1.9 ms | No better than the network delay |
| Mean lateness of timers | 2.0, 0.4 ms | Higher still, at 4.4 ms, on a healthy machine that was throttled for its load |
| **Time in stalls of 50 ms or more** | not recorded | Chosen, with an average over 8 s and a margin of 20 ms per second |

**Its gain is not measured.** Runs of 10 s with and without it are shorter than its average, and did not differ. On 64 larger servers
seven were demoted during the bulk load; the log does not say for which signal. Stalls no longer count while a server takes part in a copy, because many of the survivors
were demoted during the repair of a zone; whether that helps is untested. The roles of a demoted server now go to its peers
in turn; before, one server had 124 where the mean is 64.

## 1,000 machines, a second time

The rehearsal on 64 one-core servers again predicted a pass with memory durability: p99 30 to 65 ms in most runs. Wrong guesses:

- **That the one-core generators had caused the first collapse.** With four cores each they lagged under 2 ms up to 200,000 tx/s, and
  the cluster failed at the same rates.
- **That a packet costs the same at any size.** 2,700 packets a second keep a core 48% busy among 64 machines, and 1,400 do among 1,000. Even
  idle, the core is 26% busy.
- **That the adaptations would be active.** The network delay counted as zero below 1,000 writes a second to peers, and these machines
  saturate at about that rate. It is now measured from 200 writes a second on, on paths of at least 0.5 ms, and there counts up to 2 ms, which
  holds no write. Socket writes per transaction at 100,000 tx/s fell from 8.4 to 6.6, but the durability changed too.

At 150,000 tx/s the median is 10 ms, where the first attempt had 21 to 25 ms at 100,000 and 200,000. **At 200,000 this attempt was worse**:
that one had a p99 of 90 ms, on other machines. Here the tunnels of about ten machines stopped answering, and 0.6% of the requests
failed, while the median stayed at 14 ms. One run each cannot tell whether the machines or the build differ.

400,000 tx/s need about 2,500 packets a second on each server, and the median machine has room for about 1,800. Without any standby batch or TCP
acknowledgement the protocol still sends 5.4 messages per transaction, or 2,300 a second.

## Fewer hops, not built

A participant's backup could send the vote to the home, which saves one of a checkout's eight hops and no packet. It would need the results
of the operations, and a new argument for R2. On 64 servers that is an eighth of a p99 of 87 ms, against a target of 25; at 100,000 tx/s the p99 is
still 39 ms. On 1,000 the limit is packets, not hops. Routing commit messages through copyset peers would fill packets better, and add two hops.

## What is open

- **Overload collapses a cluster of 1,000 one-core machines.** The workers are 7% busy while the tunnel and the hypervisor take the
  core, and few requests were shed in the first 7 s. Each run also starts by opening 46,000 client connections, which probably causes its first peak.
- **Cutovers on one-core servers take 40 to 100 ms.** The cause is not traced. The probe alone is five times the usual load of the partition's server.
- **A fifth of the packets are TCP acknowledgements**, which only another transport would remove.
- **Each worker has its own connection to each peer**, so four workers send more packets than one for the same load.
