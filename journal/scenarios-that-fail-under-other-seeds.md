# Scenarios that fail under other seeds

A model swept the scenarios with `STAMPEDE_SEED_OFFSET`. That found a [split vote](slow-peers.md#two-candidates-voted-for-each-other), a [lost vote](vote-took-a-failed-link.md) and a
[slow backlog](slow-rounds-collapse-baskets.md#the-backlog-drained-slowly), which are fixed, as are [four failures under load](clients-misjudged-delays.md) and most of those in a
[sweep of the whole suite](sweep-of-all-scenarios.md). These remain, and their bounds are unchanged. Any change of timings changes the offsets.

| Scenario | Offsets | Result | What the trace shows |
|---|---|---|---|
| `commits_resume_in_time_after_a_failure_beside_a_newly_slow_server` | 19, and also 47 and 57 | 1.00 to 1.16 s | The gap starts 95 to 451 ms before the crash, because the slow server is still the probe's home or participant. Those probes commit at most 0.91 s after the crash |
| `move_finishes_at_a_high_write_rate_when_syncs_are_slow` | 3 at 45a6646 | A write takes 481 ms instead of at most 400 | Not traced |
| `busy_worker_allows_for_the_network_delay_in_its_limit` | 7, 19, 32, 52 and 55 of 60 at 66087e0; 4 of 60 at 45a6646 | At offset 7, a gain of 8.4% instead of over 10% | Probably variance. At those five offsets the gain is 7 to 9%, the primaries end where they do at passing ones, and no 250 ms of requests has under 430 commits. [Half of the run precedes the steady state](clients-misjudged-delays.md#a-path-counted-as-a-queue) |

## Offsets 3001 to 3020

These ran on 38706c8 in the `simulation` profile, without `random` and `transcripts`. **No audit or invariant failed.** Two more scenarios are ignored by default.

| Offsets | Scenarios, of 741 |
|---|---|
| 3006 to 3010 | 739: all but `commits_resume_in_time_during_an_overload` and `commits_continue_beside_slow_inbound_links_with_equal_queues`, which take minutes each |
| 3011 to 3018 | 738: also without `goodput_of_contended_transactions_is_level_during_a_long_overload` |
| 3001 to 3005, 3019, 3020 | Stopped early, after 724 to 734 |

The failures below were not traced, and their bounds are unchanged. None shows lost data or a wrong answer.

| Scenario | Offsets | Result |
|---|---|---|
| `cuts_succeed_beside_a_saturated_worker` | 3007, 3009, 3013, 3014, 3017 to 3019; 3010, 3020 | A request fails with `overloaded`; 29 and 25 of 500 reads are repeated instead of under 25 |
| `sudden_load_of_ten_times_the_network_capacity_causes_no_election` | 3001, 3002, 3014, 3015, 3018 | Elections in one of the 12 seeds. A [known issue](../docs/known-issues.md), whose test has the seed of 3001 |
| `reads_take_no_locks_while_turns_are_longer_than_half_a_period` | 3001, 3002, 3008, 3017, 3019 | 51 to 57 repeated reads instead of at most 50 |
| `clients_refuse_the_excess_of_an_overloaded_network_early` | 3012, 3016 | 4,313 and 4,873 refusals instead of over 5,000 |
| `goodput_above_the_capacity_holds_when_rounds_are_slow` | 3009, 3012 | 1,199 and 1,170 commits a second instead of 1,200 |
| `goodput_of_contended_transactions_is_level_during_a_long_overload` | 3002, 3004 | Its message was lost when these runs were stopped |
| `commits_resume_in_time_after_a_failure_beside_a_newly_slow_server` | 3012 | 1.06 s, as above |
| `interactive_goodput_returns_after_a_pause_of_all_servers` | 3013 | 794 checkouts a second instead of 800 |
| `paused_or_slow_server_without_the_rows_delays_transfers_by_half_a_period_at_most` | 3013 | Transfers slow by 2.65 ms instead of under 2.5, and reads take 34 ms instead of under 25 |
| `primary_commits_with_only_the_holder_of_an_abandoned_image` | 3019 | A deposit just after the abandoned restore gets `outcome_unknown`, "the outcome has expired". It may have reached the isolated holder, whose image has the restore's horizon |
| `move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_primary` | 3001, 3005, 3010, 3013, 3019 | This expected failure does not fail as expected. At the two replayed offsets, the move finishes |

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

**Overload.** [Its causes are fixed](failover-during-an-overload.md). The table has the gaps from before that.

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
