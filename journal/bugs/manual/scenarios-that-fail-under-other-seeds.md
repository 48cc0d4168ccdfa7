# Scenarios that fail under other seeds

A model swept the scenarios with `STAMPEDE_SEED_OFFSET`. That found a [split vote](../../decisions/slow-peers.md#two-candidates-voted-for-each-other), a [lost vote](../placement/vote-took-a-failed-link.md) and a
[slow backlog](../overload/slow-rounds-collapse-baskets.md#the-backlog-drained-slowly), which are fixed, as are [four failures under load](../clients/clients-misjudged-delays.md) and most of those in a
[sweep of the whole suite](sweep-of-all-scenarios.md). These remain, and their bounds are unchanged. Any change of timings changes the offsets.

| Scenario | Offsets | Result | What the trace shows |
|---|---|---|---|
| `commits_resume_in_time_after_a_failure_beside_a_newly_slow_server` | 19, and also 47 and 57 | 1.00 to 1.16 s | The gap starts 95 to 451 ms before the crash, because the slow server is still the probe's home or participant. Those probes commit at most 0.91 s after the crash |
| `move_finishes_at_a_high_write_rate_when_syncs_are_slow` | 3 at 45a6646 | A write takes 481 ms instead of at most 400 | Not traced |

## Offsets 3001 to 3020

A sweep of 38706c8 found eleven scenarios that failed at some offsets. **No audit or invariant failed.** Three of them also failed without an offset once the cluster version 2 changed the sizes of messages.
One showed [a bug](../release-0.3.0/draining-queue-caused-elections.md). In these, the test was wrong:

| Scenario | Failed at | What the trace shows | Replacement | It still fails |
|---|---|---|---|---|
| `primary_commits_with_only_the_holder_of_an_abandoned_image` | 6 of 50 | The test skipped the first step of `restore`, which raises the client generation. Only the isolated holder learned the source's generation, from the image, and gave it to a client. The new primary rightly answered `outcome_unknown` to the resend of such an id | The test takes that step. 100 of 100 pass | The assertions are unchanged |
| `cuts_succeed_beside_a_saturated_worker` | 9 of 20 | From 750 us on, one home can be offered over twice its capacity, and refuses as documented. Up to 590 transfers and 303 reads were refused in 150 runs | Under 5% of the admitted reads are repeated in most of 5 seeds. Every seed has under 200 repetitions, refuses at most 800 transfers and 375 reads, and none below 750 us | At 8 of 8 offsets without the wait for long turns; the former bound did at 7 |
| `reads_take_no_locks_while_turns_are_longer_than_half_a_period` | 7 of 16 | Only the reads before the first cut are repeated: 8 to 65 with turns of 6 ms, and a third of the seeds exceed 50 | At most 45 and 55 in most of 9 seeds. Every seed repeats those of 12 turns at most (45 and 90), and none of the next 500 | At 4 of 4 with a fixed period |
| `clients_refuse_the_excess_of_an_overloaded_network_early` | 3 of 32 | Each link estimates its load at about twice its capacity, where the permitted queue delay changes most. So the refusals range from 4,000 to 9,700 | The same bounds for most of 11 seeds. Every seed refuses over 3,600, with a p50 under two thirds of the timeout | With the failed attempt below, all of 32 seeds miss them |
| `paused_or_slow_server_without_the_rows_delays_transfers_by_half_a_period_at_most` | 4 of 24 | Only beside a delay of 5 ms. The p99 of transfers then typically rises by 2.2 ms, and the bound is 2.5. That of reads is the fifth slowest of 500 | At that delay, the same bounds for most of 13 seeds. Every seed takes no locks, and stays under 4.2 and 50 ms. The other delays are unchanged | At 4 of 4 if an output may wait one more period |
| `move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_primary` | 10 of 24 | This expected failure shows its bug with about half of the seeds | It tries up to 20 | |

A model that wrote none of these replacements compared them with 0.2.0. `assert_for_most_seeds` holds the original seed to the original bound, so all are as strict, except
`cuts_succeed_beside_a_saturated_worker`. That test now allows its original seed and most others no refusal up to 750 us, and at 900 us one of ten seeds must meet all original assertions.
**Seed 8 does not at 900 us**: it refuses 622 of 4,000 transfers. So do 9 of 22 other seeds, and 9 of 20 failed the original test.
`worker_with_a_commit_cost_of_900_us_refuses_no_request` keeps the original assertions as an expected failure. It is no regression: of the seeds 8 to 37, seven fail them today, all by refusals.
Seven also do in 0.2.0, six by refusals and one with 102 repeated reads. Seed 8 passed there. Some refusals occur without any read, so cuts are not their cause.

**A failed attempt.** Ending a client's long samples early, as a server does, was meant to show an overload sooner. The refusals fell to between 3,400 and 5,200 instead.

`accepted_loss_is_reported`, on real processes, failed once, and its message was lost. It read a feed's `lost_count` just after the last commit, but a timer drops the changes later. It now waits until
the excess is dropped. That race comes from reading the code, and was not reproduced.

These were not traced. After the fixes above, the first and the last passed at offsets 1 to 24:

| Scenario | Offsets | Result |
|---|---|---|
| `goodput_above_the_capacity_holds_when_rounds_are_slow` | 3009, 3012 | 1,199 and 1,170 commits a second instead of 1,200 |
| `cuts_succeed_beside_a_saturated_worker`, by its former bound | 7 of 150 runs at 750 and 900 us | 25 to 142 repeated reads, against a median of 6 |
| `goodput_of_contended_transactions_is_level_during_a_long_overload` | 3002, 3004; 1 of 9 after the fixes above | One seed fell from 8,734 commits a second to 3,422 in its seventh second, against a bound of 4,250 |
| `interactive_goodput_returns_after_a_pause_of_all_servers` | 3013 | 794 checkouts a second instead of 800 |

## The goodput above the capacity has a small margin

`goodput_above_the_capacity_holds_when_rounds_are_slow` failed without an offset at bd788bad, with 1,147 commits a second, and passed again at 72245bfd. Offsets 0 to 15 there give 1,208 to 1,459, with a mean of 1,327 and a
standard deviation of 80. So about one in 20 changes of timings fails it. **It is not fixed**, and the test is unchanged. At cbfbbffc, offsets 13 and 31 of the first 38 miss the bound, with 1,149 and 1,194, and offset 3 commits over 2,040.
The expected failure `few_interactive_baskets_keep_the_goodput_when_rounds_are_slow` starts with offset 13. It requires 85% of the arrivals, because no seed would miss 1,200 reliably after a change of timings.

No commit since 2b73da5a has lowered it. The example `stability`, with the same load and a migration, commits 1,317 a second there from the third second on, and 1,507 at 601caa20. Each is the mean of 16 seeds, which deviate by about 200.

Locks are the limit: the workers are 65% idle, and refuse the excess in 96% of the ticks. [A short queue commits smaller groups](../../decisions/one-scheduler.md) than the long one with which the bound was set.
The low periods coincide with expired reservations, which hold hot rows for a whole lease. Quarters of a second without an expiry commit 1,424 a second, and those with five or more 1,102.

**The leases are not the cause.** In one trace, 21 of 102 reservations expired, each while its client waited for the answer of another partition, for up to 600 ms. Ending all of them after 40 ms gains nothing.
The interactive baskets are the cause, although they are only 2%: without them the cluster commits all 2,400 a second. Their `Reserve`s wait for locks, and younger additions queue behind them.
A lead for reservations shortens that wait, but then other writers starve.

| Experiment at 3e463849, 12 offsets each | Mean | Lowest |
|---|--:|--:|
| Unchanged | 1,337 | 1,208 |
| No interactive baskets | 2,421 | 2,370 |
| A `Reserve` skips the admission queue | 1,348 | 1,208 |
| Reservations end after 40 ms | 1,290 | 1,159 |
| Reservations and their commits rank as 1 s older. Three scenarios fail, among them `version_check_with_a_write_does_not_starve_among_reservations` | 1,563 | 1,362 |

Earlier attempts changed the windows and the periods:

| Attempt, none kept | Offsets | Mean | Lowest |
|---|--:|--:|--:|
| Unchanged | 16 | 1,327 | 1,208 |
| A minimum window of 768, 1,024 or 2,048 `Prepare`s on a worker with idle time | 5 each | 1,302, 1,233, 1,280 | 1,059 |
| Such a worker never halves its window | 5 | 1,250 | 1,066 |
| Deferred tasks have a period of at least 256 ms | 5 | 1,382 | 1,339 |
| The same with 512 ms | 10 | 1,371 | 1,115 |
| The period may be 16 or 32 vote latencies instead of 8 | 10 each | 1,435, 1,423 | 1,186 |
| 512 ms and 32 latencies | 10 | 1,434 | 1,284 |

Longer periods gain up to 8%, but mostly keep the low runs, and [have slowed the recovery from a backlog](../overload/slow-rounds-collapse-baskets.md#the-backlog-drained-slowly) before.

## A candidate refused requests during its own election

With the longer messages of commit timestamps, the first scenario failed at 16 of 40 offsets. The client's request window was the first guess, but 10 failed without any window.
A candidate counted its election as failing after four campaigns, about 60 ms, unless pings had already shown a slow voter. It then refused a resent write. The client had to settle
that id, which took a round with the slow voter. Its new id met the stalled intents of the old one, so the home prepared the participants one after another.

The candidate now counts refused votes, which silence does not produce. With that change alone, 4 of 60 offsets fail, and none of 60 without request windows.

## Failovers on a degraded cluster

The longest gap of a probe around one power loss, in ten seeds. It can start before the failure. The second and the third are expected failures in `slow_member.rs`.

| Beside | Gap |
|---|---|
| 20% packet loss at one server, retransmitted after 20 ms | 0.30 to 0.74 s |
| The same after 200 ms, which equals the failure timeout | 1.5 s or more |
| 180 ms of jitter at one server | 0.96 to 1.36 s |
| Over three times the capacity | 0.99 to 1.59 s |

The scenario models packet loss as delays on the links between servers.

**Overload.** [Its causes are fixed](../elections/failover-during-an-overload.md). The table has the gaps from before that.

**Jitter.** After the failure, every quorum of a shared partition includes the slow server. A connection keeps its order, so each of its packets takes about 160 ms.
In the traces of three seeds, a probe whose home or participant is on that server needs the detection and up to five such hops, with no timeout or repeated election:

| Step of seed 3 | ms |
|---|---|
| Detection | 214 |
| The slow server's vote in the election | 177 |
| Its `Prepare` to the new primary | 148 |
| Its acknowledgement of the intent | 129 |
| Its round with the decision | 163 |
| Its response | 159 |
| **After the failure** | **990** |

Each step needs the previous one, and the demotion that would remove two takes 1.5 s to confirm. In 40 seeds the probes committed at most 1,001 ms after the failure, and 858 ms on average.
The gap adds up to 400 ms before it, in which the client's request window for the slow server holds the probe. That window also explains offset 47 above, where it held the probe for 360 ms.

**Slow retransmissions.** No failover can meet the bound in this model. A packet is lost three times in a row with a probability of 0.8%, and then it and all later packets of its connection wait
for 200 + 400 + 800 = 1,400 ms. At 100 packets a second that happens every 1.25 s on each connection, and after the failure a shared partition has no quorum without one.
Even without a failure, 2 of 10 seeds had a gap above one second. To the cluster, two servers have failed.

## Random seeds with slow images

At dbd9c500, seeds 2713 and 203740 of 12,000 ended with "timeout waiting until every partition is healthy". Both draw image chunks of one byte and turns of 1 ms, so each image and each comparison takes 5 to 13 s,
and the planner's moves were still advancing at the limit of 30 s. Seed 1796 later did the same, with moves of 20 and 30 s.

**Cause.** A turn's budget for images and comparisons is a multiple of the chunk size, so such a run handled one record a turn. Only the simulator sets that size.

**Fix.** A chunk adds at least 100 bytes to the budget, and still holds one record. In seeds 0 to 7999, six waits of such runs took 15 to 22 s before, and none takes over 11 s now, of which 10 s are the repair delay.
For a short time those runs had a limit of 60 s instead. It is 30 s again.
