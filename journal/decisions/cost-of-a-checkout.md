# The cost of a production checkout

Date: 2027-01-09. Area: transactions. Status: current.

Cheaper keys and conditions saved 16% of a checkout. One sync, later commits and another home did not pay.

## Problem

A checkout of `production-sale` took 124,000 instructions over its three copies, and one of `flash-sale` 51,000. The aim was to halve that, and to remove
one of its two sequential syncs. **Neither was reached.** It now takes 105,000, with the cheaper feeds and the added reports of R39, and logs 3,297 bytes instead of 4,436.

Counts are from callgrind, on `core_cost --disk --rows 50000 --mix production --batch 30 --cart-ttl-ms 150 --only checkout`. At `3cdccec8`:

| Work | Calls | Instructions |
|---|--:|--:|
| The home starts the attempt | 1 | 4,100 |
| Participants prepare | 2.48 | 18,400 |
| The home counts votes, decides, and counts acknowledgements | 4.94 | 13,300 |
| Participants commit by running their operations again | 0.68 | 7,200 |
| Backups receive rounds | | 6,400 |
| Backups apply | | 25,500 |
| Consumers read the feed | | 14,800 |
| The rest: other commits, frames, prefetching, rounds and their acknowledgements | | 34,000 |

Apart from `memcpy`, no function has 7%. Retries and long lists of pending additions, which we suspected, do not appear. Without feeds and expiry, a checkout took 33 us,
and 18 us without its key and its price conditions too (one run each on a busy machine, the first under `perf`). So we began with those.

## Changes

Times are from `core_cost --disk --partitions 2048 --rows 300000 --mix production`, with all builds at once on each of three or four CPUs of a busy machine.
A cell lists every CPU. **None of these changes was timed by itself on real servers.**

| Checkouts without feeds and expiry | Time, us | Log bytes |
|---|---|--:|
| `3cdccec8` | 35.1, 34.5, 32.5 | 3,094 |
| The key table appends, and has a hash index that is prefetched (`eb25db44`) | 32.4, 32.2, 31.3 | 3,094 |
| The intent of a dated key commits by reference (`588259fd`) | 31.8, 30.7, 29.9 | 2,357 |
| A claim and a ledger hold two fields inline, and a tested field is not rewritten (`bdfc4920`) | 29.6, 29.1, 27.6 | 2,357 |

| The mix at 250,000 tx/s | Time, us | Instructions, at 500,000 tx/s |
|---|---|--:|
| `d9d51f06` | 16.6, 15.8, 15.8, 14.4 | 31,147 |
| More inline voters, and a direct codec for the id in a `Prepare` (`37501e1d`) | 16.4, 15.8, 16.0, 14.3 | 31,131 |
| A new key is logged in its packed form (`47105e4f`) | 16.5, 15.4, 16.1, 14.6 | 31,007 |
| The rollback of a row to a cut is cached (`9ccea6d7`) | 16.5, 15.5, 16.0, 14.2 | 29,719 |
| Equal strict reads share one read (`34a052a2`) | 16.5, 15.7, 16.1, 14.4 | 29,500 |

**The second series gained no measurable time.** Its last two changes stay because they remove a quadratic cost from one worker: each read at a cut undid every later
change of its row. `67c3e27e` prefetches routes and shortens the search for a decision, which had 2.4% of the samples of a hot row's worker. Its gain is unmeasured.

The key table was a B-tree of sorted buckets, so an insert moved half a bucket on each copy. An ordered hash table would take about 43 bytes per key instead of 36,
by estimate. A segment therefore appends up to 1,536 keys, indexes them by 2-byte slots, and sorts them only for an image or a digest.

## Designs that lost

`02d281e5` has three unsafe prototypes, and `91858283` removes them. They ran once each for 4 s, on an otherwise idle machine with 32 AMD EPYC threads, as
`production-sale --workers 2 --without expiry`. Cells are the checkout p99 in ms and the CPU time per transaction in us.

| | 120,000 tx/s, `--no-direct-attempts` | 170,000, 8 clients | 230,000, 8 clients |
|---|---|---|---|
| None; **the host was noisy in this run** | 31.5; 48.7 | 13.4; 32.4 | 692; 25.6 |
| The home answers before its decision is durable | 9.5; 47.2 | 9.9; 32.0 | 29; 24.1 |
| Participants' commits wait 150 ms for a round to share | 14.7; 46.6 | 7.0; 30.9 | 131; 24.0 |
| The largest write is the home | 12.1; 48.0 | 7.4; 31.5 | 12.3; 24.4 |
| All three | 11.1; 46.6 | 9.5; 32.0 | 14.4; 24.0 |

**One sequential sync.** The early answer is an upper bound for [commit by votes](commit-by-votes.md), which would also add an intent. Beside the other two it gained nothing
that these runs can resolve, so it was not built.

**Later commits** saved 1 to 3% of the mix in `core_cost`, with a delay of 80 ms. But a read of the partition then waits for a sync, and two scenarios of interactive transactions failed in a build that also had the next design.

**The order's partition as the home** looked best, so we built it (`69066cce`; `c6ca165d` removes it). A second series followed the cached rollback and
a new admission controller, with expiry. It has one run of 3 s for each cell.

| Load, tx/s | Hottest row | Coldest row for reads | That, and the order for checkouts |
|---|---|---|---|
| `production-sale`, 135,000: checkout p99 | 136 ms | 32 ms | 352 ms |
| The same with 8 clients, 250,000: committed; CPU | 250,000; 22.3 us | 238,000; 23.7 us | 227,000; 25.6 us |
| `flash-sale`, 1,000,000: committed | 624,000 | | 389,000 (void) |
| `hot-reads`, 16,000: checkout p99; read p99 | 4.6; 9.8 ms | | 3.5; 8.1 ms |
| One row with keys, quantities and feeds, four servers of five workers, 700,000: committed | | 429,000 | 409,000 |

Our explanation is untested: the first series mostly measured the quadratic reads on the hottest worker. And once the hot row is a participant, its reads all meet intents, and its own admission meters no checkout.

Reads now select their coldest row (`ce86ab4b`). **That evidence is mixed.** We attribute the loss at 250,000 to reads that fell back to locks, which `cd40e0df` has since made rarer. It was not measured again.

## Not built

| Design | Upper bound, from the counts |
|---|---|
| Prepared templates | Validation and execution are about 11% of a checkout, and a plan would keep their lookups |
| One `Prepare` per worker | 2.5 participants are on 2.1 of six workers, and a frame costs 900 instructions: under 2% |

## The hottest row

One row with keys, mixed quantities and feeds saturates near **86,000 checkouts a second**, a fifth of the 429,000 tx/s above, and outside the latency bound. The aim was 200,000.
On a busy machine at 94,000 tx/s, its worker's profile is flat, with a fifth in the kernel. As a participant, the row reached 105,000 in a void run, but its feed lost two thirds of the changes.
The next step would be to split the row's escrow and its feed among partitions.
