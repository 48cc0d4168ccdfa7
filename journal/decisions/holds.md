# A hold in one request

Date: 2027-01-09. Area: transactions. Status: current.

`first_of`, placeholders, `on_expire` and ordered failures: a hold of 20 items is one request, at 3.1 times the instructions of a plain checkout.

## The problem

A shop built from the manual needed 41 attempts and 480 ms to take 20 items from the nearest warehouse. Its shorter retry loop told 37 of 2,260 double submissions "sold out" after their commit.
Holds needed a sweeper process, and a labelled rejection took 16 ms instead of 4, because the client read the earlier rows again.

## Decisions

The alternatives here were rejected by argument, and not built.

| Question | Choice | Alternative |
|---|---|---|
| How does `first_of` stay exact and shared? | A skipped row is a guard of its false condition. Escrow already stores the interval in which a condition keeps its result, so it needed no new lock mode | Skipping a row whose state is uncertain never waits, but ships from the wrong warehouse when the pending transaction aborts |
| Who binds `$chosen`? | The home, from the results in the votes. The decision and the `Commit` carry each participant's values | Making the order's partition the home needs no new field, but allows placeholders under only one partition key |
| Where are retained results? | They are a third placeholder, in the key's row | A second write after the commit can be lost |
| Where is `on_expire`? | In the header of the stored row, so images, undo and backups carry it | A hidden field would need filtering in every read |
| How does a home find the first failure? | A failing participant votes with its error, and keeps guards. The home prepares and awaits only earlier operations | Collecting plain rejections logs less, but they are true at different instants, so their minimum may never have been the first failure |
| Which row does an error return? | The stored one if no addition is pending, and else the client reads it without locks | A read lock makes rejections and sales take turns. The stored row alone can lack an acknowledged commit |

Guards of a sold-out row overlap without end during a sale, and each forbids the return of a unit. So a blocked sweep queues before all other waiters of that row. Without that, the unit in
`overlapping_guards_do_not_starve_an_expiry` does not return.

## Measurements

`core_cost --disk --only checkout --basket-size 20 --batch 20`, over all three copies. Instructions are from callgrind with 20,000 rows. Times are single concurrent runs on a busy machine. No hold expired in them.

| Transaction | Instructions | Servers' state machines, us | Frames | Log bytes |
|---|--:|--:|--:|--:|
| Plain checkout of 20 | 335,000 | 68 | 73 | 6,700 |
| Hold of 20, from the first warehouse | 1,030,000 | 249 | 73 | 21,400 |
| The same, from the second | 1,120,000 | 257 | 73 | 21,800 |

**The goal of 1.5 times a plain checkout is missed: it is 3.1 times in instructions, and 3.6 in time.** Sockets and syncs are not included. It was 4.1 times before the expiry index kept packed runs, because
the tree's nodes exceeded the largest size class. A skipped warehouse costs 4,500 instructions. The rest is mostly the hold row: an ordered insert and an index entry on each copy, and an intent that holds
operations, so that the participant executes twice and logs the writes again. Committing such an intent by reference would save an estimated fifth. Reaching the goal probably needs one hold row per order,
and so an expiry that spans partitions.

| Transaction without these operations | Before | After |
|---|--:|--:|
| Read | 4,376 | 4,387 |
| Cart write | 12,766 | 12,832 |
| Checkout | 52,469 | 53,000 |

In the simulator, beside 5,000 checkouts a second, a rejection of a third operation takes 2.43 ms without labels and 2.88 ms with them, in one request.

## What went wrong

- The flags were expected to cost a plain checkout nothing, and it first rose by 2.2%. A second instance of the row operation moved closures out of line, and rows in `Error` made the drop of every commit message a call. Half is recovered.
- The intent of an ordered failure kept its operations if an earlier one had a placeholder. A new primary ran them again, and took write locks. One random seed in a thousand found it.
- A request that met an overdue row twice deleted it twice. That was harmless until an `on_expire` could create the row again in between.
- Writing holds last made one import exact, but not its repetition: a hold of the first run could expire after the second had written the stock. An import now deletes its holds, and writes their stock rows again first.
