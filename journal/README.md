# Journal

One entry per design decision, with the problem, the options with their numbers, and the wrong guesses, and one per [bug](#bugs). An entry describes the code of its day;
[docs/](../docs) describes the product. The figures here are those of each entry, under its conditions.

## Transactions

| Entry | Decision, and what it gained |
|---|---|
| [commit-protocol](commit-protocol.md) | Two-phase commit in which the partition of the hottest row decides last, and so never locks it across a round trip |
| [transaction-path](transaction-path.md) | One execution, typed records and one lock manager per worker: a checkout went from 72,700 to 50,800 instructions |
| [direct-attempts](direct-attempts.md) | The client sends the `Prepare`s: the median on 64 machines fell from 41 to between 35 and 38 ms |
| [commit-by-votes](commit-by-votes.md) | Three hops. The prototype has a 30 to 55% lower median, but no failure handling |
| [cost-of-a-checkout](cost-of-a-checkout.md) | Cheaper keys and conditions saved 16% of a checkout. One sync, later commits and another home did not pay |
| [holds](holds.md) | `first_of`, placeholders, `on_expire` and ordered failures: a hold of 20 items is one request, at 3.1 times the instructions of a plain checkout |
| [cost-of-a-hold](cost-of-a-hold.md) | A commit reuses the writes of its vote: 14% fewer instructions and 8% less time. A hold still costs about 2.6 plain checkouts |
| [data-model](data-model.md) | Operations and rows are encoded once and read in place |
| [templates-and-folding](templates-and-folding.md) | Prepared templates would save under 3% of the state machines' time, and folded additions under 4%. Cheaper feeds gave one hot row 8% more checkouts |
| [hot-rows](hot-rows.md) | Escrow and wait queues. The queues alone took the simulated checkout p99 on skewed rows from 1,015 to 13 ms |
| [interactive-scheduling](interactive-scheduling.md) | One scheduler grants a retry all of its rows or none. Queues per row had saturated at 2,700 checkouts a second |
| [reservation-deadlocks](reservation-deadlocks.md) | A holder's requests precede its reservation. A mixed load took 2.6 times as many steps, and no reservation expired |
| [timestamp-model](timestamp-model.md) | A model of cuts and snapshots, and a checker for each read level. What each clause is needed for |
| [contention-collapse](contention-collapse.md) | Why contended baskets collapsed after a short fault: status messages, not wounds |
| [recovery-from-backup-logs](recovery-from-backup-logs.md) | Intents and decisions are replicated state, so recovery is ordinary retransmission |
| [idempotency-keys](idempotency-keys.md) | `aborted` only where it is proved. A packed table took a key from 181 to 35 bytes per copy |
| [commit-timestamps](commit-timestamps.md) | One hybrid logical clock gives the serial order and the commit time |
| [late-reads](late-reads.md) | Reads that were merely slow took locks, which jammed the hot rows of large clusters |
| [strict-reads-at-cuts](strict-reads-at-cuts.md) | Strict reads of contended rows share one closed timestamp per period, and take no locks |
| [stale-reads](stale-reads.md) | A backup answers a read of one partition, and keeps a history only of the busy rows that are read |
| [dated-keys](dated-keys.md) | A key holds its cluster, time and scope, and the server decides by one floor. With absolute deadlines, that ended seven wrong answers |
| [keys-of-an-earlier-cluster](keys-of-an-earlier-cluster.md) | A restored cluster says `aborted` for a chosen key only once its source is retired, and a feed receipt names its log |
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
| [moves-copy-the-replaced-member](moves-copy-the-replaced-member.md) | A move duplicates no copy, so it needs no comparison |
| [first-second-of-a-sale](first-second-of-a-sale.md) | Detection in samples of 10 ms, and handovers before copies |
| [moves-on-stale-reports](moves-on-stale-reports.md) | Only servers with a new report receive load, and what is left of the tail of a sale |
| [planner](planner.md) | Full reports, logged routes, and a move as one logged record |
| [cluster-version](cluster-version.md) | One commit activates a version, which then travels ahead of the data. A graceful stop paces its handovers |
| [copysets](copysets.md) | Twelve peers per server: of 64 servers, 20% of the pairs can stop a partition |
| [partial-partitions](partial-partitions.md) | Relays and proxies. A client's gap behind a failed link fell from 7.4 to 0.3 s |
| [liveness](liveness.md) | Heartbeats have their own thread, and a slow server still counts for a quorum |
| [slow-peers](slow-peers.md) | Pings measure slowness, and a slow server gives up its roles |

## Storage

| Entry | Decision, and what it gained |
|---|---|
| [row-store](row-store.md) | Extendible hashing, so that no resize takes time in proportion to a partition |
| [write-ahead-log](write-ahead-log.md) | Reused segments and direct I/O took a sync of 4 KiB from 296 to 134 us. How damage is told from a torn write |
| [disk-tail-latency](disk-tail-latency.md) | Workers submit their syncs through io_uring: checkout p99 from 21 to between 8 and 13 ms |
| [disk-bandwidth](disk-bandwidth.md) | What the log and its checkpoints write, and how that was reduced |
| [disk-path-cost](disk-path-cost.md) | Each disk mechanism alone. Compression saves a quarter of the bytes, and runs while a worker has CPU time to spare. An early sync raises the rate; the device limits a restart |
| [images-outside-the-log](images-outside-the-log.md) | One log record switches a partition to an image in free extents. Peak disk fell from 8.1 to 2.2 times the data |
| [backup](backup.md) | A cut by markers, whose intents are settled outside the cluster |
| [continuous-backup](continuous-backup.md) | A cut at a commit timestamp replaces the markers, so a running backup restores any time |
| [standby](standby.md) | A standby stages the log in its own partitions, so its promotion needs nothing else |

## CPU and network

| Entry | Decision, and what it gained |
|---|---|
| [production-sale](production-sale.md) | The main benchmark: a baseline of 50,000 tx/s against a roofline of 400,000 |
| [profile-guided-builds](profile-guided-builds.md) | A committed profile saves 8 to 12% of the CPU time of every release build |
| [roofline](roofline.md) | The baseline, and the cost of each type of transaction |
| [where-the-time-goes](where-the-time-goes.md) | `production-sale` on 64 machines: a checkout takes 10 to 14 times its limit, nearly all of it waiting |
| [prefetching](prefetching.md) | Cache misses of a batch overlap: about 230 ns each become 7 |
| [cache-misses](cache-misses.md) | The engine's own tables are prefetched too, for 4%. The roofline from what a transaction must do |
| [write-path](write-path.md) | Why saturated `flash-sale` fell, 3% regained, and five attempts without a gain |
| [expiry-cost](expiry-cost.md) | Runs of packed keys halve the instructions of a write that expires. Batched removals save 42% of a renewal |
| [workers-and-connections](workers-and-connections.md), [socket-ownership](socket-ownership.md) | One client connection per server, with forwarding between workers |
| [flush-policy](flush-policy.md) | When a worker writes. A minimum turn of 250 us took a transaction from 41 to 26 us of CPU |
| [send-policy](send-policy.md) | One policy replaces eight mechanisms. Links that belong to servers took the median on 64 servers from 89 to 68 ms |
| [client-pacing](client-pacing.md) | The send policy in clients took the median on 64 servers from 44 to 31 ms. Request windows keep an overloaded network from collapsing |
| [shared-thread](shared-thread.md) | One thread for the workers of a lightly loaded server: 31 to 27 ms, and a third less CPU time |
| [cluster-runs-0.2.0](cluster-runs-0.2.0.md), [cluster-runs](cluster-runs.md) | The runs on 64 and 300 machines, where cuts failed and reads took locks; those of the previous release |
| [io-uring](io-uring.md) | epoll for sockets: io_uring saved 2 to 5% with few connections |
| [standby-backup](standby-backup.md) | Rounds to one backup first; later removed |
| [scale](scale.md) | From 4 machines to 1,000, packets are the limit |

## Limits, interfaces and operation

| Entry | Decision, and what it gained |
|---|---|
| [one-scheduler](one-scheduler.md) | One controller derives the limits and the refusals from the rates of arrivals and completions. It replaced [refusal by the expected wait](shedding-by-expected-wait.md) |
| [overload](overload.md) | Admission limits the requests in flight, and queues the rest fairly |
| [limits](limits.md) | Bounds on growth, and on the work of one transaction |
| [shutdown-delay](shutdown-delay.md) | A stop keeps HTTP open until load balancers have seen the probe fail |
| [readiness-and-signals](readiness-and-signals.md) | Ready means that the next server may be stopped |
| [client](client.md) | One state machine that probes instead of resending. A blocking Python request went from 140 to 79 us of CPU |
| [client-core](client-core.md) | One `Call` for five languages, which the simulator runs; JSON messages as the boundary of the bindings |
| [http-gateway](http-gateway.md) | Budgets for connections and memory, and one event loop per worker, which runs in that worker's thread under load: 18% more at saturation |
| [many-clients](many-clients.md) | What clients that do not pipeline cost; the reserve for outcomes; slow handshakes |
| [long-turns](long-turns.md) | The stages of a turn with 320 clients. Sweeps get phases, and direct attempts a condition; no order of the turn helps |
| [sustained-sale-latency](sustained-sale-latency.md) | A trace of 60 s, and thirteen variants. The minimum turn is removed, and blocks are zeroed ahead of a light log |
| [periodic-stalls](periodic-stalls.md) | Passes over all partitions, spread over turns, took 11% off a typical interval's checkout p99 |
| [response-coalescing](response-coalescing.md) | The responses of a saturated worker share writes and acknowledgements, at the cost of single reads |
| [tls-records](tls-records.md) | Servers encrypt in their own buffers, with the keys of rustls |
| [principals](principals.md) | One module maps each request to its permissions, for both ports |
| [proxy](proxy.md) | Client connections become channels of one connection per server and token |
| [feeds-in-timestamp-order](feeds-in-timestamp-order.md) | A row history, and feeds that sort additions instead of delaying them |
| [order-of-additions](order-of-additions.md) | A home raises its participants' clocks while it replicates, so a feed keeps the real-time order of each row with any clocks |
| [cost-of-feeds](cost-of-feeds.md) | Append-only buffers for queued changes: the two feeds of a sale fell from 9,600 to 6,500 instructions per transaction |
| [change-feed](change-feed.md), [table-scans](table-scans.md) | A queue of changes in the replicated state; scans whose cursor survives a failover |
| [untrusted-input](untrusted-input.md), [csv-types](csv-types.md) | Input is kept exactly, or refused by name |
| [import-erased-fields](import-erased-fields.md) | A CSV import checks the stored rows, and then writes updates |
| [width](width.md) | Every operation, timed through every interface |
| [manual](manual.md) | User pages keep what changes a user's decision. Their details are here, for [transactions](details-transactions.md), [clients](details-clients.md), [the cluster](details-cluster.md), [protocols](details-protocols.md), [testing](details-testing.md), [benchmarks](details-benchmarks.md) and [storage](details-storage.md), with the [changes within 0.1.0](changes-within-0.1.0.md) |

## Testing and measuring

| Entry | Holds |
|---|---|
| [simulator](simulator.md), [history-checking](history-checking.md) | Seeded faults on the real code, and a checker for counters as well as lists |
| [independent-check](independent-check.md), [code-review](code-review.md) | What checks by models that wrote none of the code found |
| [audit-results-0.2.0](audit-results-0.2.0.md) | The promises of 0.2.0 under faults, checked by replaying commits in timestamp order. No commit was lost |
| [earlier-bug-scripts](earlier-bug-scripts.md) | The scripts of earlier bugs, the released formats and the released client, run on 0.2.0 |
| [crate-split](crate-split.md) | Why feeds, scans and snapshots sit below the transaction crate, and what the move cost |
| [flaky-tests](flaky-tests.md) | The causes of tests that failed on another machine |
| [load-generator](load-generator.md), [valkey-comparison](valkey-comparison.md) | An audit that merges across generators; how Valkey is driven |
| [figures-of-0.2.0](figures-of-0.2.0.md) | Every run behind the figures of version 0.2.0 for one machine, and the count of tuning constants |
| [figures](figures.md) | Every run behind the manual's figures of the previous release |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The single-machine figures published with version 0.1.0 |
| [cluster-runs-0.1.0](cluster-runs-0.1.0.md), [audit-results-0.1.0](audit-results-0.1.0.md), [earlier-cluster-runs](earlier-cluster-runs.md) | Past runs |

## Bugs

Each entry has who found the bug, how it showed, its cause, the fix and its test. What remains open is in the [known issues](../docs/known-issues.md).
See also [what the fixes cost](cost-of-the-fixes.md).

- **Outcomes and keys:** [abort-cause-lost-with-its-reply](abort-cause-lost-with-its-reply.md), [aborted-for-an-unknown-period](aborted-for-an-unknown-period.md),
  [cancellation-expired-before-the-request](cancellation-expired-before-the-request.md), [delayed-status-query](delayed-status-query.md),
  [failed-status-query-said-aborted](failed-status-query-said-aborted.md), [long-key-counted-as-operation](long-key-counted-as-operation.md),
  [refused-writes-drained-the-key-reserve](refused-writes-drained-the-key-reserve.md), [resend-reports-another-error](resend-reports-another-error.md),
  [short-retention-expired-other-keys](short-retention-expired-other-keys.md), [status-queries-without-a-budget](status-queries-without-a-budget.md),
  [stored-answer-preceded-a-key-loss](stored-answer-preceded-a-key-loss.md), [streamed-import-reported-a-key-aborted](streamed-import-reported-a-key-aborted.md)
- **Commits, waits and expiry:** [client-clock-behind](client-clock-behind.md), [deferred-commit-lost-in-handover](deferred-commit-lost-in-handover.md),
  [direct-prepare-during-an-outage](direct-prepare-during-an-outage.md), [intent-conditions-tested-again](intent-conditions-tested-again.md),
  [passive-read-behind-a-guard](passive-read-behind-a-guard.md), [pause-inside-a-turn](pause-inside-a-turn.md),
  [reads-above-the-reservation-limit](reads-above-the-reservation-limit.md), [rejection-of-a-mismatched-prepare](rejection-of-a-mismatched-prepare.md),
  [reservation-above-the-result-limit](reservation-above-the-result-limit.md), [slewed-clock-expired-rows-early](slewed-clock-expired-rows-early.md),
  [truncated-clock-expired-rows-early](truncated-clock-expired-rows-early.md), [unused-reservations](unused-reservations.md),
  [version-check-among-reservations](version-check-among-reservations.md), [wide-transaction-after-a-failover](wide-transaction-after-a-failover.md),
  [window-full-of-unanswered-prepares](window-full-of-unanswered-prepares.md)
- **Elections and recovery:** [concurrent-recoveries](concurrent-recoveries.md), [deposed-primary-did-not-vote](deposed-primary-did-not-vote.md),
  [empty-disk-vote](empty-disk-vote.md), [old-tombstones](old-tombstones.md), [failover-during-an-overload](failover-during-an-overload.md), [new-addresses-after-power-cut](new-addresses-after-power-cut.md),
  [recover-during-restore](recover-during-restore.md), [recover-failed-during-a-drain](recover-failed-during-a-drain.md),
  [recover-missed-servers](recover-missed-servers.md), [recover-reconnects-to-another-cluster](recover-reconnects-to-another-cluster.md),
  [recovery-commits-aborted-transaction](recovery-commits-aborted-transaction.md), [resigned-primary-was-still-followed](resigned-primary-was-still-followed.md),
  [slow-disk-blocks-elections](slow-disk-blocks-elections.md), [versions-from-the-wall-clock](versions-from-the-wall-clock.md)
- **Placement and failed links:** [comparison-chased-appends](comparison-chased-appends.md), [comparison-slowed-imports](comparison-slowed-imports.md),
  [cutover-waited-for-a-backlog](cutover-waited-for-a-backlog.md), [distant-backup-never-caught-up](distant-backup-never-caught-up.md),
  [drain-blocks-repair](drain-blocks-repair.md), [interrupted-migrate-lost-its-pin](interrupted-migrate-lost-its-pin.md),
  [joining-servers-passed-copies-on](joining-servers-passed-copies-on.md), [manual-placement-broke-its-rules](manual-placement-broke-its-rules.md),
  [move-duplicates-diverged-copy](move-duplicates-diverged-copy.md), [move-waits-for-paced-comparison](move-waits-for-paced-comparison.md),
  [moves-behind-a-failed-link](moves-behind-a-failed-link.md), [new-planner-forgets-outages](new-planner-forgets-outages.md),
  [rebuild-never-finishes](rebuild-never-finishes.md), [relay-over-failed-link](relay-over-failed-link.md), [removed-server-rejoined](removed-server-rejoined.md),
  [sale-starts-never-settled](sale-starts-never-settled.md), [server-that-accepts-no-connection](server-that-accepts-no-connection.md),
  [share-of-a-small-zone](share-of-a-small-zone.md), [slow-inbound-link](slow-inbound-link.md), [small-clusters-demoted-no-server](small-clusters-demoted-no-server.md),
  [smallest-server-blocks-inserts](smallest-server-blocks-inserts.md), [vote-took-a-failed-link](vote-took-a-failed-link.md),
  [writes-outpace-move](writes-outpace-move.md)
- **Starting, stopping and monitoring:** [capture-through-a-retired-seed](capture-through-a-retired-seed.md),
  [dashboard-without-a-planner](dashboard-without-a-planner.md), [failed-link-fires-the-unavailable-alert](failed-link-fires-the-unavailable-alert.md),
  [failed-local-start-lost-rows](failed-local-start-lost-rows.md), [failed-start-deleted-the-checkpoint](failed-start-deleted-the-checkpoint.md),
  [failed-write-at-start-lost-checkpoint](failed-write-at-start-lost-checkpoint.md), [foreign-data-directory](foreign-data-directory.md),
  [graceful-stop-ends-early](graceful-stop-ends-early.md), [graceful-stop-ignores-lagging-copy](graceful-stop-ignores-lagging-copy.md),
  [metrics-hid-unavailable-partitions](metrics-hid-unavailable-partitions.md), [reload-of-an-unusable-certificate](reload-of-an-unusable-certificate.md),
  [reused-port-blocked-a-moved-server](reused-port-blocked-a-moved-server.md), [status-hid-failures](status-hid-failures.md),
  [total-loss-raises-no-alert](total-loss-raises-no-alert.md), [two-servers-with-one-id](two-servers-with-one-id.md),
  [wrong-advice-to-recover](wrong-advice-to-recover.md), [wrong-probe-results](wrong-probe-results.md)
- **The log and the disk:** [compaction-blocks-primaries](compaction-blocks-primaries.md), [disk-outage-discarded-memory-rows](disk-outage-discarded-memory-rows.md),
  [failed-allocation-ignores-freed-files](failed-allocation-ignores-freed-files.md), [fetch-without-space-never-paused](fetch-without-space-never-paused.md),
  [final-checkpoint-without-space](final-checkpoint-without-space.md), [full-disk-copy-never-catches-up](full-disk-copy-never-catches-up.md),
  [full-disk-fetch-starves-under-writes](full-disk-fetch-starves-under-writes.md), [growing-file-takes-the-log-reserve](growing-file-takes-the-log-reserve.md),
  [hung-file-system-stops-the-control-thread](hung-file-system-stops-the-control-thread.md),
  [interrupted-checkpoints-fill-the-log](interrupted-checkpoints-fill-the-log.md), [io-uring-enter-errors](io-uring-enter-errors.md),
  [missing-open-segment](missing-open-segment.md), [overload-fills-the-disk](overload-fills-the-disk.md),
  [repairable-damage-prevented-a-start](repairable-damage-prevented-a-start.md), [replay-keeps-removed-copies](replay-keeps-removed-copies.md),
  [catch-up-memory](catch-up-memory.md), [log-for-a-failed-server](log-for-a-failed-server.md), [retained-log-fills-memory](retained-log-fills-memory.md), [slow-disk-delays-commits](slow-disk-delays-commits.md),
  [unreadable-watermark-prevented-start](unreadable-watermark-prevented-start.md)
- **Overload:** [held-output-sustained-itself](held-output-sustained-itself.md), [intents-of-large-rows-outrun-replication](intents-of-large-rows-outrun-replication.md), [interactive-goodput-collapse](interactive-goodput-collapse.md),
  [network-overload-collapse](network-overload-collapse.md), [refusals-outlast-an-overload](refusals-outlast-an-overload.md),
  [saturated-disk-causes-timeouts](saturated-disk-causes-timeouts.md), [slow-rounds-collapse-baskets](slow-rounds-collapse-baskets.md),
  [stalled-partition-blocks-worker](stalled-partition-blocks-worker.md)
- **Budgets and stalls:** [additions-traversed-rows-repeatedly](additions-traversed-rows-repeatedly.md),
  [default-limit-ignored-memory-high](default-limit-ignored-memory-high.md), [freed-memory-served-one-size](freed-memory-served-one-size.md),
  [idle-buffers-kept-memory](idle-buffers-kept-memory.md), [idle-connections-took-the-descriptors](idle-connections-took-the-descriptors.md),
  [multi-partition-read-bursts](multi-partition-read-bursts.md), [oversized-scan-and-feed-requests](oversized-scan-and-feed-requests.md),
  [page-faults-cause-elections](page-faults-cause-elections.md), [prefault-priority-inversion](prefault-priority-inversion.md),
  [requests-that-bypassed-admission](requests-that-bypassed-admission.md), [scheduler-tested-too-many-rows](scheduler-tested-too-many-rows.md),
  [simultaneous-expiry](simultaneous-expiry.md)
- **Clients and HTTP:** [abandoned-writes-blocked-other-partitions](abandoned-writes-blocked-other-partitions.md),
  [blocking-client-between-calls](blocking-client-between-calls.md), [cancelled-read-blocked-its-commit](cancelled-read-blocked-its-commit.md),
  [choice-of-proxies](choice-of-proxies.md), [client-left-a-live-cluster](client-left-a-live-cluster.md), [client-never-connects](client-never-connects.md), [cluster-names](cluster-names.md), [seeds-and-host-names](seeds-and-host-names.md),
  [clients-misjudged-delays](clients-misjudged-delays.md), [close-loses-the-transaction-id](close-loses-the-transaction-id.md),
  [commit-after-the-timeout](commit-after-the-timeout.md), [committed-call-reported-as-failed](committed-call-reported-as-failed.md),
  [fork-with-a-reused-process-id](fork-with-a-reused-process-id.md), [http-half-close](http-half-close.md), [index-of-an-invalid-write](index-of-an-invalid-write.md),
  [json-parser-defects](json-parser-defects.md), [label-diagnosis-work](label-diagnosis-work.md), [label-of-a-later-operation](label-of-a-later-operation.md),
  [late-write-overwrites-its-successor](late-write-overwrites-its-successor.md), [reservation-of-a-cancelled-call](reservation-of-a-cancelled-call.md),
  [revoked-token-behind-a-cut](revoked-token-behind-a-cut.md), [slow-server-stalls-other-partitions](slow-server-stalls-other-partitions.md),
  [tls-gateway-proxy](tls-gateway-proxy.md), [writes-lost-with-a-read](writes-lost-with-a-read.md), [writes-of-an-ended-attempt](writes-of-an-ended-attempt.md)
- **Change feeds:** [additions-pass-each-other](additions-pass-each-other.md), [feed-catch-up-order](feed-catch-up-order.md),
  [feed-deletions-at-the-memory-limit](feed-deletions-at-the-memory-limit.md), [feed-empty-page-after-commit](feed-empty-page-after-commit.md),
  [feed-foreign-cursor](feed-foreign-cursor.md), [feed-hot-partition-starved](feed-hot-partition-starved.md), [feed-interrupted-deletion](feed-interrupted-deletion.md),
  [feed-late-deletion](feed-late-deletion.md), [feed-page-size](feed-page-size.md),
  [feed-retention-restarts-with-each-primary](feed-retention-restarts-with-each-primary.md), [feed-retention-timer](feed-retention-timer.md),
  [feed-rows-of-large-transactions](feed-rows-of-large-transactions.md), [feed-throughput-of-one-partition](feed-throughput-of-one-partition.md),
  [feed-timer-dropped-a-constant-backlog](feed-timer-dropped-a-constant-backlog.md), [feed-torn-line](feed-torn-line.md),
  [feed-unavailable-partition](feed-unavailable-partition.md), [paced-consumer-lost-changes](paced-consumer-lost-changes.md),
  [restored-feed-hides-a-loss](restored-feed-hides-a-loss.md), [restored-feed-repeats-a-change](restored-feed-repeats-a-change.md), [suspended-feeds](suspended-feeds.md)
- **Scans, export and archive:** [archive-directory-renamed](archive-directory-renamed.md), [archive-file-size](archive-file-size.md),
  [archive-names-after-clock-step](archive-names-after-clock-step.md),
  [archive-stalled-beside-an-unavailable-partition](archive-stalled-beside-an-unavailable-partition.md), [export-after-restart](export-after-restart.md),
  [export-ended-at-stale-marker](export-ended-at-stale-marker.md), [reader-exhausted-markers](reader-exhausted-markers.md),
  [scan-conditions-stall](scan-conditions-stall.md), [scan-cursor-evicted-early](scan-cursor-evicted-early.md), [scan-omits-renewed-row](scan-omits-renewed-row.md)
- **Backup and restore:** [backup-changed-after-verification](backup-changed-after-verification.md),
  [backup-commands-exceeded-their-memory](backup-commands-exceeded-their-memory.md), [backup-counted-keys-as-rows](backup-counted-keys-as-rows.md),
  [backup-mixed-two-clusters](backup-mixed-two-clusters.md), [backup-used-no-proxy](backup-used-no-proxy.md), [bulk-reads-on-slow-links](bulk-reads-on-slow-links.md),
  [output-replaced-without-overwrite](output-replaced-without-overwrite.md), [refused-restore-left-partitions-closed](refused-restore-left-partitions-closed.md),
  [repeated-restore-undid-deletes](repeated-restore-undid-deletes.md), [restore-deleted-a-feed](restore-deleted-a-feed.md),
  [restore-of-a-large-reply](restore-of-a-large-reply.md), [restore-skipped-a-silent-server](restore-skipped-a-silent-server.md),
  [stalled-restore-overwrote-commits](stalled-restore-overwrote-commits.md)
- **Import and the command line:** [closed-output-hid-failures](closed-output-hid-failures.md), [commands-of-another-release](commands-of-another-release.md),
  [csv-byte-order-mark-in-a-key](csv-byte-order-mark-in-a-key.md), [csv-headers-and-cells](csv-headers-and-cells.md),
  [csv-tabs-footers-and-exponents](csv-tabs-footers-and-exponents.md), [ignored-flags-and-missing-json-errors](ignored-flags-and-missing-json-errors.md),
  [import-over-large-rows](import-over-large-rows.md)
- **The manual and the tests:** [bench-failover-after-a-demotion](bench-failover-after-a-demotion.md),
  [bench-faults-refused-read-only-transactions](bench-faults-refused-read-only-transactions.md), [bounds-on-the-log-size](bounds-on-the-log-size.md),
  [checker-conditions-on-two-keys](checker-conditions-on-two-keys.md), [contradictions-in-the-manual](contradictions-in-the-manual.md),
  [examples-resent-without-a-key](examples-resent-without-a-key.md), [mutations-can-lose-their-effect](mutations-can-lose-their-effect.md),
  [scenarios-that-fail-under-other-seeds](scenarios-that-fail-under-other-seeds.md), [sweep-of-all-scenarios](sweep-of-all-scenarios.md),
  [undecodable-request](undecodable-request.md), [unsafe-recipes](unsafe-recipes.md), [unseeded-order-ids](unseeded-order-ids.md)
- **Fixed in 0.3.0:** [aborted-addition-kept-a-shown-version](aborted-addition-kept-a-shown-version.md),
  [aborted-status-query-looked-retryable](aborted-status-query-looked-retryable.md), [aborted-uuid-expired-early](aborted-uuid-expired-early.md),
  [agreed-time](agreed-time.md), [alerts-missed-a-total-outage-and-a-second-gap](alerts-missed-a-total-outage-and-a-second-gap.md),
  [attempt-committed-without-a-write](attempt-committed-without-a-write.md), [audit-missed-five-faults](audit-missed-five-faults.md),
  [backup-behind-a-slow-uplink](backup-behind-a-slow-uplink.md), [backup-lost-its-log-early](backup-lost-its-log-early.md), [backup-lost-output](backup-lost-output.md),
  [backup-needed-hard-links](backup-needed-hard-links.md), [backup-overlapping-chains](backup-overlapping-chains.md),
  [backup-position-ahead-of-changes](backup-position-ahead-of-changes.md), [backup-restart-hid-lost-objects](backup-restart-hid-lost-objects.md),
  [backup-restart-listed-all-manifests](backup-restart-listed-all-manifests.md), [backup-two-writers](backup-two-writers.md),
  [backup-unreadable-chain](backup-unreadable-chain.md), [balancer-aborted-without-running-servers](balancer-aborted-without-running-servers.md),
  [blocked-holds-stopped-other-expiries](blocked-holds-stopped-other-expiries.md), [call-waited-for-its-function](call-waited-for-its-function.md),
  [cancellable-writes-took-quadratic-time](cancellable-writes-took-quadratic-time.md),
  [cancellation-discarded-the-doubt-of-a-call](cancellation-discarded-the-doubt-of-a-call.md),
  [cancelled-java-call-kept-its-timer](cancelled-java-call-kept-its-timer.md), [cancelled-write-kept-retrying](cancelled-write-kept-retrying.md),
  [capture-behind-a-busy-partition](capture-behind-a-busy-partition.md), [capture-continued-a-rolled-back-log](capture-continued-a-rolled-back-log.md),
  [capture-gave-up-on-a-restarting-copy](capture-gave-up-on-a-restarting-copy.md), [capture-kept-old-credentials](capture-kept-old-credentials.md),
  [clock-step-and-backup-retention](clock-step-and-backup-retention.md), [closed-peers-stayed-in-a-list](closed-peers-stayed-in-a-list.md),
  [cluster-change-closed-a-key](cluster-change-closed-a-key.md), [commit-time-preceded-its-cut](commit-time-preceded-its-cut.md),
  [copy-of-a-running-backup-was-refused](copy-of-a-running-backup-was-refused.md), [csv-import-kept-an-expiry-time](csv-import-kept-an-expiry-time.md),
  [cutover-behind-a-slow-link](cutover-behind-a-slow-link.md), [cuts-at-misleading-timestamps](cuts-at-misleading-timestamps.md),
  [damage-at-a-start-raised-no-alert](damage-at-a-start-raised-no-alert.md), [damage-that-looks-like-a-torn-write](damage-that-looks-like-a-torn-write.md),
  [dashboard-after-revocation-and-fence](dashboard-after-revocation-and-fence.md), [declared-http-body-took-the-budget](declared-http-body-took-the-budget.md),
  [default-retention-passed-for-a-stated-one](default-retention-passed-for-a-stated-one.md), [delayed-keys-filled-the-gateway](delayed-keys-filled-the-gateway.md),
  [derived-key-passed-for-a-generated-one](derived-key-passed-for-a-generated-one.md), [draining-queue-caused-elections](draining-queue-caused-elections.md),
  [duplicates-outvoted-the-correct-copy](duplicates-outvoted-the-correct-copy.md), [edits-postponed-a-revocation](edits-postponed-a-revocation.md),
  [empty-on-expire-was-dropped](empty-on-expire-was-dropped.md), [exclusions-kept-correct-clocks-refused](exclusions-kept-correct-clocks-refused.md),
  [exhausted-inodes](exhausted-inodes.md), [expired-key-reported-as-cancelled](expired-key-reported-as-cancelled.md),
  [explicit-type-hid-an-ambiguous-number](explicit-type-hid-an-ambiguous-number.md), [export-mixed-two-instants](export-mixed-two-instants.md),
  [export-of-an-own-expiry-update](export-of-an-own-expiry-update.md), [exported-lifetime-above-the-limit](exported-lifetime-above-the-limit.md),
  [failed-link-prevented-cuts](failed-link-prevented-cuts.md), [failed-vote-returned-an-earlier-row](failed-vote-returned-an-earlier-row.md),
  [false-failure-after-a-choice](false-failure-after-a-choice.md), [fast-monotonic-clock-expired-holds](fast-monotonic-clock-expired-holds.md),
  [feed-index-of-a-whole-backlog](feed-index-of-a-whole-backlog.md), [feed-read-acknowledged-its-pipe](feed-read-acknowledged-its-pipe.md),
  [feed-undid-its-backlog-in-one-turn](feed-undid-its-backlog-in-one-turn.md),
  [final-checkpoint-missed-a-moving-partition](final-checkpoint-missed-a-moving-partition.md),
  [floors-depended-on-the-end-of-a-command](floors-depended-on-the-end-of-a-command.md), [forced-unfence-hid-lost-commits](forced-unfence-hid-lost-commits.md),
  [foreign-receipt-after-many-drops](foreign-receipt-after-many-drops.md), [full-servers-beside-empty-ones](full-servers-beside-empty-ones.md),
  [full-standby-never-caught-up](full-standby-never-caught-up.md), [function-suppressed-a-cancellation](function-suppressed-a-cancellation.md),
  [gateway-reserve-refused-all-clients](gateway-reserve-refused-all-clients.md), [go-deadline-counted-from-the-submission](go-deadline-counted-from-the-submission.md),
  [graceful-stop-left-a-backup-gap](graceful-stop-left-a-backup-gap.md), [headroom-promised-a-blocked-repair](headroom-promised-a-blocked-repair.md),
  [http-header-limit](http-header-limit.md), [idle-client-generated-expired-keys](idle-client-generated-expired-keys.md),
  [image-continued-across-a-promotion](image-continued-across-a-promotion.md), [import-expired-the-keys-of-a-day](import-expired-the-keys-of-a-day.md),
  [import-lost-holds](import-lost-holds.md), [import-reported-keys-of-its-source-as-aborted](import-reported-keys-of-its-source-as-aborted.md),
  [interactive-failures-were-not-confirmed](interactive-failures-were-not-confirmed.md), [intermittent-sector-hid-a-switch](intermittent-sector-hid-a-switch.md),
  [interrupted-command-printed-no-key](interrupted-command-printed-no-key.md), [invalid-choice-reruns-until-its-timeout](invalid-choice-reruns-until-its-timeout.md),
  [java-response-thread-died-without-heap](java-response-thread-died-without-heap.md), [java-responses-needed-the-executor](java-responses-needed-the-executor.md),
  [lagging-listing-ended-a-restore-early](lagging-listing-ended-a-restore-early.md), [large-change-outlasted-a-feed-call](large-change-outlasted-a-feed-call.md),
  [large-http-reads-blocked-other-callers](large-http-reads-blocked-other-callers.md), [large-reads-exceeded-the-memory-limit](large-reads-exceeded-the-memory-limit.md),
  [large-transactions-stopped-a-standby](large-transactions-stopped-a-standby.md), [late-acknowledgement-of-a-removed-copy](late-acknowledgement-of-a-removed-copy.md),
  [left-out-servers](left-out-servers.md), [links-without-checksums](links-without-checksums.md), [loosened-tests](loosened-tests.md),
  [lossless-switchover-expired-uuid-keys](lossless-switchover-expired-uuid-keys.md), [lossy-recovery-repeated-changes](lossy-recovery-repeated-changes.md),
  [medium-error-prevented-a-start](medium-error-prevented-a-start.md), [minority-of-clocks-was-a-local-majority](minority-of-clocks-was-a-local-majority.md),
  [misleading-errors-of-keys-and-import](misleading-errors-of-keys-and-import.md), [monotonic-drift-refused-correct-clocks](monotonic-drift-refused-correct-clocks.md),
  [move-rolls-back-for-large-rows](move-rolls-back-for-large-rows.md), [move-to-a-slow-disk-refuses-writes](move-to-a-slow-disk-refuses-writes.md),
  [moving-primaries-prevented-cuts](moving-primaries-prevented-cuts.md), [new-feed-delivered-a-later-row](new-feed-delivered-a-later-row.md),
  [no-state-copy-joined-a-move](no-state-copy-joined-a-move.md), [node-dropped-options-and-fields](node-dropped-options-and-fields.md),
  [old-disk-answered-stale-reads](old-disk-answered-stale-reads.md), [old-query-without-scope-was-aborted](old-query-without-scope-was-aborted.md),
  [on-expire-added-to-a-skipped-row](on-expire-added-to-a-skipped-row.md), [oversized-row-broke-backups](oversized-row-broke-backups.md),
  [panic-on-stale-reads-reached-the-caller](panic-on-stale-reads-reached-the-caller.md),
  [parent-context-ended-before-its-child](parent-context-ended-before-its-child.md), [partial-fence-shown-as-fenced](partial-fence-shown-as-fenced.md),
  [past-clock-step-hid-a-lead](past-clock-step-hid-a-lead.md), [piped-import-refused-new-uuids](piped-import-refused-new-uuids.md),
  [placeholder-error-lacked-its-label](placeholder-error-lacked-its-label.md),
  [postgres-example-dropped-changes-after-a-move](postgres-example-dropped-changes-after-a-move.md),
  [postgres-example-stopped-at-a-loss](postgres-example-stopped-at-a-loss.md), [postgres-example-stopped-at-nan](postgres-example-stopped-at-nan.md),
  [reader-locked-rows-with-prepares](reader-locked-rows-with-prepares.md), [reader-moved-commit-times](reader-moved-commit-times.md),
  [reader-of-one-table-received-others](reader-of-one-table-received-others.md),
  [reader-starved-writes-with-old-priorities](reader-starved-writes-with-old-priorities.md), [reads-locked-healthy-rows](reads-locked-healthy-rows.md),
  [ready-beside-a-failed-disk-or-link](ready-beside-a-failed-disk-or-link.md),
  [reassigned-go-parent-cancelled-a-live-call](reassigned-go-parent-cancelled-a-live-call.md), [recover-skipped-its-confirmation](recover-skipped-its-confirmation.md),
  [recovered-standby-never-followed](recovered-standby-never-followed.md), [recovery-from-before-a-fence](recovery-from-before-a-fence.md),
  [rejected-token-closed-a-key](rejected-token-closed-a-key.md), [repeated-promotion-claimed-no-loss](repeated-promotion-claimed-no-loss.md),
  [repeated-promotion-skipped-the-source](repeated-promotion-skipped-the-source.md), [replaced-source-passed-for-current](replaced-source-passed-for-current.md),
  [replay-exceeded-the-memory-limit](replay-exceeded-the-memory-limit.md), [rerun-of-an-intent-differed](rerun-of-an-intent-differed.md),
  [resend-after-its-deadline-was-aborted](resend-after-its-deadline-was-aborted.md),
  [restarted-gateways-took-the-client-limit](restarted-gateways-took-the-client-limit.md), [restore-failed-at-one-late-answer](restore-failed-at-one-late-answer.md),
  [restore-failed-halfway](restore-failed-halfway.md), [restore-left-the-cluster-open](restore-left-the-cluster-open.md),
  [restore-to-a-time-applied-later-entries](restore-to-a-time-applied-later-entries.md),
  [retirement-ignored-a-running-successor](retirement-ignored-a-running-successor.md), [review-of-permissions](review-of-permissions.md),
  [scans-ignored-the-timeout](scans-ignored-the-timeout.md), [schedule-requests-sustained-a-backlog](schedule-requests-sustained-a-backlog.md),
  [scripts-could-not-fail-ci](scripts-could-not-fail-ci.md), [shop-returned-the-payment-of-a-paid-order](shop-returned-the-payment-of-a-paid-order.md),
  [small-data-had-a-large-log](small-data-had-a-large-log.md), [sort-key-type-changed-the-digest](sort-key-type-changed-the-digest.md),
  [spread-left-workers-idle](spread-left-workers-idle.md), [stalled-forwarded-clients-held-memory](stalled-forwarded-clients-held-memory.md),
  [startup-probe-hid-a-recovered-cluster](startup-probe-hid-a-recovered-cluster.md),
  [status-query-did-not-cancel-a-queued-attempt](status-query-did-not-cancel-a-queued-attempt.md),
  [stopping-proxy-deleted-its-successors-socket](stopping-proxy-deleted-its-successors-socket.md),
  [stored-error-overflowed-the-stack](stored-error-overflowed-the-stack.md), [stray-quotes-merged-records](stray-quotes-merged-records.md),
  [subtotal-of-one-row-had-no-warning](subtotal-of-one-row-had-no-warning.md), [switchover-to-a-promoted-standby](switchover-to-a-promoted-standby.md),
  [table-scan-fails-on-a-slow-link](table-scan-fails-on-a-slow-link.md), [tests-changed-in-0.3.0](tests-changed-in-0.3.0.md),
  [token-was-sent-without-tls](token-was-sent-without-tls.md), [transact-dropped-the-key-retention](transact-dropped-the-key-retention.md),
  [transaction-id-answered-for-another-request](transaction-id-answered-for-another-request.md), [transient-errors-closed-a-key](transient-errors-closed-a-key.md),
  [truncated-response-failed-a-restore](truncated-response-failed-a-restore.md), [two-cuts-shared-a-version](two-cuts-shared-a-version.md),
  [two-writable-clusters](two-writable-clusters.md), [undo-guide-left-wrong-prices](undo-guide-left-wrong-prices.md),
  [unnamed-client-used-another-cluster](unnamed-client-used-another-cluster.md), [unwritable-image-block](unwritable-image-block.md),
  [upgrade-changed-an-aborted-answer](upgrade-changed-an-aborted-answer.md), [upgrade-suspended-a-feed](upgrade-suspended-a-feed.md),
  [workbook-was-reported-as-a-wrong-encoding](workbook-was-reported-as-a-wrong-encoding.md), [wrapped-and-cyclic-contexts](wrapped-and-cyclic-contexts.md),
  [write-after-the-function-returned](write-after-the-function-returned.md), [writer-rewrote-the-row-of-a-key](writer-rewrote-the-row-of-a-key.md)

## Designs that lost

| Design | Commit that has it | Removed by | Why |
|---|---|---|---|
| io_uring for sockets | f5dabc6 | 2a4b1b8 | The cost is the TCP stack |
| A client connection per worker | 8a571f7 | 6bfd6b0 | [Forwarding](socket-ownership.md) was kept |
| A write pacer | f7c17ef | 96829e2 | It saved packets, but never improved the tail |
| Reads confirmed by one backup | 0d5860c | the next commit | See [prefetching](prefetching.md) |
| Other orders and slices of a turn's stages | 2c7b9b45 | the next commit | See [long-turns](long-turns.md) |
| A phase per partition for the timers of rounds and decisions | 8bdaa8fc | 0ae15de2 | See [sustained-sale-latency](sustained-sale-latency.md) |
| Uncompressed images on a busy server | f813b379 | 6717904e | See [response-coalescing](response-coalescing.md) |
| The standby backup | the parent of its removal | 053cd4a | Beside the send policy it saved 2% of the writes and no latency |
| Variants of the disk policy | 53cf1e0 | 0f63d86 | They existed to be measured in one build |
| Variants of the sync's timing; of compression and admission | fb6c2c5; 8e2e22c | ce55c70; e3ae0a6 | The same |
| Five other schedules of the HTTP gateway | cea524b | 4dd79b0 | See [http-gateway](http-gateway.md) |
| A stand-in for one log per group | fb6ecd6 | 3dc7fda | It bounds the gain at 8 to 10% |
| Commit by votes | 0b2dc98 | 4bc7690 | Faster, but a safe version replaces R8 to R11 |
| A `Commit` that waits for a packet | 440cb0e | f16e03f | It saved no packets, and [raised the median](direct-attempts.md) |
| Smaller tree nodes | 78de51c | babe41b | Slower |
| Leveling from 1.1 times the median load | 1e93e20 | 4f29213 | No gain at saturation |
