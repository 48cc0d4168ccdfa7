# Bugs

`scripts/check_docs.py --write-indexes` generates this page.

## backups

- [`restore` loaded bytes that it had not verified](backups/backup-changed-after-verification.md)
- [`export` and `backup` exceeded their stated memory](backups/backup-commands-exceeded-their-memory.md)
- [`backup` counted cancelled keys as rows](backups/backup-counted-keys-as-rows.md)
- [A backup mixed two clusters](backups/backup-mixed-two-clusters.md)
- [`backup` and `export` used no proxy](backups/backup-used-no-proxy.md)
- [Backups, exports and table scans failed on slow links](backups/bulk-reads-on-slow-links.md)
- [Backups failed where S3 answers an absent key with 403](backups/denied-read-of-an-absent-key.md)
- [`backup` replaced a file that appeared while it ran](backups/output-replaced-without-overwrite.md)
- [A refused second `restore` left partitions closed](backups/refused-restore-left-partitions-closed.md)
- [Repeating an interrupted `restore` undid deletions](backups/repeated-restore-undid-deletes.md)
- [A restore deleted a feed of the new cluster](backups/restore-deleted-a-feed.md)
- [A backup with a stored reply of 8 MiB could not be restored](backups/restore-of-a-large-reply.md)
- [`restore` skipped the limit of a silent server](backups/restore-skipped-a-silent-server.md)
- [A stalled `restore` overwrote acknowledged commits](backups/stalled-restore-overwrote-commits.md)

## budgets

- [An update with many additions stalled its worker](budgets/additions-traversed-rows-repeatedly.md)
- [The default memory limit ignored `memory.high`](budgets/default-limit-ignored-memory-high.md)
- [Freed memory served only rows of the same size](budgets/freed-memory-served-one-size.md)
- [Idle buffers kept hundreds of MiB](budgets/idle-buffers-kept-memory.md)
- [Idle connections stopped servers and disabled HTTP](budgets/idle-connections-took-the-descriptors.md)
- [A burst of multi-partition reads had no memory budget](budgets/multi-partition-read-bursts.md)
- [A long cursor or feed name closed the gateway's connections](budgets/oversized-scan-and-feed-requests.md)
- [Requests near the limits cause elections](budgets/page-faults-cause-elections.md)
- [The prefaulting thread blocked workers and exits on busy CPUs](budgets/prefault-priority-inversion.md)
- [Requests that bypassed admission or access control](budgets/requests-that-bypassed-admission.md)
- [132 `Schedule` requests stalled a worker for up to 31 s](budgets/scheduler-tested-too-many-rows.md)
- [Rows that expired together stalled every server](budgets/simultaneous-expiry.md)

## clients

- [Unknown outcomes in one partition stopped all writes of a client](clients/abandoned-writes-blocked-other-partitions.md)
- [The blocking Python client stood still between calls](clients/blocking-client-between-calls.md)
- [A cancelled read blocked the commit of its transaction](clients/cancelled-read-blocked-its-commit.md)
- [Clients tried one proxy at a time, and only among a partition's copies](clients/choice-of-proxies.md)
- [Clients left a live cluster, or adopted an empty one](clients/client-left-a-live-cluster.md)
- [A client never connected, never learned new addresses, or never got its answer](clients/client-never-connects.md)
- [Clients misjudged the cause of a delay](clients/clients-misjudged-delays.md)
- [A Python write that `close()` interrupted had no id](clients/close-loses-the-transaction-id.md)
- [A connection string names its cluster](clients/cluster-names.md)
- [An interactive transaction sent its commit after its timeout](clients/commit-after-the-timeout.md)
- [A call that had committed ended with a definite error](clients/committed-call-reported-as-failed.md)
- [A forked process with a reused process id lost a write](clients/fork-with-a-reused-process-id.md)
- [A half-closed HTTP connection got no response](clients/http-half-close.md)
- [An invalid write in `transact` had the index of another write](clients/index-of-an-invalid-write.md)
- [JSON: one legal map was refused, and three invalid forms were accepted](clients/json-parser-defects.md)
- [The search for a label stalled a server's HTTP requests](clients/label-diagnosis-work.md)
- [A repeated checkout was answered `sold_out` although its order existed](clients/label-of-a-later-operation.md)
- [A write that had timed out overwrote a later one](clients/late-write-overwrites-its-successor.md)
- [Cancelled `transact` calls blocked a hot row](clients/reservation-of-a-cancelled-call.md)
- [A revoked token got `unavailable` behind a cut](clients/revoked-token-behind-a-cut.md)
- [Seed connections, slow lookups and outdated DNS caches](clients/seeds-and-host-names.md)
- [A server with a slow outbound link stalls a client's other partitions](clients/slow-server-stalls-other-partitions.md)
- [With credentials, the HTTP gateway could use no proxy](clients/tls-gateway-proxy.md)
- [Python's `transact` lost the writes that preceded a read](clients/writes-lost-with-a-read.md)
- [A write of an ended attempt committed with the next one](clients/writes-of-an-ended-attempt.md)

## commits

- [A client whose clock was behind starved all others](commits/client-clock-behind.md)
- [A failed handover left committed rows locked](commits/deferred-commit-lost-in-handover.md)
- [Requests refused by an unavailable home locked rows elsewhere](commits/direct-prepare-during-an-outage.md)
- [A logged intent made every primary panic](commits/intent-conditions-tested-again.md)
- [A new process trusted the rate of its clock](commits/new-process-trusted-its-clock-rate.md)
- [A guard in doubt starved the reads of a hot row](commits/passive-read-behind-a-guard.md)
- [A pause inside a turn changed lifetimes](commits/pause-inside-a-turn.md)
- [An interactive transaction that read over 32 MiB of one partition starved](commits/reads-above-the-reservation-limit.md)
- [A mismatched `Prepare` was reported as `condition_failed`](commits/rejection-of-a-mismatched-prepare.md)
- [Reads of over 8 MiB in one partition starved beside a writer](commits/reservation-above-the-result-limit.md)
- [A clock correction on a backup expired rows and keys early](commits/slewed-clock-expired-rows-early.md)
- [A row expired up to 1 ms early](commits/truncated-clock-expired-rows-early.md)
- [Reservations that nobody could use blocked a hot row](commits/unused-reservations.md)
- [A version check with a write starved among reservations](commits/version-check-among-reservations.md)
- [A transaction on many partitions took over a second after a failover](commits/wide-transaction-after-a-failover.md)
- [An unavailable partition delayed transactions that did not need it](commits/window-full-of-unanswered-prepares.md)

## elections

- [An earlier recovery discarded the commits of a later one](elections/concurrent-recoveries.md)
- [A primary that its own handover deposed did not vote](elections/deposed-primary-did-not-vote.md)
- [An empty disk's vote elected stale copies](elections/empty-disk-vote.md)
- [A failover during an overload](elections/failover-during-an-overload.md)
- [Servers with new addresses never found each other](elections/new-addresses-after-power-cut.md)
- [Old disks of former members elected a second primary](elections/old-tombstones.md)
- [`recover` and an unfinished `restore` waited for each other](elections/recover-during-restore.md)
- [`recover` failed after a successful recovery, if a drain was running](elections/recover-failed-during-a-drain.md)
- [`recover` missed running servers](elections/recover-missed-servers.md)
- [`recover` did not check the cluster when it reconnected](elections/recover-reconnects-to-another-cluster.md)
- [`--accept-data-loss` can commit an aborted transaction](elections/recovery-commits-aborted-transaction.md)
- [A resigned primary was still followed](elections/resigned-primary-was-still-followed.md)
- [A slow disk blocked every election that needed it](elections/slow-disk-blocks-elections.md)
- [`restore` and `recover` took versions from the wall clock](elections/versions-from-the-wall-clock.md)
- [On a slow network, voters deposed each winner](elections/voters-deposed-each-winner.md)

## feeds

- [Feeds and table scans showed rows that never existed](feeds/additions-pass-each-other.md)
- [The advice after a loss lost more changes](feeds/feed-catch-up-order.md)
- [Deletions in a feed's table doubled the memory](feeds/feed-deletions-at-the-memory-limit.md)
- [A feed reported its end before an acknowledged commit](feeds/feed-empty-page-after-commit.md)
- [A cursor acknowledged the changes and losses of another feed](feeds/feed-foreign-cursor.md)
- [A feed's reader starved a hot partition](feeds/feed-hot-partition-starved.md)
- [An interrupted deletion left a readable feed without its backlog](feeds/feed-interrupted-deletion.md)
- [A late request deleted a recreated feed](feeds/feed-late-deletion.md)
- [Feed pages had no bound](feeds/feed-page-size.md)
- [Each new primary restarted the minute for which a feed may exceed its share](feeds/feed-retention-restarts-with-each-primary.md)
- [Retention enlarged a transaction's entry, and needed a write to run](feeds/feed-retention-timer.md)
- [A feed omitted the rows of a large transaction](feeds/feed-rows-of-large-transactions.md)
- [A feed could not keep up with a hot partition beside an outage or a long link](feeds/feed-throughput-of-one-partition.md)
- [The retention timer dropped changes ahead of an active consumer](feeds/feed-timer-dropped-a-constant-backlog.md)
- [`feed read` appended a change to an incomplete line](feeds/feed-torn-line.md)
- [One unavailable partition stopped a feed](feeds/feed-unavailable-partition.md)
- [A feed consumer that kept up lost changes](feeds/paced-consumer-lost-changes.md)
- [A cursor from before a restore acknowledged new losses](feeds/restored-feed-hides-a-loss.md)
- [A restored feed repeated a change under a new position](feeds/restored-feed-repeats-a-change.md)
- [A consumer kept orders that a restore had lost](feeds/suspended-feeds.md)

## imports

- [A command exited with 0 without its work if its output was closed](imports/closed-output-hid-failures.md)
- [Commands of another release failed without naming the cause](imports/commands-of-another-release.md)
- [A byte order mark in the middle of a CSV file became part of a key](imports/csv-byte-order-mark-in-a-key.md)
- [CSV import stored wrong rows and exited with 0](imports/csv-headers-and-cells.md)
- [Three spreadsheet forms that `import` misread](imports/csv-tabs-footers-and-exponents.md)
- [Ignored flags and missing JSON errors of the command line](imports/ignored-flags-and-missing-json-errors.md)
- [`import` could not replace large rows](imports/import-over-large-rows.md)

## keys

- [The cause of an abort was lost with its reply](keys/abort-cause-lost-with-its-reply.md)
- [A cluster said `aborted` about a period that it did not know](keys/aborted-for-an-unknown-period.md)
- [A key committed after `aborted`, or twice](keys/cancellation-expired-before-the-request.md)
- [A delayed status query said `aborted` for a commit](keys/delayed-status-query.md)
- [A failed or misquoted status query said `aborted`](keys/failed-status-query-said-aborted.md)
- [A long idempotency key counted as an operation](keys/long-key-counted-as-operation.md)
- [Refused writes drained the reserve for keys](keys/refused-writes-drained-the-key-reserve.md)
- [A resend or a second query reported another error](keys/resend-reports-another-error.md)
- [One short retention expired other keys](keys/short-retention-expired-other-keys.md)
- [Status queries by id had no budget](keys/status-queries-without-a-budget.md)
- [A stored answer covered time before a key loss](keys/stored-answer-preceded-a-key-loss.md)
- [An import from a pipe left a committed key `aborted`](keys/streamed-import-reported-a-key-aborted.md)

## manual

- [`bench failover` gave up after a demotion](manual/bench-failover-after-a-demotion.md)
- [`bench faults` reported 4% `invalid_request`](manual/bench-faults-refused-read-only-transactions.md)
- [Two tests of the log's size were loosened](manual/bounds-on-the-log-size.md)
- [`stampede check` accepted conditions that were never true together](manual/checker-conditions-on-two-keys.md)
- [The manual contradicted itself in eleven places](manual/contradictions-in-the-manual.md)
- [The examples reported "sold out" for an order that could still commit](manual/examples-resent-without-a-key.md)
- [Mutations can lose their effect](manual/mutations-can-lose-their-effect.md)
- [Scenarios that fail under other seeds](manual/scenarios-that-fail-under-other-seeds.md)
- [A sweep of all scenarios](manual/sweep-of-all-scenarios.md)
- [The manual said that a request which does not decode closes its connection](manual/undecodable-request.md)
- [Recipes and examples that were unsafe when followed literally](manual/unsafe-recipes.md)
- [A simulated sale did not repeat](manual/unseeded-order-ids.md)

## operation

- [A cluster captured the empty servers of another one](operation/capture-through-a-retired-seed.md)
- [The dashboard misled without a planner, and a token locked its tab](operation/dashboard-without-a-planner.md)
- [One failed link fired the alert for unavailable partitions](operation/failed-link-fires-the-unavailable-alert.md)
- [A failed start of `local` lost the rows of memory durability](operation/failed-local-start-lost-rows.md)
- [With memory durability, a failed or refused start deleted the only checkpoint](operation/failed-start-deleted-the-checkpoint.md)
- [A write error during a start lost the final checkpoint](operation/failed-write-at-start-lost-checkpoint.md)
- [A server served another cluster's data directory](operation/foreign-data-directory.md)
- [A graceful stop ended too early](operation/graceful-stop-ends-early.md)
- [A graceful stop did not wait for a member that was catching up](operation/graceful-stop-ignores-lagging-copy.md)
- [Without the planner, no metric showed an unavailable partition](operation/lost-planner-hid-unavailable-partitions.md)
- [The metrics hid two kinds of unavailable partition](operation/metrics-hid-unavailable-partitions.md)
- [A reload installed a certificate that no client accepts](operation/reload-of-an-unusable-certificate.md)
- [Another program on its former port blocked a moved server](operation/reused-port-blocked-a-moved-server.md)
- [`status` hid failing checkouts, closed partitions and an unreachable server](operation/status-hid-failures.md)
- [`status` and the dashboard misled beside fences, standbys and low rates](operation/status-misled-beside-fences-and-low-rates.md)
- [The loss of all copies raised no example alert](operation/total-loss-raises-no-alert.md)
- [Two servers ran with one id](operation/two-servers-with-one-id.md)
- [Messages advised `recover` for a healthy cluster](operation/wrong-advice-to-recover.md)
- [Wrong results of `/servingz` and `/readyz`](operation/wrong-probe-results.md)

## overload

- [Held output sustained itself](overload/held-output-sustained-itself.md)
- [Intents of large rows outrun replication](overload/intents-of-large-rows-outrun-replication.md)
- [The goodput of interactive checkouts collapsed under a backlog](overload/interactive-goodput-collapse.md)
- [An overloaded network collapsed](overload/network-overload-collapse.md)
- [Refusals outlasted an overload](overload/refusals-outlast-an-overload.md)
- [A saturated disk caused timeouts](overload/saturated-disk-causes-timeouts.md)
- [Slow rounds collapsed contended baskets](overload/slow-rounds-collapse-baskets.md)
- [A partition that could not commit stopped its worker's other partitions](overload/stalled-partition-blocks-worker.md)

## placement

- [Appends kept a comparison, and so a move, from ending](placement/comparison-chased-appends.md)
- [A repeated import was slow at a long round trip](placement/comparison-slowed-imports.md)
- [A cutover waited for a backlog that was draining](placement/cutover-waited-for-a-backlog.md)
- [A distant backup never counted as caught up, and blocked moves](placement/distant-backup-never-caught-up.md)
- [A drain blocked a repair](placement/drain-blocks-repair.md)
- [An interrupted `migrate --pin` moved the partition without pinning it](placement/interrupted-migrate-lost-its-pin.md)
- [Joining servers passed copies to each other](placement/joining-servers-passed-copies-on.md)
- [`migrate` broke the zone rule, and pins moved](placement/manual-placement-broke-its-rules.md)
- [A move duplicated a diverged copy](placement/move-duplicates-diverged-copy.md)
- [A move waited for a comparison at the periodic pace](placement/move-waits-for-paced-comparison.md)
- [Moves that one failed link blocked](placement/moves-behind-a-failed-link.md)
- [A new planner forgot dead and replaced servers](placement/new-planner-forgets-outages.md)
- [Readiness ignored the sequencer's members](placement/readiness-ignored-the-sequencer.md)
- [A lost copy was never rebuilt under writes that its link carried easily](placement/rebuild-never-finishes.md)
- [A relay sent over a failed link without end](placement/relay-over-failed-link.md)
- [A removed server rejoined](placement/removed-server-rejoined.md)
- [Sale starts never settled](placement/sale-starts-never-settled.md)
- [A server that accepts no connection](placement/server-that-accepts-no-connection.md)
- [A new server in the smallest zone did not receive its share](placement/share-of-a-small-zone.md)
- [A server with a slow inbound link kept its primaries (partly fixed)](placement/slow-inbound-link.md)
- [A takeover behind growing inbound queues took 2.3 s](placement/slow-takeover-behind-growing-queues.md)
- [Small clusters demoted no server](placement/small-clusters-demoted-no-server.md)
- [The smallest server blocked inserts](placement/smallest-server-blocks-inserts.md)
- [A vote took a link that its server knew had failed](placement/vote-took-a-failed-link.md)
- [A move gave up when writes outpaced it](placement/writes-outpace-move.md)

## release-0.3.0

- [After a lossy recovery, one version named two rows](release-0.3.0/aborted-addition-kept-a-shown-version.md)
- [Node reported a cancelled status query as `RetryableError`](release-0.3.0/aborted-status-query-looked-retryable.md)
- [A failed or cancelled UUID key expired within its stated retention](release-0.3.0/aborted-uuid-expired-early.md)
- [One wrong clock, or one old reading of it, dated everything](release-0.3.0/agreed-time.md)
- [No critical alert fired when all servers were down, and none for a second gap of the backup](release-0.3.0/alerts-missed-a-total-outage-and-a-second-gap.md)
- [An attempt committed without one of its writes](release-0.3.0/attempt-committed-without-a-write.md)
- [The audit passed while five kinds of bug existed](release-0.3.0/audit-missed-five-faults.md)
- [Behind a slow uplink, a continuous backup never completed its base](release-0.3.0/backup-behind-a-slow-uplink.md)
- [The servers dropped a backup's log although they had room](release-0.3.0/backup-lost-its-log-early.md)
- [A continuous backup reported health after its directory was moved](release-0.3.0/backup-lost-output.md)
- [A continuous backup to a file system without hard links stored nothing](release-0.3.0/backup-needed-hard-links.md)
- [The change from one base to the next lost restorable times](release-0.3.0/backup-overlapping-chains.md)
- [A continuous backup lost commits when it restarted behind a slow output](release-0.3.0/backup-position-ahead-of-changes.md)
- [A start of a continuous backup hid the loss of its newest objects](release-0.3.0/backup-restart-hid-lost-objects.md)
- [A restarted backup outlasted its lease while it listed a week of manifests](release-0.3.0/backup-restart-listed-all-manifests.md)
- [Two continuous backups could share a new output](release-0.3.0/backup-two-writers.md)
- [A restore skipped an unreadable base, and failed at an unrelated file](release-0.3.0/backup-unreadable-chain.md)
- [The planner's server aborted while it counted every server as down](release-0.3.0/balancer-aborted-without-running-servers.md)
- [Blocked holds stopped other expiries, and the writes of other rows](release-0.3.0/blocked-holds-stopped-other-expiries.md)
- [A cancelled `transact` waited for its function](release-0.3.0/call-waited-for-its-function.md)
- [Writes of one row with a context or a signal took quadratic time](release-0.3.0/cancellable-writes-took-quadratic-time.md)
- [A cancellation between two attempts reported a commit as `invalid_request`](release-0.3.0/cancellation-discarded-the-doubt-of-a-call.md)
- [A cancelled Java `transact` stayed in the heap for up to 12 hours](release-0.3.0/cancelled-java-call-kept-its-timer.md)
- [A cancelled write kept retrying, and overwrote a later write](release-0.3.0/cancelled-write-kept-retrying.md)
- [An export, a backup and a standby never reached the end of one busy partition](release-0.3.0/capture-behind-a-busy-partition.md)
- [A backup and a standby mixed two histories after their source returned to disk snapshots](release-0.3.0/capture-continued-a-rolled-back-log.md)
- [A capture gave up on a copy that was restarting](release-0.3.0/capture-gave-up-on-a-restarting-copy.md)
- [After a rotation of credentials, a backup or a standby could never copy a partition again](release-0.3.0/capture-kept-old-credentials.md)
- [A brief clock step made the continuous backup delete its history, or keep it for a year](release-0.3.0/clock-step-and-backup-retention.md)
- [Closed peer connections stayed in a list](release-0.3.0/closed-peers-stayed-in-a-list.md)
- [`cluster_changed` was recorded under a key](release-0.3.0/cluster-change-closed-a-key.md)
- [A commit after a cut showed a commit time before it](release-0.3.0/commit-time-preceded-its-cut.md)
- [A copy of a running backup was refused as damaged](release-0.3.0/copy-of-a-running-backup-was-refused.md)
- [A default CSV import kept a row's expiry time](release-0.3.0/csv-import-kept-an-expiry-time.md)
- [A move behind a slow link from the primary rolled back](release-0.3.0/cutover-behind-a-slow-link.md)
- [Two timestamps ended a cut too early](release-0.3.0/cuts-at-misleading-timestamps.md)
- [Damage that a backup found at its start raised no alert](release-0.3.0/damage-at-a-start-raised-no-alert.md)
- [Damage to the last writes looks like a torn write](release-0.3.0/damage-that-looks-like-a-torn-write.md)
- [The dashboard kept a revoked token's data, and misled about roles and servers](release-0.3.0/dashboard-after-revocation-and-fence.md)
- [HTTP headers without a body used up the memory budget](release-0.3.0/declared-http-body-took-the-budget.md)
- [The default retention of a key passed for a stated one](release-0.3.0/default-retention-passed-for-a-stated-one.md)
- [Requests of disconnected callers filled the HTTP gateway](release-0.3.0/delayed-keys-filled-the-gateway.md)
- [A key that began with an order id passed for a generated one](release-0.3.0/derived-key-passed-for-a-generated-one.md)
- [The last queue of an overload caused elections](release-0.3.0/draining-queue-caused-elections.md)
- [A diverged copy became the majority, or the primary](release-0.3.0/duplicates-outvoted-the-correct-copy.md)
- [A removed token stayed valid while the credentials were being edited](release-0.3.0/edits-postponed-a-revocation.md)
- [Go dropped an empty `OnExpire`, and stored a `json.Number` as a string](release-0.3.0/empty-on-expire-was-dropped.md)
- [One peer kept a correct clock refused](release-0.3.0/exclusions-kept-correct-clocks-refused.md)
- [Servers exited when another program used up the inodes](release-0.3.0/exhausted-inodes.md)
- [An expired key was reported as `cancelled` after a lost response](release-0.3.0/expired-key-reported-as-cancelled.md)
- [With `--type`, a stock of `25.000` was stored as 25](release-0.3.0/explicit-type-hid-an-ambiguous-number.md)
- [With clock skew, an export held a payment without its order](release-0.3.0/export-mixed-two-instants.md)
- [One row whose `on_expire` named itself made an export impossible to import](release-0.3.0/export-of-an-own-expiry-update.md)
- [A row with the maximum lifetime made the export of a backup impossible to import](release-0.3.0/exported-lifetime-above-the-limit.md)
- [Beside one failed link, no cut was certified](release-0.3.0/failed-link-prevented-cuts.md)
- [An error with a label and `return_on_failure` showed half of another transaction](release-0.3.0/failed-vote-returned-an-earlier-row.md)
- [A basket with `first_of` failed on a condition that was never false](release-0.3.0/false-failure-after-a-choice.md)
- [A follower with a fast monotonic clock made holds expire early](release-0.3.0/fast-monotonic-clock-expired-holds.md)
- [Reading a feed's backlog deposed primaries and exceeded the memory limit](release-0.3.0/feed-index-of-a-whole-backlog.md)
- [`feed read` acknowledged changes that were still in its pipe](release-0.3.0/feed-read-acknowledged-its-pipe.md)
- [A backlog of additions to hot rows deposed the primary at each read](release-0.3.0/feed-undid-its-backlog-in-one-turn.md)
- [A partition between two workers could void the final checkpoint](release-0.3.0/final-checkpoint-missed-a-moving-partition.md)
- [Floors depended on one clock, and on the end of a command](release-0.3.0/floors-depended-on-the-end-of-a-command.md)
- [A forced unfence hid the loss of the successor's commits](release-0.3.0/forced-unfence-hid-lost-commits.md)
- [A cursor of one restore skipped the changes of another, if the feed had dropped many](release-0.3.0/foreign-receipt-after-many-drops.md)
- [Full servers stayed full beside empty ones](release-0.3.0/full-servers-beside-empty-ones.md)
- [A full standby never caught up](release-0.3.0/full-standby-never-caught-up.md)
- [A cancelled asyncio `transact` committed, because its function had suppressed the cancellation](release-0.3.0/function-suppressed-a-cancellation.md)
- [The gateway's reserve refused all clients](release-0.3.0/gateway-reserve-refused-all-clients.md)
- [The servers committed after a Go context's deadline](release-0.3.0/go-deadline-counted-from-the-submission.md)
- [With memory durability, a graceful stop of all servers left a gap in a backup](release-0.3.0/graceful-stop-left-a-backup-gap.md)
- [The headroom promised a blocked repair, and miscounted](release-0.3.0/headroom-promised-a-blocked-repair.md)
- [HTTP headers of 70,000 bytes were accepted](release-0.3.0/http-header-limit.md)
- [An idle client generated expired keys after a restore](release-0.3.0/idle-client-generated-expired-keys.md)
- [An image continued across a promotion](release-0.3.0/image-continued-across-a-promotion.md)
- [The capability `import` could expire the UUIDs of the next day](release-0.3.0/import-expired-the-keys-of-a-day.md)
- [`import` deleted holds, dropped their fields and lost their units](release-0.3.0/import-lost-holds.md)
- [After an import, keys that the source committed were reported as `aborted`](release-0.3.0/import-reported-keys-of-its-source-as-aborted.md) (superseded)
- [Interactive transactions reported no failure, or a false one](release-0.3.0/interactive-failures-were-not-confirmed.md)
- [A block that was unreadable at one start made every later start panic](release-0.3.0/intermittent-sector-hid-a-switch.md)
- [An interrupted `transact` or `put` printed no key](release-0.3.0/interrupted-command-printed-no-key.md)
- [An invalid interactive transaction reruns until its timeout (open)](release-0.3.0/invalid-choice-reruns-until-its-timeout.md) (superseded)
- [One `OutOfMemoryError` stopped all responses of a Java client](release-0.3.0/java-response-thread-died-without-heap.md)
- [Java lost responses to a full executor, and deadlocked on a busy one](release-0.3.0/java-responses-needed-the-executor.md)
- [A listing that lagged ended a restore early](release-0.3.0/lagging-listing-ended-a-restore-early.md)
- [A feed call waited 35 s for an unavailable partition](release-0.3.0/large-change-outlasted-a-feed-call.md)
- [Large HTTP reads blocked other callers](release-0.3.0/large-http-reads-blocked-other-callers.md)
- [Large reads exceeded the memory limit](release-0.3.0/large-reads-exceeded-the-memory-limit.md)
- [Large transactions stopped a standby](release-0.3.0/large-transactions-stopped-a-standby.md)
- [A late acknowledgement made a server without a copy a member](release-0.3.0/late-acknowledgement-of-a-removed-copy.md)
- [Servers that a lossy recovery left out served old rows, and their commits vanished](release-0.3.0/left-out-servers.md)
- [A changed byte on a link without TLS was stored as data](release-0.3.0/links-without-checksums.md)
- [Tests that had been loosened](release-0.3.0/loosened-tests.md)
- [A lossless switchover expires unused UUID keys](release-0.3.0/lossless-switchover-expired-uuid-keys.md)
- [After a lossy recovery, a feed repeated surviving changes at new positions](release-0.3.0/lossy-recovery-repeated-changes.md)
- [A medium error in one block prevented every start](release-0.3.0/medium-error-prevented-a-start.md)
- [Two fast clocks among five were a majority](release-0.3.0/minority-of-clocks-was-a-local-majority.md)
- [Two errors misstated their subject](release-0.3.0/misleading-errors-of-keys-and-import.md)
- [The drift of the monotonic clock made servers refuse correct wall clocks](release-0.3.0/monotonic-drift-refused-correct-clocks.md)
- [A move rolls back, instead of throttling, if one row takes long on the link](release-0.3.0/move-rolls-back-for-large-rows.md)
- [A move to a slow or stalled disk refused writes](release-0.3.0/move-to-a-slow-disk-refuses-writes.md)
- [While primaries moved, a capture had no certified cut](release-0.3.0/moving-primaries-prevented-cuts.md)
- [A feed that was created under load delivered the rows of later commits](release-0.3.0/new-feed-delivered-a-later-row.md)
- [A no-state copy became the target of a move](release-0.3.0/no-state-copy-joined-a-move.md)
- [Node dropped conditions, keys and fields, and read a null age as 0](release-0.3.0/node-dropped-options-and-fields.md)
- [A server on an old disk answered stale reads](release-0.3.0/old-disk-answered-stale-reads.md)
- [A query of 0.1.0 without the scope was `aborted`](release-0.3.0/old-query-without-scope-was-aborted.md)
- [An `on_expire` added to a row that a scan had reported as absent](release-0.3.0/on-expire-added-to-a-skipped-row.md) (superseded)
- [One transaction stored a row above 1 MiB, which broke every backup and stalled a feed](release-0.3.0/oversized-row-broke-backups.md)
- [A panic on the reads of a stale attempt reached the caller](release-0.3.0/panic-on-stale-reads-reached-the-caller.md)
- [A Go write that followed `<-ctx.Done()` was overwritten by a call with a child context](release-0.3.0/parent-context-ended-before-its-child.md)
- [A partial fence was shown as complete](release-0.3.0/partial-fence-shown-as-fenced.md)
- [After a step of all clocks had passed, `restore --until` omitted commits](release-0.3.0/past-clock-step-hid-a-lead.md)
- [After a piped import, new UUID keys were refused for a minute](release-0.3.0/piped-import-refused-new-uuids.md)
- [The error of a condition on a placeholder lacked its label](release-0.3.0/placeholder-error-lacked-its-label.md)
- [The PostgreSQL example dropped changes after a move by `export` and `import`](release-0.3.0/postgres-example-dropped-changes-after-a-move.md)
- [The PostgreSQL example never passed a reported loss](release-0.3.0/postgres-example-stopped-at-a-loss.md)
- [One NaN stopped the PostgreSQL example for good](release-0.3.0/postgres-example-stopped-at-nan.md)
- [A reader locked a row with `Prepare`s](release-0.3.0/reader-locked-rows-with-prepares.md)
- [A reader moved everyone's commit times](release-0.3.0/reader-moved-commit-times.md)
- [A reader of one table received data of others](release-0.3.0/reader-of-one-table-received-others.md)
- [A reader starved writes with old priorities](release-0.3.0/reader-starved-writes-with-old-priorities.md)
- [Reads locked healthy rows](release-0.3.0/reads-locked-healthy-rows.md)
- [`/readyz` allowed a stop beside a primary's failed disk, or beside a cut link](release-0.3.0/ready-beside-a-failed-disk-or-link.md)
- [A Go call with a live context was treated as cancelled](release-0.3.0/reassigned-go-parent-cancelled-a-live-call.md) (superseded)
- [`recover` skipped its confirmation without a terminal](release-0.3.0/recover-skipped-its-confirmation.md)
- [A recovered standby never followed again](release-0.3.0/recovered-standby-never-followed.md)
- [A lossy recovery from a copy that precedes a fence or a forced unfence](release-0.3.0/recovery-from-before-a-fence.md)
- [A read that failed during a token rotation closed the idempotency key](release-0.3.0/rejected-token-closed-a-key.md)
- [A repeated promotion claimed that no commit was lost](release-0.3.0/repeated-promotion-claimed-no-loss.md)
- [A repeated promotion did not check the source](release-0.3.0/repeated-promotion-skipped-the-source.md)
- [The backups and exports of a replaced source passed for current](release-0.3.0/replaced-source-passed-for-current.md)
- [A restart took twice the memory limit](release-0.3.0/replay-exceeded-the-memory-limit.md)
- [A rerun of an intent turned a shared addition into a write](release-0.3.0/rerun-of-an-intent-differed.md)
- [The resend of a committed HTTP write was `aborted` after its deadline](release-0.3.0/resend-after-its-deadline-was-aborted.md)
- [After a restart under HTTP traffic, the gateways' connections took the client limit](release-0.3.0/restarted-gateways-took-the-client-limit.md)
- [A restore failed at one late answer](release-0.3.0/restore-failed-at-one-late-answer.md)
- [A restore failed halfway, or could not be repeated](release-0.3.0/restore-failed-halfway.md)
- [A replacement cluster served before its restore](release-0.3.0/restore-left-the-cluster-open.md)
- [A restore to a time applied later entries that had no timestamp](release-0.3.0/restore-to-a-time-applied-later-entries.md)
- [`retire-source` took a running cluster for a silent one](release-0.3.0/retirement-ignored-a-running-successor.md)
- [A review of what each request permits](release-0.3.0/review-of-permissions.md)
- [Table scans and feed calls ignored the client's timeout](release-0.3.0/scans-ignored-the-timeout.md)
- [Repeated `Schedule` requests sustained a backlog](release-0.3.0/schedule-requests-sustained-a-backlog.md)
- [A script that crashed or hung could not fail CI](release-0.3.0/scripts-could-not-fail-ci.md)
- [The example shop returned a payment and marked its order as paid](release-0.3.0/shop-returned-the-payment-of-a-paid-order.md)
- [Under overload the pool reached 30 times the data](release-0.3.0/small-data-had-a-large-log.md)
- [The type of a sort key in `on_expire` changed the digest](release-0.3.0/sort-key-type-changed-the-digest.md)
- [`balance spread` left workers idle](release-0.3.0/spread-left-workers-idle.md)
- [Stalled clients that used a server as a proxy held its memory](release-0.3.0/stalled-forwarded-clients-held-memory.md)
- [The startup probe hid a recovered cluster](release-0.3.0/startup-probe-hid-a-recovered-cluster.md)
- [A status query did not cancel an attempt that waited in another partition](release-0.3.0/status-query-did-not-cancel-a-queued-attempt.md)
- [A stopping proxy deleted its successor's socket](release-0.3.0/stopping-proxy-deleted-its-successors-socket.md)
- [The error stored under a key aborted servers](release-0.3.0/stored-error-overflowed-the-stack.md)
- [Two stray quotes merged records of a tab-separated file](release-0.3.0/stray-quotes-merged-records.md)
- [A subtotal of one row was imported without a warning](release-0.3.0/subtotal-of-one-row-had-no-warning.md)
- [A switchover to a standby that was promoted earlier lost commits](release-0.3.0/switchover-to-a-promoted-standby.md)
- [A table scan failed on a slow link](release-0.3.0/table-scan-fails-on-a-slow-link.md)
- [The tests that 0.3.0 changed](release-0.3.0/tests-changed-in-0.3.0.md)
- [A client without `ca_file` sent its token in clear text](release-0.3.0/token-was-sent-without-tls.md)
- [`stampede transact` dropped `key_retention_ms`](release-0.3.0/transact-dropped-the-key-retention.md)
- [A transaction id answered for another principal's request](release-0.3.0/transaction-id-answered-for-another-request.md) (superseded)
- [Timeouts, failed connections and cancellations closed an idempotency key](release-0.3.0/transient-errors-closed-a-key.md)
- [A truncated response of S3 failed a restore](release-0.3.0/truncated-response-failed-a-restore.md)
- [Two restores of one backup gave a row the same new version for different values](release-0.3.0/two-cuts-shared-a-version.md)
- [Documented commands left two writable clusters](release-0.3.0/two-writable-clusters.md)
- [The guide on undoing an update left wrong prices](release-0.3.0/undo-guide-left-wrong-prices.md)
- [A client without a name used another cluster](release-0.3.0/unnamed-client-used-another-cluster.md)
- [A server with one unwritable block under an image never exited](release-0.3.0/unwritable-image-block.md)
- [An upgrade changed `aborted` into `expired`](release-0.3.0/upgrade-changed-an-aborted-answer.md)
- [The upgrade suspended the feeds of a cluster that 0.1.0 had ever restored](release-0.3.0/upgrade-suspended-a-feed.md)
- [`import` blamed the encoding for a workbook](release-0.3.0/workbook-was-reported-as-a-wrong-encoding.md)
- [The search for a Go context's ancestors never ended, or ended too early](release-0.3.0/wrapped-and-cyclic-contexts.md) (superseded)
- [asyncio committed a write that was made after the function had returned](release-0.3.0/write-after-the-function-returned.md)
- [Any writer could erase or forge the outcome of a key](release-0.3.0/writer-rewrote-the-row-of-a-key.md)

## scans

- [`archive` lost rows after its directory was renamed](scans/archive-directory-renamed.md)
- [Archive files exceeded 32 MiB](scans/archive-file-size.md)
- [After a clock step, the last archive file had the older row](scans/archive-names-after-clock-step.md)
- [One unavailable partition stopped `archive --interval` for all](scans/archive-stalled-beside-an-unavailable-partition.md)
- [`export` failed through a server that had just restarted](scans/export-after-restart.md)
- [After a clock step, an export lacked an acknowledged commit](scans/export-ended-at-stale-marker.md)
- [A read-only token disabled table exports for good](scans/reader-exhausted-markers.md)
- [The conditions of a table scan stalled every server](scans/scan-conditions-stall.md)
- [A new scan cursor was invalid after one move](scans/scan-cursor-evicted-early.md)
- [Scans and exports omitted a row whose lifetime was being renewed](scans/scan-omits-renewed-row.md)

## storage

- [A returning server exceeded its memory limit](storage/catch-up-memory.md)
- [A compaction blocks the primaries](storage/compaction-blocks-primaries.md)
- [A disk outage discarded the rows of memory durability](storage/disk-outage-discarded-memory-rows.md)
- [A failed allocation ignores freed files](storage/failed-allocation-ignores-freed-files.md)
- [A copy without disk space fetched its image without a pause](storage/fetch-without-space-never-paused.md)
- [The data outgrew the final checkpoint, and a graceful stop lost it](storage/final-checkpoint-without-space.md)
- [A copy on a full file system never catches up](storage/full-disk-copy-never-catches-up.md)
- [A fetch on a full file system starves under writes](storage/full-disk-fetch-starves-under-writes.md)
- [A growing file took the log's reserve](storage/growing-file-takes-the-log-reserve.md)
- [A hung file system stops the control thread](storage/hung-file-system-stops-the-control-thread.md)
- [Interrupted checkpoints fill the log](storage/interrupted-checkpoints-fill-the-log.md)
- [Errors of `io_uring_enter` were silent](storage/io-uring-enter-errors.md)
- [The log that survivors keep for a failed server](storage/log-for-a-failed-server.md)
- [A missing segment went unnoticed without the watermark](storage/missing-open-segment.md)
- [Overload fills the disk with log](storage/overload-fills-the-disk.md)
- [Repairable damage prevented a start](storage/repairable-damage-prevented-a-start.md)
- [A replay keeps removed copies](storage/replay-keeps-removed-copies.md)
- [The retained log fills the memory](storage/retained-log-fills-memory.md)
- [One slow disk delayed the commits of its primaries](storage/slow-disk-delays-commits.md)
- [An unreadable watermark prevented every start](storage/unreadable-watermark-prevented-start.md)
