# The order of additions under clock skew

Date: 2027-01-09. Area: limits, interfaces and operation. Status: superseded by [one read algorithm](one-read-algorithm.md).

A home raises its participants' clocks while it replicates, so a feed keeps the real-time order of each row with any clocks.

## Problem

A home acknowledges an addition while its `Commit` is still on the way to the participant. A second client then adds to the same row, and gets a timestamp from the participant's clock.
If that clock is more than about four message delays behind, the second addition sorts first. The feed showed the balances 101 and 102 instead of 2 and 102, and the row never held 101.
The participant cannot distinguish a late `Commit` from an undecided transaction. So without an assumption about clocks, one of the two transactions must wait for a message.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Sort each row's changes by their votes | That follows real time, but two rows can then disagree on the order of two transactions, and `resolved_time_us` gives no snapshot |
| A vote promises a floor ahead of its clock, and the home answers at once below it | The first guess. The row's next vote must exceed that floor, and so does its commit timestamp. On a hot row every commit then exceeds some other participant's floor, or the clocks advance by the lead with each vote |
| The second transaction asks the homes of the pending intents | An unavailable home would block the row |
| The home waits out the offset that it has measured, on its monotonic clock | No message, but it assumes that no clock stops, and a paused virtual machine's can |
| The home answers after the acknowledgement of the `Commit` | A third replicated round for each checkout |
| **The home asks the participant's server to raise its clocks, while it replicates the decision** | |

## Design

The exchange needs no disk and no partition, so one request per server and turn covers all commits of that turn. A participant on the home's own server needs only an atomic update.
Votes say whether they need it, so tables without feeds pay nothing. A lost request is not repeated: the acknowledgement of the `Commit` also counts.

**A new primary of the participant** has not seen the request. It could raise its clock to a bound that each vote promises. But a drain hands over thousands of partitions, each of which would add that bound to the clocks.
Instead, new additions wait for the recovered ones, which takes one inquiry.

**Other reports** of the commit wait too: a resend, a status query and the idempotency key. A key at the home stays locked, and the `Commit` of a participant that holds the key is withheld.
The decision logs the id and the key's location, so a new primary of the home holds back exactly these answers.

## Cost

In the simulator, 100 consecutive commits take less than 5% longer with a feed than without (`feed_adds_no_latency_to_an_addition`). Where backups forward responses (R17), such a commit takes six hops instead of five.
A participant that loses its quorum between its vote and the request leaves a committed transaction unreported until it returns.

## Checks

`reads::feed_order`, and four mutations. The model finds an inversion within 2,300 schedules without the wait, and within 84,000 if a recovered addition shares its row. It does not model resends or keys.

## Other rows, and other ways to learn of a commit

A model tester of reads found two gaps, with one clock 100 ms ahead. A shipment preceded its order in the feed of one partition, because only additions asked for the wait.
And a strict read of the home's rows revealed a commit whose response still waited, so the feed showed a balance of 100 that the row never held.

Every write to a feed's table now asks for the wait. And until the confirmation, the home's worker exposes nothing from that timestamp on, by the means of R30: it counts no later acknowledgement and attaches nothing.
That covers reads, feeds and the `Commit`s to other participants. Row locks instead would have held the hottest row for a round trip.

An unbounded hold would let one failed server stop all others. So it ends after 20 ms if the server is suspected, and otherwise after the failure timeout. By then a clock that [agrees with its peers](../bugs/release-0.3.0/agreed-time.md) has passed the commit by itself.
The response still waits for the confirmation or the `Commit`.

**Cost.** In a cluster with feeds, a slow participant delays all commits of the home's worker, and a crash stalls them for 20 ms. While a request is unconfirmed, followers forward no responses and strict reads need a cut.

## Other rows across a failover

A new primary of the participant made only additions wait for its recovered intents. A write to another row got a timestamp from its own clock, and preceded an acknowledged commit in the feed.

Each recovered intent that writes a feed's table now holds one more lock, which all writes to those tables await. It is an ordinary lock, so wounds break its cycles.
Held until the resolution, it would let an unavailable home stop those tables. So a home relies on a raised clock only for a timestamp within 2 s of the vote, and otherwise awaits the acknowledgement of the `Commit`.
The lock then ends once the new primary's clock is 2 s above the vote, whatever the other clocks show.

**Cost.** After a change of primary, writes to a feed's tables wait for the intents in flight. If the home of one is unavailable, they wait or are refused for up to 2 s, or 4 s while the commit clock is ahead.
A commit that is over 2 s above its vote takes a third round.

The tests are in `reads::feed_order`.

### A recovered intent that queues elsewhere

A model tester of the core found that a move or a crash stopped unrelated writes for 2 s while 300 checkouts queued for rows of other partitions. Their intents held the lock for as long as they queued,
and new writes were younger, so they wounded none.

The new primary now wounds each holder of that lock at once. A home that waits revokes the intent and prepares again, as after any wound, and one that has decided sends its `Commit`. The lock still ends only with its intents or by the clock,
so the order is as safe as before. The test is `recovered_intents_that_queue_in_other_partitions_do_not_delay_the_tables_of_feeds`, which measured 1.6 s before.

**Cost.** One more message for each such intent, and a second `Prepare` for each whose attempt waits. An attempt that only awaits the vote of a silent third partition keeps the lock until it restarts, for at most the same 2 s.

## A slow participant

A model tester of networks found the cost of the hold: beside a server with 40 ms of delay, unrelated commits took 80 ms. The home cannot know that server's clock sooner than a message arrives.
So either those who could observe the commit wait, or the participant's next write does. These designs were examined, and none was built:

| Option | Problem |
|---|---|
| Lock the home's rows until the confirmation | A hot row commits once in each round trip. Followers' stale reads, feeds and scans take no locks |
| Hold only the outputs that depend on those rows | The dependency passes through later writes, and the commit index itself reveals the commit to followers. Every output would need its own condition |
| The slow server's writes await the intents that were pending at their arrival | Such a waiter must not wound every younger intent, and without wounds a cycle lasts 2 s |
| The slow server fetches the clocks of those intents' homes before each write | It needs a new exchange and a queue before every write. It adds a round trip there, so it also needs a rule for which server is the slow one. This is the most promising |
| Raise the slow server's clock in advance | Its timestamps would be ahead of the wall clock (R69) |

The planner moves primaries off a slow server, which ends the delay.

## A read from a new primary of the home

A new primary of the home withheld the response of a recovered decision, but held no other output. If the request of its predecessor was lost, a read revealed the commit, and the feed showed the balances 101 and 102 again.
The gap was found by reading the code, and `feed_keeps_the_order_after_a_read_from_a_new_primary_of_the_home` shows it.

For each such decision, the new primary now asks the known primary of each participant to raise its clocks, and holds its worker's outputs within the same limits. No message or record has changed.
Asking every replica would also cover an outdated route. That was dropped, because each handover would then stall a worker for a slow or silent follower.

**Cost.** With feeds, a change of primary that recovers such a decision holds its worker for a round trip to those primaries. It takes 20 ms if one of them is suspected, as after the crash of a server with both roles,
and 200 ms if one is silent but not suspected (`new_primary_of_the_home_awaits_only_the_primary_of_a_participant_and_for_a_limited_time`).

## Why a bounded hold needs clocks

Let the link between the home and the participant fail just after the vote of a transaction T, while both keep their quorums and their clients. One client reads the home twice, and sees T only the second time.
Another commits a write W to the participant, for which T is still pending. Consider two executions:

| Real-time order | Required order in the feed |
|---|---|
| The first read, the decision, the second read, W | T precedes W |
| W, the first read, the decision, the second read | W precedes T, because T was not committed when W was acknowledged |

The two sides exchange no message, and clients carry none between them. So unless clocks are bounded, each server sees the same events and clock readings in both executions. The feed gets the same order in both, which is wrong in one.
The second read or W must therefore wait for as long as the link fails, or the order depends on clocks. The first choice lets one failed link stop a partition that has its quorum.
With a slow link instead of a failed one, the same argument shows that one of the two waits for a message on it, which is the delay [above](#a-slow-participant).

A weaker assumption than today's would suffice: that the participant's monotonic clock does not stop. The home would then hold its outputs for twice the distance from the vote to the commit, which stalls a worker for up to 4 s.
That was not built. `feed_keeps_the_order_after_a_read_from_a_home_that_cannot_reach_the_participant` is the expected failure.

## Limits

Two writes that were both prepared before `feed create` reached their partition are not ordered by this rule.

The order after a response needs no clock. A read can reveal a commit whose response still waits, and the order after that read needs clocks in these cases:

| Case | The clocks must differ by less than |
|---|---|
| The home gets no confirmation within the limit of its hold | That limit |
| A new primary of the home has an outdated route to the participant | The duration of that change |
| A busy new primary of the home postpones its recovery, and a follower answers a stale read meanwhile | The duration of that change |
| The participant changes its primary before the `Commit` arrives | 2 s |

Only the first has a test. The others are read from the code.
