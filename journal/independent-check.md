# The independent check

The simulator, the load generator and the history checker were written together with the system, so
they could share its wrong assumptions. `audit/` was written from the requirements and the documentation,
by a model that had written none of the code, and uses only the public clients.
[docs/guarantees.md](../docs/guarantees.md) describes it and has the final results.

Every write of its workload leaves a trace that names its request, and none is idempotent. So the final
rows say which requests were applied and how often, and every response and status answer is compared with
that. Half of the lists are ranges of rows whose appends write different sort keys, which puts the
validation of scans under `adya` too.

## Runs

"Local" is one shared 32-core machine. "Separate" is five servers on virtual machines (2 cores up to `de7513b`,
then 4) and the clients on a sixth. The recorded clients and the probes send about 1,000 to 2,000 transactions a
second. "Sale" is the rate of a flash sale beside them, which only the load generator's own audit checks.
Settings are the defaults unless stated.

| Commit | Where | Faults | Result |
|---|---|---|---|
| `26349ab` | Local, 2 runs | 19 kinds | No safety violation in 352,000 requests. Six gaps above 1 s, caused by the audit itself (below) |
| `26349ab` | Separate | Power loss of one and of all servers, full, one-way and single-link partitions, a split into two and three, a pause, clock steps | No safety violation in 57,000 requests. Single failures: at most 0.63 s. The 4-second split paused some commits for 6.6 s |
| `c3cede8` | Local, 5 runs: 3 to 7 servers, 8 to 4,096 partitions, one with memory durability | All that apply | No violation |
| `c3cede8` | Local | Forced recoveries, drains, damaged disks, graceful stops | **57 status answers changed** (below) |
| `1d5deb0` | Local, 2 runs | The same seed and faults for twice as long; kills of all servers during checkpoints | No violation |
| `7b7e95f` | Local, `scripts/audit` in a fresh clone | 24 kinds | No violation |
| `ee0fc7c` | Separate | 14 faults of one server or link, among them a disk at 10 operations a second and 20% packet loss | No safety violation in 109,000 requests. At most 0.86 s, except **1.41 s under packet loss** |
| `ee0fc7c` | Separate | Eight power cuts of all servers, during checkpoints, overload and migrations | No safety violation in 88,000 requests |
| `ee0fc7c` | Separate | Twelve partitions, eight of them of all traffic to one server from its peers | No safety violation in 66,000 requests. At most 0.88 s, except **two partial partitions** (below) |
| `ee0fc7c` | Separate, 16 partitions | Partitions of several servers, overlapping with power loss, a pause, an empty disk and overload | No safety violation in 44,000 requests |
| `de7513b` | Local, and separate twice | 24 kinds; ten faults of one server or link; six power cuts | No violation in 328,303 requests |
| `ff823a9` | Local, 4 runs, two with a sale of 100,000 | 33 kinds | No safety violation. At most 0.46 s in two runs at normal priority; up to 2.6 s in two at idle priority on the overloaded machine |
| `4bbb7c2` | Local, 6 runs, five at idle priority: 3 to 5 servers, 16 to 4,096 partitions | Mostly failed links; full memory and disks | No safety violation. One gap of 3.3 s, probably the audit's own (below). Up to 7.1 s in a run whose sale of 150,000 overloaded the servers |
| `258ba97` | Local, 4 runs, one worker per server, sale of 200,000 | Mostly failed links between servers | No safety violation. **1.09 and 1.47 s when a link returned** (below) |
| `366d54e` | Local, 3 runs, one with a sale of 100,000 | All 36 kinds | No violation in 252,117 requests. Single failures: at most 0.47 s |
| `366d54e` | Separate, sale of 50,000 | 15 faults of one server or its links | No violation in 86,801 requests. At most 0.54 s; 0.26 s under 20% packet loss |
| `366d54e` | Separate, 2 runs, sale of 40,000 | Ten power cuts of all servers, during checkpoints, overload, a partition, slow disks and the previous restart; four more with io_uring disabled | No violation in 68,699 requests |
| `366d54e` | Separate, 64 partitions, sale of 20,000 | Splits, one-way partitions, packet loss and a clock step, overlapping with power loss, a pause, empty and old disks and overload | No violation in 36,021 requests. Commits paused for up to 11 s while two copies were missing |
| `366d54e` | Separate, 2 runs, sale of 40,000 | One server delayed by 30 to 50 ms, or by up to 150 ms, while another loses power | No safety violation in 24,462 requests. At most 0.70 s, and **1.36 s** with the longer delay |

All runs on separate machines but the last two had migrations going on much of the time.

## What it found

**A status answer that was not final.** For a while after `recover`, a partition answers `expired` for an
id without an outcome, since the outcome may have been lost. That answer was not recorded. When a query
overtook its request, the request then committed, and the status changed from `expired` to `committed`. A
caller who saw `expired`, found no order and sent it again would have bought twice. The fix records
`expired` as a fourth outcome, in the one unused code of the run-length encoding. `recover.rs` tests it.

**A stall when a link returns.** At 40,000 transactions a second per worker, a link that
returns after 5 s makes about a thousand replicas catch up at once. The workers at both ends then answer no ping for
over 200 ms, and all their peers suspect them. In the worst quarter seconds of a profile, 65 to 90% of their time was
the kernel clearing new huge pages, much of it for growing buffers. The first touch of memory is unusually slow on
these virtual machines. [Partial partitions](partial-partitions.md#when-the-link-returns) describes the fix.

**Demotion is slow to start under jitter.** Jitter of up to 150 ms gave a `network_delay_seconds` of only 7.6 ms,
near the threshold, and the server was demoted after 22 s. With 30 to 50 ms of delay it took 5 s. A server with 80 ms of
jitter and a 60 Mbit/s cap was not demoted in 16 s, during which another server failed. [Slow peers](slow-peers.md) describes the fixes
for this, and for the gap of 1.36 s.

**Network faults that outlasted the second** at `ee0fc7c`. [Partial partitions](partial-partitions.md) describes the fixes.

| Fault | Gap | Cause |
|---|---|---|
| The client cannot reach one server, which its peers can | As long as the fault | The server stays primary, and servers do not forward client requests |
| One server is cut off from two of its four peers | As long as the fault, for 8 of 48 probes at most | Not traced. Commit messages are relayed only through replicas of the target partition, so there may be no path |
| One server loses 20% of the packets that it sends | Up to 1.41 s | Not traced. Probably TCP's retransmission timeouts |

**Following the manual**, with the demo from a fresh clone and about 40 valid and invalid commands, found
small things. An address without a port was reported as an unavailable server, with the exit code for "safe
to retry"; it is now an invalid argument. The manual did not say that a request that was invalid on the
server has used up its key, or that `recover` counts the system partition. A second pass, at `ff823a9`, found only
that it did not describe the error from repeating a complete restore.

**A gap that the audit probably caused.** The local network faults drop packets by a connection's mark, which was
set when conntrack saw a new connection. Once, isolating one server also silenced one connection between two others,
for 3.3 s. A connection that reuses the ports of one that timed out is not new to conntrack, and keeps the old mark.
A counter showed 163 SYNs on marked, existing entries in one run, retransmissions included. Marks are now set on every
SYN, and the gap has not recurred.

**A wrong guess.** The first runs showed all probes stalling for 0.5 to 1.1 s. The shared disk was the
suspect, but the stalls remained in `tmpfs` and without any fault, while the other clients of the same run
went on. The probes polled a `multiprocessing.Event`, whose lock the busy client processes held while they
waited for their interpreter lock. With a plain shared flag, the gap after a local kill is about 0.1 s or less.

## Can the audit fail?

`audit/test_audit.py` adds eight kinds of violation to a real record and expects each to be reported. The
server was also weakened, by temporary patches:

| Weakening | Faults | Reported |
|---|---|---|
| No `fsync` of the log | One power cut of all servers | 4,872 lost commits, and violations of eight other checks |
| Any acknowledgement releases all held outputs | Partitions, on separate machines | 9 lost commits, 31 stale reads, oversold stock; `adya` rejects the history |
| The same | Kills and pauses, locally | Only one false status answer |
| A status query does not record its abort | Kills and pauses | 337 false status answers |
| Escrow ignores pending intents | Kills and pauses | The servers abort on their own invariant, and the cluster never becomes healthy |

The third line is a limit of the local audit: a killed process still delivers what it has written to its
sockets, and keeps its page cache. P1 and P6 need separate machines or the simulator.

The first line was not repeated with direct writes. The virtual machines' power cut keeps every completed `O_DIRECT`
write, so it tests that a write completes before its acknowledgement, and the recovery, but would not notice a missing
flush of the disk's cache. That the ring's writes carry `RWF_DSYNC` was checked only by reading the code. No run
confirmed that leveling moved a partition.

## Were fault tests loosened?

The history of the integration tests and of the simulator's faults, up to `de7513b`, was searched for changed
or removed lines with a number, a limit or an assertion. Unit tests inside source files were not.

| Commit | Change | Judgement |
|---|---|---|
| `1fea802` | The overload scenario's goodput bound fell from half of the capacity to a third | **Loosened.** The system meets the old bound (50,150 commits against 45,000), so it is restored |
| `1fea802` | The same test's calibration changed from "everything commits at the capacity" to "nothing is refused at 4/5 of it, and something at 4/3" | Weaker on one side and new on the other. Accepted: it only shows that the overload is one |
| `45a2b53` | A probe that is shed may be repeated, if the seed has shrunk the congestion limit | As strict for default settings, and the repeats count toward the one second |
| `26349ab` | The final reads of a simulation start four at a time | As strict: every read must still succeed, and no fault is in effect |
| `26349ab` | An election test drops pre-votes, and also asserts the epoch of the refusal | Stricter: it forces the interleaving that it asserts |
| `1680a51` | A balancing test idles for 30 s instead of warming up | As strict: the assertions are the same |
| `f7767dc` | The heartbeat test delays one chosen link instead of all | As strict: it now picks the pair of servers that the test is about |
| `e6e88fb` | The test of the fix above prepares its id before the failure | Right, with the same assertions. The audit's version depended on a stale client generation |

The failover limit of one second and the tests' timeouts never changed.
