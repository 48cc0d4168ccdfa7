# Journal

The journal records why each design was chosen: the problem, the options with their numbers, and the wrong guesses. An entry describes the
code of its day, and its figures hold under its own conditions. [The manual](../docs/README.md) describes today's product.

| Directory | Holds |
|---|---|
| [decisions](decisions/README.md) | One entry for each design decision. Its first lines give its date, its status and a summary |
| [measurements](measurements/README.md) | Runs on one machine and on many, and independent checks |
| [bugs](bugs/README.md) | How each bug showed, its cause, the fix and its test. The open ones are the [known issues](../docs/known-issues.md) |

## Decisions to read first

| Entry | Decision, and what it gained |
|---|---|
| [commit-protocol](decisions/commit-protocol.md) | Two-phase commit in which the partition of the hottest row decides last, and so never locks it across a round trip |
| [direct-attempts](decisions/direct-attempts.md) | The client sends the `Prepare`s: the median on 64 machines fell from 41 to between 35 and 38 ms |
| [hot-rows](decisions/hot-rows.md) | Escrow and wait queues. The queues alone took the simulated checkout p99 on skewed rows from 1,015 to 13 ms |
| [interactive-scheduling](decisions/interactive-scheduling.md) | One scheduler grants a retry all of its rows or none. Queues per row had saturated at 2,700 checkouts a second |
| [recovery-from-backup-logs](decisions/recovery-from-backup-logs.md) | Intents and decisions are replicated state, so recovery is ordinary retransmission |
| [commit-timestamps](decisions/commit-timestamps.md) | One hybrid logical clock gives the serial order and the commit time |
| [dated-keys](decisions/dated-keys.md) | A key holds its cluster, time and scope, and the server decides by one floor. With absolute deadlines, that ended seven wrong answers |
| [replication](decisions/replication.md) | Where the implementation departs from textbook Raft |
| [shared-rounds](decisions/shared-rounds.md) | One batch per server and turn, and one acknowledgement that selects its parts |
| [migration](decisions/migration.md) | One stream from a backup instead of dirty rounds, so a copy ends at any write rate |
| [planner](decisions/planner.md) | Full reports, logged routes, and a move as one logged record |
| [cluster-version](decisions/cluster-version.md) | One commit activates a version, which then travels ahead of the data. A graceful stop paces its handovers |
| [copysets](decisions/copysets.md) | Twelve peers per server: of 64 servers, 20% of the pairs can stop a partition |
| [write-ahead-log](decisions/write-ahead-log.md) | Reused segments and direct I/O took a sync of 4 KiB from 296 to 134 us. How damage is told from a torn write |
| [continuous-backup](decisions/continuous-backup.md) | A cut at a commit timestamp replaces the markers, so a running backup restores any time |
| [production-sale](decisions/production-sale.md) | The main benchmark: a baseline of 50,000 tx/s against a roofline of 400,000 |
| [send-policy](decisions/send-policy.md) | One policy replaces eight mechanisms. Links that belong to servers took the median on 64 servers from 89 to 68 ms |
| [client-core](decisions/client-core.md) | One `Call` for five languages, which the simulator runs; JSON messages as the boundary of the bindings |
| [simulator](decisions/simulator.md), [history-checking](decisions/history-checking.md) | Seeded faults on the real code, and a checker for counters as well as lists |

## Designs that lost

| Design | Commit that has it | Removed by | Why |
|---|---|---|---|
| io_uring for sockets | f5dabc6 | 2a4b1b8 | The cost is the TCP stack |
| A client connection per worker | 8a571f7 | 6bfd6b0 | [Forwarding](decisions/socket-ownership.md) was kept |
| A write pacer | f7c17ef | 96829e2 | It saved packets, but never improved the tail |
| Reads confirmed by one backup | 0d5860c | the next commit | See [prefetching](decisions/prefetching.md) |
| Other orders and slices of a turn's stages | 2c7b9b45 | the next commit | See [long-turns](decisions/long-turns.md) |
| A phase per partition for the timers of rounds and decisions | 8bdaa8fc | 0ae15de2 | See [sustained-sale-latency](decisions/sustained-sale-latency.md) |
| Uncompressed images on a busy server | f813b379 | 6717904e | See [response-coalescing](decisions/response-coalescing.md) |
| The standby backup | the parent of its removal | 053cd4a | Beside the send policy it saved 2% of the writes and no latency |
| Variants of the disk policy | 53cf1e0 | 0f63d86 | They existed to be measured in one build |
| Variants of the sync's timing; of compression and admission | fb6c2c5; 8e2e22c | ce55c70; e3ae0a6 | The same |
| Five other schedules of the HTTP gateway | cea524b | 4dd79b0 | See [http-gateway](decisions/http-gateway.md) |
| A stand-in for one log per group | fb6ecd6 | 3dc7fda | It bounds the gain at 8 to 10% |
| Commit by votes | 0b2dc98 | 4bc7690 | Faster, but a safe version replaces R8 to R11 |
| A `Commit` that waits for a packet | 440cb0e | f16e03f | It saved no packets, and [raised the median](decisions/direct-attempts.md) |
| Smaller tree nodes | 78de51c | babe41b | Slower |
| Leveling from 1.1 times the median load | 1e93e20 | 4f29213 | No gain at saturation |
