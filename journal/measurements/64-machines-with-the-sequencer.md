# The sale on 64 machines, with the sequencer

Date: 2027-01-10. Area: CPU and network. Status: current.

The sale that failed 1.5 to 6% of its requests on 64 machines now fails 0 to 0.016%. A checkout still takes two to four times the limit.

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

## The second set: commit adf92c13

The runs are in the order of the table, and each build started an empty cluster. Every audit passed. The latencies are p50 and p99 in ms.

| Build and load, at 400,000 tx/s unless stated | Seconds | Failed | Checkout | Cart write | Stock read | Cart view | Feed lag p99 | Elections a second |
|---|--:|--:|---|---|---|---|--:|--:|
| Bare messages | 8 | | 18, 67 | | | | | |
| New | 60 | 0.016% | 61, 257 | 48, 209 | 66, 261 | 122, 344 | 864 | 0.12 |
| New, 320 clients (void: 99.76% sent) | 20 | 0.56% | 101, 1,020 | 71, 905 | 116, 987 | 181, 1,024 | 1,303 | 1.2 |
| 0.3.0 | 60 | 1.5% | 92, 745 | 36, 203 | 168, 2,671 | 369, 2,916 | 1,262 | 28 |
| New | 60 | 0 | 59, 171 | 47, 127 | 65, 216 | 111, 243 | 639 | 0 |
| New, 1 million, 40 clients (void: 99.84% sent) | 15 | 0.98% | 96, 1,303 | 65, 252 | 138, 885 | 220, 627 | 946 | 4.7 |
| Bare messages | 8 | | 14, 55 | | | | | |
| New, without forwarded outputs | 60 | 0.25% | 56, 243 | 44, 160 | 60, 251 | 114, 344 | 1,065 | 2.2 |
| New | 60 | 0 | 57, 220 | 46, 137 | 62, 274 | 108, 317 | 664 | 0 |
| New, with a server killed after 8 s; the commit gap was 304 ms | 30 | 0 | 57, 170 | 44, 116 | 61, 216 | 107, 237 | 631 | 2.2 |
| Bare messages | 8 | | 14, 38 | | | | | |

### Where the time goes, in the second run of the new build

**A checkout takes 4.2 times the limit, and its slowest 1% 3.1 times** (4.7 and 4.0 times for the slowest 1% of the other two runs). In the first set it took 1.9 and 2.6 times, because
that set's bare messages were slower and its checkouts faster. The builds differ too, and no run separates the two causes.

| Request | Typical, ms | Slowest 1%, ms | Mean time in the servers, ms |
|---|--:|--:|---|
| Bare messages, median of three | 14 | 55 | |
| Checkout | 59 | 171 | Admission 2.3, locks 0.1, **votes and the fetch 38**, replication 11 |
| Cart write | 47 | 127 | Admission 1.7, replication 10. Its fetch is in no stage |
| Stock read; cart view | 65; 111 | 216; 243 | Admission 1.8, waiting for intents and other partitions 31, replication 6.9 |

| Cores of one server, of 4 | Median | 90% | Highest |
|---|--:|--:|--:|
| Computing | 0.48 | 0.58 | 0.68 |
| Its system calls | 0.40 | 0.43 | 0.47 |
| The rest of the machine, mostly the network's tunnel | 1.37 | 1.48 | 1.58 |
| Taken by the hypervisor | 0.26 | 1.01 | 1.61 |
| Idle | 1.35 | 1.58 | 1.64 |
| A sync, ms | 0.8 | 1.8 | 2.7 |
| Its mean checkout; its mean write, ms | 46; 11 | 61; 17 | 79; 26 |

| Phase | Half of the machines, s | 90% | Last |
|---|--:|--:|--:|
| Ready, from the start of the processes | 4.1 | 5.1 | 5.2 |
| Loading 50 GB | 24 | 25 | 25 |
| Auditing | 3.0 | 4.3 | 4.4 |

The slowest server is the one that loses the most CPU time, 1.6 of its 4 cores. The machines still mostly wait, now for packets: the median server makes 16,000 socket writes a second,
and the tunnel takes three times the CPU time of the server's own code.

### What stands in the way

- **The fetch is the largest part of a cart write.** The median `sequencer_wait_seconds`, which is the age of a server's oldest fetch, was 25 to 29 ms, against 15 ms in the first set. That is nearly the whole
  difference between the sets. From the code, rounds are 12.8 ms apart here, and a fetch needs a second round unless all five members answer or their ticks tie. Each of these runs had a member that lost
  1.4 to 1.7 cores, but the run with the kill had none and still waited for 24 ms. Next: send the second round at once, time the fetch as a stage, choose fast members, and give them no primaries.
- **Forwarded outputs gain nothing** in this one comparison: a checkout took 56 ms without them, and 57 to 61 ms with them. They caused 29,000 duplicate `Commit`s a second. That run had 59 failovers
  and failed 0.25% beside a server that lost 2.3 cores, so repeat it before deleting them.
- **The clients refuse**, not the servers: no server refused a request in the run that failed 0.016%, or with 320 clients. In the first, the failures came in bursts beside one slow server.
  From the code, late pongs on one link make a whole client count as congested, which lowers all of its limits. With 320 clients, 99% of the failures came from one generator, whose own lag p99 was 255 ms.
- **The hottest row's server** refused 15,000 requests a second at 1 million tx/s. The first set carried 800,000 without a failure.
