# Feeds and table scans showed rows that never existed

**Found by** a model tester of the core, without any fault. Each account got a credit of 100 and then a two-partition debit of 100, one after the other. A feed delivered a balance of 200 in
56 to 78 of 32,000 changes, and table scans returned it in 2 and 4 of 500,000 rows. The stored rows were right.

**Cause.** The response can overtake the home's `Commit`. The next addition then shares the row with the intent of an acknowledged one, and is applied first. A `get` waits for such
intents. A feed queued each row as it was applied, and a scan waited only for intents from before its start.

**Fix** (R23). An addition in a feed's table waits while a different one is pending. A scan that meets a row with different overlapping additions repeats its page, and until then the same
rule covers its table in the partition. It also waits for recovered intents, because their locks do not show what passed them.

**Tests.** `backups::additions`, and the mutations `feed-additions-pass-each-other` and `scan-reads-mixed-additions`. The tester's two scripts pass. The first test of starvation passed without its
fix, so it now holds each `Commit` until the next intent exists.

**Cost.** Different additions to a hot row of a feed's table run about like writes, and wait for an intent whose home is unavailable. In the simulator, checkouts took 1 to 3 units from two of 50 rows
for 500 ms. These had their answer by then, in one seed:

| Offered in 500 ms | No feed | Feed | Write locks, no feed |
|--:|--:|--:|--:|
| 2,500 | 2,488 | 2,487 | 2,484 |
| 5,000 | 4,977 | 4,953 | 4,830 |
| 10,000 | 9,958 | 7,626 | 5,454 |

Three real servers on three cores of an overloaded host committed 1,100 to 3,000 such checkouts a second for 256 callers, against 3,400 to 23,400 before (five runs each).

A model tester of this fix offered 5,000 a second at about 30 ms per commit. With the feed, 921 a second committed and 76% failed; before the fix none failed. That misses F1, and is a known issue
(`hot_rows_of_a_feed_take_different_amounts_on_a_slow_network`). The fix stays, because a wrong answer ranks above an overload.

**The first version** ordered all tables of a scan's partition, for 2 s after an abandoned scan, and also while the scan waited for a stalled intent. That tester saw 60 of 60 checkouts on another table fail.
A scan also waited for the intents of every table, so another tester's `archive` skipped 15 to 24 of 24 available partitions. Both are fixed, and their two tests failed before.
The shorter timeout of 500 ms then starved a scan over a round trip of 560 ms, so it doubles whenever a scan returns too late.

| Rejected, without code | Reason |
|---|---|
| Answer the client only once the participants have applied the commit | A read of the home's rows, or a status query, also shows the commit |
| Wait only until the homes of the pending additions confirm that they still run | It would keep the throughput, but overlapping transactions that depend on each other could still be reversed. It needs a new kind of waiter and of inquiry |
| Order only the rows that the scan has met | With many busy rows, each repetition of the page meets other ones |

**Replaced.** Equal additions still shared a row, and could exchange their `transaction_id`s. [Commit timestamps](../../decisions/feeds-in-timestamp-order.md) fixed that and the cost above, and R23 was deleted with its first mutation.
