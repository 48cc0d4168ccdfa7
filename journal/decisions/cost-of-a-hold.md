# The cost of a hold

Date: 2027-01-09. Area: transactions. Status: current.

A commit reuses the writes of its vote: 14% fewer instructions and 8% less time. A hold still costs about 2.6 plain checkouts.

## Problem

A hold of 20 items over three warehouses should take at most 1.5 times the CPU time of a plain checkout of 20. [It took 3.1 times the instructions](holds.md), and nobody had timed it on real servers.
**The goal is still missed: saturated servers spend about 2.6 times as much.**

## Real servers

```sh
stampede bench flash-sale      --checkouts-only --rows-per-checkout 20 --workers 2 --duration 2 --shoppers 200000 --stock-rows 300000 --rate R
stampede bench order-lifecycle --checkouts-only --rows-per-checkout 20 --workers 2 --duration 2 --shoppers 200000 --stock-rows 300000 --rate R --hold-ms 3200
```

`11e86ca2` and the changes of `7c9bc91a` alternated on an otherwise idle machine with 32 AMD EPYC threads, without profile-guided optimization. A cell lists every run, in us of all servers per committed transaction.

| Load | R | Before | After |
|---|--:|---|---|
| Plain checkout | 8,000 | 561, 562, 552 | 540, 548, 531 |
| Hold | 8,000 | 643, 620, 625 | 623, 602, 619 |
| Hold and its expiry (`--hold-ms 500`) | 8,000 | 645, 637, 635 | 660, 631, 612 |
| Plain checkout, overloaded | 50,000 | 121, 135, 124 | 134, 124, 132 |
| Hold, overloaded | 24,000 | 441, 329, 387 | 372, 336, 289 |

At the same moderate rate the ratio is 1.15, but that says little: the six workers are busy for three quarters of the time either way, mostly with the sockets and syncs of short turns. The last two rows
show the cost that limits throughput. Their medians give 3.1 before and 2.6 after, but the ranges overlap, they include the refusal of up to 38% of the requests, and the generator lagged in two of the earlier runs.

## Where the instructions went

By callgrind, on `core_cost --disk --rows 20000 --batch 20 --basket-size 20 --only checkout`, in thousands over all copies. Replication and framing are only in the total.

| Work | Plain | Hold, before | After |
|---|--:|--:|--:|
| Participants prepare | 101 | 255 | 234 |
| Participants commit | about 35 | 261 | 148 |
| Followers apply | 47 | 214 | 214 |
| The home validates, counts votes and decides | 39 | 157 | 135 |
| Prefetching | 32 | 61 | 67 |
| All | 345 | 1,067 | 920 |

A skipped warehouse adds 3,300 instructions to its line, and an expiry 6,000.

## Changes

| Change | Instructions saved, thousands |
|---|--:|
| The primary keeps the writes of an intent from its vote, and the commit only sets lifetimes and placeholders | 95, net of the copy |
| A `first_of` tests and updates a row in one pass, and a `put` with `on_expire` borrows its row | 23 in the remaining execution |
| The home decodes only the operations that have placeholders or alternatives | 22 |
| Tree nodes compare keys inline and move their children by one copy; the expiry index searches only its latest millisecond | 12 |
| Rows with a sort key are prefetched by that key, also those that an `on_expire` updates | costs 20 |

These are differences between the functions of two profiles. The changes were timed only in two groups, in
`core_cost --disk --partitions 2048 --rows 200000 --batch 10`, with all builds at once on each of two CPUs of a busy machine:

| Servers' time, us | Before | The changes above | And the prefetch of a commit's rows and of many voters (`42ef7b02`) |
|---|---|---|---|
| Hold of 20 | 280, 294 | 260, 270 | 257, 268 |
| Plain checkout of 20 | 111, 95 | 109, 94 | 107, 92 |
| A transaction of `production-sale` | 15.3, 16.0 | 15.4, 16.1 | 15.2, 15.8 |

The kept writes are derived state, so no format changed, and a new primary runs the operations as before. So does an intent with an idempotency key, a reservation or a large row.
A debug build runs every such intent again and compares the writes, so each simulated hold tests the equality.

The release profile had no holds in its training, so their code was compiled as cold. `scripts/update-profile` now includes them. That gain is unmeasured.

## Not built

| Design | Why |
|---|---|
| A commit by reference, with the clock and the bindings in its record | It would save about a third of the log bytes. But each follower would bind the rows, which costs about the instructions that it saves, and backups, cuts and standbys would all need the new record |
| A lifetime that starts at the vote, and a `$chosen` that the participant binds | The intent could then hold its writes. But a hold could be overdue when it commits |
| One hold row for an order | It is probably the only way to 1.5, because 20 more rows on three copies alone take about 240,000 instructions. Its expiry would be a transaction over 20 partitions, which waits for all of them |

## Wrong guesses

- **The second execution** was the largest item in instructions, but removing it and the rest saved 8% of the time. A hold's time is spread over cache misses: no function has more than 4% of the samples, apart from `memcpy`.
- **Inline results in the home's voters** would save an allocation for each line, but enlarge the task of every checkout. That was not committed.
- **The same profiles for `production-sale` and HTTP** showed nothing to remove. In the sale, the largest single miss is the allocator's free list, with 1.2% of the samples. A keyed HTTP checkout spent 42% in the kernel,
  about 29% in the workers, 6% in the allocator, and 14% in hyper, tokio, JSON and the gateway's client together, in one run at 20,000 a second on a busy machine. So tuning the gateway cannot bring it from 100 to 70 us.
