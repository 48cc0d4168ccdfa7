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

**The scenario remains an expected failure,** because its gap includes the time before the failure. In the 13 runs, the gap began 152 to 663 ms before it; without any failure, ten seeds had gaps of 353 to 747 ms.
It now tries up to 200 seeds, so that it does not pass by chance.

**Cost.** A worker with long turns pings each watched peer in every turn. It also suspects a stalled peer almost as soon as an idle worker does: three overloaded servers suspected a running one within 1.5 s in 2 of 200 seeds, against 1 before, in a version that ignored turns above 125 ms. Nothing here was timed on real processes.
