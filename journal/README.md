# Journal

One entry per design decision, with the problem, the options with their numbers, and the wrong guesses, and one per [bug](#bugs). An entry describes the code of its day;
[docs/](../docs) describes the product. The figures here are those of each entry, under its conditions.

## Transactions

| Entry | Decision, and what it gained |
|---|---|
| [commit-protocol](decisions/commit-protocol.md) | Two-phase commit in which the partition of the hottest row decides last, and so never locks it across a round trip |
| [transaction-path](decisions/transaction-path.md) | One execution, typed records and one lock manager per worker: a checkout went from 72,700 to 50,800 instructions |
| [direct-attempts](decisions/direct-attempts.md) | The client sends the `Prepare`s: the median on 64 machines fell from 41 to between 35 and 38 ms |
| [commit-by-votes](decisions/commit-by-votes.md) | Three hops. The prototype has a 30 to 55% lower median, but no failure handling |
| [cost-of-a-checkout](decisions/cost-of-a-checkout.md) | Cheaper keys and conditions saved 16% of a checkout. One sync, later commits and another home did not pay |
| [holds](decisions/holds.md) | `first_of`, placeholders, `on_expire` and ordered failures: a hold of 20 items is one request, at 3.1 times the instructions of a plain checkout |
| [cost-of-a-hold](decisions/cost-of-a-hold.md) | A commit reuses the writes of its vote: 14% fewer instructions and 8% less time. A hold still costs about 2.6 plain checkouts |
| [data-model](decisions/data-model.md) | Operations and rows are encoded once and read in place |
| [templates-and-folding](decisions/templates-and-folding.md) | Prepared templates would save under 3% of the state machines' time, and folded additions under 4%. Cheaper feeds gave one hot row 8% more checkouts |
| [hot-rows](decisions/hot-rows.md) | Escrow and wait queues. The queues alone took the simulated checkout p99 on skewed rows from 1,015 to 13 ms |
| [interactive-scheduling](decisions/interactive-scheduling.md) | One scheduler grants a retry all of its rows or none. Queues per row had saturated at 2,700 checkouts a second |
| [reservation-deadlocks](decisions/reservation-deadlocks.md) | A holder's requests precede its reservation. A mixed load took 2.6 times as many steps, and no reservation expired |
| [timestamp-model](decisions/timestamp-model.md) | A model of cuts and snapshots, and a checker for each read level. What each clause is needed for |
| [contention-collapse](decisions/contention-collapse.md) | Why contended baskets collapsed after a short fault: status messages, not wounds |
| [recovery-from-backup-logs](decisions/recovery-from-backup-logs.md) | Intents and decisions are replicated state, so recovery is ordinary retransmission |
| [idempotency-keys](decisions/idempotency-keys.md) | `aborted` only where it is proved. A packed table took a key from 181 to 35 bytes per copy |
| [commit-timestamps](decisions/commit-timestamps.md) | One hybrid logical clock gives the serial order and the commit time |
| [late-reads](decisions/late-reads.md) | Reads that were merely slow took locks, which jammed the hot rows of large clusters |
| [strict-reads-at-cuts](decisions/strict-reads-at-cuts.md) | Strict reads of contended rows share one closed timestamp per period, and take no locks |
| [stale-reads](decisions/stale-reads.md) | A backup answers a read of one partition, and keeps a history only of the busy rows that are read |
| [dated-keys](decisions/dated-keys.md) | A key holds its cluster, time and scope, and the server decides by one floor. With absolute deadlines, that ended seven wrong answers |
| [keys-of-an-earlier-cluster](decisions/keys-of-an-earlier-cluster.md) | A restored cluster says `aborted` for a chosen key only once its source is retired, and a feed receipt names its log |
| [row-lifetimes](decisions/row-lifetimes.md) | A partition's clock survives failovers without a wall clock |

## Replication and placement

| Entry | Decision, and what it gained |
|---|---|
| [replication](decisions/replication.md) | Where the implementation departs from textbook Raft |
| [shared-rounds](decisions/shared-rounds.md) | One batch per server and turn, and one acknowledgement that selects its parts |
| [forwarded-outputs](decisions/forwarded-outputs.md) | Backups send votes and replies on a slow network: from between 35 and 38 to 31 ms on 64 machines |
| [group-log](decisions/group-log.md) | One log per group of partitions would gain at most a tenth, and was not built |
| [forced-recovery](decisions/forced-recovery.md) | `recover` and `restore` are elections, so no epoch is taken twice |
| [copy-comparison](decisions/copy-comparison.md) | Copies compare a digest of their records at one log index, without a pause |
| [migration](decisions/migration.md) | One stream from a backup instead of dirty rounds, so a copy ends at any write rate |
| [moves-copy-the-replaced-member](decisions/moves-copy-the-replaced-member.md) | A move duplicates no copy, so it needs no comparison |
| [first-second-of-a-sale](decisions/first-second-of-a-sale.md) | Detection in samples of 10 ms, and handovers before copies |
| [moves-on-stale-reports](decisions/moves-on-stale-reports.md) | Only servers with a new report receive load, and what is left of the tail of a sale |
| [planner](decisions/planner.md) | Full reports, logged routes, and a move as one logged record |
| [cluster-version](decisions/cluster-version.md) | One commit activates a version, which then travels ahead of the data. A graceful stop paces its handovers |
| [copysets](decisions/copysets.md) | Twelve peers per server: of 64 servers, 20% of the pairs can stop a partition |
| [partial-partitions](decisions/partial-partitions.md) | Relays and proxies. A client's gap behind a failed link fell from 7.4 to 0.3 s |
| [liveness](decisions/liveness.md) | Heartbeats have their own thread, and a slow server still counts for a quorum |
| [slow-peers](decisions/slow-peers.md) | Pings measure slowness, and a slow server gives up its roles |

## Storage

| Entry | Decision, and what it gained |
|---|---|
| [row-store](decisions/row-store.md) | Extendible hashing, so that no resize takes time in proportion to a partition |
| [write-ahead-log](decisions/write-ahead-log.md) | Reused segments and direct I/O took a sync of 4 KiB from 296 to 134 us. How damage is told from a torn write |
| [disk-tail-latency](decisions/disk-tail-latency.md) | Workers submit their syncs through io_uring: checkout p99 from 21 to between 8 and 13 ms |
| [disk-bandwidth](decisions/disk-bandwidth.md) | What the log and its checkpoints write, and how that was reduced |
| [disk-path-cost](decisions/disk-path-cost.md) | Each disk mechanism alone. Compression saves a quarter of the bytes, and runs while a worker has CPU time to spare. An early sync raises the rate; the device limits a restart |
| [images-outside-the-log](decisions/images-outside-the-log.md) | One log record switches a partition to an image in free extents. Peak disk fell from 8.1 to 2.2 times the data |
| [backup](decisions/backup.md) | A cut by markers, whose intents are settled outside the cluster |
| [continuous-backup](decisions/continuous-backup.md) | A cut at a commit timestamp replaces the markers, so a running backup restores any time |
| [standby](decisions/standby.md) | A standby stages the log in its own partitions, so its promotion needs nothing else |

## CPU and network

| Entry | Decision, and what it gained |
|---|---|
| [production-sale](decisions/production-sale.md) | The main benchmark: a baseline of 50,000 tx/s against a roofline of 400,000 |
| [profile-guided-builds](decisions/profile-guided-builds.md) | A committed profile saves 8 to 12% of the CPU time of every release build |
| [roofline](decisions/roofline.md) | The baseline, and the cost of each type of transaction |
| [where-the-time-goes](decisions/where-the-time-goes.md) | `production-sale` on 64 machines: a checkout takes 10 to 14 times its limit, nearly all of it waiting |
| [prefetching](decisions/prefetching.md) | Cache misses of a batch overlap: about 230 ns each become 7 |
| [cache-misses](decisions/cache-misses.md) | The engine's own tables are prefetched too, for 4%. The roofline from what a transaction must do |
| [write-path](decisions/write-path.md) | Why saturated `flash-sale` fell, 3% regained, and five attempts without a gain |
| [expiry-cost](decisions/expiry-cost.md) | Runs of packed keys halve the instructions of a write that expires. Batched removals save 42% of a renewal |
| [workers-and-connections](decisions/workers-and-connections.md), [socket-ownership](decisions/socket-ownership.md) | One client connection per server, with forwarding between workers |
| [flush-policy](decisions/flush-policy.md) | When a worker writes. A minimum turn of 250 us took a transaction from 41 to 26 us of CPU |
| [send-policy](decisions/send-policy.md) | One policy replaces eight mechanisms. Links that belong to servers took the median on 64 servers from 89 to 68 ms |
| [client-pacing](decisions/client-pacing.md) | The send policy in clients took the median on 64 servers from 44 to 31 ms. Request windows keep an overloaded network from collapsing |
| [shared-thread](decisions/shared-thread.md) | One thread for the workers of a lightly loaded server: 31 to 27 ms, and a third less CPU time |
| [cluster-runs-0.2.0](measurements/cluster-runs-0.2.0.md), [cluster-runs](measurements/cluster-runs.md) | The runs on 64 and 300 machines, where cuts failed and reads took locks; those of the previous release |
| [io-uring](decisions/io-uring.md) | epoll for sockets: io_uring saved 2 to 5% with few connections |
| [standby-backup](decisions/standby-backup.md) | Rounds to one backup first; later removed |
| [scale](decisions/scale.md) | From 4 machines to 1,000, packets are the limit |

## Limits, interfaces and operation

| Entry | Decision, and what it gained |
|---|---|
| [one-scheduler](decisions/one-scheduler.md) | One controller derives the limits and the refusals from the rates of arrivals and completions. It replaced [refusal by the expected wait](decisions/shedding-by-expected-wait.md) |
| [overload](decisions/overload.md) | Admission limits the requests in flight, and queues the rest fairly |
| [limits](decisions/limits.md) | Bounds on growth, and on the work of one transaction |
| [shutdown-delay](decisions/shutdown-delay.md) | A stop keeps HTTP open until load balancers have seen the probe fail |
| [readiness-and-signals](decisions/readiness-and-signals.md) | Ready means that the next server may be stopped |
| [client](decisions/client.md) | One state machine that probes instead of resending. A blocking Python request went from 140 to 79 us of CPU |
| [client-core](decisions/client-core.md) | One `Call` for five languages, which the simulator runs; JSON messages as the boundary of the bindings |
| [http-gateway](decisions/http-gateway.md) | Budgets for connections and memory, and one event loop per worker, which runs in that worker's thread under load: 18% more at saturation |
| [many-clients](decisions/many-clients.md) | What clients that do not pipeline cost; the reserve for outcomes; slow handshakes |
| [long-turns](decisions/long-turns.md) | The stages of a turn with 320 clients. Sweeps get phases, and direct attempts a condition; no order of the turn helps |
| [sustained-sale-latency](decisions/sustained-sale-latency.md) | A trace of 60 s, and thirteen variants. The minimum turn is removed, and blocks are zeroed ahead of a light log |
| [periodic-stalls](decisions/periodic-stalls.md) | Passes over all partitions, spread over turns, took 11% off a typical interval's checkout p99 |
| [response-coalescing](decisions/response-coalescing.md) | The responses of a saturated worker share writes and acknowledgements, at the cost of single reads |
| [tls-records](decisions/tls-records.md) | Servers encrypt in their own buffers, with the keys of rustls |
| [principals](decisions/principals.md) | One module maps each request to its permissions, for both ports |
| [proxy](decisions/proxy.md) | Client connections become channels of one connection per server and token |
| [feeds-in-timestamp-order](decisions/feeds-in-timestamp-order.md) | A row history, and feeds that sort additions instead of delaying them |
| [order-of-additions](decisions/order-of-additions.md) | A home raises its participants' clocks while it replicates, so a feed keeps the real-time order of each row with any clocks |
| [cost-of-feeds](decisions/cost-of-feeds.md) | Append-only buffers for queued changes: the two feeds of a sale fell from 9,600 to 6,500 instructions per transaction |
| [change-feed](decisions/change-feed.md), [table-scans](decisions/table-scans.md) | A queue of changes in the replicated state; scans whose cursor survives a failover |
| [untrusted-input](decisions/untrusted-input.md), [csv-types](decisions/csv-types.md) | Input is kept exactly, or refused by name |
| [import-erased-fields](decisions/import-erased-fields.md) | A CSV import checks the stored rows, and then writes updates |
| [width](measurements/width.md) | Every operation, timed through every interface |
| [manual](decisions/manual.md) | User pages keep what changes a user's decision. Their details are here, for [transactions](decisions/details-transactions.md), [clients](decisions/details-clients.md), [the cluster](decisions/details-cluster.md), [protocols](decisions/details-protocols.md), [testing](decisions/details-testing.md), [benchmarks](decisions/details-benchmarks.md) and [storage](decisions/details-storage.md), with the [changes within 0.1.0](decisions/changes-within-0.1.0.md) |

## Testing and measuring

| Entry | Holds |
|---|---|
| [simulator](decisions/simulator.md), [history-checking](decisions/history-checking.md) | Seeded faults on the real code, and a checker for counters as well as lists |
| [independent-check](measurements/independent-check.md), [code-review](measurements/code-review.md) | What checks by models that wrote none of the code found |
| [audit-results-0.2.0](measurements/audit-results-0.2.0.md) | The promises of 0.2.0 under faults, checked by replaying commits in timestamp order. No commit was lost |
| [earlier-bug-scripts](measurements/earlier-bug-scripts.md) | The scripts of earlier bugs, the released formats and the released client, run on 0.2.0 |
| [crate-split](decisions/crate-split.md) | Why feeds, scans and snapshots sit below the transaction crate, and what the move cost |
| [flaky-tests](measurements/flaky-tests.md) | The causes of tests that failed on another machine |
| [load-generator](decisions/load-generator.md), [valkey-comparison](measurements/valkey-comparison.md) | An audit that merges across generators; how Valkey is driven |
| [figures-of-0.2.0](measurements/figures-of-0.2.0.md) | Every run behind the figures of version 0.2.0 for one machine, and the count of tuning constants |
| [figures](measurements/figures.md) | Every run behind the manual's figures of the previous release |
| [figures-of-0.1.0](measurements/figures-of-0.1.0.md) | The single-machine figures published with version 0.1.0 |
| [cluster-runs-0.1.0](measurements/cluster-runs-0.1.0.md), [audit-results-0.1.0](measurements/audit-results-0.1.0.md), [earlier-cluster-runs](measurements/earlier-cluster-runs.md) | Past runs |

## Bugs

Each entry has who found the bug, how it showed, its cause, the fix and its test. What remains open is in the [known issues](../docs/known-issues.md).
See also [what the fixes cost](measurements/cost-of-the-fixes.md).

- **Outcomes and keys:** [abort-cause-lost-with-its-reply](bugs/keys/abort-cause-lost-with-its-reply.md), [aborted-for-an-unknown-period](bugs/keys/aborted-for-an-unknown-period.md),
  [cancellation-expired-before-the-request](bugs/keys/cancellation-expired-before-the-request.md), [delayed-status-query](bugs/keys/delayed-status-query.md),
  [failed-status-query-said-aborted](bugs/keys/failed-status-query-said-aborted.md), [long-key-counted-as-operation](bugs/keys/long-key-counted-as-operation.md),
  [refused-writes-drained-the-key-reserve](bugs/keys/refused-writes-drained-the-key-reserve.md), [resend-reports-another-error](bugs/keys/resend-reports-another-error.md),
  [short-retention-expired-other-keys](bugs/keys/short-retention-expired-other-keys.md), [status-queries-without-a-budget](bugs/keys/status-queries-without-a-budget.md),
  [stored-answer-preceded-a-key-loss](bugs/keys/stored-answer-preceded-a-key-loss.md), [streamed-import-reported-a-key-aborted](bugs/keys/streamed-import-reported-a-key-aborted.md)
- **Commits, waits and expiry:** [client-clock-behind](bugs/commits/client-clock-behind.md), [deferred-commit-lost-in-handover](bugs/commits/deferred-commit-lost-in-handover.md),
  [direct-prepare-during-an-outage](bugs/commits/direct-prepare-during-an-outage.md), [intent-conditions-tested-again](bugs/commits/intent-conditions-tested-again.md),
  [passive-read-behind-a-guard](bugs/commits/passive-read-behind-a-guard.md), [pause-inside-a-turn](bugs/commits/pause-inside-a-turn.md),
  [reads-above-the-reservation-limit](bugs/commits/reads-above-the-reservation-limit.md), [rejection-of-a-mismatched-prepare](bugs/commits/rejection-of-a-mismatched-prepare.md),
  [reservation-above-the-result-limit](bugs/commits/reservation-above-the-result-limit.md), [slewed-clock-expired-rows-early](bugs/commits/slewed-clock-expired-rows-early.md),
  [truncated-clock-expired-rows-early](bugs/commits/truncated-clock-expired-rows-early.md), [unused-reservations](bugs/commits/unused-reservations.md),
  [version-check-among-reservations](bugs/commits/version-check-among-reservations.md), [wide-transaction-after-a-failover](bugs/commits/wide-transaction-after-a-failover.md),
  [window-full-of-unanswered-prepares](bugs/commits/window-full-of-unanswered-prepares.md)
- **Elections and recovery:** [concurrent-recoveries](bugs/elections/concurrent-recoveries.md), [deposed-primary-did-not-vote](bugs/elections/deposed-primary-did-not-vote.md),
  [empty-disk-vote](bugs/elections/empty-disk-vote.md), [old-tombstones](bugs/elections/old-tombstones.md), [failover-during-an-overload](bugs/elections/failover-during-an-overload.md), [new-addresses-after-power-cut](bugs/elections/new-addresses-after-power-cut.md),
  [recover-during-restore](bugs/elections/recover-during-restore.md), [recover-failed-during-a-drain](bugs/elections/recover-failed-during-a-drain.md),
  [recover-missed-servers](bugs/elections/recover-missed-servers.md), [recover-reconnects-to-another-cluster](bugs/elections/recover-reconnects-to-another-cluster.md),
  [recovery-commits-aborted-transaction](bugs/elections/recovery-commits-aborted-transaction.md), [resigned-primary-was-still-followed](bugs/elections/resigned-primary-was-still-followed.md),
  [slow-disk-blocks-elections](bugs/elections/slow-disk-blocks-elections.md), [versions-from-the-wall-clock](bugs/elections/versions-from-the-wall-clock.md)
- **Placement and failed links:** [comparison-chased-appends](bugs/placement/comparison-chased-appends.md), [comparison-slowed-imports](bugs/placement/comparison-slowed-imports.md),
  [cutover-waited-for-a-backlog](bugs/placement/cutover-waited-for-a-backlog.md), [distant-backup-never-caught-up](bugs/placement/distant-backup-never-caught-up.md),
  [drain-blocks-repair](bugs/placement/drain-blocks-repair.md), [interrupted-migrate-lost-its-pin](bugs/placement/interrupted-migrate-lost-its-pin.md),
  [joining-servers-passed-copies-on](bugs/placement/joining-servers-passed-copies-on.md), [manual-placement-broke-its-rules](bugs/placement/manual-placement-broke-its-rules.md),
  [move-duplicates-diverged-copy](bugs/placement/move-duplicates-diverged-copy.md), [move-waits-for-paced-comparison](bugs/placement/move-waits-for-paced-comparison.md),
  [moves-behind-a-failed-link](bugs/placement/moves-behind-a-failed-link.md), [new-planner-forgets-outages](bugs/placement/new-planner-forgets-outages.md),
  [rebuild-never-finishes](bugs/placement/rebuild-never-finishes.md), [relay-over-failed-link](bugs/placement/relay-over-failed-link.md), [removed-server-rejoined](bugs/placement/removed-server-rejoined.md),
  [sale-starts-never-settled](bugs/placement/sale-starts-never-settled.md), [server-that-accepts-no-connection](bugs/placement/server-that-accepts-no-connection.md),
  [share-of-a-small-zone](bugs/placement/share-of-a-small-zone.md), [slow-inbound-link](bugs/placement/slow-inbound-link.md), [small-clusters-demoted-no-server](bugs/placement/small-clusters-demoted-no-server.md),
  [smallest-server-blocks-inserts](bugs/placement/smallest-server-blocks-inserts.md), [vote-took-a-failed-link](bugs/placement/vote-took-a-failed-link.md),
  [writes-outpace-move](bugs/placement/writes-outpace-move.md)
- **Starting, stopping and monitoring:** [capture-through-a-retired-seed](bugs/operation/capture-through-a-retired-seed.md),
  [dashboard-without-a-planner](bugs/operation/dashboard-without-a-planner.md), [failed-link-fires-the-unavailable-alert](bugs/operation/failed-link-fires-the-unavailable-alert.md),
  [failed-local-start-lost-rows](bugs/operation/failed-local-start-lost-rows.md), [failed-start-deleted-the-checkpoint](bugs/operation/failed-start-deleted-the-checkpoint.md),
  [failed-write-at-start-lost-checkpoint](bugs/operation/failed-write-at-start-lost-checkpoint.md), [foreign-data-directory](bugs/operation/foreign-data-directory.md),
  [graceful-stop-ends-early](bugs/operation/graceful-stop-ends-early.md), [graceful-stop-ignores-lagging-copy](bugs/operation/graceful-stop-ignores-lagging-copy.md),
  [metrics-hid-unavailable-partitions](bugs/operation/metrics-hid-unavailable-partitions.md), [reload-of-an-unusable-certificate](bugs/operation/reload-of-an-unusable-certificate.md),
  [reused-port-blocked-a-moved-server](bugs/operation/reused-port-blocked-a-moved-server.md), [status-hid-failures](bugs/operation/status-hid-failures.md),
  [total-loss-raises-no-alert](bugs/operation/total-loss-raises-no-alert.md), [two-servers-with-one-id](bugs/operation/two-servers-with-one-id.md),
  [wrong-advice-to-recover](bugs/operation/wrong-advice-to-recover.md), [wrong-probe-results](bugs/operation/wrong-probe-results.md)
- **The log and the disk:** [compaction-blocks-primaries](bugs/storage/compaction-blocks-primaries.md), [disk-outage-discarded-memory-rows](bugs/storage/disk-outage-discarded-memory-rows.md),
  [failed-allocation-ignores-freed-files](bugs/storage/failed-allocation-ignores-freed-files.md), [fetch-without-space-never-paused](bugs/storage/fetch-without-space-never-paused.md),
  [final-checkpoint-without-space](bugs/storage/final-checkpoint-without-space.md), [full-disk-copy-never-catches-up](bugs/storage/full-disk-copy-never-catches-up.md),
  [full-disk-fetch-starves-under-writes](bugs/storage/full-disk-fetch-starves-under-writes.md), [growing-file-takes-the-log-reserve](bugs/storage/growing-file-takes-the-log-reserve.md),
  [hung-file-system-stops-the-control-thread](bugs/storage/hung-file-system-stops-the-control-thread.md),
  [interrupted-checkpoints-fill-the-log](bugs/storage/interrupted-checkpoints-fill-the-log.md), [io-uring-enter-errors](bugs/storage/io-uring-enter-errors.md),
  [missing-open-segment](bugs/storage/missing-open-segment.md), [overload-fills-the-disk](bugs/storage/overload-fills-the-disk.md),
  [repairable-damage-prevented-a-start](bugs/storage/repairable-damage-prevented-a-start.md), [replay-keeps-removed-copies](bugs/storage/replay-keeps-removed-copies.md),
  [catch-up-memory](bugs/storage/catch-up-memory.md), [log-for-a-failed-server](bugs/storage/log-for-a-failed-server.md), [retained-log-fills-memory](bugs/storage/retained-log-fills-memory.md), [slow-disk-delays-commits](bugs/storage/slow-disk-delays-commits.md),
  [unreadable-watermark-prevented-start](bugs/storage/unreadable-watermark-prevented-start.md)
- **Overload:** [held-output-sustained-itself](bugs/overload/held-output-sustained-itself.md), [intents-of-large-rows-outrun-replication](bugs/overload/intents-of-large-rows-outrun-replication.md), [interactive-goodput-collapse](bugs/overload/interactive-goodput-collapse.md),
  [network-overload-collapse](bugs/overload/network-overload-collapse.md), [refusals-outlast-an-overload](bugs/overload/refusals-outlast-an-overload.md),
  [saturated-disk-causes-timeouts](bugs/overload/saturated-disk-causes-timeouts.md), [slow-rounds-collapse-baskets](bugs/overload/slow-rounds-collapse-baskets.md),
  [stalled-partition-blocks-worker](bugs/overload/stalled-partition-blocks-worker.md)
- **Budgets and stalls:** [additions-traversed-rows-repeatedly](bugs/budgets/additions-traversed-rows-repeatedly.md),
  [default-limit-ignored-memory-high](bugs/budgets/default-limit-ignored-memory-high.md), [freed-memory-served-one-size](bugs/budgets/freed-memory-served-one-size.md),
  [idle-buffers-kept-memory](bugs/budgets/idle-buffers-kept-memory.md), [idle-connections-took-the-descriptors](bugs/budgets/idle-connections-took-the-descriptors.md),
  [multi-partition-read-bursts](bugs/budgets/multi-partition-read-bursts.md), [oversized-scan-and-feed-requests](bugs/budgets/oversized-scan-and-feed-requests.md),
  [page-faults-cause-elections](bugs/budgets/page-faults-cause-elections.md), [prefault-priority-inversion](bugs/budgets/prefault-priority-inversion.md),
  [requests-that-bypassed-admission](bugs/budgets/requests-that-bypassed-admission.md), [scheduler-tested-too-many-rows](bugs/budgets/scheduler-tested-too-many-rows.md),
  [simultaneous-expiry](bugs/budgets/simultaneous-expiry.md)
- **Clients and HTTP:** [abandoned-writes-blocked-other-partitions](bugs/clients/abandoned-writes-blocked-other-partitions.md),
  [blocking-client-between-calls](bugs/clients/blocking-client-between-calls.md), [cancelled-read-blocked-its-commit](bugs/clients/cancelled-read-blocked-its-commit.md),
  [choice-of-proxies](bugs/clients/choice-of-proxies.md), [client-left-a-live-cluster](bugs/clients/client-left-a-live-cluster.md), [client-never-connects](bugs/clients/client-never-connects.md), [cluster-names](bugs/clients/cluster-names.md), [seeds-and-host-names](bugs/clients/seeds-and-host-names.md),
  [clients-misjudged-delays](bugs/clients/clients-misjudged-delays.md), [close-loses-the-transaction-id](bugs/clients/close-loses-the-transaction-id.md),
  [commit-after-the-timeout](bugs/clients/commit-after-the-timeout.md), [committed-call-reported-as-failed](bugs/clients/committed-call-reported-as-failed.md),
  [fork-with-a-reused-process-id](bugs/clients/fork-with-a-reused-process-id.md), [http-half-close](bugs/clients/http-half-close.md), [index-of-an-invalid-write](bugs/clients/index-of-an-invalid-write.md),
  [json-parser-defects](bugs/clients/json-parser-defects.md), [label-diagnosis-work](bugs/clients/label-diagnosis-work.md), [label-of-a-later-operation](bugs/clients/label-of-a-later-operation.md),
  [late-write-overwrites-its-successor](bugs/clients/late-write-overwrites-its-successor.md), [reservation-of-a-cancelled-call](bugs/clients/reservation-of-a-cancelled-call.md),
  [revoked-token-behind-a-cut](bugs/clients/revoked-token-behind-a-cut.md), [slow-server-stalls-other-partitions](bugs/clients/slow-server-stalls-other-partitions.md),
  [tls-gateway-proxy](bugs/clients/tls-gateway-proxy.md), [writes-lost-with-a-read](bugs/clients/writes-lost-with-a-read.md), [writes-of-an-ended-attempt](bugs/clients/writes-of-an-ended-attempt.md)
- **Change feeds:** [additions-pass-each-other](bugs/feeds/additions-pass-each-other.md), [feed-catch-up-order](bugs/feeds/feed-catch-up-order.md),
  [feed-deletions-at-the-memory-limit](bugs/feeds/feed-deletions-at-the-memory-limit.md), [feed-empty-page-after-commit](bugs/feeds/feed-empty-page-after-commit.md),
  [feed-foreign-cursor](bugs/feeds/feed-foreign-cursor.md), [feed-hot-partition-starved](bugs/feeds/feed-hot-partition-starved.md), [feed-interrupted-deletion](bugs/feeds/feed-interrupted-deletion.md),
  [feed-late-deletion](bugs/feeds/feed-late-deletion.md), [feed-page-size](bugs/feeds/feed-page-size.md),
  [feed-retention-restarts-with-each-primary](bugs/feeds/feed-retention-restarts-with-each-primary.md), [feed-retention-timer](bugs/feeds/feed-retention-timer.md),
  [feed-rows-of-large-transactions](bugs/feeds/feed-rows-of-large-transactions.md), [feed-throughput-of-one-partition](bugs/feeds/feed-throughput-of-one-partition.md),
  [feed-timer-dropped-a-constant-backlog](bugs/feeds/feed-timer-dropped-a-constant-backlog.md), [feed-torn-line](bugs/feeds/feed-torn-line.md),
  [feed-unavailable-partition](bugs/feeds/feed-unavailable-partition.md), [paced-consumer-lost-changes](bugs/feeds/paced-consumer-lost-changes.md),
  [restored-feed-hides-a-loss](bugs/feeds/restored-feed-hides-a-loss.md), [restored-feed-repeats-a-change](bugs/feeds/restored-feed-repeats-a-change.md), [suspended-feeds](bugs/feeds/suspended-feeds.md)
- **Scans, export and archive:** [archive-directory-renamed](bugs/scans/archive-directory-renamed.md), [archive-file-size](bugs/scans/archive-file-size.md),
  [archive-names-after-clock-step](bugs/scans/archive-names-after-clock-step.md),
  [archive-stalled-beside-an-unavailable-partition](bugs/scans/archive-stalled-beside-an-unavailable-partition.md), [export-after-restart](bugs/scans/export-after-restart.md),
  [export-ended-at-stale-marker](bugs/scans/export-ended-at-stale-marker.md), [reader-exhausted-markers](bugs/scans/reader-exhausted-markers.md),
  [scan-conditions-stall](bugs/scans/scan-conditions-stall.md), [scan-cursor-evicted-early](bugs/scans/scan-cursor-evicted-early.md), [scan-omits-renewed-row](bugs/scans/scan-omits-renewed-row.md)
- **Backup and restore:** [backup-changed-after-verification](bugs/backups/backup-changed-after-verification.md),
  [backup-commands-exceeded-their-memory](bugs/backups/backup-commands-exceeded-their-memory.md), [backup-counted-keys-as-rows](bugs/backups/backup-counted-keys-as-rows.md),
  [backup-mixed-two-clusters](bugs/backups/backup-mixed-two-clusters.md), [backup-used-no-proxy](bugs/backups/backup-used-no-proxy.md), [bulk-reads-on-slow-links](bugs/backups/bulk-reads-on-slow-links.md),
  [output-replaced-without-overwrite](bugs/backups/output-replaced-without-overwrite.md), [refused-restore-left-partitions-closed](bugs/backups/refused-restore-left-partitions-closed.md),
  [repeated-restore-undid-deletes](bugs/backups/repeated-restore-undid-deletes.md), [restore-deleted-a-feed](bugs/backups/restore-deleted-a-feed.md),
  [restore-of-a-large-reply](bugs/backups/restore-of-a-large-reply.md), [restore-skipped-a-silent-server](bugs/backups/restore-skipped-a-silent-server.md),
  [stalled-restore-overwrote-commits](bugs/backups/stalled-restore-overwrote-commits.md)
- **Import and the command line:** [closed-output-hid-failures](bugs/imports/closed-output-hid-failures.md), [commands-of-another-release](bugs/imports/commands-of-another-release.md),
  [csv-byte-order-mark-in-a-key](bugs/imports/csv-byte-order-mark-in-a-key.md), [csv-headers-and-cells](bugs/imports/csv-headers-and-cells.md),
  [csv-tabs-footers-and-exponents](bugs/imports/csv-tabs-footers-and-exponents.md), [ignored-flags-and-missing-json-errors](bugs/imports/ignored-flags-and-missing-json-errors.md),
  [import-over-large-rows](bugs/imports/import-over-large-rows.md)
- **The manual and the tests:** [bench-failover-after-a-demotion](bugs/manual/bench-failover-after-a-demotion.md),
  [bench-faults-refused-read-only-transactions](bugs/manual/bench-faults-refused-read-only-transactions.md), [bounds-on-the-log-size](bugs/manual/bounds-on-the-log-size.md),
  [checker-conditions-on-two-keys](bugs/manual/checker-conditions-on-two-keys.md), [contradictions-in-the-manual](bugs/manual/contradictions-in-the-manual.md),
  [examples-resent-without-a-key](bugs/manual/examples-resent-without-a-key.md), [mutations-can-lose-their-effect](bugs/manual/mutations-can-lose-their-effect.md),
  [scenarios-that-fail-under-other-seeds](bugs/manual/scenarios-that-fail-under-other-seeds.md), [sweep-of-all-scenarios](bugs/manual/sweep-of-all-scenarios.md),
  [undecodable-request](bugs/manual/undecodable-request.md), [unsafe-recipes](bugs/manual/unsafe-recipes.md), [unseeded-order-ids](bugs/manual/unseeded-order-ids.md)
- **Fixed in 0.3.0:** [aborted-addition-kept-a-shown-version](bugs/release-0.3.0/aborted-addition-kept-a-shown-version.md),
  [aborted-status-query-looked-retryable](bugs/release-0.3.0/aborted-status-query-looked-retryable.md), [aborted-uuid-expired-early](bugs/release-0.3.0/aborted-uuid-expired-early.md),
  [agreed-time](bugs/release-0.3.0/agreed-time.md), [alerts-missed-a-total-outage-and-a-second-gap](bugs/release-0.3.0/alerts-missed-a-total-outage-and-a-second-gap.md),
  [attempt-committed-without-a-write](bugs/release-0.3.0/attempt-committed-without-a-write.md), [audit-missed-five-faults](bugs/release-0.3.0/audit-missed-five-faults.md),
  [backup-behind-a-slow-uplink](bugs/release-0.3.0/backup-behind-a-slow-uplink.md), [backup-lost-its-log-early](bugs/release-0.3.0/backup-lost-its-log-early.md), [backup-lost-output](bugs/release-0.3.0/backup-lost-output.md),
  [backup-needed-hard-links](bugs/release-0.3.0/backup-needed-hard-links.md), [backup-overlapping-chains](bugs/release-0.3.0/backup-overlapping-chains.md),
  [backup-position-ahead-of-changes](bugs/release-0.3.0/backup-position-ahead-of-changes.md), [backup-restart-hid-lost-objects](bugs/release-0.3.0/backup-restart-hid-lost-objects.md),
  [backup-restart-listed-all-manifests](bugs/release-0.3.0/backup-restart-listed-all-manifests.md), [backup-two-writers](bugs/release-0.3.0/backup-two-writers.md),
  [backup-unreadable-chain](bugs/release-0.3.0/backup-unreadable-chain.md), [balancer-aborted-without-running-servers](bugs/release-0.3.0/balancer-aborted-without-running-servers.md),
  [blocked-holds-stopped-other-expiries](bugs/release-0.3.0/blocked-holds-stopped-other-expiries.md), [call-waited-for-its-function](bugs/release-0.3.0/call-waited-for-its-function.md),
  [cancellable-writes-took-quadratic-time](bugs/release-0.3.0/cancellable-writes-took-quadratic-time.md),
  [cancellation-discarded-the-doubt-of-a-call](bugs/release-0.3.0/cancellation-discarded-the-doubt-of-a-call.md),
  [cancelled-java-call-kept-its-timer](bugs/release-0.3.0/cancelled-java-call-kept-its-timer.md), [cancelled-write-kept-retrying](bugs/release-0.3.0/cancelled-write-kept-retrying.md),
  [capture-behind-a-busy-partition](bugs/release-0.3.0/capture-behind-a-busy-partition.md), [capture-continued-a-rolled-back-log](bugs/release-0.3.0/capture-continued-a-rolled-back-log.md),
  [capture-gave-up-on-a-restarting-copy](bugs/release-0.3.0/capture-gave-up-on-a-restarting-copy.md), [capture-kept-old-credentials](bugs/release-0.3.0/capture-kept-old-credentials.md),
  [clock-step-and-backup-retention](bugs/release-0.3.0/clock-step-and-backup-retention.md), [closed-peers-stayed-in-a-list](bugs/release-0.3.0/closed-peers-stayed-in-a-list.md),
  [cluster-change-closed-a-key](bugs/release-0.3.0/cluster-change-closed-a-key.md), [commit-time-preceded-its-cut](bugs/release-0.3.0/commit-time-preceded-its-cut.md),
  [copy-of-a-running-backup-was-refused](bugs/release-0.3.0/copy-of-a-running-backup-was-refused.md), [csv-import-kept-an-expiry-time](bugs/release-0.3.0/csv-import-kept-an-expiry-time.md),
  [cutover-behind-a-slow-link](bugs/release-0.3.0/cutover-behind-a-slow-link.md), [cuts-at-misleading-timestamps](bugs/release-0.3.0/cuts-at-misleading-timestamps.md),
  [damage-at-a-start-raised-no-alert](bugs/release-0.3.0/damage-at-a-start-raised-no-alert.md), [damage-that-looks-like-a-torn-write](bugs/release-0.3.0/damage-that-looks-like-a-torn-write.md),
  [dashboard-after-revocation-and-fence](bugs/release-0.3.0/dashboard-after-revocation-and-fence.md), [declared-http-body-took-the-budget](bugs/release-0.3.0/declared-http-body-took-the-budget.md),
  [default-retention-passed-for-a-stated-one](bugs/release-0.3.0/default-retention-passed-for-a-stated-one.md), [delayed-keys-filled-the-gateway](bugs/release-0.3.0/delayed-keys-filled-the-gateway.md),
  [derived-key-passed-for-a-generated-one](bugs/release-0.3.0/derived-key-passed-for-a-generated-one.md), [draining-queue-caused-elections](bugs/release-0.3.0/draining-queue-caused-elections.md),
  [duplicates-outvoted-the-correct-copy](bugs/release-0.3.0/duplicates-outvoted-the-correct-copy.md), [edits-postponed-a-revocation](bugs/release-0.3.0/edits-postponed-a-revocation.md),
  [empty-on-expire-was-dropped](bugs/release-0.3.0/empty-on-expire-was-dropped.md), [exclusions-kept-correct-clocks-refused](bugs/release-0.3.0/exclusions-kept-correct-clocks-refused.md),
  [exhausted-inodes](bugs/release-0.3.0/exhausted-inodes.md), [expired-key-reported-as-cancelled](bugs/release-0.3.0/expired-key-reported-as-cancelled.md),
  [explicit-type-hid-an-ambiguous-number](bugs/release-0.3.0/explicit-type-hid-an-ambiguous-number.md), [export-mixed-two-instants](bugs/release-0.3.0/export-mixed-two-instants.md),
  [export-of-an-own-expiry-update](bugs/release-0.3.0/export-of-an-own-expiry-update.md), [exported-lifetime-above-the-limit](bugs/release-0.3.0/exported-lifetime-above-the-limit.md),
  [failed-link-prevented-cuts](bugs/release-0.3.0/failed-link-prevented-cuts.md), [failed-vote-returned-an-earlier-row](bugs/release-0.3.0/failed-vote-returned-an-earlier-row.md),
  [false-failure-after-a-choice](bugs/release-0.3.0/false-failure-after-a-choice.md), [fast-monotonic-clock-expired-holds](bugs/release-0.3.0/fast-monotonic-clock-expired-holds.md),
  [feed-index-of-a-whole-backlog](bugs/release-0.3.0/feed-index-of-a-whole-backlog.md), [feed-read-acknowledged-its-pipe](bugs/release-0.3.0/feed-read-acknowledged-its-pipe.md),
  [feed-undid-its-backlog-in-one-turn](bugs/release-0.3.0/feed-undid-its-backlog-in-one-turn.md),
  [final-checkpoint-missed-a-moving-partition](bugs/release-0.3.0/final-checkpoint-missed-a-moving-partition.md),
  [floors-depended-on-the-end-of-a-command](bugs/release-0.3.0/floors-depended-on-the-end-of-a-command.md), [forced-unfence-hid-lost-commits](bugs/release-0.3.0/forced-unfence-hid-lost-commits.md),
  [foreign-receipt-after-many-drops](bugs/release-0.3.0/foreign-receipt-after-many-drops.md), [full-servers-beside-empty-ones](bugs/release-0.3.0/full-servers-beside-empty-ones.md),
  [full-standby-never-caught-up](bugs/release-0.3.0/full-standby-never-caught-up.md), [function-suppressed-a-cancellation](bugs/release-0.3.0/function-suppressed-a-cancellation.md),
  [gateway-reserve-refused-all-clients](bugs/release-0.3.0/gateway-reserve-refused-all-clients.md), [go-deadline-counted-from-the-submission](bugs/release-0.3.0/go-deadline-counted-from-the-submission.md),
  [graceful-stop-left-a-backup-gap](bugs/release-0.3.0/graceful-stop-left-a-backup-gap.md), [headroom-promised-a-blocked-repair](bugs/release-0.3.0/headroom-promised-a-blocked-repair.md),
  [http-header-limit](bugs/release-0.3.0/http-header-limit.md), [idle-client-generated-expired-keys](bugs/release-0.3.0/idle-client-generated-expired-keys.md),
  [image-continued-across-a-promotion](bugs/release-0.3.0/image-continued-across-a-promotion.md), [import-expired-the-keys-of-a-day](bugs/release-0.3.0/import-expired-the-keys-of-a-day.md),
  [import-lost-holds](bugs/release-0.3.0/import-lost-holds.md), [import-reported-keys-of-its-source-as-aborted](bugs/release-0.3.0/import-reported-keys-of-its-source-as-aborted.md),
  [interactive-failures-were-not-confirmed](bugs/release-0.3.0/interactive-failures-were-not-confirmed.md), [intermittent-sector-hid-a-switch](bugs/release-0.3.0/intermittent-sector-hid-a-switch.md),
  [interrupted-command-printed-no-key](bugs/release-0.3.0/interrupted-command-printed-no-key.md), [invalid-choice-reruns-until-its-timeout](bugs/release-0.3.0/invalid-choice-reruns-until-its-timeout.md),
  [java-response-thread-died-without-heap](bugs/release-0.3.0/java-response-thread-died-without-heap.md), [java-responses-needed-the-executor](bugs/release-0.3.0/java-responses-needed-the-executor.md),
  [lagging-listing-ended-a-restore-early](bugs/release-0.3.0/lagging-listing-ended-a-restore-early.md), [large-change-outlasted-a-feed-call](bugs/release-0.3.0/large-change-outlasted-a-feed-call.md),
  [large-http-reads-blocked-other-callers](bugs/release-0.3.0/large-http-reads-blocked-other-callers.md), [large-reads-exceeded-the-memory-limit](bugs/release-0.3.0/large-reads-exceeded-the-memory-limit.md),
  [large-transactions-stopped-a-standby](bugs/release-0.3.0/large-transactions-stopped-a-standby.md), [late-acknowledgement-of-a-removed-copy](bugs/release-0.3.0/late-acknowledgement-of-a-removed-copy.md),
  [left-out-servers](bugs/release-0.3.0/left-out-servers.md), [links-without-checksums](bugs/release-0.3.0/links-without-checksums.md), [loosened-tests](bugs/release-0.3.0/loosened-tests.md),
  [lossless-switchover-expired-uuid-keys](bugs/release-0.3.0/lossless-switchover-expired-uuid-keys.md), [lossy-recovery-repeated-changes](bugs/release-0.3.0/lossy-recovery-repeated-changes.md),
  [medium-error-prevented-a-start](bugs/release-0.3.0/medium-error-prevented-a-start.md), [minority-of-clocks-was-a-local-majority](bugs/release-0.3.0/minority-of-clocks-was-a-local-majority.md),
  [misleading-errors-of-keys-and-import](bugs/release-0.3.0/misleading-errors-of-keys-and-import.md), [monotonic-drift-refused-correct-clocks](bugs/release-0.3.0/monotonic-drift-refused-correct-clocks.md),
  [move-rolls-back-for-large-rows](bugs/release-0.3.0/move-rolls-back-for-large-rows.md), [move-to-a-slow-disk-refuses-writes](bugs/release-0.3.0/move-to-a-slow-disk-refuses-writes.md),
  [moving-primaries-prevented-cuts](bugs/release-0.3.0/moving-primaries-prevented-cuts.md), [new-feed-delivered-a-later-row](bugs/release-0.3.0/new-feed-delivered-a-later-row.md),
  [no-state-copy-joined-a-move](bugs/release-0.3.0/no-state-copy-joined-a-move.md), [node-dropped-options-and-fields](bugs/release-0.3.0/node-dropped-options-and-fields.md),
  [old-disk-answered-stale-reads](bugs/release-0.3.0/old-disk-answered-stale-reads.md), [old-query-without-scope-was-aborted](bugs/release-0.3.0/old-query-without-scope-was-aborted.md),
  [on-expire-added-to-a-skipped-row](bugs/release-0.3.0/on-expire-added-to-a-skipped-row.md), [oversized-row-broke-backups](bugs/release-0.3.0/oversized-row-broke-backups.md),
  [panic-on-stale-reads-reached-the-caller](bugs/release-0.3.0/panic-on-stale-reads-reached-the-caller.md),
  [parent-context-ended-before-its-child](bugs/release-0.3.0/parent-context-ended-before-its-child.md), [partial-fence-shown-as-fenced](bugs/release-0.3.0/partial-fence-shown-as-fenced.md),
  [past-clock-step-hid-a-lead](bugs/release-0.3.0/past-clock-step-hid-a-lead.md), [piped-import-refused-new-uuids](bugs/release-0.3.0/piped-import-refused-new-uuids.md),
  [placeholder-error-lacked-its-label](bugs/release-0.3.0/placeholder-error-lacked-its-label.md),
  [postgres-example-dropped-changes-after-a-move](bugs/release-0.3.0/postgres-example-dropped-changes-after-a-move.md),
  [postgres-example-stopped-at-a-loss](bugs/release-0.3.0/postgres-example-stopped-at-a-loss.md), [postgres-example-stopped-at-nan](bugs/release-0.3.0/postgres-example-stopped-at-nan.md),
  [reader-locked-rows-with-prepares](bugs/release-0.3.0/reader-locked-rows-with-prepares.md), [reader-moved-commit-times](bugs/release-0.3.0/reader-moved-commit-times.md),
  [reader-of-one-table-received-others](bugs/release-0.3.0/reader-of-one-table-received-others.md),
  [reader-starved-writes-with-old-priorities](bugs/release-0.3.0/reader-starved-writes-with-old-priorities.md), [reads-locked-healthy-rows](bugs/release-0.3.0/reads-locked-healthy-rows.md),
  [ready-beside-a-failed-disk-or-link](bugs/release-0.3.0/ready-beside-a-failed-disk-or-link.md),
  [reassigned-go-parent-cancelled-a-live-call](bugs/release-0.3.0/reassigned-go-parent-cancelled-a-live-call.md), [recover-skipped-its-confirmation](bugs/release-0.3.0/recover-skipped-its-confirmation.md),
  [recovered-standby-never-followed](bugs/release-0.3.0/recovered-standby-never-followed.md), [recovery-from-before-a-fence](bugs/release-0.3.0/recovery-from-before-a-fence.md),
  [rejected-token-closed-a-key](bugs/release-0.3.0/rejected-token-closed-a-key.md), [repeated-promotion-claimed-no-loss](bugs/release-0.3.0/repeated-promotion-claimed-no-loss.md),
  [repeated-promotion-skipped-the-source](bugs/release-0.3.0/repeated-promotion-skipped-the-source.md), [replaced-source-passed-for-current](bugs/release-0.3.0/replaced-source-passed-for-current.md),
  [replay-exceeded-the-memory-limit](bugs/release-0.3.0/replay-exceeded-the-memory-limit.md), [rerun-of-an-intent-differed](bugs/release-0.3.0/rerun-of-an-intent-differed.md),
  [resend-after-its-deadline-was-aborted](bugs/release-0.3.0/resend-after-its-deadline-was-aborted.md),
  [restarted-gateways-took-the-client-limit](bugs/release-0.3.0/restarted-gateways-took-the-client-limit.md), [restore-failed-at-one-late-answer](bugs/release-0.3.0/restore-failed-at-one-late-answer.md),
  [restore-failed-halfway](bugs/release-0.3.0/restore-failed-halfway.md), [restore-left-the-cluster-open](bugs/release-0.3.0/restore-left-the-cluster-open.md),
  [restore-to-a-time-applied-later-entries](bugs/release-0.3.0/restore-to-a-time-applied-later-entries.md),
  [retirement-ignored-a-running-successor](bugs/release-0.3.0/retirement-ignored-a-running-successor.md), [review-of-permissions](bugs/release-0.3.0/review-of-permissions.md),
  [scans-ignored-the-timeout](bugs/release-0.3.0/scans-ignored-the-timeout.md), [schedule-requests-sustained-a-backlog](bugs/release-0.3.0/schedule-requests-sustained-a-backlog.md),
  [scripts-could-not-fail-ci](bugs/release-0.3.0/scripts-could-not-fail-ci.md), [shop-returned-the-payment-of-a-paid-order](bugs/release-0.3.0/shop-returned-the-payment-of-a-paid-order.md),
  [small-data-had-a-large-log](bugs/release-0.3.0/small-data-had-a-large-log.md), [sort-key-type-changed-the-digest](bugs/release-0.3.0/sort-key-type-changed-the-digest.md),
  [spread-left-workers-idle](bugs/release-0.3.0/spread-left-workers-idle.md), [stalled-forwarded-clients-held-memory](bugs/release-0.3.0/stalled-forwarded-clients-held-memory.md),
  [startup-probe-hid-a-recovered-cluster](bugs/release-0.3.0/startup-probe-hid-a-recovered-cluster.md),
  [status-query-did-not-cancel-a-queued-attempt](bugs/release-0.3.0/status-query-did-not-cancel-a-queued-attempt.md),
  [stopping-proxy-deleted-its-successors-socket](bugs/release-0.3.0/stopping-proxy-deleted-its-successors-socket.md),
  [stored-error-overflowed-the-stack](bugs/release-0.3.0/stored-error-overflowed-the-stack.md), [stray-quotes-merged-records](bugs/release-0.3.0/stray-quotes-merged-records.md),
  [subtotal-of-one-row-had-no-warning](bugs/release-0.3.0/subtotal-of-one-row-had-no-warning.md), [switchover-to-a-promoted-standby](bugs/release-0.3.0/switchover-to-a-promoted-standby.md),
  [table-scan-fails-on-a-slow-link](bugs/release-0.3.0/table-scan-fails-on-a-slow-link.md), [tests-changed-in-0.3.0](bugs/release-0.3.0/tests-changed-in-0.3.0.md),
  [token-was-sent-without-tls](bugs/release-0.3.0/token-was-sent-without-tls.md), [transact-dropped-the-key-retention](bugs/release-0.3.0/transact-dropped-the-key-retention.md),
  [transaction-id-answered-for-another-request](bugs/release-0.3.0/transaction-id-answered-for-another-request.md), [transient-errors-closed-a-key](bugs/release-0.3.0/transient-errors-closed-a-key.md),
  [truncated-response-failed-a-restore](bugs/release-0.3.0/truncated-response-failed-a-restore.md), [two-cuts-shared-a-version](bugs/release-0.3.0/two-cuts-shared-a-version.md),
  [two-writable-clusters](bugs/release-0.3.0/two-writable-clusters.md), [undo-guide-left-wrong-prices](bugs/release-0.3.0/undo-guide-left-wrong-prices.md),
  [unnamed-client-used-another-cluster](bugs/release-0.3.0/unnamed-client-used-another-cluster.md), [unwritable-image-block](bugs/release-0.3.0/unwritable-image-block.md),
  [upgrade-changed-an-aborted-answer](bugs/release-0.3.0/upgrade-changed-an-aborted-answer.md), [upgrade-suspended-a-feed](bugs/release-0.3.0/upgrade-suspended-a-feed.md),
  [workbook-was-reported-as-a-wrong-encoding](bugs/release-0.3.0/workbook-was-reported-as-a-wrong-encoding.md), [wrapped-and-cyclic-contexts](bugs/release-0.3.0/wrapped-and-cyclic-contexts.md),
  [write-after-the-function-returned](bugs/release-0.3.0/write-after-the-function-returned.md), [writer-rewrote-the-row-of-a-key](bugs/release-0.3.0/writer-rewrote-the-row-of-a-key.md)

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
