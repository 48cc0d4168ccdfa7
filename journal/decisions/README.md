# Decisions

`scripts/check_docs.py --write-indexes` generates this page.

- [Additions without `read` have bounded amounts](amounts-without-read.md)
- [Backup, restore and export](backup.md)
- [The stalls of twenty workers](cache-misses.md)
- [The change feed](change-feed.md)
- [Changes within version 0.1.0](changes-within-0.1.0.md)
- [One client core for five languages](client-core.md)
- [Pacing in the client](client-pacing.md)
- [A transaction id executes only with its client's secret](client-secrets.md)
- [The client: failure detection, resends and cost](client.md)
- [The cluster version](cluster-version.md)
- [Commit by votes](commit-by-votes.md)
- [The commit protocol](commit-protocol.md)
- [Commit timestamps](commit-timestamps.md) (superseded)
- [A handover for load compares the copies afterward](compare-after-a-handover-for-load.md)
- [Validation refuses a condition that cannot hold](conditions-that-cannot-hold.md)
- [Collapse under contention](contention-collapse.md)
- [Continuous backup, and cuts at a timestamp](continuous-backup.md)
- [Comparing the copies of a partition](copy-comparison.md)
- [Copysets: how many peers each server has](copysets.md)
- [The cost of a production checkout](cost-of-a-checkout.md)
- [The cost of a hold](cost-of-a-hold.md)
- [The cost of feeds and of reads at cuts](cost-of-feeds.md)
- [Splitting the transaction crate](crate-split.md)
- [Types and exact cells in CSV import](csv-types.md)
- [The encoding of rows and operations](data-model.md)
- [Dated keys and absolute deadlines](dated-keys.md)
- [Details of the benchmarks](details-benchmarks.md)
- [Details of the clients and commands](details-clients.md)
- [Details of placement and budgets](details-cluster.md)
- [Details of the protocols](details-protocols.md)
- [Details of storage and recovery](details-storage.md)
- [Details of the simulator](details-testing.md)
- [Details of transactions](details-transactions.md)
- [The client sends the `Prepare`s](direct-attempts.md)
- [The bandwidth of the log](disk-bandwidth.md)
- [The cost of the disk path](disk-path-cost.md)
- [The tail latency of disk durability](disk-tail-latency.md)
- [Every import records a source](every-import-records-a-source.md)
- [The cost of expiry](expiry-cost.md)
- [Feeds in timestamp order, and the row history](feeds-in-timestamp-order.md)
- [The first second of a sale](first-second-of-a-sale.md)
- [Flush policy](flush-policy.md)
- [Forced recovery and restore as elections](forced-recovery.md)
- [Forwarded outputs](forwarded-outputs.md)
- [A log per group of partitions](group-log.md)
- [Writes wait behind a Go call whose context hides an ancestor](hidden-go-ancestors.md)
- [Checking histories, counters included](history-checking.md)
- [A hold in one request](holds.md)
- [Hot rows](hot-rows.md)
- [The HTTP gateway](http-gateway.md)
- [Idempotency keys: true answers, size and cost](idempotency-keys.md)
- [Images outside the log](images-outside-the-log.md)
- [A price list erased the other fields of its rows](import-erased-fields.md)
- [Scheduling interactive retries](interactive-scheduling.md)
- [io_uring](io-uring.md)
- [Keys and cursors of an earlier cluster](keys-of-an-earlier-cluster.md)
- [Demoting only for lasting slowness](lasting-slowness.md)
- [Late reads take no locks](late-reads.md) (superseded)
- [Directories by layer, and mutations as switches](layout-and-mutation-switches.md)
- [Limits on growth and on work](limits.md)
- [Liveness apart from slowness](liveness.md)
- [The load generator and its audit](load-generator.md)
- [A reader omits an overdue row only through the log](logged-skips.md)
- [Where a worker's time goes with 320 clients](long-turns.md)
- [The manual](manual.md)
- [Many clients that do not pipeline](many-clients.md)
- [Migration: one stream, from a backup, with a small window](migration.md)
- [A move copies the member that it replaces](moves-copy-the-replaced-member.md)
- [Moves on stale reports, and the tail of a sale's start](moves-on-stale-reports.md)
- [Old data opens through one crate, and old programs no longer run](old-releases.md)
- [One limit per server in the client](one-client-limit.md)
- [One load state for each turn](one-load-state.md)
- [One read algorithm](one-read-algorithm.md)
- [One scheduler for each worker](one-scheduler.md) (superseded)
- [The order of additions under clock skew](order-of-additions.md) (superseded)
- [Overload](overload.md)
- [Failed keys are packed, and share their error](packed-failures.md)
- [Links that fail between healthy machines](partial-partitions.md)
- [Periodic passes over all partitions stalled busy workers](periodic-stalls.md)
- [Equal shares while there is room](placement-by-capacity.md)
- [The planner tells the time](planner-time.md)
- [The planner: reports, table updates and balancing](planner.md)
- [Prefetching, and the instruction count](prefetching.md)
- [Principals](principals.md)
- [The production sale: its baseline, results and roofline](production-sale.md)
- [Release builds are profile-guided](profile-guided-builds.md)
- [A proxy on each application host](proxy.md)
- [Readiness, signals and the log writer](readiness-and-signals.md)
- [Reads of hot rows](reads-of-hot-rows.md)
- [Recovery from the backups' logs](recovery-from-backup-logs.md)
- [Replication: where the implementation departs from textbook Raft](replication.md)
- [Resending on evidence of a loss](resends.md)
- [Deadlocks through a reservation](reservation-deadlocks.md)
- [Responses share writes under saturation](response-coalescing.md)
- [The baseline, and the roofline of flash-sale](roofline.md)
- [Row lifetimes across failovers and restarts](row-lifetimes.md)
- [The row store](row-store.md)
- [Scale: from 4 machines to 1,000](scale.md)
- [One send policy, and links that belong to servers](send-policy.md)
- [A sequencer without a primary](sequencer.md)
- [Shared rounds, and the cost of a round](shared-rounds.md)
- [One thread for a lightly loaded server](shared-thread.md) (superseded)
- [Shedding by the expected wait](shedding-by-expected-wait.md)
- [The delay between a failed probe and a closed HTTP port](shutdown-delay.md)
- [The simulator, and whether its tests can fail](simulator.md)
- [A failover beside a slow server](slow-peers.md) (superseded)
- [Socket ownership](socket-ownership.md)
- [Stale reads](stale-reads.md) (superseded)
- [A standby backup](standby-backup.md) (removed)
- [A standby cluster](standby.md)
- [Strict reads without locks](strict-reads-at-cuts.md) (superseded)
- [The latency of a sustained sale](sustained-sale-latency.md)
- [Table scans, table snapshots and archiving](table-scans.md)
- [Templates and folded additions](templates-and-folding.md)
- [Checking timestamps and read levels](timestamp-model.md) (superseded)
- [TLS records in the worker's buffers](tls-records.md)
- [The transaction path, rebuilt](transaction-path.md)
- [A turn budget and a wait limit](turn-budget-and-wait-limit.md)
- [JSON, files and fuzzing](untrusted-input.md)
- [Workers and connections](workers-and-connections.md)
- [The write-ahead log](write-ahead-log.md)
- [The cost that every transaction pays](write-path.md)
