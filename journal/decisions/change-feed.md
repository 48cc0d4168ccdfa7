# The change feed

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

A queue of changes in the replicated state; scans whose cursor survives a failover.

## The problem

A shop must act on each order, and could find new ones only by exporting the cluster. A feed must miss nothing across failovers,
migrations and power cuts, cost nothing where there is none, and cost at most a tenth of `flash-sale`'s rate on its orders.

## Where the changes wait

| Option | Result |
|---|---|
| Follow the log, as a backup does | The log is trimmed within milliseconds. Keeping it for a consumer means carrying it through images and checkpoints, with all other tables. It also has additions as deltas, not rows. Not built |
| Scan for versions above a cursor | Misses deletions and intermediate states, and visits every row. Not built |
| A queue in the replicated state, written by the entry that changes the row | Chosen. Undo, images, checkpoints and backups needed no change |

| Queues of a partition | Result |
|---|---|
| One for all feeds | Built first, and wrong: a backlog was the distance to the end of the queue, so a busy feed made a quiet one drop its unread changes, and a quiet one kept the busy one's in memory |
| One for each feed | A legal transaction of 8 MiB and 16 feeds would make an entry larger than a frame. Not built |
| One for each table | Chosen. A change is stored once, and a feed merges the queues of its tables by position |

A restore settles the transactions that were in flight at the cut outside the log. At first it wrote only their rows, so a restored feed
lacked their changes. They now get the index of the restore: a consumer may see one twice, but cannot take it for a repeat of another.

A participant did not know its transaction's id. The home now adds it to a `Prepare`, and the participant to its intent, only if
the partition has a feed.

## The cost

Instructions of all three copies, by `bench/count-instructions` with and without `--feed`. The consumer polls each of 585
partitions four times a second.

| | Checkout | `flash-sale` mix | Log bytes of the mix |
|---|--:|--:|--:|
| No feed | 45,066 | 15,820 | 641 |
| The queue as one ordered group (6f46792) | 62,570 | 19,238 | 879 |
| One hashed record for each sequence number (538f533) | 55,823 | 17,889 | 876 |

I expected the ordered group to be cheap, since it only appends. But deleting from the front of a node copies its keys, on every copy.
Consecutive numbers need no order: a new primary finds both ends by binary search from a cursor. The second
row also acknowledged empty pages, which the third does not; that is at most 420 instructions of the mix.

At 7fb8acd, the highest rate of `flash-sale` was 243,000 to 253,000 transactions/s without a feed, and 206,000 to 228,000 with one
(3 runs each of `--find-max`). The medians differ by 12.5%, which misses the target of 10%. The 2 s steps make the search noisy.

What remained was mostly the order being logged and stored twice, and the polls.

| Option | Result |
|---|---|
| Backups derive the change from the commit | They would interpret feed definitions, and an image may hold a newer row than the entry wrote. Not built |
| A change refers to its row in the table, and an entry that replaces the row moves the old one into the change | Chosen, for rows of 128 to 2,048 bytes. At 150,000 transactions/s the feed adds 12% to the synced bytes instead of 28% |

The old row comes from the undo log, so no path that writes a row can omit the move. My first version set the flag and still copied the row.
Every test passed, and only the unchanged byte count showed it.

Each poll is a request and each acknowledgement a log entry, for a few changes. Only the command line paused, and only if a round over the
partitions happened to end with a page. Now every interface spreads a round over a second, or less with fewer partitions.

At 5b01c59 the mix takes 18,380 instructions and 748 log bytes with a feed, and 16,431 and 667 without. The target of 10% is still not
shown. Three runs each gave medians that differ by 8% under overload and by 25% in `--find-max`, with ranges of a quarter and more. So
`measure_data_out feed-cost` now alternates within one run; on a busy machine its seven pairs gave -5 to 24%, with a median of 23%.

A profile of saturated workers attributes about 12% of their time to the feed, and no function has more than 1.7%: inserting and deleting one record
per change on each copy, the cache misses from `Feeds` to a cursor's table names, and reading the rows of a page without a prefetch. Blocks of
changes with an append record would remove most of the first, and were not tried. Removing [the other two](cache-misses.md) took the feed's share of `core_cost` from 20 to 12%.

## Consumers

Leases would let processes share partitions without configuration, but need timeouts and still repeat changes. Fixed segments
have no state on the servers, and the same type serves table scans.

A position includes the log index as well as the sequence number, because a restore or a lossy recovery issues sequence numbers
again, and indexes never.

An equal share of the retention is 256 KiB with 4,096 partitions, which one legal transaction exceeds. A strict bound would drop changes of a
prompt consumer, so a partition may exceed its share for a minute.

## A fault that the tests missed

Every response counted against the output throttle, even an empty one. The throttle forgets a client without outstanding bytes, and then
aborted on the acknowledgement. Tests with 16 partitions passed. The first audit, with 4,096 partitions and two workers, lost servers
during `feed create`. Only large results count now.
