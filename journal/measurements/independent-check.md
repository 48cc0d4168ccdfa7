# The independent check

Date: 2027-01-06. Area: testing and measuring. Status: current.

What checks by models that wrote none of the code found.

The simulator, the load generator and the history checker were written together with the system, so
they could share its wrong assumptions. `tests/audit/` was written from the promises in the documentation,
by a model that had written none of the code, and uses only the public clients.
[docs/audit.md](../../docs/audit.md) describes it, and [another entry](audit-results-0.1.0.md) has its results for 0.1.0.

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
| `a744375` | Local, 4 runs, one with `--slow-network` | The new overlaps with checkpoints, fetches, repairs and catch-up; failed links at 200,000 | No violation in 430,542 requests. Single failures: at most 0.62 s |
| `e143264` twice, `02e076e` | Local, one worker per server, sale of 200,000 | 70 cuts of one server from some peers | No violation in 534,366 requests. At most 0.56, 0.73 and 0.53 s |
| `e143264`, `02e076e` | Local, sale of 30,000 | All 41 default kinds | No violation in 482,700 requests. Single failures: at most 0.37 s |
| `e143264`, `02e076e` | Local, `--slow-network`, sale of 30,000 | 17 and 12 kinds | No violation in 91,615 requests. At most 0.74 s, apart from the split and the cuts of all servers |
| `e143264` | Local, 4 servers, 16 partitions, sale of 30,000 | Mostly faults during migrations | No violation in 207,151 requests. Single failures: at most 0.33 s |
| `e143264`, `02e076e` three times | Local, 256 partitions, sale of 50,000 | Kills during checkpoints, fetches and repairs; old and damaged disks; forced recoveries | No violation in 422,977 requests. **The sale's own audit failed** in the two runs with forced recoveries (below) |
| `e143264` | Separate, 3 runs | 11 faults of one server or its links | No violation in 216,024 requests. At most 0.62 s; 0.53 s under 20% packet loss. One run had overload, with gaps of up to 2.6 s, which hides some of the faults' gaps |
| `e143264` | Separate, 3 runs | Seven power cuts of all servers: during a split, a repair, catch-up, a fetch and a slow disk, and two with a lost disk | No violation in 194,952 requests |
| `02e076e` | Separate, 3 runs | Six faults of one server or its links, and three power cuts of all | No violation in 174,884 requests. Single failures: at most 0.57 s |
| `02e076e` | Separate, 3 runs | 150 ms of jitter at one server, while another loses power or its links | No safety violation in 126,955 requests. **15 gaps above 1 s**, up to 1.38 s (below) |
| Before `b1090ce` | Local, 2 runs | 31 kinds; five kinds of network faults | No safety violation in 279,090 calls. **One repeated `restore` failed** (below), and that run's backups were not checked |
| `8736e2e` | Local, 3 runs: one of 420 s with a sale of 15,000, one with memory durability | All 41 default kinds, and forced recoveries | No violation in 596,573 calls. Single failures: at most 0.38 s |

Runs on separate machines had migrations going on much of the time, except four with a slow server. From `e143264` on,
each set of three had a sale of 40,000 on two workers per server, one of 20,000 on one worker, and one of 15,000 on 64
partitions. In the last two every server delayed its packets by 1 to 6 ms. The metrics showed the standby backup in use in all three.

## What it found

**A repeated `restore` failed with "the partition is not empty".** By the code, the image of the killed command was installed between
the new command's inspection of that partition and its request to close it. The error path could also reopen a half-restored cluster.
`b1090ce` inspects again instead. The failure did not recur in 110 interrupted restores without that fix, so the 16 that passed
with it prove little: the fix rests on reading the code.

**The simulator is optimistic about a failure beside a slow server.** It predicts a median of 0.78 s with a demoted
server, and over a second in 1 of 100 runs. Between machines at `02e076e`, with 150 ms of jitter, the longest gaps were, in ms:

| Run | Jitter begins | Five failures, server 1 slow and demoted | Two failures, 3 and 22 s after server 3 became slow instead |
|---|---|---|---|
| Two workers | 565, **1,137** | 956, 974, 985, **1,124**, **1,063** | **1,131**, **1,379** |
| One worker | 487, 541 | 881, **1,189**, **1,251**, 994, **1,117** | **1,372**, **1,095** |
| 64 partitions, migrations | 568, 535 | **1,169**, **1,252**, 915, **1,195**, **1,171** | 978, **1,139** |

Server 1 was demoted after 3 s. It was still demoted when server 3 became slow, and only one of five servers may be, so
server 3 was demoted in one run only, after 13 s. The difference from the simulator was not traced. One candidate is that this
jitter keeps a connection's packets in order, so under load it acts as a delay near its maximum. This is not fixed.

**A sale cannot be audited across a forced recovery.** After three `recover --trust-disks`, the load generator reported 2,351
transactions without a definite outcome. It counts `expired` as one, which is the documented answer for an id that a recovered
partition has not seen. The count and the hash of the stored orders equalled those of the acknowledged ones. The sale had ended while a
server was at its memory limit, so refused status queries were the other suspect. Three control runs separated the two: forced
recoveries alone left 319 unsettled, and the memory limit alone and the same seed without recoveries left none. The check is unchanged.

**The gap of 1.8 s after a cut link did not recur.** It was seen once, on a machine too busy to keep 200,000 transactions
a second. In 85 cuts at that rate, on 12 cores beside other work, the longest was 0.73 s. Its cause remains unknown.

**Loopback never looks slow,** so no local run reached the standby backup, the delayed acknowledgements or the spaced syncs. The
kernel here has no netem. `--slow-network` limits the rate with `tbf` and keeps datagrams in its queue instead.

**A status answer that was not final.** For a while after `recover`, a partition answers `expired` for an
id without an outcome, since the outcome may have been lost. That answer was not recorded. When a query
overtook its request, the request then committed, and the status changed from `expired` to `committed`. A
caller who saw `expired`, found no order and sent it again would have bought twice. The fix records
`expired` as a fourth outcome, in the one unused code of the run-length encoding. `recover.rs` tests it.

**A stall when a link returns.** At 40,000 transactions a second per worker, a link that
returns after 5 s makes about a thousand replicas catch up at once. The workers at both ends then answer no ping for
over 200 ms, and all their peers suspect them. In the worst quarter seconds of a profile, 65 to 90% of their time was
the kernel clearing new huge pages, much of it for growing buffers. The first touch of memory is unusually slow on
these virtual machines. [Partial partitions](../decisions/partial-partitions.md#when-the-link-returns) describes the fix.

**Demotion is slow to start under jitter.** Jitter of up to 150 ms gave a `network_delay_seconds` of only 7.6 ms,
near the threshold, and the server was demoted after 22 s. With 30 to 50 ms of delay it took 5 s. A server with 80 ms of
jitter and a 60 Mbit/s cap was not demoted in 16 s, during which another server failed. [Slow peers](../decisions/slow-peers.md) describes the fixes
for this, and for the gap of 1.36 s.

**Network faults that outlasted the second** at `ee0fc7c`. [Partial partitions](../decisions/partial-partitions.md) describes the fixes.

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

`tests/audit/test_audit.py` adds eight kinds of violation to a real record and expects each to be reported. The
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

## The check after direct attempts

Since 0.1.0, clients send the first `Prepare`s, backups forward outputs, and reads pass equal additions. Another model, which
had written none of the system, compared the audit with the promises of the manual. It had these gaps:

| Gap | Now |
|---|---|
| A counter read was compared only with bounds of its own, so two reads could contradict each other | An exhaustive search for a strict serial order of each group of hot rows |
| No client ever failed | Clients die or freeze when only some servers have their request. A signal rarely falls between two sends, so the client first redirects some of its sockets into buffers |
| Damage hit the first MiB of a random file, which could be a spare segment | It hits recent segments at any offset, and both copies of the metadata |
| A feed could omit an intermediate change of a row, and deletions were unchecked | Each decrement, deletion, transaction id and repeat is compared |
| The probes wrote to at most 96 of 4,096 partitions | Sixteen more write to random rows |
| Only `restore` was interrupted, no server changed its id, and nothing was upgraded | The faults `commands`, `replace` and `replace-drained`, and `--old-binary` |

### Runs

"Local" had a load average of 20 to 95 on 32 cores. "Separate" is five or six servers of four workers, on virtual machines with a
round trip of about 3 ms, and default settings. Each set of machines ran two clusters, one beside a sale of 30,000 transactions a second.
Requests include baskets, but not the sale. The servers of `12485d8` and `9f2e36a` differ in one refactoring, and their clients in the pacing.

| Commit | Where | Requests | Faults | Result |
|---|---|--:|---|---|
| `61d63db` to `0646e8d` | Local, 8 runs | 832,000 | 142, of every kind | **Status answers changed after an `import`.** Three gaps of 1.05 to 1.48 s |
| `0646e8d` | Separate, 4 clusters | 640,000 | Power cuts of one server, six of all, pauses, full and one-way partitions, a split, two destroyed and replaced machines, jitter, and 133 rounds of migrations or commands | No violation. At most 0.74 s, apart from the split and the cuts of all servers |
| `12485d8` | Separate, 2 clusters | 121,000 | A power cut of one server, three of all, a pause, three partitions, a destroyed and replaced machine, and 54 rounds of migrations | No violation. Single failures: at most 0.67 s. Cuts of all servers: 1.9 to 3.2 s, of which about one was the outage |
| `12485d8` | Local, 6 runs | 1,058,000 | 125, of every kind, with 23 damaged files and two upgrades | No wrong answer. **Killed backups leaked their files** |
| `9f2e36a` | Local, 3 runs | 882,000 | 66, of every kind but the forced recovery and the upgrade | No violation. Single failures: at most 0.77 s |

In two of the upgrades the clients were the Python package and the audit of 0.1.0. They noticed only that HTTP now answers
`already_committed`, as the changelog says. Two runs began on twelve servers that had been idle for over ten minutes, and had closed most of their peer connections.

The metrics of the runs at `12485d8` show that they reached the new code: 1,897 timeouts of a missing `Execute`, 168,081 relayed `Prepare`s,
and a shared thread in 4,881 of 10,759 samples. On one idle 8-core machine, one run each at that commit gave:

| Promise | Command | Result |
|---|---|---|
| F1 | `bench hot-rows --rate 25000` | 5,014 checkouts a second, no retry, and at most 13 ms |
| F2 | `bench migration --rate 30000 --moves 3` | The longest commit gap was 9.9 ms |
| F3 | `bench failover`; with `--during-migration`; with `--fault pause` | 2,127 to 2,406 commits in flight settled in 0.27, 0.15 and 0.36 s |

### Findings

| Finding | Outcome |
|---|---|
| Any `import` of JSON Lines, even one row of another table, turned every earlier `aborted` key into `expired`: 1,768 of 21,026 answers in one run | Narrowed in `0abf5e8` and `95de5ef`. An import of more rows than the cluster had still does so, which is a documented limit of P3 |
| Each `backup` that got `SIGKILL` left its temporary file for good: 2.3 GB in one run | The next backup removes them, except empty ones |
| `receipt overdue` is not rare on separate machines: 2.0 million in 130 s at 30,000 transactions a second. Each is an output that the primary sends although it had asked a backup to | No wrong answer. Its cause and cost were not measured |
| Local gaps of 1.47 s at a replacement, 1.48 s under packet loss, and 1.05 s while a backup and an export shared the 800 Mbit/s of `--slow-network` | Not reproduced, so probably the busy machine. Eight replacements on an idle one took at most 0.30 s |

Three of the new checks were corrected. One gave a backup 24 attempts, and failed once during a restart of all servers. It kept no error
messages, but later runs showed up to eight immediate refusals there, and always a success. It now allows 90 s. Another expected three replicas from
`migrate --json`, which lists only those that have caught up. The third expected `already_committed` from servers of 0.1.0.

### Can the new checks fail?

Servers were built with patches from `tests/mutations/`, and audited for 30 s under kills and `--slow-network`.

| Mutation | Detected |
|---|---|
| `passive-read-ignores-earlier-intents` | In 11 of 38 groups of baskets, and by no other check |
| `execute-without-timeout` | The rows of a failed client stayed locked |
| `direct-vote-without-timeout` | Gaps of 4.9 s |
| `direct-attempt-ignores-outcome` | 4 partial transactions and 38 false status answers |
| `passive-read-among-different-additions`, `passive-read-ignores-local-additions` | **No**, nor in 60 s of pauses with more varied quantities |
| `attempt-open-after-timeout` | **No** |

So the conditions of R20 for unequal additions, and that part of R16, rest on the simulator's scripted tests.

### Promises that the audit does not check

[Testing](../../docs/testing.md#tests-of-each-promise) names those that it does. These runs left out:

| Page | Promises |
|---|---|
| Guarantees | A flush of the disk's own cache; clock steps; demotion of a slow server, and a failure beside one; that a rolling restart fails no request; more than twelve servers, or more than 30,000 transactions a second under faults |
| Operations | TLS, tokens and their rotation; the exact meaning of the probes; the repair of a diverged copy; a full or stalled file system; refusal of a duplicate id |
| Storage | `--accept-data-loss`; an interrupted `recover`; memory durability; versions, outcomes and feeds after a restore; backups of 0.1.0; the bounds on disk space |
| Placement | An interrupted `init`; zones; balancing and pins; a replacement at another address |
| Transactions | Retention of outcomes for an hour and of keys for a day; scopes and labels; the precision of expiry; the size limits |
| Getting data out | A feed's retention, `lost_count`, segments and expiries; feeds and table scans through HTTP and Python |
| Clients, command line, resource limits | `cluster_changed`; CSV import; every budget |
| Performance, scaling | All figures |
