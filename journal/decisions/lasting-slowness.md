# Demoting only for lasting slowness

Date: 2027-01-10. Area: placement. Rule: none. Status: current.

The planner demotes a server after a minute of slowness under load, restores it after five prompt minutes, and moves no copy for it.

## Problem

Without any fault, 64 shared machines held 24 elections a second, and 480 idle ones moved 22 to 47 copies a second. The planner took noise for a property of a server.

- Twice the median delay and 5 ms more, for 1.5 s, sufficed, without any load. So did stalls of 2% of the time.
- At the limit of a fifth, a new demotion replaced an old one. The limit bounded their count, and not their rate.
- A delay of 50 ms moved copies away. Evenness left the slow server out, and filled it again afterward.
- A server blamed itself for the delay that all of its pings shared. Beside two saturated peers, the idle server was demoted, and a sale failed 477,145 requests.

## Design

| Question | Rule |
|---|---|
| What is a server's delay? | The longer of what its pings share beyond its own turns, and the mean wait that its stalls cause: the sum of their squares over twice the running time |
| When is it slow? | Above 50 ms and four times the median, with load, and unless all of its peers are busier and at least 85% busy |
| When is it demoted? | After 60 s of that. Other time counts three times against it |
| When is it restored? | After 300 s at half of the threshold or less |
| At the limit? | Nothing happens |
| What do stalls mean to the balancer? | They count as idle time, since no move would end them |

The stall formula gives 25 ms for stalls of 50 ms in half of the time, and 230 ms for a server that runs for 3 ms in every 43.

A pong could carry its responder's delay instead of the test of busy peers. That was not built: a real worker does not know how long a ping has waited in its socket, and the planner already has each worker's busy fraction.

## Results

In the simulator:

| Scenario | Before | After |
|---|---|---|
| 14 servers, each with a chance of 10% of up to 100 ms of delay in each 3 s, for two minutes | 97 elections, 193 copies | None |
| An idle server beside two with long turns | Demoted | Not demoted |
| A slow link in a cluster of three with 1 ms of jitter | Not demoted | Demoted |

**Cost.** A server with a slow link keeps its roles for a minute instead of 2 s, and its copies for good. A failover beside 150 ms of jitter so takes up to a second, where it took 215 ms once the copies had left.

## What failed

| Attempt | Result |
|---|---|
| Only the rule of a minute | A server that ran for 3 ms in every 43, for 2 s, made 1,746 of 4,000 contended transactions fail instead of none, and the backlog of baskets lasted 1.6 s longer |
| Also reporting a burst of 250 ms with at most 30 ms of running time, or then a fifth | It missed that server. Probably its backlog makes its turns long, so that it measures less stalled time than the 93% that was injected |

So one exception remains. A worker reports a burst of 250 ms in which it has run for at most a third of the time, and the planner demotes it unless others report too.
A machine that is stalled for half of the time has such bursts by chance, and within one burst nothing tells it from a failing one. Its history does: only a worker that had lost under 3% of the previous seconds reports.

## The balancer and the failure detector

Without false demotions, 64 machines held 0.6 elections a second in the first 30 s of a sale, against 47 for release 0.3.0 on the same machines.
A simulated sale on 24 such machines then showed three more sources. Each row is one run of four minutes or more, and includes the changes above it.

| Source | Change | Afterward |
|---|---|---|
| Evenness returned the roles a minute after a move for load, and the balancer moved them again | Evenness waits until a minute after the request rate has fallen to a quarter | |
| The burst after a stall looked like a load step, since stalls now count as idle time | A step also needs a surplus of commits over the last 500 ms, which such a burst only restores | 1 move for load after the first minute instead of 7, but about 30 reports of an overload |
| Pressure of 100 ms counted as saturation | It takes 500 ms, except within 5 s of a load step. Without that exception, a sale that needed copies failed 116 requests | |
| A machine that is stalled for half of the time is sometimes silent for 200 to 400 ms | A peer that has returned from a silence within a second gets twice the timeout for five minutes | Two failovers in six minutes, because only the observers of an earlier suspicion had the longer timeout |
| The same | A silence of 150 ms counts too | No handover and no copy in ten minutes, beside about 30 suspicions of single workers |

**Cost.** A power cut or a pause of such a noisy server is detected after 400 ms instead of 200. A kill resets its connections, and takes no longer.
