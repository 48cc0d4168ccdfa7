# Details of the benchmarks

The parameters and report fields of version 0.2.0 that [Benchmarks](../../docs/benchmarks.md) leaves out. [The manual](manual.md) says why they are here.

## Scenarios and their report fields

| Scenario | Load | Adds to the report |
|---|---|---|
| `flash-sale` | `--stock-rows` of 100 B, and `--shoppers` with a cart of 200 B each. 40% read a stock row, 40% write a cart, and 20% check out: two guarded decrements, the insert of a 250 B order and the delete of the cart. Items are Zipf 0.99 (`--zipf`). It has variants | |
| `hot-rows` | The same mix on `--hot-row-count` rows, uniform unless `--zipf`. `--style interactive` reads the stock and writes the computed counts. `--sell-out` stocks half of the demand | |
| `hot-reads` | 90% cart views, 9% checkouts and 1% restocks, each of 1 to 100 distinct items (log-uniform) among `--hot-row-count` (100), with the quantities of `production-sale`. Restocks supply eight ninths of the demand, so items keep selling out; the audit does not test those answers. The bound applies to checkouts of up to 8 items, and also requires a read p99 of at most 50 ms and no failure. The default rate is 70% of the capacity: the highest rate with at most 0.01% failed and a median latency of at most 100 ms | The types `large_checkout` and `restock` |
| `order-lifecycle` | 30% hold a basket of 1 to 20 items over three warehouses, in one request, for `--hold-ms` (1,000). 70% of those orders are paid, 15% cancelled and 15% expire. The other requests list orders. It takes `--sell-out` and `--faults`, and with `--checkouts-only` sends only holds of `--rows-per-checkout` items | |
| `overload` | `flash-sale` at three times the maximum for `--duration`, then at half of it. The maximum is `--rate`, or else the highest rate within the bound, which goodput can exceed | `overload_goodput_fraction`, `recovery_ms` |
| `migration` | A partition of `--partition-mb` takes `--rate` writes a second, a fifth of them checkouts with stock elsewhere. It makes `--moves` moves, each to a server without a copy | `migration_ms`, `cutover_ms` (the longest gap of any move, copy included), `handover_gap_ms` (only the gaps within 250 ms of the end of a move), each also `_by_move`; `max_gap_start_ms_by_move` (when the longest gap began), `abandoned_move_count` (the planner gave up, and the move was repeated) |
| `sale-start` | `flash-sale` at a twentieth of `--rate`, then the rest at once on `--hot-partitions` of one server. Choose a rate that saturates one server but not all. It starts six servers. With `--variant no-copy` the partitions share their followers too, so only migration reaches the other servers. `--variant unbalanced` pauses balancing, so a high rate measures the capacity of one server | `rebalance_ms` |
| `failover` | `flash-sale`, and the planner's server gets `--fault kill` or `pause`, optionally `--during-migration`. With `--find-max` it runs at 80% of the maximum rate | `failover_gap_ms` (the longest gap from the fault on), `process_exit_ms`, `in_flight_at_fault`, `settle_ms`, `recovery_ms`, `p99_ms_by_second_after_fault`, `failed_by_second_after_fault` |
| `rolling-restart` | A sale, while each server in turn stops gracefully, starts again and becomes ready. It probes eight partitions, and ignores `--duration` | `stop_ms_by_server`, `start_ms_by_server`, and the longest commit gap of each: `stop_gap_ms_by_server`, `start_gap_ms_by_server` |
| `restart` | `flash-sale` for `--duration`. Then all servers are killed and started again, and a client writes to every partition | `load_ms` (until all servers listen), `restart_ms` (until the last of those writes commits), `data_bytes_per_server`, `restart_ms_per_gb` |
| `checkpoints` | Like `restart`, but the sale lasts until every server has completed two checkpoint cycles | Also `checkout_p99_ms_by_second`, `max_checkout_p99_ms`, and `peak_disk_ratio`, the most disk space per byte of data |
| `baskets` | Reads and checkouts of 2 to 200 Zipf-distributed items, some interactive, on six servers. After a third of the run comes a `--disturbance`: `slow-server`, `slow-disk`, `burst`, `failover`, `migration` or `resubmission`. `--random-mix` draws the sizes and shares from `--seed`. The default rate is half of the highest at which nothing fails and the p99 is at most 100 ms | `max_rate_per_s`, `p99_ms_before_fault`, `recovery_ms`, and the two lists of `failover` |
| `faults` | List, counter and lock transactions, some interactive, under random kills, pauses, graceful stops and restarts with an empty disk, one at a time. `--overlap` kills and pauses any number of servers at once, with intact disks. Every partition must become healthy after each round | `fault_count`, `max_healing_ms` |

`recovery_ms` and `rebalance_ms` end at the first instant from which the next half second, the next
second and the rest of the run are each within the bound. They are `null` if there is none. For `baskets` the
bound is no failure, and a p99 of at most twice that before the disturbance plus 10 ms.

`failover` pauses one of a primary's followers and sends a burst of checkouts that need that server's
vote. When the primary has logged 2,000 intents, which only its other follower can hold, the primary fails
and the paused server continues. `in_flight_at_fault` is the count that the primary last reported, and
is lower on a machine that cannot accumulate 2,000 in 120 ms. `settle_ms` runs from the fault until
every checkout of the burst has its outcome and their stock rows can be read. The burst counts in the
run's throughput and latency. If one of its three servers has no primary before the run, for example after a demotion, one partition is moved there.

## Variants of `flash-sale`

| Flags | Load |
|---|---|
| `--checkouts-only` | No reads or cart writes |
| `--tls --idempotency-keys` | TLS on every connection, and a key for each checkout. `--style scoped` puts the keys in the shopper's scope |
| `--http` | JSON with keys, over 256 connections per thread, without pipelining |
| `--threads 12 --clients-per-thread 160 --warm-up 4` | 1,920 clients that take requests in turn, so each request has its own packets. A thread then sends at most about 35,000 a second. The longer warm-up covers their connecting. With three servers, each client takes up to nine file descriptors |
| `--clients 2000 --threads 12 --proxies 6 --warm-up 3` | Such clients behind six proxies, which run on the generator's CPUs. The report has `proxy_cores` |
| `--stock-rows 10000000 --shoppers 10000000` | Ten times the data |

## The relay

With this flag, every connection to a local server, from a client or a peer, passes through a TCP relay that delays each byte by half of the
round trip. It needs no privileges. The relay gets 40% of the CPUs that the servers leave, with one thread on each.
In a sale, a probe sends a byte back and forth through each of those threads in turn, and the report has its times as `round_trip_ms`. They include two wakeups of the probe. Check them: a saturated relay adds delay.

The relay acknowledges TCP segments itself, so the kernel's own estimate of the round trip stays that of loopback, and opening a TCP connection takes no extra time. It loses no packets and limits no bandwidth.

## Report fields

| Field | Meaning |
|---|---|
| `offered_per_s`, `committed_per_s`, `checkouts_per_s` | Arrivals, and the commits that ended within the measured time |
| `latency_ms` | `p50`, `p99`, `p999` and `max` for each transaction type, to 1% |
| `failed_fraction`, `errors`, `rejected_count` | Failures, their error codes, and false conditions |
| `within_bound`, `bound_misses`, `void`, `generator_lag_ms` | The verdict on the run, and the conditions that it missed |
| `feed_lag_ms`, `feeds` | The lag of the feed with the higher p99, as in `latency_ms`. Each feed's `lag_ms`, `change_count`, `lost_count` and `error_count` |
| `max_attempts`, `checkout_attempts` | How often the client ran one transaction |
| `max_commit_gap_ms` | The longest gap of the probes. `--probe-server ID` aims them at one server's primaries |
| `server_cpu_us_per_transaction`, `disk_sync_mean_ms`, `server_counters` | CPU time, the duration of a sync, and the growth of counters such as `checkpoints` and `socket_writes`, over all servers |
| `server_counters_per_transaction` | Per commit, over all servers: the bytes written to storage devices, the bytes sent, and the socket writes, each of which is at least one packet unless the kernel merges them |
| `server_stage_mean_ms` | For each kind of request, the mean time that its home measured in each stage |
| `audit_passed`, `audit_violations` | `null` if the audit has not run |
| `trials` | With `--find-max`, every trial: a curve of latency against throughput |
