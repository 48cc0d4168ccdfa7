# A burst of multi-partition reads had no memory budget

**Found by** a model tester of the limits, in the code. One connection that pipelined 600 reads of seven rows of 1 MB took the home's server to 2,388 MiB, with a limit of 512 MiB.

**Cause.** The output throttle counts a result when it exists, and by then the whole burst had started. Each home held the votes of all its reads until their last vote.

**Fix.** A participant announces results above a small share, and sends them once the home has granted room. Without room the attempt aborts and waits, oldest
first. Waiting with a part of the results could deadlock, and a grant for the largest result would allow only four reads at once.

**Test:** `home_holds_a_bounded_size_of_results_while_it_awaits_other_votes` (31 results of 1 MB instead of 120).

| One run each, on a busy machine | Peak MiB | Answered with rows | Seconds |
|---|---|---|---|
| 1 connection, 600 reads of 7 x 1 MB | 2,388 to 496 | 487 to 600 | 11.7 to 14.0 |
| 64 connections, 10 such reads each | 1,044 to 527 | 372 to 583 | 4.5 to 7.7 |
| 16 connections, 100 reads of 60 x 60 KB each | 1,226 to 525 | 324 to 768 | 3.0 to 7.3 |

**Cost.** Results above a share take one more round trip and execution. Those within it, and those of a commit with a reservation, are bounded only by the number of transactions in progress.

**A regression.** A model tester of this fix starved a scan whose range grew by more than its share in each round, because each announcement was outdated on arrival.
A participant may now send twice what it announced, so growing results can take twice their budget (`scan_in_a_participant_commits_while_its_range_grows`).

## A stalled participant

A task with a stalled participant counted as zero, so that an outage would not block other reads. But for the first second of the outage it still collected
the results of the other participants.

Such a task now counts. Instead of taking room, it restarts and prepares only the stalled participant. One that has room gives it up in the same way. If the
silent participant has itself announced results, that waits for one second, because a slow transfer would otherwise restart without end.

**Test:** `reads_that_await_a_silent_participant_hold_a_bounded_size_of_results` (at most 34 results of 1 MB instead of 112). **Cost.** One more attempt for such a read.
