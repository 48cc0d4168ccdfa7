# Liveness apart from slowness

Date: 2027-01-09. Area: replication and placement. Status: current.

Heartbeats have their own thread, and a slow server still counts for a quorum.

## Problem

Pings shared the thread and the queues of the data, so each worker had to guess whether a delay was a crash, a queue or a long turn. It had four rules for a suspicion, and measured its own CPU time.
A turn of 200 ms [caused elections](../bugs/budgets/page-faults-cause-elections.md). A server behind a [slow inbound link](../bugs/placement/slow-inbound-link.md) was either healthy or counted for no quorum, so two more rules decided when it returned.
An idle worker checked its peers 40 times a second, and pinged each after 50 ms of silence.

## Design

| Question | Evidence | Effect |
|---|---|---|
| Is the process alive? | Any frame, or a heartbeat from its own thread and connection, within the failure timeout | Otherwise it is suspected |
| Does its worker progress? | A pong or an acknowledgement within three timeouts. The heartbeats also stop once a worker is that overdue | Otherwise it is suspected |
| Is it slow? | The age of the oldest unanswered ping, beside a peer that has been prompt for 2 s | Relays. It counts for quorums, and loses a role only to a quorum of prompt members |

The heartbeat thread wakes every 50 ms, however many peers there are. It reads its sockets then, and takes each arrival time from `TCP_INFO`. It sends nothing to a peer to which every busy worker has written,
and wakes an idle worker only if a heartbeat is missing. The server with the lower id dials. Without that connection, the workers ping as before.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| A task that wakes for each heartbeat | 20 more wake-ups a second for each peer |
| Dating a heartbeat by the tick that reads it | The detection would take up to 250 ms, and a primary's backups would suspect it at different times |
| Progress counters in each heartbeat | The sender can judge its own workers, and then only needs to stop. A heartbeat is one byte |
| The disk's progress in each heartbeat | Two backups commit without the primary's disk, so a slow one needs no election |
| Only handovers for a lagging primary | The request for one would wait in the queue that it is meant to avoid |

## Results

In the simulator:

| Scenario | Before | After |
|---|---|---|
| Turns of 320 ms from slow page faults | Elections | None |
| Growing inbound queues, while another link is 40 ms late | A gap of 3.8 s | Within 1 s |
| Equal inbound queues, 1,000 seeds | About one in a hundred above 1 s | None |
| Ten times the network's capacity, 12 seeds | No election | No election |

The longest gap of any partition of three servers, one seed each:

| Sudden delay, ms | 50 | 150 | 300 | 450 | 700 | 2,000 |
|---|--:|--:|--:|--:|--:|--:|
| Of one link, in one direction | 55 | 303 | 304 | 520 | 671 | 672 |
| Of one server's syncs | 4 | 4 | 4 | 4 | 4 | 4 |

On real idle processes, with and without TLS, stopping one worker thread for 450 ms caused no suspicion in six trials, against three of three before. A stop of 1.2 s caused one at both peers.

**Costs.** A worker that hangs in a running process is replaced after about 600 ms instead of 200, and so is a primary whose data connection alone fails. A killed or paused process takes as long as before.
The detector lost four numeric constants and the settings gained one. **It did not become smaller:** 495 lines became about 590, and the heartbeats add 240.

## What failed

| Attempt | Result |
|---|---|
| An idle worker's first ping after 500 ms | The first sample could include a queue. It became the shortest round trip, and so inflated the batches of a catch-up. A new peer is now pinged at once |
| Idle pings every 500 ms at any delay | A slow server did not know it yet, and won an election. After a late pong the interval is now 200 ms |
| A backup that follows a lagging primary again with each append | It then waited for the primary timeout: a gap of 1.8 s |
| Demoting a slow server of three or four beside jitter, by ignoring only the varying part of its delay (the commit "Demote a server with a slow link beside jitter on all links", undone by "Ignore ping delays again while a small cluster is congested") | It demoted that server. But the clients' windows keep the queue of an overload steady too, so a healthy server was demoted, and goodput fell from 1,961 to 1,664 a second. [This stays open](../bugs/placement/small-clusters-demoted-no-server.md#jitter-prevents-a-demotion-open) |

## Two faults at once

After a failure, every round of a partition needs both survivors. A transaction whose home has failed needs the detection and four such rounds in sequence: the election, the abort of its old intents, the votes and the decision.
A probe's gap also includes the time that its transaction had run before the failure.

| Second fault | One round | Detection and four rounds |
|---|---|---|
| 180 ms of jitter, which under load delays nearly every packet | 180 ms | 920 ms, plus up to two rounds before the failure |
| Syncs of 150 ms | 150 ms, or 300 ms behind a running sync | 800 to 1,400 ms after a pause, and 200 ms less after a kill |
| A fifth of the packets lost, with retransmissions after 200 ms | Three losses of one packet take 1,400 ms, which happens to one in 125 | Unbounded |

No failure detector meets one second in the last row. The first two would need fewer rounds or a fourth copy.

## A failover at peak

`bench failover --workers 2` at 8b48a632, with disk durability on an idle 32-core machine. Each row is one run, and none failed a request.

| Mix | Servers | Fault | tx/s | Back within the bound, s |
|---|--:|---|--:|--:|
| Flash | 3 | Kill | 200,000; 280,000; 350,000 | 0.3; 0.4; 2.5 |
| Flash | 3 | Pause | 240,000 | 0.5 |
| Flash | 4, through the repair | Kill | 300,000 | 0.2 |
| Production | 3 | Kill | 50,000; 65,000; 80,000 | **2.5**; 0.2; 2.3 |
| Production | 3 | Pause | 55,000 | 0.8 |
| Production | 4, through the repair | Kill | 70,000 | 0.4 |

The suspected regression was a wrong load. Two survivors meet the bound up to about 280,000 and 80,000, so the earlier runs at 350,000 and 75,000 were above 80% of that.
During the repair of the flash mix, the p99 of each 100 ms was 9 to 14 ms for two seconds.

The late recoveries of the production mix had a second peak, of up to 53 ms, two seconds after the first. By the code, each of 320 clients fetched the routing table at the failover, and again exactly two seconds later.
Each now draws its own delay of 0.5 to 3 s before both fetches.

**That gain is not shown.** At f2dcb939, on a slower host and with an outdated profile, the p99 was already 5 to 23 ms before the fault. With three kills and three pauses of each mix,
the flash mix at 220,000 failed nothing, but only one run returned to the bound. The production mix at 60,000 failed requests in five runs, whose p99 then rose to 2 s or more. The cause was not traced.
