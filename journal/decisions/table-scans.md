# Table scans, table snapshots and archiving

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

A queue of changes in the replicated state; scans whose cursor survives a failover.

## The problem

Orders fill the memory within a day, and the only way to read a table was to copy all tables with the admin token.

## Finding a table's rows

Rows are hashed by table and key together, and at first a scan loaded every record of a partition.

| Option | Result |
|---|---|
| A hash table for each table | Exactly proportional, but adds a dependent cache miss to every lookup. Not built |
| A list of the groups of each small table | Every insert pays while its table is small, which with 4,096 partitions is most of a sale. Not built |
| Four bits of the table's hash in each slot, taken from its 19-bit tag | Chosen. A pass still reads 8 bytes for each partition key of any table, but loads on average a sixteenth of the others, one record each |

The four bits depend on the store's hash key. With a fixed function, one pair of tables in sixteen would collide in every partition.

Each copy has its own hash order, and a cursor is a position in one of them.

| After a change of primary | Result |
|---|---|
| Start the partition again | Repeats rows |
| Let the client remember the keys | Its memory grows with the partition, and an HTTP caller cannot do it |
| Give all copies one hash key | Rows would arrive at a new copy in hash order, which lengthens its probe sequences |
| Keep a position for each order that was used, and skip what any has passed | Chosen. The server keeps no state for a scan |

An order is a hash key, and the first cursors contained it, so a reader could compute colliding keys. Encrypting it would need a secret that all
copies share. The primary instead logs its last 32 orders, and a cursor names one by its log index. The order of the returned rows still shows
which existing keys have nearby hashes.

A client learns of a commit before the participants do. So a scan first waits for the intents that are older than itself, or it could
miss an order that was just acknowledged. It waits without locks, and newer intents do not delay it.

A consistent snapshot by locks would stop checkouts, and one by row history would cost every write. `export --table` is instead a backup whose
servers drop the other tables' records. Its marker is a write, so a read token may use only the lower half of the marker numbers, and
only half of a replica's image streams.

## Many small partitions

With 4,096 partitions, round trips set the time of a small table. These are single runs on a busy machine, beside a table of 500,000 rows.

| | Before | After |
|---|--:|--:|
| One row over HTTP, once a page reads up to 16 small partitions at a time | 1.00 s | 0.06 s |
| `export --table` of one row, with up to 64 short passes per server instead of 8 | 0.93 s | 0.71 s |

## Pipes

A backup was already written sequentially. But a blocked write would stall the tasks that keep the servers' streams alive. A thread now
writes, and the sources repeat their last acknowledgement while it is 32 MiB behind. With a reader that slept for 15 s, a backup of
391 MiB completed, and the command's memory peaked at 121 MB. `restore` still needs the whole file first: its index is at the end, and
a damaged backup must change nothing.

## Archiving

Rows store no time, and the orders of `flash-sale` have no time field. A version is a log index, so the command samples each partition's
index, and later selects the rows at or below a sample that is old enough.

`python -m bench.measure_data_out soak --rate 15000 --duration 1200 --threads 2` ran on three servers with 4,096 partitions, logs on tmpfs, and a
machine that was three times oversubscribed. About every 32 s it killed the archiver, and paused, stopped, killed or emptied one server.

| | |
|---|--:|
| Orders | 3,513,378 |
| Replicated state of one server, in 36 samples | 44 to 59 MiB |
| The same in the first and the last sample | 54 and 55 MiB |
| Lines that repeated an archived row | 23,083 |
| Requests refused as `overloaded` | 2.6% |

Unarchived, those orders would take over 800 MiB. After an import of the archive, the sale's audit found exactly the acknowledged orders.

A repetition at e872ba6 passed the same audit with 3.6 million orders. The state rose steadily from 43 to 56 MiB. The likely cause is the
outcomes of transactions, which are kept for an hour; no run was long enough to confirm that.
