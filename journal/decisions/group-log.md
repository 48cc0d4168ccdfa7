# A log per group of partitions

Date: 2027-01-08. Area: replication and placement. Status: current.

One log per group of partitions would gain at most a tenth, and was not built.

## Problem

With 4,096 partitions a round carries about one entry, and each visit to a replica misses the cache. One log for all partitions of a
worker and copyset would remove those visits, but a migration would have to move a partition between logs.

## The most that it could gain

A cluster of six partitions has one log per worker, and one store too, so it is cheaper than any group log. Its checkouts would also have
fewer participants. A stand-in (`fb6ecd6`, removed in `3dc7fda`) draws only checkouts whose three rows are in distinct partitions modulo six,
so both clusters get the same requests and send the same commit messages.

`STAMPEDE_GROUP_COUNT=6 stampede bench flash-sale --workers 2 --partitions P --duration 3`, three alternating runs on a busy machine.
The figures are the servers' CPU microseconds per transaction.

| Durability, tx/s | 4,092 partitions | 6 partitions | Gain of the median |
|---|---|---|--:|
| disk, 550,000 | 8.98, 9.11, 8.64 | 8.25, 8.47, 8.02 | 8% |
| memory, 700,000 | 6.90, 6.87, 6.78 | 6.40, 6.15, 6.21 | 10% |

Without the stand-in, two runs gave 9% and 14%. A real group log would keep a store, outcomes and a service per partition, and gain less.
So it was not built.

## Fewer visits instead

A round with a write visited its primary three times: for the own sync and for each follower. Since `93cf70a`:

- Both followers get one batch, which is encoded once.
- A part records the disk batch of the primary's own copy, so a follower's answer counts for both.
- Once that makes a quorum, the other answer is dropped without a visit. Trimming and lag need it only now and then: in every eighth round,
  after a pause of 25 ms, and for a log above 4 KiB.

`core_cost --disk` under callgrind, all three copies. The three parts were not counted separately.

| Instructions | Read | Cart write | Checkout | Mix |
|---|---|---|---|---|
| Replication, without applying | 1,171 to 1,018 | 2,612 to 2,132 | 7,936 to 6,668 | |
| Total | 4,473 to 4,326 | 12,636 to 12,088 | 52,141 to 50,813 | 17,827 to 17,249 |

The aim was to halve the first row, and it fell by a sixth. Three runs of both builds at once on one CPU of a busy machine took 7.89, 6.40 and
7.69 us before and 7.93, 6.19 and 7.74 us after, which shows no gain in time. Four alternating runs of saturated real servers
took 8.72 to 9.02 us before and 8.60 to 8.93 after with disk durability, and 6.81 to 7.00 against 6.79 to 7.19 with memory durability. That is within the noise too.

What remains is about a tenth of the workers' samples on real servers. It is mostly copying each entry into a log, a disk batch and a
network batch, and the cache miss on each log's tail.

## What gained nothing

A separate tag for the role enum, and deciding when to apply without reading an entry's offset, saved 0.2% of the instructions and
took one more cache line per replica. Neither was committed.
