# Tests that had been loosened

A model listed the tests that became weaker between 4d95198 and 6c2c1c53. Another model, which had written none of those changes, checked ten of them.

| Test and change | Finding | Now |
|---|---|---|
| `move_does_not_duplicate_a_diverged_copy` accepts a diverged copy after the move (296dc3cd) | **Weaker, because the system is.** A move no longer compares the copies | `move_leaves_no_diverged_copy` has the original assertions, and passes since moves compare the copies again |
| The simulated operator accepts `--accept-data-loss` beside a no-state joining copy (3a5ed642) | **Weaker for the remedy, in that state only.** The history check still permits no lost commit. A plain move, a power cut and one erased disk did not reach the state in 31 seeds | `power_cut_during_a_move_and_one_lost_disk_need_no_lossy_recovery` requires `--trust-disks` for that case. The exception stays, and has no scripted test |
| `busy_worker_allows_for_the_network_delay_...` lost its gain of 10% (5d121449) | **Weaker.** The run of 2 s passed without the feature. In 8 seeds, workers that know the delay reach the full capacity, so the gain varies only with the others: 2 to 6% in 2 s, and 5 to 14% in 8 s | Both need 99.5% of the capacity instead of 85%, which none of the 16 runs without the feature reaches. Most of 5 seeds must gain 5% instead of 4% |
| The log's `any_flipped_bit_costs_at_most_one_partition...` flips every 29th byte (aa1bf0f8) | The original is unchanged in `damage.rs`. Its namesake for images had the larger step | That one flips every third byte too, and passes |
| `log_continues_and_restarts_when_the_file_system_fills_at_any_point` tries every seventh point (aa1bf0f8) | **Weaker.** The deleted test of compactions has a successor in `each_failure_point_leaves_the_contents_...`, with 2,000 failures | All 199 points and six restarts, and it passes |
| Late reads take no locks among nine servers instead of three (2e47d367) | **Weaker, because the system is.** The case of three has its original assertions, as an expected failure | Unchanged |
| Two scripts of earlier bugs ran at 100,000 tx/s instead of 260,000 and 280,000 (07f0660f) | **Weaker.** Their rates need eight idle cores, which this check did not have either | Not verified |
| `overload_of_contended_transactions_is_refused_within_three_seconds` counts under 2/3 of commits as an overload (5d121449) | Not weaker. That is a precondition; the load and the required refusal are unchanged. 54% now commit | Unchanged |
| `burst_after_an_overload_is_not_refused` offers 20,000 a second instead of 3,000 (5d121449) | Not weaker. With 3,000 nothing is refused any more, so there would be no overload. The burst is unchanged. It does not notice if `is_excess` ignores the queue delay | Unchanged |
| The times of `closed_timestamps.rs` are a quarter (66bcf769) | Not weaker. So is the lead of a ceiling. The tests still fail without the clock in an attachment, the clock in a vote, or the replayed ceiling | Unchanged |
| Checkpoint cycles may differ by 4 of 16 instead of 1 of 4 (aa1bf0f8) | The same fraction. But the test of one partition still needed only 4 cycles, and runs 11 or 12 | It needs 8 |
| `catch_up/memory.rs` has 1/16 more free memory (bd8f1f1e) | Not weaker. The server now reserves that part, and the bound on the rows is unchanged | Unchanged |

**Cost.** The two tests of the log take about 60 s of CPU time together.
