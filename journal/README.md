# Journal

One entry per design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its day;
[docs/](../docs) describes the product. The figures here are those of each entry, under its conditions.

## Transactions

| Entry | Decision, and what it gained |
|---|---|
| [commit-protocol](commit-protocol.md) | Two-phase commit in which the partition of the hottest row decides last, and so never locks it across a round trip |
| [transaction-path](transaction-path.md) | One execution, typed records and one lock manager per worker: a checkout went from 72,700 to 50,800 instructions |
| [direct-attempts](direct-attempts.md) | The client sends the `Prepare`s: the median on 64 machines fell from 41 to between 35 and 38 ms |
| [commit-by-votes](commit-by-votes.md) | Three hops. The prototype has a 30 to 55% lower median, but no failure handling |
| [data-model](data-model.md) | Operations and rows are encoded once and read in place |
| [hot-rows](hot-rows.md) | Escrow and wait queues. The queues alone took the simulated checkout p99 on skewed rows from 1,015 to 13 ms |
| [interactive-scheduling](interactive-scheduling.md) | One scheduler grants a retry all of its rows or none. Queues per row had saturated at 2,700 checkouts a second |
| [contention-collapse](contention-collapse.md) | Why contended baskets collapsed after a short fault: status messages, not wounds |
| [recovery-from-backup-logs](recovery-from-backup-logs.md) | Intents and decisions are replicated state, so recovery is ordinary retransmission |
| [idempotency-keys](idempotency-keys.md) | `aborted` only where it is proved. A packed table took a key from 181 to 35 bytes per copy |
| [row-lifetimes](row-lifetimes.md) | A partition's clock survives failovers without a wall clock |

## Replication and placement

| Entry | Decision, and what it gained |
|---|---|
| [replication](replication.md) | Where the implementation departs from textbook Raft |
| [shared-rounds](shared-rounds.md) | One batch per server and turn, and one acknowledgement that selects its parts |
| [forwarded-outputs](forwarded-outputs.md) | Backups send votes and replies on a slow network: from between 35 and 38 to 31 ms on 64 machines |
| [group-log](group-log.md) | One log per group of partitions would gain at most a tenth, and was not built |
| [forced-recovery](forced-recovery.md) | `recover` and `restore` are elections, so no epoch is taken twice |
| [copy-comparison](copy-comparison.md) | Copies compare a digest of their records at one log index, without a pause |
| [migration](migration.md) | One stream from a backup instead of dirty rounds, so a copy ends at any write rate |
| [planner](planner.md) | Full reports, logged routes, and a move as one logged record |
| [copysets](copysets.md) | Twelve peers per server: of 64 servers, 20% of the pairs can stop a partition |
| [partial-partitions](partial-partitions.md) | Relays and proxies. A client's gap behind a failed link fell from 7.4 to 0.3 s |
| [slow-peers](slow-peers.md) | Pings measure slowness, and a slow server gives up its roles |

## Storage

| Entry | Decision, and what it gained |
|---|---|
| [row-store](row-store.md) | Extendible hashing, so that no resize takes time in proportion to a partition |
| [write-ahead-log](write-ahead-log.md) | Reused segments and direct I/O took a sync of 4 KiB from 296 to 134 us. How damage is told from a torn write |
| [disk-tail-latency](disk-tail-latency.md) | Workers submit their syncs through io_uring: checkout p99 from 21 to between 8 and 13 ms |
| [disk-bandwidth](disk-bandwidth.md) | What the log and its checkpoints write, and how that was reduced |
| [disk-path-cost](disk-path-cost.md) | Each disk mechanism alone. Compression saves a quarter of the bytes, and runs while a worker has CPU time to spare. An early sync raises the rate; the device limits a restart |
| [backup](backup.md) | A cut by markers, whose intents are settled outside the cluster |

## CPU and network

| Entry | Decision, and what it gained |
|---|---|
| [roofline](roofline.md) | The baseline, and the cost of each type of transaction |
| [prefetching](prefetching.md) | Cache misses of a batch overlap: about 230 ns each become 7 |
| [cache-misses](cache-misses.md) | The engine's own tables are prefetched too, for 4%. The roofline from what a transaction must do |
| [workers-and-connections](workers-and-connections.md), [socket-ownership](socket-ownership.md) | One client connection per server, with forwarding between workers |
| [flush-policy](flush-policy.md) | When a worker writes. A minimum turn of 250 us took a transaction from 41 to 26 us of CPU |
| [send-policy](send-policy.md) | One policy replaces eight mechanisms. Links that belong to servers took the median on 64 servers from 89 to 68 ms |
| [client-pacing](client-pacing.md) | The send policy in clients took the median on 64 servers from 44 to 31 ms. Request windows keep an overloaded network from collapsing |
| [shared-thread](shared-thread.md) | One thread for the workers of a lightly loaded server: 31 to 27 ms, and a third less CPU time |
| [cluster-runs](cluster-runs.md) | Every run behind the manual's figures for separate machines, and a void one on 950 |
| [io-uring](io-uring.md) | epoll for sockets: io_uring saved 2 to 5% with few connections |
| [standby-backup](standby-backup.md) | Rounds to one backup first; later removed |
| [scale](scale.md) | From 4 machines to 1,000, packets are the limit |

## Limits, interfaces and operation

| Entry | Decision, and what it gained |
|---|---|
| [overload](overload.md) | Admission limits the requests in flight, and queues the rest fairly |
| [limits](limits.md) | Bounds on growth, and on the work of one transaction |
| [readiness-and-signals](readiness-and-signals.md) | Ready means that the next server may be stopped |
| [client](client.md) | One state machine that probes instead of resending. A blocking Python request went from 140 to 79 us of CPU |
| [http-gateway](http-gateway.md) | Budgets for connections and memory, and one event loop per worker, which runs in that worker's thread under load: 18% more at saturation |
| [many-clients](many-clients.md) | What clients that do not pipeline cost; the reserve for outcomes; slow handshakes |
| [change-feed](change-feed.md), [table-scans](table-scans.md) | A queue of changes in the replicated state; scans whose cursor survives a failover |
| [untrusted-input](untrusted-input.md), [csv-types](csv-types.md) | Input is kept exactly, or refused by name |
| [width](width.md) | Every operation, timed through every interface |

## Testing and measuring

| Entry | Holds |
|---|---|
| [simulator](simulator.md), [history-checking](history-checking.md) | Seeded faults on the real code, and a checker for counters as well as lists |
| [independent-check](independent-check.md), [code-review](code-review.md) | What checks by models that wrote none of the code found |
| [flaky-tests](flaky-tests.md) | The causes of tests that failed on another machine |
| [load-generator](load-generator.md), [valkey-comparison](valkey-comparison.md) | An audit that merges across generators; how Valkey is driven |
| [figures](figures.md) | Every run behind the manual's figures for one machine |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The single-machine figures published with version 0.1.0 |
| [cluster-runs-0.1.0](cluster-runs-0.1.0.md), [audit-results-0.1.0](audit-results-0.1.0.md), [earlier-cluster-runs](earlier-cluster-runs.md) | Past runs |

## Designs that lost

| Design | Commit that has it | Removed by | Why |
|---|---|---|---|
| io_uring for sockets | f5dabc6 | 2a4b1b8 | The cost is the TCP stack |
| A client connection per worker | 8a571f7 | 6bfd6b0 | [Forwarding](socket-ownership.md) was kept |
| A write pacer | f7c17ef | 96829e2 | It saved packets, but never improved the tail |
| Reads confirmed by one backup | 0d5860c | the next commit | See [prefetching](prefetching.md) |
| The standby backup | the parent of its removal | 053cd4a | Beside the send policy it saved 2% of the writes and no latency |
| Variants of the disk policy | 53cf1e0 | 0f63d86 | They existed to be measured in one build |
| Variants of the sync's timing; of compression and admission | fb6c2c5; 8e2e22c | ce55c70; e3ae0a6 | The same |
| Five other schedules of the HTTP gateway | cea524b | 4dd79b0 | See [http-gateway](http-gateway.md) |
| A stand-in for one log per group | fb6ecd6 | 3dc7fda | It bounds the gain at 8 to 10% |
| Commit by votes | 0b2dc98 | 4bc7690 | Faster, but a safe version replaces R8 to R11 |
| A `Commit` that waits for a packet | 440cb0e | f16e03f | It saved no packets, and [raised the median](direct-attempts.md) |
| Smaller tree nodes | 78de51c | babe41b | Slower |
| Leveling from 1.1 times the median load | 1e93e20 | 4f29213 | No gain at saturation |
