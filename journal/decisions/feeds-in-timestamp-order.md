# Feeds in timestamp order, and the row history

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

A row history, and feeds that sort additions instead of delaying them.

## The problem

A participant can apply an addition before one that precedes it in the serial order. A feed that queues each row as it is applied then shows rows that never existed.
The [first fix](../bugs/feeds/additions-pass-each-other.md) made unequal additions take turns. With a feed of the stock, `production-sale` then had a checkout p99 of 2.6 s at 100,000 transactions/s
from 8 clients, against 10.9 ms without that feed (4d95198, three servers of two cores). Equal additions could still exchange their ids.

Making all additions take turns was considered as an interim fix of the ids. It would have broken the test that equal additions share a row behind a lost `Commit`, so it was skipped.

## Where the changes are sorted

Commit timestamps (R24) give the order. A change is final once no intent in the feed's tables has a lower vote.

| Option | Result |
|---|---|
| Stage the changes, and log them again in order once they are final | Every change is logged twice, and with its whole row. Not built |
| Insert each change at its position in a sorted queue | A late addition alters the row of every later change, and the queue's byte offsets. Not built |
| Keep the order of application, and sort the whole backlog for each page | Quadratic behind a stalled intent or a slow consumer. Not built |
| The same, with an index that the primary builds in bounded steps | Chosen. Nothing but the cursor is logged after the commit |

A queued addition holds its deltas and no row. The row after a change is the stored row, or the copy that the next put or deletion has saved, without the additions in between.
The index keeps the last row that it has emitted, so a backlog of one hot row is undone once and then rolled forward. A row above 2 KiB is stored in its change, which bounds the entry that replaces many rows.

Each feed has its own index. One index per table would be wrong for a feed that starts between two inverted additions: it would emit the earlier one without the later, and never the later.

The retention drops records in the order of application. A late addition below a dropped one would show a row that includes it, so it counts as lost too.

The price is real time. A model tester saw a feed invert two consecutive additions of different clients, twice, with clocks 50 ms or more apart and link delays of 5 to 25 ms, and never without skew. Taking turns had excluded that. [R39](order-of-additions.md) has since removed it.

## Positions and versions

A position is the timestamp, the home and the number of the change in its transaction. So a transaction in flight at a backup's cut keeps its position without help from the backup's tail.
Clocks cannot order a restored cluster after its source, so the highest bits come from the log index of the last data loss. Changes of earlier formats keep their positions, which sort first.

A row in timestamp order may never have been stored. The *n*-th change gets the version of the *n*-th applied one. Versions then ascend, and only a row equal to the stored one passes `if_version`.
A restore can break that, because it may abort the earlier of two inverted additions. It therefore gives such a row a new version. `recover --accept-data-loss` does not, and can leave such a pair if it loses the participant's commit.

An addition to a row above 4 KiB is logged as its after-image, but still shares the row. The history takes its deltas from the execution; the mutation `large-addition-recorded-as-put` shows why.

## The history for reads

Reads need the changes of all tables, but only for milliseconds, and no copy but the primary needs them. Each worker appends them to a ring of up to 8 MiB, chained by a hash table of 16 KiB.
Trimming frees a segment and updates no index. A read below the ring's floor, or from before the primary's election, is refused as too old. Recording takes 0.7% of a saturated server's profile in `production-sale`.

## Table scans

One timestamp for a whole scan would need an unbounded history. A page instead reads each row with pending additions at their lowest vote, and waits only if that could omit a commit from before the scan.

I expected a timestamp to end the scan that inserts outpace. It does not: the scan must still traverse the rows that it omits. But the history shows the latest inserts, and ascending or descending ones all fall between
the same two older rows. The cursor remembers that range, and the pass jumps over it.

## The cost

`bench production-sale --workers 2 --clients 8 --duration 5`, at e696fb55, four alternating runs on a 32-core EPYC:

| | With the stock feed | `--without stock-feed` |
|---|---|---|
| Committed of 260,000 offered, per second | 210,000, 220,000, 216,000, 190,000 | 238,000, 226,000, 231,000, 203,000 |
| CPU per transaction then, us | 26.9, 25.8, 26.1, 29.5 | 23.7, 24.8, 24.2, 27.6 |
| Checkout p99 at 120,000, ms | 10.6, 13.6, 13.2, 172 | 8.7, 8.1, 9.3, 9.4 |
| Feed lag p99 at 120,000, ms | 508, 508, 508, 602 | 508, 508, 508, 506 |

So the feed takes 6.7% of the saturated rate, or about 3.8 us per change over all copies. No function accounts for more than 0.9%. Inserting and deleting one store record per change on three copies is about 1.5%.
An append-only buffer in the replicated state would remove most of that, but needs its own undo, image and digest. It was not built.

| Change | Effect |
|---|---|
| A round of polls takes 0.5 s including its requests, and a poll of a busy feed carries changes | Lag p99 from 1.07 s to 0.51 s, with two requests per partition and round instead of three |
| The window's prefetch covers the feeds and the slot of the next record; a receipt deletes its records in its own entry | Not measured alone |
| A consumer that keeps up polls in 32 batches, and fetches a hot partition in parts of 48 KiB | It follows the table above, whose p99 suggested bursts. Not measured alone |

## Resolved time

A cursor cannot hold 4,096 timestamps, so it holds the minimum over one round of polls. A model tester found that a cursor kept that value across a restore whose source's clocks had been ahead.
Pages now name the partition's last data loss, and a new one resets the value.

## Tests

`backups::additions`; the feed of each random run, which checks every total, version, id and resolved timestamp, and also runs with an hour of clock skew; `changes_up_to_the_resolved_time_form_a_snapshot` on processes; and the four mutations of R26.
