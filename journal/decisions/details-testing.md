# Details of the simulator

What the simulator of version 0.2.0 covers, beyond [Testing](../../docs/testing.md). [The manual](manual.md) says why it is here.

## Random runs

| The seed draws | From |
|---|---|
| The cluster | 3 to 6 servers of 1 to 3 workers, 1 to 6 partitions, either durability, the speed of links, disks and workers. One seed in 49 has 96 or 320 partitions, and bursts that exceed the batch limits and the work budget of a turn |
| Shrunken budgets | log segments, windows, image chunks and checkpoint intervals of a few bytes or kilobytes |
| Fault points | the probability with which the core loses a commit message, repeats a `Prepare`, sheds a request or moves a partition to another worker |
| The workload | list appends, guarded counters, scans, conditional inserts and deletes, expiring rows; one-shot or interactive; with idempotency keys, duplicates, short timeouts and racing status queries. About half of the seeds add reads of several partitions at both levels |
| Clock skew | up to 2 s either way, for each worker |
| The faults | a subset of: kills, power cuts and graceful stops of one or all servers, pauses between and inside turns, empty, old, truncated, corrupt, full and stalled disks, full memory, one-way, two-way and partial partitions, delays, resets, lost and repeated messages, client crashes, migrations, drains, new servers and replaced ones |

Half of the faults wait for a rare branch, such as an election or an installed image, and strike just
after it. Only one server at a time loses acknowledged state, because beyond that a partition rightly
refuses work. If it blocks a restart election, the run uses `recover --trust-disks`. Some runs then fail one server of the recovered cluster, or some of its links to peers or to a
client, and assert that every partition commits again within one second. Every 50th seed runs
twice, and both runs must match.

A quarter of the runs then race a command with further faults, and interrupt and repeat it: `init`, `drain`, `backup` and
`restore`, either kind of `recover`, or the consumer of a feed. The simulator sends the commands' requests itself, and
shares their planning code. Half of the other runs with six servers in one zone move a partition to three new servers and back, and return two of those to their earlier disks.

## Scripted scenarios

| Module | Scenarios |
|---|---|
| `commit_recovery` | a primary dies after each message of a commit; 2,000 commits in flight; late and repeated messages |
| `direct_attempts` | attempts whose `Prepare`s the client sends |
| `outcomes` | lost replies, status queries that overtake their request, resends and refusals |
| `failover` | stale primaries, lagging followers, one-way loss, a silent seed, a lost planner, a lost home |
| `partial_partitions` | a server cut off from any subset of its peers; a client cut off from a server, and a failing proxy |
| `catch_up` | the backlog of a healed link: its pace, also under new primaries, its larger budget for a quorum, and its end under heavy writes; the memory of a returning server |
| `elections` | votes of learners, tombstones and restarted servers during membership changes |
| `restarts` | damaged disks; old disks of former members; power cuts under load, in a checkpoint and in a membership change |
| `checkpoints` | the size of the log under load; a replay after a checkpoint cycle that began during a fetch; slow and damaged images; power cuts and fetches on full file systems |
| `log_space` | the log's disk space and backlog under overload; its memory beside dead and slow servers and stalled streams |
| `backups` | the cuts of a continuous backup, and its resumption after failovers, moves and recoveries; failovers and power cuts at each step of a restore; each clause of R19 |
| `deletions`, `versions` | rows that are deleted and inserted again during a copy or a transaction; versions that are read after a write |
| `exhaustion`, `large_transactions` | overload, full memory on primaries and followers, full and stalled disks, the bound on a transaction's work |
| `migration`, `placement`, `balancing` | crashes and failed links at each step of a move, slow links, repair, drain, hot spots |
| `cutover` | the length of a handover in round trips; lost notices; a successor with a shorter log |
| `calls` | the public client's resends, attempts, scans and feeds under faults, through `Simulation::start_client_call` |
| `forwarding` | each condition under which a backup must not send an output; slow forwarders and failed links |
| `shared_rounds`, `slow_copies`, `slow_member` | acknowledgements of unsynced, queued, rejected and lost appends; commits without one member |
| `comparison` | finding and rebuilding a diverged copy. Every other run fails if the servers report one |
| `packet_cost` | the send policy and shared connections, on a network in which packets cost time |
| `fairness`, `heartbeats`, `slow_network` | quiet clients and lagging followers under overload, failure detection, slow servers |
| `holds` | `first_of`, `on_expire`, placeholders and labelled failures beside pending intents, moves and restores. About a fifth of the random seeds end with a hold history under faults |
| `hot_rows`, `slow_clients`, `clocks` | contention, sell-outs, frozen clients, expiry and retention |
| `reads` | the latency of transfers beside reads of their rows; strict reads while timestamps invert real time; closed timestamps through failovers and power cuts; snapshots beside additions, deletions and expiry |
| `metadata_requests` | the pacing of requests for the status, the routing table and tokens |
| `stability` | collapse under load |
| `upgrades` | rolling upgrades and rollbacks; crashes, rollbacks and old disks around `upgrade finalize`. They upgrade to a test version, which adds a frame to each write to a peer or the log. A debug server supports it with `--test-release next` |
| `transcripts` | every message of a read, a write, a checkout and a failover. `UPDATE_EXPECT=1` rewrites the expected files |
