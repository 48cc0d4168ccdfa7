# The scripts of earlier bugs, run on 0.2.0

Date: 2027-01-09. Area: testing and measuring. Status: current.

The scripts of earlier bugs, the released formats and the released client, run on 0.2.0.

Testers of earlier versions left 198 scripts that each show one bug on real processes. None had run since commit timestamps, dated keys and the
partition images were built. A model that wrote none of that code ran them on cedd525e and again on bfc967ce, whose results follow. The later change to
reads among more than eight servers is not covered. Each script had its own network namespace, on four cores of a busy machine. Up to six ran at once, and
most of those that measure latency ran alone.

No script shows a new loss of data or a new wrong answer.

| Scripts | Result |
|---|---|
| 176 | Pass unchanged |
| 14 | Pass after an adaptation. Seven state `key_scope` in a status query, two imports pass `--replace`, and two scripts skip the new fields of a benchmark's result. One accepts the timeout below, one expects that `SIGHUP` stops no server, and one counts the refusal of a revoked token as success |
| 2 | `failover_sheds_requests` and `sale_start_sheds_requests` need eight cores. They pass at 100,000 tx/s instead of 260,000 and 280,000, which is a weaker test, and two of the six runs were void |
| 3 | Show documented limits: `restart_beside_lost_server`, `lost_disk_after_power_cut` and `recover_commits_aborted_transaction` |
| 2 | Expect an earlier manual in one case each: `csv_cell_rules` (`--encoding ascii`) and `small_guard_faults` (a request that does not decode) |
| 1 | **Fails:** `large_reads_delay_checkouts`. About seven reads of 8 MB a second give a checkout p99 of 5.3 ms, against its limit of 5 ms and 1.7 ms without them. 4d95198 has 5.7 ms. Each is a median of three runs |

Not run: a script for a method that the example shop no longer has, and two Rust files that must be copied into a crate.

## What else showed

- **A change that the changelog lacked.** Under an undated key, a request's timeout is limited to half of the key's retention, so `lifetime_spent_waiting` got `conflict`
  where it expected a commit. The changelog and [keys](../../docs/keys.md#retention) now say so.
- **Three scripts failed once beside five or six others, and passed when repeated.** `simultaneous_expiry_stall` counted 1,366 elections, with a pause of 0.23 s. It had
  done so before on a loaded machine. On cedd525e, `dead_client_reservations` had a gap of 4.25 s and `http_behind_partial_cut` one of 2.05 s. No cause was traced. The first gap
  equals two leases at their longest extension.

## Compatibility

| Check | Result |
|---|---|
| The tests of 4d95198's Python client | 90 of 90 pass |
| 20,000 rows and 50 keys, written by 9a75d6c, c14ded4 and 4d95198, after a kill, a stop and a stop with memory durability | The converted directories, their second start, the restored backup and its export all have the same rows. No key commits again |
| `scripts/audit --old-binary` with 4d95198: 100 s, 22 faults, 64 partitions | No violation |
| The same with 9a75d6c and c14ded4: 25 s, on cedd525e | 296 and 175 status answers are `expired`, where the audit accepts only `aborted`. All are of requests that began before the upgrade ended and never committed. Those formats cannot prove `aborted`, which `upgrade_reports_committed_key_aborted` tests |

## Three known issues that often pass

All three stay listed. The runs on 0.2.0 are of both commits.

| Script | Failed on 0.2.0 | Failed on 4d95198 | Why it stays |
|---|---|---|---|
| `large_transactions_exhaust_log_reserve` | 1 of 10 | 5 of 5 | It is rarer, but the failure beside an audit left a server not ready for 25 s |
| `slow_disk_delays_failover` | 0 of 14 | 1 of 5 | Too rare for these runs to show a fix. One pause took 1.1 s |
| `frozen_client_exceeds_lease` | 0 of 11 | 5 of 5 beside another script, 0 of 3 alone | It first looked fixed, but the two versions are equal on idle cores, at 206 to 232 ms |

## The run before 0.3.0

A model ran the 175 remaining scripts on the fixed code, at a load average of mostly 80 to 160 on 32 cores. None shows a new loss of data or a new wrong answer.

| Scripts | Result |
|---|---|
| 156 | Pass unchanged |
| 6 | Pass after an adaptation. Three give a replacement the old name, one passes `--discard-commits`, one accepts the timeout above, and one skips the new fields of a benchmark's result |
| 2 | Passed when repeated. `export_exceeds_command_memory` needed 345 s instead of the 300 that a script gets. `simultaneous_expiry_stall` counted 1,365 elections in two of four runs, which were not traced |
| 7 | Fail as above, or show known issues: `csv_cell_rules`, `small_guard_faults`, the three documented limits, `large_reads_delay_checkouts` and `mass_expiry_blocks_scan` |
| 1 | **`restart_exceeds_container_memory` fails in two of six runs.** The restart peaks at 457 to 532 MiB in a container of 512, against 499 to 506 in four runs of 0.2.0. That is within the documented 512 MiB above the memory limit |
| 3 | Need idle cores, and failed with 0.2.0 too: `failover_sheds_requests`, `sale_start_sheds_requests` and `urgent_checkpoint_delays_checkouts` |
