# Links that fail between healthy machines

Date: 2027-01-06. Area: replication and placement. Status: current.

Relays and proxies. A client's gap behind a failed link fell from 7.4 to 0.3 s.

## Problem

[The independent check](../measurements/independent-check.md) found three network faults that paused commits for more than a
second: a client cut off from one server, a server cut off from some of its peers, and 20% packet loss. One
random seed in 320,000 also took 1.005 s after a one-way loss. Elections solve none of these, because the
primary still has its quorum.

The measurements on real processes used five servers in network namespaces of one busy machine, and
`bench flash-sale --rate 2000 --probe-server 2`, with the fault at server 2.

| Fault | Before | After |
|---|---|---|
| Server 2 cannot send to the client, for 7 s | Gap of 7.4 s; 7.2% failed | Gap of 300 and 301 ms; none failed |
| Server 2 cannot send to two of its four peers, for 7 s | 2.6% timed out after 2.8 s | Slowest checkout 285 and 356 ms; none failed |
| 20% of server 2's packets are lost, for 20 s | Gaps of 0.6, 1.0 and 1.5 s; 108 to 138 false suspicions | 139, 165 and 194 ms; 0 or 1 |

## Between servers

A primary reaches at least one of its backups. So if one server's links have failed, a path between any two
primaries exists: through a responsive peer of the sender, and a backup of the receiver.

| Option | Judgement |
|---|---|
| Move the primary role away from the server | It needs agreement on who is at fault, and one failed link accuses both ends. The planner may be on that server |
| An overlay that relays every frame | It hides the fault from replication too, but doubles bulk traffic on the relays. A slow server looks like a failed link, so overload would feed itself |
| Send each message on several paths | Every ordinary failover would multiply the commit traffic |
| **Relay only the messages between primaries, hop by hop** | Chosen. It extends the relay for stale routes, and adds one message |

The first version passed all scripted tests, and failed 11 of 10,000 seeds in which every run was made to
time a failover. Each line is a separate cause that such seeds then showed.

| Cause | Change |
|---|---|
| After a one-way loss, the server that is not heard still receives frames, and waited 600 ms for a pong | The other end sends `Silence` after 200 ms. The receiver *bypasses* that peer, which starts no election |
| A sender always chose the same backup as its relay, which was cut off too | A replica whose campaigns fail passes the message on |
| A sender could reach no replica of the partition | It uses any responsive peer, and probes all replicas at once |
| A deposed primary answers pings, so stale routes kept naming it: some probes never committed | Stepping down publishes a route that supersedes the epoch |
| A deaf candidate's pre-votes made the others wait for it, up to 0.5 s | Nobody defers to a bypassed candidate |
| An isolated old primary kept each request for 300 ms, twice: gaps of 0.87 s | It refuses at once if it reaches no other member |
| A former learner still took the old primary for the primary, and the two passed messages back and forth | Only a replica with a copy trusts its primary |
| A repair added a replica that the sender could not reach, and it left a working relay for that one: 0.93 s | It prefers servers that it watches |
| That preference then chose a deposed primary, the only replica that the sender watched: 1.1 s | It excludes that server, and a relay without a path returns the message |
| On a slow cluster the vote timeout grows to 480 ms, and was paid for each wrong path | A relayed `Prepare` always gets 120 ms, and a known server is probed from then on |

Runs whose gap exceeded 600 ms fell from 129 to 2 in 10,000.

## From a client

| Option | Judgement |
|---|---|
| Servers forward requests inside peer messages | Workers would need state for remote clients, and a slow reader would block a link between servers |
| **A server proxies the whole connection** | Chosen. It is a byte copy on the control thread. Tokens, back-pressure and resets work as before, and no worker changes |

The client opens the proxied connection as a second link, 250 ms after an unanswered ping, and only through
a replica that still names the server as its primary. It uses that link only while the direct one is
suspected, so a false suspicion closes nothing.

Two estimates delayed that. After a loss toward the server, responses to earlier requests still arrive. They
made the server look alive but slow, which stretched the ping interval to 700 ms: gaps of 1.0 and 1.1 s. While
a ping is unanswered, only its pong now changes the estimate. The estimate also outlasted idle periods (0.99 s),
and now halves every 100 ms of them. A server that failed just after a slow response still caused a gap of
0.92 s, so the interval is now 500 ms at most.

## When the link returns

After 5 s without a link at 200,000 transactions a second, commits paused for 1.1 to 1.5 s. Each partition's window
allowed 4 MiB, so a thousand primaries wrote their whole backlogs in one turn. The buffers grew by page faults, and pings
and `Prepare`s waited behind the data.

| Option | Judgement |
|---|---|
| A budget per turn | Not built. Turns can be far faster than the link or the receiver, so the queue would only move to the socket |
| A window per peer, refilled by acknowledgements | Not built. Each lost acknowledgement, election or move between workers would leak some of it |
| A few partitions at a time, each with its own window | Not built. One that never catches up would block the others |
| **A batch of 256 KiB per peer, refilled by a ping behind it** | Chosen. Any later pong refills it, so nothing leaks |

Only bytes that shrink a backlog need the budget, so a follower catches up even if its partition writes more than the budget
allows. A follower that the quorum needs is exempt. The batch grows by 50 MB/s times the shortest round trip. If the first
ping is itself behind a batch, that minimum is too high: on a simulated link of 10 MB/s the gap was then 374 ms instead of 62.
Without any budget it was 630 to 657 ms. All three needed 1.1 to 1.2 s to catch up.

`scripts/audit --network-faults --faults cut-peers --background-rate 200000 --workers 1 --processes 1 --sessions 4`, on 18
cores that other jobs shared. Each row is one run, with the longest gap of each cut in ms:

| Version | Seed | Committed per second | Gaps |
|---|---|---|---|
| Before | 1 | 196,000 | 589, 427, 936, 133, 1,161 |
| | 1 | 196,000 | 511, 283, 862, 252, 977 |
| | 3 | 193,000 | 1,672, 350, 165, 760 |
| | 2 | 172,000 | 924, 1,756, 427, 2,163 |
| | 1 | 119,000 | 1,452, 1,004, 1,746, 532 |
| After | 1 | 200,000 | 289, 297, 495, 270, 405 |
| | 1 | 200,000 | 305, 281, 464, 309, 322 |
| | 2 | 200,000 | 409, 256, 291, 321, 310 |
| | 2 | 200,000 | 415, 239, 325, 296, 353, 401 |
| | 3 | 199,000 | 399, 298, 248, 346, 364 |
| | 2 | 187,000 | 394, 511, 268, 327, **1,769** |
| | 3 | 185,000 | 758, 796, 314, 628 |
| | 1 | 128,000 | **1,092**, 805, 980, 872 |

The last three runs missed the rate, on a machine that was busy with tests and simulations. Their records were not kept, so the
cause of the 1,769 ms is unknown. In the five others, the return of a link made no server suspect another. It still pauses
some commits for up to 0.4 s, which was not traced.

## Packet loss

The 1.4 s of the independent check are three retransmission timeouts: 200, 400 and 800 ms. The first equals the
failure timeout, so losses also caused elections. Two runs each, with the options set by `sysctl`:

| TCP options | Longest gap, ms | Slowest checkout, ms | False suspicions |
|---|---|---|---|
| Defaults | 718, 1,108 | 1,696, 1,376 | 108, 109 |
| Linear timeouts for thin streams | 807, 1,450 | 1,950, 2,769 | 102, 108 |
| A minimum timeout of 20 ms | 328, 487 | 680, 1,245 | 14, 16 |
| **Both** | 319, 189 | 356, 381 | 1, 5 |

Linear timeouts alone were our first guess, and gain nothing. Every socket now sets both. The minimum needs
Linux 6.15; on older kernels `ip route ... rto_min 20ms` should do the same, which we did not test. The cost
of spurious retransmissions on a congested network is not measured.

## The failover itself

The failure detector checked every 25 ms, so two backups suspected their primary at different times, and the
later one refused the first pre-vote. It now checks at the exact timeout. Over 20 simulated pauses the median
gap fell from 233 to 214 ms. Two runs in 60 took about 320 ms; in the one that we traced, a backup relayed a
`Prepare` to a primary that it suspected 0.1 ms later. A backup now keeps messages from 120 ms of its primary's
silence on. The timeout itself is unchanged.

On real processes the machine was too busy to show a difference. `bench failover` gave 260 to 327 ms after a
pause and 67 to 284 ms after a kill, against 282 to 342 and 54 to 297 ms without these two changes. During the
one kill that we profiled, the workers were busy for less than half of the gap.

## The backlogs of new primaries

The gaps above one second after a link had healed were reproduced on five one-worker processes at 300,000 tx/s, on a busy machine. `nft` cut one server off from all
of its peers for 5 s. A second after its links returned, a probe paused for 1.15 s and checkouts took up to 2.3 s. Cuts that caused no election did not show it.

Call graphs showed workers clearing pages for their send buffers for over 200 ms. There were two causes.

- A primary that was elected during the outage had never heard from the follower. The first answer reset its progress, and with it the state that ties a backlog to the
  budget. So some 800 partitions sent their backlogs at once.
- The peers of a stalled server suspected it. The returning follower was then needed for their quorums, and so exempt from the budget, which stalled them in turn.

The state now survives, and needed backlogs share a budget of 2 MiB. The slowest checkout after the links returned, in alternating runs, was 215, 585 and 745 ms
before, and 130, 29 and 21 ms after. The simulator charges nothing for page faults, so its two new tests assert the bytes in flight instead of a gap.

**The first guess was TCP's backoff,** since the simulator resumes a connection within 200 ms. With up to 1.6 s, the longest gap of 240 simulated runs was 478 ms, and the
longest ones began at the cut.

Not fixed: while a follower is away, thousands of retained logs double their buffers at about the same time. Those page faults delayed checkouts by 50 to 650 ms.
