# A failover during an overload

**Found by** a model's scenario `commits_resume_in_time_during_an_overload`: five one-worker servers get over three times their capacity, and a commit costs 2 ms, so turns take 60 to 190 ms.

| Traced cause | Fix | Test, which failed before |
|---|---|---|
| The failure detector discounted every delay of its check as a stall. A turn of 64 ms counted as 25 ms of silence, and the detection took up to 590 ms | The CPU time of a turn of 20 ms or more counts, up to half the timeout, once a ping has left before that turn. Time off the CPU still does not | `overloaded_workers_suspect_a_failed_server_in_time_and_no_other` |
| The learner of a move won a pre-vote at the same time as a member. The votes split, which cost 350 ms | A member refuses the pre-vote of a server outside its configuration, unless that has a longer log | `member_grants_the_pre_vote_of_a_learner_only_for_a_longer_log` |

| 100 seeds | Longest gap of a probe: median; maximum; runs above 1 s | Its part after the failure: mean; maximum; runs above 1 s |
|---|---|---|
| Before | 1,050 ms; 1,622 ms; 69 | 912 ms; 1,437 ms; 15 |
| Both fixes | 831 ms; 1,276 ms; 13 | 690 ms; 958 ms; 0 |

The refusal alone lowered the last count from 7 to 5 of 40 seeds.

**The scenario still failed,** because its gap includes the time before the failure. In the 13 runs, the gap began 152 to 663 ms before it; without any failure, ten seeds had gaps of 353 to 747 ms.

**Cost.** A worker with long turns pings each watched peer in every turn. It also suspects a stalled peer almost as soon as an idle worker does: three overloaded servers suspected a running one within 1.5 s in 2 of 200 seeds, against 1 before, in a version that ignored turns above 125 ms. Nothing here was timed on real processes.

## Turns exceeded the failure timeout

**Found by** a model's sweep of `overloaded_workers_suspect_a_failed_server_in_time_and_no_other` under other seeds, in which a running server was suspected.

**Cause.** Admission bounded a turn's requests only by their number: 128 from the queue in each of four passes, within a limit in flight that starts at 4,096 and falls only after several turns.
A multi-partition transaction needs about ten turns, so long turns also made up most of a probe's gap.

**Fix.** After a turn that used 20 ms of CPU time or more, the next may start as many requests as would have taken 30 ms, and at least 16. A shorter turn raises that budget to 1.5 times its own requests.
The others wait in the admission queue. A worker without a long turn has no such bound, so the first long turn is still bounded only by count.

| Target; minimum; growth | Longest turn | Detection: median; maximum | Gap of a probe: median; maximum; runs above 1 s | Median commits in 1.5 s |
|---|--:|---|---|--:|
| No budget | 264 ms | 299; 774 ms | 838; 1,197 ms; 11 | 2,270 |
| 20 ms; 8; 1.25 | 119 ms | 247; 270 ms | 633; 861 ms; 0 | 2,252 |
| 20 ms; 8; 2 | 119 ms | 255; 310 ms | 651; 1,014 ms; 1 | 2,259 |
| **30 ms; 16; 1.5** | 119 ms | 246; 270 ms | 634; 865 ms; 0 | 2,259 |
| 40 ms; 16; 2 | 119 ms | 249; 276 ms | 690; 1,139 ms; 1 | 2,265 |
| 50 ms; 32; 2.5 | 119 ms | 271; 329 ms | 786; 966 ms; 0 | 2,285 |

Each row has 120 seeds. In 1,000 seeds of the chosen one, the maxima were 134, 270 and 926 ms.

**Tests,** formerly expected failures: `turns_of_an_overloaded_worker_stay_below_the_failure_timeout`, `overloaded_workers_suspect_a_failed_server_within_400_ms` and `commits_resume_in_time_during_an_overload`.

**Cost.** After a turn that other work has made long, the budget needs nine turns to grow from 16 to 500. While all turns exceed 30 ms for such a reason, each starts only 16 requests.
Three real one-worker servers, at a load average of 100, committed 83,000 a second of 180,000 offered before and 96,000 after. That is one run each with a lagging generator, so it shows no more than that nothing collapsed.

## A real server took long turns for stalls

**Found by** a model that read the driver for the previous fix.

**Cause.** The driver measured a turn's CPU time from the start of its load period of 50 ms, and started the next period after the turn. In a series of turns of that length each ends a period, so each had a CPU time of about zero.
They then counted as stalls, which the failure detector discounts and for which the planner demotes a server. The simulator has its own driver.

**Fix.** The measurement includes the finished period if the turn belongs to it. **Test:** `cpu_time_includes_the_turn_that_has_finished_a_period`.

## The budget starved small requests

A model tester ran three clients with transactions of 40 ms beside 3,000 small ones a second, of which 9 to 26% then failed. Every turn was long, so the budget fell to 16 requests.
A turn that has used the budget for large executions no longer lowers it. `expensive_transactions_do_not_starve_small_ones` failed before.
In nine simulated loads, the backlog now equals that without the budget. In one of them, with transactions of 40 ms, small ones still starve, as they did before the budget: such turns are just too
short for the pause after a long one. That is open, and no fix was tried (`transactions_of_40_ms_do_not_starve_small_ones`).
