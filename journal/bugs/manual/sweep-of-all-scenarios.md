# A sweep of all scenarios

A model ran the scripted scenarios with other values of `STAMPEDE_SEED_OFFSET`, in the `simulation` profile. No audit or invariant failed. It found
a [wrong `aborted`](../keys/stored-answer-preceded-a-key-loss.md), [needless moves](../placement/joining-servers-passed-copies-on.md), two failures [that remain](scenarios-that-fail-under-other-seeds.md), and these faults of tests:

| Scenario | Offsets | The test's fault | Change |
|---|---|---|---|
| `move_does_not_duplicate_a_copy_that_diverges_during_it` | 1004, 1007, 1013 | It polled every 2 ms, and so could corrupt a copy after its digest | It corrupts the copy right after the event that starts the image |
| `home_holds_a_bounded_size_of_results_while_it_awaits_other_votes` | 110 | It counted the results of nine aborted attempts as held for ever | It subtracts them |
| `overloaded_workers_suspect_a_failed_server_in_time_and_no_other` | 23 of 100 | Its bound assumed turns of 64 ms, but admission also permits longer ones | A turn's time beyond 64 ms does not count. That is looser, so the fixed bound remains in `overloaded_workers_suspect_a_failed_server_within_400_ms`, which [now passes](../elections/failover-during-an-overload.md#turns-exceeded-the-failure-timeout) |
| `fast_disk_gets_a_log_of_about_five_times_the_data` | 116 | It measured 6.016 times the values alone, but the documented six refers to the rows with their keys | None. Dividing by the store's size was undone: that is the memory in use, and loosened the bound by 1.8% |
| `commits_resume_in_time_during_an_overload` | 107 | This expected failure passed, because none of its 60 seeds showed the gap | It tries 200 |
| `restart_election_request_is_refused_by_a_process_that_it_does_not_name` | 1076 | It also counted the refusal of another candidate's request | It checks earlier votes apart, and none may be a grant |
| `former_learner_relays_to_the_new_primary` | 2023, 2031, 2302, 2309 | Its second filter let the move finish. In the two traced runs, a message crossed that cutover and took a third relay, without a loop | It keeps dropping the image |
| `shed_requests_are_critical` | 2288 | No request had been shed yet, and the status rightly reported slow requests | It repeats its load once if none was shed |
| `move_to_a_target_that_cannot_sustain_the_writes_rolls_back_and_delays_none` | 1023 | Its control waited for a lost copy, but the throttled target kept the primary role and both backups | The control accepts that too, with the same bound on the latency |

The first three still fail without the comparison, the budget and the counting of long turns that they test.

## Offsets that ran

| Scenarios | Offsets | Commits |
|---|---|---|
| 451: all but `random`, `transcripts` and five overload or latency scenarios that were swept before | 101 to 112 | 1133676 |
| At least the 441 of those that take under 6 s | 113 to 140 | 1133676 to d3e06f3 |
| The 380 under 0.7 s | 1001 to 1098 | The same |
| 201 under 0.12 s | 2001 to 2404 | 5486097 |
