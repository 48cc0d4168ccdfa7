# The order of additions under clock skew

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

## Limit

Two additions that were both prepared before `feed create` reached their partition are not ordered by this rule.
