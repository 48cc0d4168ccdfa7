# The tests that 0.3.0 changed

A model reviewer who wrote none of the changes read every change of an existing test, mutation and script from 6c2c1c53 to d0df61c5.
No test of 0.2.0 was deleted, and no checker of the simulator or the audit was loosened. The verdicts come from reading, except where a run is named.
Scripts without a directory are those of the testers, and are not in this repository.

## Scenarios that became bounds on a median

Each old bound failed under some seeds; [the measurements](../manual/scenarios-that-fail-under-other-seeds.md) are the author's. The first replacements let a minority of the seeds fail by any amount.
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

## Changes from 2b73da5a to 72245bfd

A model reviewer who wrote none of them read these changes, and 789cb275. Nothing was run, except a check that every mutation applies.
No seed, latency bound or invariant of the simulator changed. Renamed fields and added cases are not listed.

### Looser

| Test | What it no longer shows | Edit that restores it |
|---|---|---|
| The deleted scripts `feed_backlog_of_inserts_deposes_primaries`, `feed_backlog_of_hot_rows_deposes_primaries` and `feed_catch_up_exceeds_memory_limit` | That a backlog causes no election, and stays within the memory limit. Their successors check the pages and the size of the index | Restore them and their support files from the parent of 07fd087f, and add them to `FIXED_SCRIPTS` |
| `commit_is_neither_repeated_nor_aborted_after_its_client_has_become_another_principal` | It accepts `expired` in all four cases, but the answer changed only for the restricted owner. Only the journal states that change | Require `committed` in the first of the two clusters |
| `key_that_is_sent_during_an_import_from_a_pipe_is_expired` | If the last row precedes `SIGSTOP`, it takes a send time just after the first floor, so it can pass without the last floor | Assert that `last` is absent, and take `sent_at` only then |
| `cuts_succeed_beside_a_saturated_worker`, after 789cb275 | Its original seed may still refuse 800 transfers and 375 reads from 750 us on, instead of none | Allow refusals only if `seed != 8` |
| `import_from_a_pipe_outlasts_an_outage` | Nothing proves that the import still ran during the outage | Assert that the process runs before the servers resume |
| `test_repeated_import_returns_a_hold_once` | An open pipe held the import between the stock row and the hold. Now the expiry races with the import | Stop the process with `SIGSTOP` around the first expiry |
| `only_an_administrator_records_a_source_in_a_partition_with_rows`, which took over an assertion of a cluster test | That the ignored request changed nothing | Send the first request twice |
| The mutation `restart-before-the-ceiling` | It removes the candidate's and the voter's wait together, so no mutation removes either alone | Add a mutation for each wait |

### The documented behaviour changed

| Test | Verdict |
|---|---|
| Three tests and two scripts that promote without a source | They pass `--source-stopped`, and their sources are gone. The bound of 5 s stays, and two tests assert the refusal |
| The cluster tests that resume a feed | Stricter: they assert the refusal without a history id first |
| The two tests of a bad line in a pipe | Stricter: no row may be written |
| `import_of_an_own_piped_export_...`, `exported_commit_is_never_reported_...`, and the case with rows of `export_in_an_empty_cluster_...` | Right: an export beside rows waits for its minute, and needs `retire-source`. The older files only shorten that wait. New assertions require the expired keys |
| `key_that_extends_an_expired_generated_key_is_undated` | Right: the scope is refused, as in 0.2.0. The commit and both resends remain |
| `missing_newest_manifests_are_reported_...` | It deletes `HEAD` to reach the older detection. A new test requires the error with it |
| `replacement_answers_reads_before_restore.py` | It follows the new step `init --for-restore`. **The original script would still fail**, because a plain `init` serves until the restore starts |
| `promotion_splits_transactions_with_scan.py` with `--force` | Right: its source must keep running, so `promote` refuses it even with `--source-stopped`. The flag skips only that check, and the following process is already dead. The reviewer read the original script, and found no adapted copy |

### As strict

| Test | Verdict |
|---|---|
| 789cb275 | Stricter. The first seed of all five ranges is the original one, and meets its original bound, except for the refusals above |
| `set_wall_clock_offset`, and the three tests and the random runs that lift `max_clock_offset` | The servers still adopt wrong clocks. A quarter of the skewed seeds get the same skew with the default setting. Lifting it also lengthens the new hold for a failed participant from 20 ms to the failure timeout |
| The clock steps of the random runs | Stricter, with their own generator. **Seeds 197 and 103328 failed the new assertion and were not traced.** Seed 197 passes after later commits, which may only have redrawn it |
| The simulator's wall clock at each input, the operator's clock, and `is_standby` in its captures | The first matches the server, and the second the simulated servers. The third skips only the new refusal of a claimed source, which a cluster test covers |
| `deferred_commits_are_applied_after_a_failed_handover` | Only the order of its setup changed. It still asserts that a commit is deferred when the handover fails |
| Two tests of `standby::floors`, new in 0.3.0 | They were wrong: they applied the failover limit to a promotion, which promises no such time. Their assertions are unchanged |
| `assert_answers_await_participant`, `primary_that_paused_inside_a_turn_...`, the generator cases, and three former expected failures | Stricter |
| `repair_makes_diverged_copy_the_majority.py` | The same fault and verdict. It now shows only the checksums, and a scenario covers the repair of a diverged copy |
| `restart_with_fast_clock_deletes_backup_history.py` | A harder fault: all clocks step. `--commit-time` serves only its setup, and a unit test keeps the case of one clock |
| `future_uuid_commits_again_after_import.py` | Both imports still start before the keys' time, and the checks are unchanged |
| Fourteen other mutations | Each makes the same fault in the changed code |

## Later changes

A model reviewer who wrote none of them read these changes, and ran only the last test.

| Test | Verdict |
|---|---|
| `one_fast_clock_sets_restore_floor.py` | As strict: the fault and the verdict are the same. It repeats `restore` only after the refusal that names the clocks, and any other failure fails the script |
| 735e8d2d | Stricter in all five tests. The imports repeat only their setup. `test_repeated_import_returns_a_hold_once` still does not assert that `SIGSTOP` preceded the import of the hold, so it can pass without that order |
| 359c0739 | Stricter: the assertion is the same, and the transactions now reach the scheduler. The period and the time that each holds the row both grew by 5%. The case with one read call is gone |
| Node's `overwrite_drafts`, in a4e2c687 | The same assertion on 200 rows, with a new kind of signal. A plain signal now gets 100 attempts at the race instead of 200 |
| `reads_and_writes_of_each_principal_keep_their_own_client`, in 3fafca25 | It was looser: it empties the pool before each call, so a pool that replaced its client at every call would have passed. The reviewer added an assertion that two calls return the same client |

## Three tests that were still looser

| Test | Now |
|---|---|
| `cuts_succeed_beside_a_saturated_worker` | As strict as in 0.2.0 up to 750 us. [At 900 us](../manual/scenarios-that-fail-under-other-seeds.md#offsets-3001-to-3020) another seed may meet the original assertions in place of seed 8. An expected failure keeps those assertions for seed 8 |
| `test_repeated_import_returns_a_hold_once` | It has no race. The versions of the two rows must show that the import replaced the hold no later than it wrote the stock |
| The mutation `restart-before-the-ceiling` | `candidate-ignores-the-ceilings` and `forced-vote-ignores-its-ceiling` each remove one wait. The first passed the bound of 600 ms with 528 to 573, so that is now 520. A restart takes 502 to 505 ms in 248 seeds |

## Two tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `as_of_omits_acknowledged.py`, in 2 of 32 runs | It waited until the backup had all orders. A certified cut can lie between the last of them and the requested time, which `export` then rightly refuses | It repeats only that refusal, and checks the first other result, as a model reviewer asked |
| `two_groups_of_one_partition_are_reported`, in about a quarter of the runs | [A regression of the system](left-out-servers.md). A first guess was that the test paused its servers too soon after a move, but waiting changed nothing | None |
