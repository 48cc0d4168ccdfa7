# Changes within version 0.1.0

Three builds were released as 0.1.0. These are their upgrade steps and changes, newest first. Below, "0.1.0" means the first of them.

## Directory format 5 (commit 4d95198)

This release fixes lost writes, wrong answers and outages. journal/ has the cause of each.

### Upgrade

1. Take a backup with the old program. `backup`, `export`, `restore`, `recover`, `import`, `migrate --pin`, `feed create` and `feed delete` need servers of their own release.
2. Remove retired addresses from `seeds`. A server now verifies its cluster with them, and an empty one joins only a cluster that knows most of them.
3. With memory durability, give the data directory 4/3 of the data plus 64 MiB, or growth is refused. Allow at least 92 open files, plus 23 per worker.
4. Run `balance pause`, and wait until `status` shows no move and `/readyz` is 200. A partition that moves during the stop can need `recover --trust-disks`.
5. Signal all servers at once, replace the binary, start them, and run `balance resume`. The peer protocol is at version 4, so they refuse earlier servers.
   They convert their directories to format 5, also after a crash, and backups have format 3. Earlier releases can read neither.
6. Upgrade the clients. Earlier ones still work, but keep the bugs under Clients and those of short retentions.

| If you | Then |
|---|---|
| Lose or damage a disk in a power cut | Run `recover --trust-disks`. The partition no longer resumes by itself, because two disks cannot show that they are current |
| Have a feed of a table whose hot rows get additions of different amounts | Test your peak load, or use a feed of the orders instead. Such additions now take turns like other writes, because the feed showed rows that never existed |
| Run a slow function in `transact` | Raise its `timeout`, which now counts from the call instead of the first read |
| Followed the manual's recipes for holds or repeats | Compare with Modelling: a release must require its hold, and a guard against repeats must not be archived |
| Query keys that are older than the cluster or an imported export | Expect `expired`. A failed query has `"status": "unknown"` |
| Restore onto other addresses | Restart the clients, unless the new cluster has most of the old servers' addresses or all of the client's |
| Give a client addresses of two clusters | Remove the wrong ones. The client now fails with `invalid_request` |
| Reuse a key that a status query has cancelled | Use a new key. A cancelled one stays closed forever, in about 35 bytes per copy |
| Send HTTP writes with a `key_retention_ms` below their timeout, or twice the idle time of their connection | Reconnect and send the request again after a 504, or raise the retention |
| Reuse a failed key after its retention | Wait another minute, or use a new key |
| Run a server under a control group's `memory.high` | Set `--memory-limit` to keep the old limit. The default now respects `memory.high` |
| Stop a server with memory durability whose checkpoint does not fit | Free space, or signal it again after `--disk-timeout-ms` to discard its rows. It no longer exits by itself |
| Run memory durability under systemd or Kubernetes | Set `TimeoutStopSec=infinity`, or a long `terminationGracePeriodSeconds` |
| Restart a removed server with its data | Admit it with `drain ID --cancel` |
| Add a server to which peers cannot connect | Correct its `--advertise-host`. It no longer receives its share |
| Import into a cluster without a committed key | Wait until every partition is available |
| Import a tab-separated column whose floats are all like `1.234` | Pass `--decimal-separator point` |
| Pass CSV flags to an import of JSON Lines | Remove them. They are now an error |
| Copied the example shop or `stock_holds` | Compare with them: "sold out" is now final, and the next checkout needs a new id |
| Create a feed before `restore` | Create it afterward, unless the backup has it. `restore` now refuses to delete it |
| Probe `/readyz` during a restore | Expect 503, and unavailable partitions in the metrics, until the restore has finished |
| Drain a server with pinned primaries | Pin them again afterward |
| List the directory of `archive` | Select `*.jsonl`, and leave `.last-number` there |
| Import CSV in which a row holds the key column's name | Quote that cell |
| Use the binary protocol on tables that begin with `$` | Send only the operations of idempotency keys |
| Build or match a `Failure` in Rust | Use `Failure::from(error)` and `..`. `ResendPolicy::handle_error` takes and returns a `Failure` |
| Loop around `Client::begin` in Rust | Clone the handle again after each `Restart` |

### Replication and storage

- An empty disk no longer completes an election beside an old one, and a pause no longer makes rows and keys expire early.
- A logged intent always applies. Directories and backups on which servers panicked or `restore` failed now open.
- Clusters do not mix, two servers do not keep one id, and a failed start keeps the checkpoint.
- Writes wait for log space, retained log counts toward the memory limit, and a full directory starts.
- A missing segment is reported. Bad sectors, slow disks and new addresses no longer prevent a restart.
- A move compares the copies before it removes one. Neither that nor `verify` is paced.
- A server of an earlier forced recovery discards no later commit: the partition stops, and `recover` shows both histories.
- With memory durability, a stop retries its checkpoint until there is space. A failed start of `stampede local` loses no rows.
- The memory of deleted and resized rows serves rows of any size. Bursts of large reads and of status queries have a memory budget.
- With memory durability, a disk outage no longer stops a server and discards its rows, and a start whose disk fails waits until it can keep the checkpoint.
- Idle buffers have one budget per server. Inserts cannot keep a copy, checkpoint, backup or table scan from ending.
- On a full file system, restarts and crashes during checkpoints use less of the log's reserve, and an outdated copy catches up.
- Elections beside a slow disk no longer cancel each other. Primaries hand over when a compaction blocks their log for 500 ms.
- Copies are rebuilt over long paths and beside appends. A primary with a slow disk hands over, and a partition that cannot sync blocks no other.

### Transactions and outcomes

- A status is `aborted` only where a commit would be known. A cancelled key stays closed, an aborted id keeps its error code, and waiting uses none of a lifetime.
- A key's `aborted` is stored and repeated. A resend in the first half of a short retention cannot commit twice, at the cost of one round trip.
  Neither can a write that is delayed or queued beyond its retention.
- A correction of the system clock expires no row or key early, and locked overdue rows delay the expiry of no other.
- Interactive transactions on hot rows keep their goodput under a backlog and after a pause.
- An overloaded worker bounds its turns by CPU time, so failovers finish in time.
- Scans do not wait for the deletion of a mass of expired rows. Over 32 MiB of changing reads in one partition fail after three attempts.
- Reservations end with their client, a slow clock starves nobody, and a failed move leaves no rows locked.
- Updates of many fields, table scans, the scheduler and expiry no longer stall a worker.
- Goodput stays level on an overloaded network and for contended transactions with slow rounds, and a saturated disk causes refusals instead of timeouts.
- Status and routing requests are paced. The read-only token cannot read key outcomes or disable exports, and a revoked token ends an HTTP upload.

### Clients

- `transact` loses no write when reads overlap or are given up, an ended attempt cannot write, and no commit is sent after the timeout.
- A call that may have committed reports `outcome_unknown` with its `idempotency_key`. Such a write cannot overwrite a later one of the same client.
- A Python write that `close()` interrupts has its id. Clients recover sooner from a sudden overload.
- A cancelled read no longer blocks the commit of its transaction.
- A client changes cluster only for a restore of its own, lost one. Forks are detected exactly.
- Labels name the first failing operation on every path, and a resend repeats the label.
- A blocking Python client runs between calls, in one thread. Clients work with new addresses, slow resolvers and long paths, and raise no `SIGPIPE`.
- Clients and gateways use any server as a proxy, also with credentials. A half-closed HTTP connection gets its response.
- JSON accepts every map key, and no array in place of an object.

### Data in and out

- Feeds and table scans show no addition without an earlier, different one. A scan waits only for transactions on its table.
- A cursor belongs to one incarnation of one feed. Pages hold at most 2 MiB, continue beside unavailable partitions, and always have the row.
- A consumer that lags by under a minute loses nothing, and a feed restored from a backup of this release keeps its positions. An old cursor hides no later loss.
- Backups, exports and table scans work on slow links and behind a cut, keep their stated memory, and take nothing from another cluster. `restore` checks the servers' capacity first.
- Scans and exports keep rows that are being renewed. `archive` survives a renamed directory and a clock step, and with `--interval` skips unavailable partitions.
- A stalled or repeated `restore` overwrites nothing, and `backup` replaces no file without `--overwrite`.
- `recover` inspects every server in `--cluster`, and lists the entries in doubt.
- CSV import refuses ambiguous headers and a total above a footer, and replaces large rows. It skips the byte order marks of concatenated files.
- A piped import leaves no committed key `aborted`. Data commands print every failure as JSON with `--json`, and `locate` takes `--timeout-ms`.

### Placement and probes

- A server that accepts no connection is reached through its peers, and fails `/readyz`.
- Repairs and moves survive a failed link and a planner failover, keep the zone rule and pins, and overfill no server.
- A drained server takes a lost copy that no other can take, and `migrate` joins no two servers without a link. The metrics count partitions without a copy.
- A server with a slow inbound link usually loses its primaries in about a second. `bench` and `demo` tolerate a server that was demoted or briefly down.
- A graceful stop gives HTTP requests the whole `--shutdown-timeout-ms`, and waits for a peer that has stopped or is catching up.
- `migrate --pin` survives an interrupted command. A server that stalls repeatedly loses its primaries, also among three.
- A distant backup counts as caught up at high write rates. Moves finish beside one, off a saturated server, and over one slow link.
- Commits resume sooner when a server loses some links during a move. Stalled handshakes delay no peer.
- Servers of a small zone share its copies. An overloaded cluster detects a failure sooner, and two example alerts cover the loss of all copies, which servers also log.
- `status` and the dashboard show the waits and failures of interactive transactions, resident memory, and partitions that await a restore.

## Directory format 4 (commit c14ded4)

The peer protocol is at version 3, so these servers and those of 0.1.0 refuse each other. To upgrade, stop all
servers gracefully, replace the binary, and start them.

### Import

- CSV types come from the whole file and widen: a column of `38`, `40` and `XL`, or one with a late `007`,
  holds strings. To reject such a cell as before, pass `--type NAME=integer`. Import a file again if it has
  codes with leading zeros after record 1,000, or numbers of more than 15 digits in a float column.
- Quoted CSV keys and cells keep their surrounding white space and carriage returns. Remove the padding
  from a file that relied on trimming. Text after a closing quote, and bytes that are invalid in the file's
  encoding, are errors.
- `row_count` counts distinct rows. Add the new `replaced_count` to get the number of records.
- CSV from a pipe, and more than 4 million rows, need a writable `TMPDIR`.

### Storage

- The data directory is at format 4. A server converts a directory of 0.1.0 when it starts, also after a crash,
  and 0.1.0 cannot open it afterward. To keep a way back, take a backup with 0.1.0 first.
- Damage to the log costs only the partitions that it may have touched. The segments are renamed to
  `damaged-*` only if both copies of the manifest or of the cluster file are lost.
- On Linux 6.15 to 6.16.3, a power cut could lose acknowledged commits, because the kernel skipped a sync.
- Where space is free, the data directory grows to between six and eight times the data, and more during the first
  checkpoint cycle: the log is longer, and twice the data is reserved. Raise alerts on disk use, or set `--disk-limit`.
  The space that a server needs is unchanged. `disk_synced_bytes_total` now includes headers and padding.

### Servers and monitoring

- The default `--scatter-width` of a new cluster is two for each worker, from 4 to 12. With fewer than six workers, each peer of a
  failed server therefore takes more of its load than before. Pass `--scatter-width 12` to `init` for the old width.
- Where a round trip between servers takes 1 ms or more, backups send responses and votes for their primaries, which lowers latency for about
  a tenth more CPU time. Raise `--min-forwarding-round-trip-us` to turn that off. Clients of 0.1.0 still get every response from the primary.
- `network_delay_seconds` is measured with pings, and reads lower than before on the same network. It also rises while a worker gets less than half of its core.
- On a slow network, the workers of a server that uses less than one core share a thread. Raise `--min-shared-thread-delay-us` to turn that off.
- The copies of each partition are compared every 15 minutes, and by `stampede verify`. One that differs from the other two is rebuilt.
- `/readyz` answers 200 only while every partition of the cluster has three current copies, so it fails on all servers
  when one is down. **Point load balancers at the new `/servingz` while the servers are stopped for the upgrade.**
  `/healthz` now answers while the log loads.
- An empty server that takes a dead one's address receives its copies at once, and the dead id leaves the server list.
- A server that starts with the id of a running one exits with an error.
- `SIGHUP` makes a server reload its credentials, and stops `local` and other commands cleanly. `SIGQUIT` stops a server
  gracefully, and `SIGUSR1` and `SIGUSR2` are ignored.
- Both ports refuse TLS 1.2, as the manual always said. Upgrade an HTTP client that lacks TLS 1.3.
- The log drops lines instead of waiting for a blocked standard error.
- Slow servers are found by the delay of their pings alone, so one that only stalls briefly is no longer demoted. One whose
  delay exceeds 50 ms also gives up its copies.
- The cluster status gains `problems`, `transactions` and each server's `failover_count`, and `/metrics` gains latency histograms,
  `failures_total{cause}` and `partitions{state}`. Upgrade the servers before the programs that read the status.

### Limits

- Rows that a `put` or `delete` replaces count toward the 32 MiB that a transaction may examine in one partition. Split a larger delete.
- At the memory or disk limit, a write with an idempotency key gets `out_of_memory` unless it only deletes, as does a write with large read results.
- At either limit, recorded outcomes may grow by a reserve of 64 MiB. After that an `add` gets `out_of_memory` too.
- Binary clients may take 50% of the limit on open files instead of 75%, and HTTP connections 20%. Raise that limit if you need more.
- HTTP connections, large bodies and large responses have budgets. Headers may have 64 KiB, a JSON object
  262,144 fields, and a response must be read within 120 s.
- Rust: `TransactionRequest::build_transaction` is now `into_transaction`.

### Clients

Upgrade the servers before the clients.

- A client that makes over 1,000 writes a second holds requests briefly while responses are late, so that they share packets.
  `bench --send-interval-us` is no longer needed, and its default is 150 instead of 500. The example `message_pattern` replaces `measure_network`.
- While the network is overloaded, a client limits its requests in flight. One that it never sent fails with `overloaded`.
- Clients and servers close a connection after ten idle minutes, and open it again when it is needed.
- A client sends a transaction to all of its partitions at once, which saves a hop. It therefore connects to more servers, and
  sends most operations twice. In Rust, `Settings` has the new field `uses_direct_attempts`, which turns this off.
- A short disturbance now delays up to 4,096 requests of a worker for most of their timeout, instead of failing them with
  `overloaded` after 200 ms. Set a shorter timeout to fail sooner.
- An interactive transaction reserves contended rows at its first read, which can therefore wait, and fail with `conflict`.
- A status query for a key without a commit answers `expired` instead of `aborted`, unless it shows that a
  commit would still be known. Pass `age_ms` (`age` in Python), or use version 7 UUIDs as keys. `expired`
  states the covered period, which starts again with each `restore`, `recover` or `import` of JSON Lines with more rows than the cluster had. So that import
  needs every partition to be available.
- A request with other operations under a committed key fails with `already_committed` (HTTP 422, exit code 6,
  `AlreadyCommittedError`) instead of `invalid_request`. Do not repeat it under a new key.
- A resend after an interactive function failed gets `function_failed` instead of `condition_failed`. A
  transient error of the function leaves the key open.
- Integers and floats compare by value within lists and maps too, and NaN equals nothing there.
- A request can set `key_retention_ms`. A retention below one second is an `invalid_request`.
- A running client reports a revoked token or a replaced authority as `unauthenticated`, and a new cluster at its
  addresses as `cluster_changed`, instead of `unavailable`. It rereads its credential files, and follows a restore.
- New: labels on operations, scopes for idempotency keys, requests that run until they are settled, and `get` and
  `scan` in Rust. A Python client works after a `fork`.
- Committed idempotency keys no longer count as rows in `status`, metrics and `restore`.
- The Python distribution is now `stampede-client`: run `pip uninstall stampede` before you install it.
- Rust: match `Status::Expired { .. }`, and convert a key to `IdempotencyKey` with `.into()`. The error type of
  `transact` must be `'static`. An interactive `write` takes no `check_range`: use `scan`.

### Backup and recovery

Run `backup`, `export`, `recover` and `restore` with the new program, also in scheduled jobs. Against upgraded servers,
`backup` and `export` of 0.1.0 fail with "the backup is damaged".

- Backups are at format 2, which 0.1.0 cannot read. `restore` and `export` read formats 1 and 2.
- After a restore or a forced recovery, new row versions continue at about 1.8 × 10^15, so that none is used twice.
  Keep versions in 64-bit integers or in doubles.
- `recover --trust-disks` holds an election, and fails if a planned voter does not answer: run it again. If you ever
  repeated an interrupted recovery with 0.1.0, run `stampede verify`.
- In `recover --json`, a continuation has `max_lineage` and `max_index` in place of `generation`, and the `voters` of
  `trust_disks` are only those that answer.
- During a restore, and after an interrupted one, the partitions that are not restored yet answer `unavailable`. Repeat the restore.
- New: change feeds, table scans and `archive`. `export --table` copies only those tables, at most 64, and a
  read token can now read whole tables.
- `backup --output -`, `restore --input -` and `export --input -` use standard output and input. Write `./-` for a file of that name.

### Contention and benchmarks

- Multi-partition transactions on the same rows no longer collapse after a stall. A backlog waits at its home, and may end
  with `overloaded` where it ended with `conflict` or `timeout`. All three are safe to retry.
- `bench baskets` is new, and `bench failover --find-max` runs at 80% of the maximum rate.
- `bench faults` adds a quarter of `--rate` for deletes and inserts, and writes a third history, `.locks.json`. `check` also verifies the
  reads of failed interactive transactions.

## Directory format 3

The first version: client protocol 1, peer protocol 2, data directory format 3 and backup format 1.
