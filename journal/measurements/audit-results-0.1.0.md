# Audit results of version 0.1.0

Date: 2027-01-08. Area: testing and measuring. Status: current.

Past runs.

"Audit" is the [black-box audit](../../docs/audit.md). Its counts add up 24 runs of 2,451,624 requests: twelve
runs at commit `e143264`, and twelve at `02e076e`, whose servers differ in one threshold of the balancer. Half ran on a
single machine, with every kind of fault. The others ran on separate virtual machines of 3 or 4 cores, with power loss and
network faults. All but one had five servers, and all ran beside a flash sale of 15,000 to 200,000 transactions a second.
It found no safety violation, and **commits paused for over a second with a slow server**. The `bench` figures are from
`02e076e`, on 12 cores of a shared machine. `sim` names modules of
`tests/simulator/tests/scenarios`, and `cluster` of `crates/stampede/tests/cluster`.
[The journal](independent-check.md) lists every run and what the earlier ones found.

| Promise | Tests | Result |
|---|---|---|
| P1: no acknowledged commit is lost | Audit; `sim` `failover`, `restarts`; `cluster` `replication`, `disks` | All 1,066,555 acknowledged writes exist exactly once, and so do the 39 million orders of the flash sales |
| P2: strict serializability | Audit, with the outside checker `adya`; the audit of every simulation | `adya` accepts 1,483,485 list transactions |
| P2: reads are fresh and committed, and scans have no phantoms | Audit; `sim` `failover`, `deletions` | Holds for 1,624,133 list reads, of which 811,362 are scans, and 182,136 counter reads |
| P3: all or nothing | Audit; `sim` `commit_recovery` | Holds for 1,824,811 writing requests. No row stayed in doubt |
| P3: a status answer is true and final | Audit, from other processes; `sim` `outcomes`; `cluster` `recover` | Holds for 1,839,206 answers. All 195,340 unknown outcomes were settled |
| P4: a retryable request never commits | Audit; `sim` `outcomes` | Holds for 197,599 requests |
| P4: commits resume within a second of a server's failure | Audit; `sim` `failover`, and random seeds | The longest gap was 0.56 s after a crash, a pause or the loss of all links |
| P4: the same for a server that loses some of its peers | Audit; `sim` `partial_partitions`, `catch_up` | 0.74 s. At 200,000 transactions a second on five one-worker servers, 0.73 s in 70 cuts, their end included |
| P4: the same for a client that loses one server | Audit; `sim` `partial_partitions` | 0.50 s |
| P4: the same for a server that becomes slow | Audit on separate machines; `sim` `slow_network` | When 150 ms of jitter began, at most 0.57 s in five cases, and **1.14 s** in the sixth. When another server then failed, **14 of 21 pauses exceeded the second**: see the [limits](../../docs/guarantees.md#limits) |
| P5: one copy refuses work | Audit; `sim` `restarts`; `cluster` `disks`, `client` | All 8 pairs of a read and a write were refused, also when the two servers ran with empty disks |
| P6: a power cut loses nothing | Audit on separate machines; `sim` `restarts` | 30 cuts of all servers lost no commit. They came during migrations, checkpoints, repairs, splits and catch-up, and nine with a lost disk. With a restart after about 2 s, commits paused for 3.0 to 6.2 s. These cuts drop the page cache, but not a disk's own write cache |
| F1: hot rows | `bench hot-rows --rate 25000`; `sim` `hot_rows` | 5,000 checkouts and 10,000 reads a second on 50 rows: no failure, no retry, and the slowest checkout took 14 ms |
| F2: migration under writes | `bench migration --rate 30000 --moves 3`; `sim` `migration` | All moves finished, and the longest gap between commits was 13.3 ms |
| F3: recovery | `bench failover`, also `--during-migration`; `sim` `commit_recovery` | 2,319 commits in flight settled in 0.19 s, and 2,151 during a migration in 0.25 s. Two other runs, which missed the 2,000 or the migration, took 0.19 and 0.23 s |
| At most one commit under an idempotency key | Audit; `cluster` `client` | 71,248 resent requests repeated their outcome, and 10,261 with other operations were refused |
| No oversell, and no false "sold out" | Audit; `sim` `hot_rows` | Holds for 431,000 stock rows and 145,240 "sold out" answers |
| A backup holds whole transactions, what they read, and every earlier commit | Audit; `sim` `backups`; `cluster` `backup` | Holds for 10 restored backups that were taken under load and faults |
| An interrupted restore continues | Audit; `cluster` `backup` | Holds for those 10, whose restores were killed repeatedly |
| Clock steps change no answer and expire nothing | Audit on separate machines; `sim` `clocks` | Holds for steps of 8 hours in both directions. The audit last tested this at `366d54e` |
| A slow server is demoted | Audit on separate machines; `sim` `slow_network` | 3 s after 150 ms of jitter began, in all three runs. In the simulator within 5 s, even without traffic |
| `recover --trust-disks` loses nothing | Audit with `--faults trust-disks`; `cluster` `recover` | Holds for 8 forced recoveries under load |
| A rolling restart fails no request | `sim` `failover`; `cluster` `replication` | Passes |
| Overload, full memory and full disks cause refusals, not failures | Audit; `sim` `exhaustion`, `fairness`; `cluster` `resources` | Holds. With a backup at either limit, its partition refused an insert and accepted a delete. A server at its memory limit received no copy in 9 repairs. Under overload, commits paused for up to 2.6 s |
| TLS and tokens keep others out, and bad input stops no server | `cluster` `security`, `http`, `bad_input` | Passes |

## Limits as measured

A slow server counts as a failure: if another one fails, each round of their shared partitions waits for it. On separate machines, with up to 150 ms of jitter at a [demoted](../../docs/placement.md#slow-servers) server, the failure of another paused commits for 0.88 to 1.25 s, and for over a second in 9 of 15 cases. Beside a newly slow server it was 0.98 to 1.38 s. In the simulator, the case with a demoted server paused commits for 0.78 s at the median, and for over a second in 1 of 100 runs (1.27 s). While the slow server still has primaries, as in a cluster of three or four, the median is 1.1 s and the longest pause 1.6 s.

Packet loss has no bound. With 20% loss at one server the longest gap was 0.53 s. That needs Linux 6.15 or later, where sockets can retransmit after 20 ms; with the default of 200 ms it was 1.5 s.

## Random seeds

At commit `e143264`, one million seeds passed (`6000000 --count 1000000`, about half an hour on 20 cores). They held 337
million commits, and the longest pause after a single failure was 768 ms. Another 100,000 passed at `02e076e`.
