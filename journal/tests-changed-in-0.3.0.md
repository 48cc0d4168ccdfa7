# The tests that 0.3.0 changed

A model reviewer who wrote none of the changes read every change of an existing test, mutation and script from 6c2c1c53 to d0df61c5.
No test of 0.2.0 was deleted, and no checker of the simulator or the audit was loosened. The verdicts come from reading, except where a run is named.

## Scenarios that became bounds on a median

Each old bound failed under some seeds; [the measurements](scenarios-that-fail-under-other-seeds.md) are the author's. The first replacements let a minority of the seeds fail by any amount.
The reviewer objected to four, and the author tightened them. These five, and the other test of a busy worker, then passed the reviewer's runs at four seed offsets.

| Scenario | Objection | Now | Verdict |
|---|---|---|---|
| `paused_or_slow_server_without_the_rows_...` | A minority of the seeds could take locks, which the manual rules out. Only one of four delays varies | No seed takes locks. Three delays have their old test | **Looser at 5 ms:** a minority may rise by 4.2 ms instead of 2.5, and its reads may take 50 ms instead of 25 |
| `cuts_succeed_beside_a_saturated_worker` | Refused reads are never repeated, so unbounded refusals satisfied it. A minority could refuse at any cost | No seed refuses below 750 us. The bound is 5% of the admitted reads | **Looser.** The refusals from 750 us on are documented behaviour. But a minority may repeat 199 reads instead of 24, and **that tail is not traced**, so the old bound is not shown to be wrong |
| `clients_refuse_the_excess_of_an_overloaded_network_early` | A minority could refuse nothing | Every seed has a floor | The old bounds hold for the median. **Looser for a minority:** 3,600 refusals instead of 5,000, and a p50 of 3.3 s instead of 0.5 |
| `reads_take_no_locks_while_turns_are_longer_than_half_a_period` | The bound at 6 ms rose from 50 to 90 | 55 for the median, and 90 for every seed | The old bound was wrong for a third of the seeds. **Looser for the start at 6 ms.** Stricter at 3 ms, and afterward no read may repeat |
| `busy_worker_allows_for_the_network_delay_in_its_steady_state_limit` | None | Every seed needs 99.5% of the capacity instead of 85% | Stricter, although the gain is now a median |

After this review, the seed of each original test must also meet its original bound, which it does. So the wider bounds apply only to the added seeds.
The one exception is that `cuts_succeed_beside_a_saturated_worker` allows the documented refusals. A change of message sizes can make such a seed fail again.

A failed invariant, a wrong sum or an error other than `overloaded` panics in any seed that runs. No scenario of the failover time uses a median.

## Triggers that are now refused

| Test | Change | Verdict |
|---|---|---|
| Four cluster tests of a replacement, and the client's helper `replace_cluster` | The replacement has the old name | Right: a client no longer follows another name, which `named_client_refuses_a_restored_copy_...` now also asserts without `NAME@` |
| `failed_seeds_delay_the_first_request_briefly` | The case with two dead seeds of three has a name | Same bounds, and a new test asserts the refusal. The changelog lists this loss of availability |
| `standby_is_promoted_without_its_source_...`, and `measure_standby.py` | `unfence` and `promote` need `--force` | Right. The test asserts the refusals first. Its first following process now gets one address instead of three |
| `recovery_covers_the_lineages_that_only_the_planner_knows` | It passes `--yes` | Right: it had relied on a skipped confirmation |
| `repeated_execute_leaves_a_decided_attempt_alone` | The repetition is refused, so a third request repeats the attempt | It asserts both answers and the same balances |
| `reserved_tables_take_only_the_operations_of_idempotency_keys` | The valid insert has a digest | Right: the rows of keys are validated |
| `update_errors_name_the_field` | The message lacks the stored value | Right: it disclosed that value. The comparison is still exact |

## Other changes

| Test | Verdict |
|---|---|
| The conformance drivers of Python and Node | Objection: every `TypeError` passed for the function's own error, and the case of an invalid value also wrote an invalid table, so it could not fail. Both are fixed |
| The conformance relays | As strict. They tell a driver by its `Hello`, since no token is sent without TLS |
| `abandon_restore` | The test was wrong: it skipped a step of `restore`. The assertions are unchanged |
| `accepted_loss_is_reported` | The test raced with a timer. The assertions are unchanged |
| `generate_scoped_key` | It calls what `Client::generate_key` calls |
| The expected failures of a sudden overload and of an idle client of a standby | They must now pass, the first with three more seeds |
| The expected failure of a move behind a slow link | Stricter: a fix must pass 20 seeds |
| `last_queue_of_an_overload_is_lagging_only_if_it_does_not_drain`, new in 0.3.0 | Its first form passed without the fix. Its queue now drains for 0.8 s longer, and its bound is 1 s later |
| Tests of checkpoints, the log, HTTP deadlines, the undo guide, and wrapped errors | Stricter or wider |
| The simulator's `record_cluster_rollback` | It resets the invariants, but only one new scenario calls it, where all disks are rolled back |
| `test_known_issues.py` | Stricter: a script that crashes or hangs no longer counts as skipped. The setup of a known issue gets a second attempt |
| `hot_rows_never_recover_from_pause.py`, new in 0.3.0 | It passed on a machine that cannot sustain its rate. It is now skipped there, which only a known issue may be |
| `entries_of_a_standby_do_not_grow_...`, new in 0.3.0 | It passed without its fix, and a unit test of the size of one step replaces it. **No scenario bounds the size of a standby's entries now**, and its successor has no case of several late commits |
| `finalize_without_an_upgrade_returns_the_active_version` | Right: new clusters start at version 2 |
| Seven mutations | Six changed only in their context. `capture-continues-after-a-recovery` follows the rewritten check. It and `switchover-does-not-wait` failed their tests in the reviewer's run; the other five were not run |
