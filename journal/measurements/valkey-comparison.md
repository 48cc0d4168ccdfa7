# Driving Valkey Cluster fairly

Date: 2027-01-06. Area: testing and measuring. Status: current.

An audit that merges across generators; how Valkey is driven.

## The problem

Valkey Cluster cannot run a checkout atomically, and has no setting for "two of three copies". Each way to
emulate them has a different cost, and a slow choice would flatter Stampede. So every choice favors Valkey.

| Choice | Alternative | Why |
|---|---|---|
| A checkout's four commands go to their shards in parallel | Reserve the stock, then write the order, as a correct shop must | One round trip instead of two. It is valid only because stock never runs out |
| Lua only for the guarded decrement | One function per transaction | Plain commands avoid the interpreter |
| One `WAIT 1` per pipelined batch | One per write | `WAIT` blocks its connection, and makes the primary ask its replicas for an acknowledgement |
| Reads on their own connection, without `WAIT` | Behind the writes | They wait for no replica. Stampede's reads wait for a quorum |
| Orders as plain keys with a hash tag | A hash or sorted set per shopper | One lookup fewer. Stampede's orders can be listed by shopper, and these cannot |

## First measurements

An 8-core virtual machine with 6 server cores and 2 for the generator, Valkey 9.1.0, commit `70ea19a`. One
search each, with 3-second trials, so differences below about 10% mean little.

| System | Highest rate within the bound |
|---|---|
| Valkey, 2 shards, 2 write batches in flight per thread and shard | 262,500/s |
| Valkey, 3 shards, 2 batches | 262,500/s |
| Valkey, 3 shards, 1 batch | 215,625/s |
| Stampede, 3 servers of 2 workers, memory durability | 225,000/s |

With one batch in flight, writes wait for the previous `WAIT`, so the default is two. A second series, with
4 batches, 4 shards and a longer send interval, was lost to noise on the machine.

## Tuning on 20 cores

A 32-core virtual machine that ran nothing else, commit `7dbb750`, 12 cores for the generator. Each cell is one
3-second run: checkout p99 in milliseconds, and in parentheses microseconds of server CPU per transaction.

| Shards x threads x batches, send interval | 450,000/s | 600,000/s | 700,000/s | 800,000/s |
|---|---|---|---|---|
| 6x1x2, 0.5 ms | 7.2 (22.8) | 74 (17.9) | | 553 (14.5) |
| **10x1x2, 0.5 ms** | | **7.3** (27.1) | 15.9 (23.5) | 520 (21.5) |
| 14x1x2, 0.5 ms | 181 (37.1) | 82 (29.1) | | 412 (23.6) |
| 10x1x2, 1.5 ms | 97 (25.3) | 762 (23.7) | | 95 (20.6) |
| 7x1x3, 1.5 ms | 8.7 (21.8) | 18.9 (19.4) | | 557 (15.9) |
| 6x2x2 on 9.0.3, 1 ms | 115 (33.8) | 14.6 (27.6) | | 522 (21.2) |

Ten shards were fastest within the bound, and fewer shards used less CPU. Every configuration committed
about 800,000 a second with a long tail, so latency is the limit. Some rows are worse at a lower rate; whether
those stalls came from the host, from Valkey or from the driver was not isolated. Current figures are in
`docs/performance.md`.

That search missed the cheapest configuration. Three shards with one generator thread take 13 to 16 us per transaction at
250,000 to 290,000 a second, where seven had taken 19.5. Two shards were not cheaper, in one run on a slower host.

Starting 30 nodes was slow at first, because slots were assigned after the nodes had met and spread by
gossip. They are now assigned first, nodes ping more often, and a whole trial takes about 9 seconds.

## I/O threads

With `io-threads 2`, Valkey 9.1.0 sent malformed replies in three of four runs on the full data set at
100,000 to 150,000 a second, such as a stray line ending between two replies. One further run hung. The
driver's parser was the first suspect, but no run without I/O threads failed, nor any of five with them on
9.0.3. Valkey's [pull request 4060](https://github.com/valkey-io/valkey/pull/4060) fixes a race that corrupts
replies with I/O threads; whether it is this one was not verified. The script now reports such a
configuration as failed and continues.
