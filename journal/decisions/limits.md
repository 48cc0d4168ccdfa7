# Limits on growth and on work

Date: 2027-01-06. Area: limits, interfaces and operation. Status: current.

Bounds on growth, and on the work of one transaction.

## A backup at its limit

The memory and disk limits refused growth only at primaries. A server holds twice as much as a backup, and other
primaries could drive it past its limit.

| Option | |
|---|---|
| The backup withholds its acknowledgements | Deletions could not reach it either, and the partition would silently run on two copies |
| A flag in each acknowledgement | Costs every round a byte and a branch, and an idle partition learns of it late |
| The planner passes it on | Takes a second, and puts the planner on the path of a refusal |
| **A notice to each peer server, every 100 ms** | One test of an empty list per execution |

The notice expires after 350 ms, so a server that has stopped limits nobody. At first it only expired. Seed 217 then
failed: a client whose retry budget was spent got `out_of_memory` after the limit had ended. The server now revokes
its notice at once.

The price is that one full server refuses growth in three times as many partitions, until the planner has moved copies
away or rows are deleted.

## The work of one transaction

The size of a request does not bound its work. Each update and each condition on a field traverses its row, and each
scan sorts the rows that the transaction has written. This was believed to cost an election. It was worse: the client
resent the request to each new primary, which stalled in turn.

Three servers of two workers, the test profile, a busy machine, and one row of 1 MB with 140,000 fields. Single runs:

| Transaction | Before | With at most 32 MiB examined |
|---|---|---|
| 4,096 updates of the row | `outcome_unknown` at the timeout of 30 s | refused in 30 ms |
| One check of it with 1,024 conditions | `timeout` after 30 s | refused in 6 ms |
| 2,048 puts, then 2,048 scans of them | `outcome_unknown` after 30 s | refused in 33 ms |
| 30 updates; 30 conditions | 19 ms; 104 ms | 24 to 60 ms; 20 to 53 ms |

A scan was first charged 32 bytes for each written row. That admitted 160 to 215 ms of sorting, so it is 256.
Examined bytes also count against the pacing of large results, so pipelined transactions run in separate turns.

Not tried: suspending an execution between turns, which would need a snapshot of the partition.

## The work of one turn

That bound is per partition. The `Prepare`s of one transaction reach all partitions of a worker in one turn, and so do its
`Commit`s, which execute again. After the election that this causes, each new primary executes the intents once more.

| Option | |
|---|---|
| One limit for the whole transaction | It refuses transactions that fit each partition's limit, and the participants have run before the home can add up |
| Keep the rest of the inbox for the next turn | Small transactions wait behind it, and homes time out and send their `Prepare`s again |
| **A budget of 8 MiB per turn** | Beyond it an execution may examine 16 KiB. A larger one joins its partition's wait queue, which already informs the home and handles aborts. A large `Commit` and a recovery wait too |

In the simulator, a transaction that costs 100 ms in each of 24 partitions on three workers:

| Version | Longest pause of small transactions | Elections |
|---|---|---|
| No budget | 1,653 ms | not counted |
| The budget | 1,157 ms, since each of their hops still met a turn of 100 ms | not counted |
| **And no large execution for 50 ms after a long turn** | 397 to 418 ms in 12 seeds; the large one commits in 1.5 to 1.8 s | 0 |

Random seeds have no large rows, so 2,000 of them were run once with thresholds of 8 and 30 bytes. All passed; 204 deferred a
`Commit` and 17 a recovery.

## Idempotency keys at a limit

Keys were exempt from both limits, because an HTTP delete needs one and deletes are the way out. Keyed adds to a single row
then filled every disk. The key's partition sees only the insert of the key, so it cannot tell a delete from an update.

| Option | Result |
|---|---|
| Keys are growth like any row | Not built: a full cluster could not delete over HTTP, or settle a key |
| A flag in `Prepare` that exempts deletes | Not built: keyed deletes of absent rows would still grow without bound |
| A reserve of 4 MiB, and the home refuses keyed transactions that store a row | Chosen. With a disk limit of 240 MiB, keyed adds stopped at 37 MB of data, and the log stayed within the limit |

## Stored results

A reply stayed until its client sent the next write to the same home. With 4,096 partitions that is rare: 2,258 writes that each read 100 KB
left 208 MB behind. A client resends only until its timeout, so the primary now deletes the reply after that, and 4,000 such writes leave 0.9 MB.
The deadlines are not replicated. That keeps the record format, and a failover leaves at most one timeout's worth of replies to the old rule.

## Large deletes and wide reads

A delete copies its row for the undo, so deleted and replaced rows now count as examined. A delete of 1,500 rows of 1 MB is refused, and peak memory does not move.
3,200 gets of 1 MB in 400 partitions raise it by at most 16 MiB, because a participant above its share of the results votes only their size.

## Freed memory counts too

In the test with requests at every limit, servers with 32 MB of large rows crossed a 512 MiB limit about once a second, and refused inserts until the next
purge returned about 100 MB. A server above 80% of its limit now purges as soon as it has grown by 3%.
