# Templates and folded additions

Date: 2027-01-09. Area: transactions. Status: current.

Prepared templates would save under 3% of the state machines' time, and folded additions under 4%. Cheaper feeds gave one hot row 8% more checkouts.

## Problem

The pipelined `production-sale` was to carry a third more, and one hot row 2.3 times as much. The [earlier changes](cost-of-a-checkout.md) had left
three designs unbuilt: prepared templates, batches in stages, and folding a turn's additions to one row. **None of them closes either gap.**

## The profile

These are the shares of the workers' samples, from `perf` with frame pointers and without profile-guided optimization. Three one-worker servers ran
`production-sale --clients 4 --partitions 2048 --rate 90000` once, a little below saturation, on a busy machine.

| Work | Share |
|---|--:|
| The kernel: sends 16, the log 9, sleeping and polling 4, receives 2 | 32% |
| Homes: requests, votes, decisions, reports and the answers of reads | 12% |
| Backups apply | 8% |
| Rounds: sending, accepting, acknowledging | 7% |
| Encoding the log, of which LZ4 is 4 | 6% |
| Participants prepare, commit and read | 6% |
| Consumers read and acknowledge the feeds | 6% |
| Dispatching and prefetching | 6% |
| Expiry and other timers | 3% |
| TLS | 2% |

Running operations, which a template would replace, is under 2% of that. Primaries and backups already work in stages: they hash and prefetch a window before they run it.

## Upper bounds

`0d034652` has two unsound prototypes, and `6f541cec` removes them. Times are the servers' us per transaction in `core_cost --disk`. Both variants ran at once on each of three CPUs of a
busy machine, so only the ratios count.

| Prototype | Load | Without | With | Gain |
|---|---|---|---|--:|
| **Templates**: no validation, no digest of a `Prepare`, no `check`, and no condition tested or claimed | `--mix production --rows 400000 --partitions 2048 --batch 60` | 12.07, 13.31, 13.11 | 11.79, 13.00, 12.70 | 2.6% |
| | The flash sale | 5.25, 5.06, 5.99 | 5.09, 5.13, 5.91 | 1% |
| **Folding**: the home tests, writes and logs its row for one checkout in 64 | The hot row below, without its feed | 4.94, 4.84, 4.58 | 4.75, 4.68, 4.40 | 3.7% |
| | The busiest server of those runs | 2.14, 2.06, 1.95 | 1.98, 1.94, 1.82 | 0.7 us per checkout |

A real template would still test the conditions. It would also save some decoding and the bytes of field names, which this prototype keeps. Folding saves about 6% of the 11.6 us
that the hot row's worker had for each checkout, and less with a feed, which needs a record and a version for each addition. So neither was built.

A third prototype, in which backups change no store, failed at the first handover, and gave no figure.

## Changes

"Sale" is the first load above. "Hot row" is `--mix production --without baskets,cart-views,expiry,price-check --basket-size 1 --hot-row-count 1 --rows 200000 --batch 400`.
Each gain is the mean over three CPUs. Equal builds differ by up to 0.5%.

| Change | Sale | Hot row |
|---|--:|--:|
| A backlog of about one page is read without an index (`869c9c0f`) | 1.1% | 1.7% |
| A backlog above 512 KiB stays in buffers, and does not spill into the store (`ef7b250c`) | | 6.1% |
| The index is a sorted array for each table, not a B-tree (`9ff2ece9`) | | 1.0% |
| Those three together | 1.6% | 8.6% |
| No allocation for a report, a third lock or the results of a read (`a6789b94`) | 0.7% | |
| Prefetching for feed requests and reports, and a cached recovery index (`43fdc5dd`) | 0.7% | |
| A window prefetches a partition once, and early votes stay inline (`a4f2624f`; `d7e2817a` removes it) | -0.6% | 0.1% |

The largest gain was outside these loads: [renewing a lifetime of minutes](expiry-cost.md#renewals).

## Real servers

`935e6c14` and a build with all of these changes alternated on an otherwise idle machine with 32 AMD EPYC threads. Each had three runs of 3 s, without profile-guided optimization. The second build also had
the other changes of that day. **Every run missed the latency bound.** "One row" is `hot-rows --hot-row-count 1 --rows-per-checkout 1 --mix production --clients 8 --servers 4 --workers 5 --send-interval-us 1000
--without baskets,cart-views,tls,expiry,price-check,order-feed`.

| Load | Figure | Before | After |
|---|---|---|---|
| One row, `--checkouts-only --rate 200000` | Thousand checkouts a second | 118, 131, 130 | 136, 148, 140 |
| One row, `--rate 500000`, so 100,000 checkouts | Checkout p99, ms | 492, 59, 750 | 41, 206, 45 |
| | Runs whose feed lost changes | 2 | 0 |
| `production-sale --workers 2 --clients 8 --rate 380000` | Thousand transactions a second | 377, 339, 356 | 370, 364, 364 |
| | CPU per transaction, us | 14.9, 16.3, 15.8 | 15.5, 15.4, 15.5 |
| `flash-sale --checkouts-only --http --workers 6 --rate 250000` | Thousand checkouts a second | | 181, 169, 177 |
| | CPU per checkout, us | | 98, 106, 101 |

So the hot row gained 8%, and the sale's gain is within the noise. Whenever the hot row was overloaded at 200,000, its consumer fell behind until the feed's retention dropped changes.

In one profile of such an overload on a busy machine, the row's transactions had under a third of its worker's samples, and its feed a twentieth. System calls had a third, and queueing and refusing requests a tenth.
Moving the worker's other partitions and its sockets away was not built, nor was splitting the row's escrow.

## Wrong guesses

- **Allocation.** The allocator's free list had 3.5% of the samples. Removing about a third of the allocations gained a fifth of that.
- **Instructions.** The landed changes saved 4% of the sale's instructions, and 3% of its time.
- **Partitions.** 24 partitions took only 8% less time than 2,048, which suggested that their state costs little. In fact the larger expiry indexes had taken the rest of the gain.
- **Holds.** Testing the last key of a tree node first, and splitting nodes before they outgrow the heap's size classes, saved 1% of a hold of 20 items. It was not committed.
  Running an intent's operations again is 7% of a hold, and the expiry index 8%. A hold writes twice the rows of a checkout, so [1.5 times its cost](holds.md) needs another data model.
