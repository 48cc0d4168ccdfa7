# The sale on 64 machines, with the sequencer

Date: 2027-01-10. Area: CPU and network. Status: current.

The sale that failed 6% of its requests on 64 machines now fails none. Its tail comes from the machines that lose half of their CPU time.

## The questions

The simulator's scale profile is fitted to single runs of release 0.3.0, and it predicts that the new reads, the new scheduler and the sequencer end the failures. Only separate machines can show:

1. Does release 0.3.0 fail again on 64 machines, and not on 16?
2. Does the new code fail nothing there, and how far is its latency from the bare messages?
3. What do the changes without the sequencer gain by themselves?
4. Do forwarded outputs (R17) still gain anything?
5. What fails with 320 clients, and at higher rates?

## Method

Each set has 64 servers and 20 generators of 4 cores, in three zones, with TLS, 50 GB of rows and default settings. `bench/scale` starts an empty cluster for each build.
**The limit** is the same machines sending only the messages of a checkout of two items (`message_pattern` of release 0.3.0, five hops). The sale's baskets have up to eight items, so it is a lower bound.
A tenth of the machines lose over a quarter of their CPU time to the hypervisor. The latencies include the generators' lag, whose p99 was 3 to 9 ms.

## The first set: one run of each

The new build is an unfinished state of the commit "Date transactions by a quorum counter", with the new scheduler. The latencies are p50 and p99 in ms.

| Build and load | Seconds | Failed | Checkout | Stock read | Cart view | Feed lag p99 | Audit |
|---|--:|--:|---|---|---|--:|---|
| Bare messages, 400,000 tx/s | 8 | | 25, 96 | | | | |
| 0.3.0, 400,000 | 30 | **6.2%** | 111, 1,196 | 258, 2,982 | 791, 2,998 | 2,490 | Passed |
| 0.3.0 on 16 of the machines, with 12 GB | 15 | 0.13% | 72, 549 | 94, 2,294 | 189, 2,523 | 811 | None |
| New, 400,000 | 30 | **0** | 47, 247 | 52, 259 | 106, 328 | 889 | Passed |
| New, 800,000 | 12 | **0** | 57, 350 | 72, 459 | 146, 492 | 934 | Passed |
| New, 1.2 million, 40 clients | 12 | 2.4% | 77, 1,974 | 116, 1,540 | 175, 958 | 2,753 | Passed |

The run on 16 machines sent 97.9% of its rate, and the last row lacks one of its 20 generators, so both are void.
The servers' own counters separate the changes:

| 400,000 tx/s, mean over all servers | Checkout: votes, replication | Write: replication | Read: wait, replication | Refusals a second | Elections a second | Socket writes of the median server |
|---|---|--:|---|--:|--:|--:|
| 0.3.0 | 66, 42 | 38 | 670, 18 | 13,840 | 47 | 18,084 |
| With the new hot reads, scheduler, client limit and control plane, but still with cuts | 77, 56 | 36 | 227, 24 | 41 | 3.6 | 14,914 |
| **And with the sequencer** | 34, 10 | 8.8 | 33, 6.4 | 0 | 0.6 | 15,191 |
| The same without forwarded outputs | 36, 9.3 | 9.0 | 36, 5.9 | 0 | 0.07 | 13,667 |
| The same with them, and 320 clients | 59, 17 | 14 | 76, 10 | 550 | 6.2 | 16,286 |

So the first changes ended the refusals, and the sequencer ended the waiting. The stages do not include a request's wait for its fetch before it starts.

**A mistake.** The generators were released before their last files had been copied, so the second and the last two rows have no figures from the clients, and no audit.
An earlier attempt with 320 clients failed because 10 s between two steps were too few for the feeds to be created again.

At 1.2 million, only the server of the hottest row refused many requests, at 61,000 commits a second. Its busiest thread used 0.67 of a core.
With 320 clients, nearly all refusals came from the machine that lost 2.1 of its 4 cores.
