# A failover beside a slow server

Date: 2027-01-06. Area: replication and placement. Status: superseded by [lasting-slowness](lasting-slowness.md), apart from the failover.

Pings measure slowness, and a slow server gives up its roles.

## Problem

[The independent check](../measurements/independent-check.md) found a gap of 1.36 s when one server lost power while another had up to 150 ms
of jitter. The slow server was demoted only after 22 s, and in another run not at all. On a large cluster, five healthy
servers were once demoted.

All figures below are from the simulator: five one-worker servers, 40 partitions, and 48 probes of one to three rows, as in the
audit. The power fails 5 s after the jitter begins. The gap is the longest time between two commits of a probe. Nothing here was
repeated on real processes, because the kernel at hand had no `netem`.

## Measuring slowness

The network delay comes from TCP's round-trip times, and is scaled down when writes are sparse. Jitter makes them sparse.
Pings now carry their send time, which the pong returns. A worker keeps the median of five round trips to each peer, less the
shortest ever. The lowest of those over all its peers is its own delay, since one slow peer cannot raise it.

The planner compares that delay too, with a margin of 30 ms and less the worker's own turns. In one trace it demoted the server
after 2.2 s. It remains a second signal: the margin of 5 ms that finds overcommitted hosts would be noise for pings.

The five healthy servers were the only busy ones, so the median described idle servers. A server with over ten times the median
load is now exempt. That this explains the case is an inference; the run was not repeated.

## The failover

Once a server has failed, each round of a partition that it shared with the slow one takes a slow round trip. The detection takes
200 ms. The pre-vote, the vote, a participant's round and the decision's round then need four of those, so about 750 ms is the floor.

| Avoidable delay | Change |
|---|---|
| The slow server kept its primaries, which adds a slow hop to each vote and response | Demotion by pings |
| It won half of the elections | It campaigns last, and says so in its request |
| The vote timeout of 135 to 200 ms could discard its vote | The timeout includes the round trip |
| A home restarted an attempt after 120 ms, although the vote only waited for the slow backup | The participant sends `Replicating` in place of an inquiry, and gets 250 ms more |
| A new planner returned the roles, and with one server down a cluster of five could demote none | A server that looks slow gets no role, and servers that are down count toward the fifth |
| Messages for a partition without a primary were relayed through the slow server | Another relay, or the sender's own replica, is preferred |
| A candidate took its slow election for a failed link after 75 ms, and sent messages in a circle | With a slow voter it waits for 300 ms |
| A handover from the slow server timed out. The primary resumed, so the target lost its election: 600 ms without a primary | The timeout includes two round trips |

| Version, each including the earlier ones | Median gap, ms | Longest | Runs above 1 s |
|---|---|---|---|
| Before | 1,167 | 1,547 | 50 of 60 |
| Demotion, the order of candidates and the vote timeout | 899 | 1,143 | 13 of 60 |
| `Replicating` | 897 | 1,486 | 14 of 60 |
| The new planner | 893 | 1,486 | 17 of 100 |
| Relays | 822 | 1,277 | 8 of 100 |
| The candidate's wait and the handover | 779 | 1,160 | 1 of 100 |
| **The final version**, at two commits | 774; 777 | 1,168; 1,274 | 1 of 100 each |
| The same with balancing paused, so without demotion | 1,121; 1,056 | 1,487; 1,605 | 67 and 61 of 100 |

`Replicating` alone did not move these figures, though it removes the restarts that the traces showed. The gap at the restart of
the failed server fell from a median of 706 ms, and 1,410 at most, to 149 and 156.

In the one miss that was traced, the slow server had the longer log and so had to win. Without demotion a transaction takes up to 570 ms
even with no failure, and the gap includes the part of that before the crash.

Not built: the slow voter could answer a pre-vote with its real vote, which would save one round trip. The candidate's log can
change in between, so that needs a new rule and its proof.

## Moving the copies, and one signal

`cargo run -p stampede-sim --example slow_server`: five simulated servers, one of which has had jitter for 5 s.

**The failover.** The scenario for this failed on 9 of 40 seeds. No tuning removes the four slow round trips, but the slow server need
not be a member at all. While its delay is above 50 ms, its copies now move to other servers, at the pace of a drain.

| Gap after a power loss beside 150 ms of jitter, 100 runs | Median, ms | p90 | Longest |
|---|---|---|---|
| Demotion only | 648 | 734 | 1,200 |
| **The copies move too** | 215 | 240 | 649 |

These partitions are empty. Real ones take as long as a drain, and until then, or in a cluster of three or four, the first row applies.

**The signals.** There were three. Demotion by stalls never had a measured gain, and is deleted, so a server that only
stalls for 80 ms a second now keeps its roles. The network delay is zero at moderate
load, and now derives from the pings anyway. So the pings remain, with the smaller margin.

| p90 of a two-partition write, ms | No jitter | 10 ms | 20 ms |
|---|---|---|---|
| Network delay (margin 5 ms) and pings (30 ms) | 3.0 | 18.9 | 36.4 |
| Pings (30 ms) | 3.0 | 18.9 | 36.4 |
| **Pings (5 ms)** | 3.0 | 18.9 | 3.2 |

The earlier guess that 5 ms would be noise for pings is untested on separate machines. The factor of two over the median is the guard there.

## Why real machines did worse

The scenario had too little traffic. A connection keeps its order, so under load nearly every packet waits for the full
jitter. With 48 probes and a workload the simulator predicts the gaps above a second. Its traces showed two causes.

**The home restarted attempts.** A vote from a slow server takes 135 to 270 ms, and the timeout was 120. The home then aborted
all intents, and prepared the late participant before the others, so that an outage would lock no row elsewhere. With two slow
participants it did so again and again: commits paused for a second without any crash. Intents whose home has failed stay for a
whole failover anyway, so the early restart protected little. The home now only repeats the `Prepare` during the first second.

**The election took two slow round trips.** The vote that was "not built" above needed no new rule. A handover's votes are
unasked too, and the candidate already compares each voter's log with its own. A voter whose grant wins the pre-vote now sends its vote behind it.

The median and the longest gap in ms, and the runs above one second, by the time from the start of the jitter to the power cut:

| Version | 0 s | 0.5 s | 1 s | 2 s | 3 s |
|---|---|---|---|---|---|
| Before, 40 runs each | 1,034; 1,502; 27 | | 1,105; 2,484; 26 | | 646; 1,172; 7 |
| No early restart, 20 runs each | 966; 1,115; 7 | 918; 1,071; 7 | 835; 1,134; 2 | 815; 1,046; 2 | 436; 628; 0 |
| **And the unasked vote**, 20 runs each | 833; 1,022; 1 | 836; 963; 0 | 752; 928; 0 | 743; 1,066; 1 | 474; 850; 0 |

Two of 100 runs still miss. In one, the server had been slow for only 200 ms, did not know it yet, and won an election. The other
did not recur with tracing on, which splits batches and so changes the timing. None of this was repeated on real machines.

The same probes found no gap after a link heals: at most 296 ms in 100 runs, with one link, one direction or a whole server cut off
for 0.15 to 3 s. So the gap of 1.8 s that was once seen on real processes had [another cause](partial-partitions.md#the-backlogs-of-new-primaries).

## The first moments of slowness

The same probes, with the power cut up to 200 ms later than the column says. The worst case is a failure in the first 200 ms, which the table above barely sampled.
Other changes to the commit path landed between the rows, so no row isolates one change.

| Median; longest, ms; runs above 1 s | 0 s | 0.5 s | 1 s | 2 s | 3 s |
|---|---|---|---|---|---|
| Before, 40 runs each | 921; 1,266; 12 | 725; 993; 0 | 734; 982; 0 | 710; 887; 0 | 551; 907; 0 |
| Slowness from the last pings, 80 runs each | 834; 1,213; 10 | 721; 987; 0 | 708; 1,010; 1 | 743; 973; 0 | 540; 1,126; 1 |
| **All changes below**, and forwarded outputs, 80 runs each | 764; 1,192; 5 | 765; 1,055; 1 | 752; 1,129; 1 | 708; 943; 0 | 565; 961; 0 |

| Traced cause | Change |
|---|---|
| The median of five pings took up to a second, and until then the slow server won elections | A worker also counts as slow if none of several peers has answered promptly for 75 ms |
| A backup voted for the successor of a handover although it suspected it, and the old primary then waited for its own timer | It does not vote. A follower that refuses a shorter log campaigns at once |
| A resent transaction met its own stalled intents, and the new home prepared the participants one after another | A resend isolates no participant in its first second |

**7 of 400 runs still miss one second.** A transaction whose home fails needs the detection, and slow round trips for the election, the abort of its old intents, the
votes and the decision: 800 ms. The gap also includes up to 200 ms before the failure. In two earlier traces, a handover of the demoted server aborted an attempt in
the middle of that. A gap of 0.6 s is possible only once the slow server holds no copy. None of this ran on real processes here, for lack of `netem`.

## Two races of elections

`new_cluster_makes_no_move` failed on 2 of 40 seeds, and after `init` on real processes 342 of 4,097 new primaries were deposed within 20 ms.

- A voter that had sent its vote unasked refused the repeated pre-vote, from the new epoch. A candidate whose own grant still waited for its disk adopted that epoch and
  stepped down, which cost 180 ms. It now ignores that refusal.
- Any change of a peer restarted the timer of a voter that had not yet heard from the winner. It now waits for its timer.

## Stalls

A model's check of the test history found that the scenario with repeated stalls had been dropped with the signal. The gain that had never been measured exists:
a server that runs for 3 ms in every 43 was not demoted in two seconds, and 2,000 contended baskets a second fell to about 300. Its pings are no signal, because a stalled worker sends none.

The driver now reports how late each turn starts, less the thread's CPU time. A worker whose stalls pass a threshold tells the planner, which demotes the server unless over a fifth
of the servers say the same. In the simulator those baskets are at their full rate after about 0.6 s (four seeds).

Tests: `server_is_demoted_for_repeated_stalls_but_not_for_one`, restored unchanged, and `server_that_rarely_runs_is_demoted_within_a_second_unless_all_stall`.
The cost is that half a second of heavy stalls takes a server's primaries for 60 s. Clusters of three or four [followed later](../bugs/placement/small-clusters-demoted-no-server.md).

## Two candidates voted for each other

A sweep of the scenarios found a gap of 1.02 s. A server noticed its slowness between two repetitions of a pre-vote. It then yielded to the other candidate, which
yielded to its first request, still in flight. Both unasked votes were wasted, and the next election ended 350 ms later.

A candidate now keeps the slowness of its first request, and compares by that. Test: `candidate_that_becomes_slow_during_its_pre_vote_splits_no_vote`.
The cost is that such a server wins that election.
