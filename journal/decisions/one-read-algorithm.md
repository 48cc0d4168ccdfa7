# One read algorithm

Date: 2027-01-10. Area: transactions. Rule: R77, R79, R83. Status: current.

A read takes one fetched timestamp and one pass over its partitions. Cuts, probes, the holds for feeds and certified backups are deleted.

## Problem

Timestamps came from each worker's own clock, so their order was not the real-time order. Four mechanisms repaired that:

| Rule | Mechanism | Cost |
|---|---|---|
| R30 | All servers closed and certified a cut in each period | A strict read waited for the slowest of all servers, and each move of a primary voided cuts |
| R29, R31 | A probe, and a second pass | Two round trips to each partition |
| R39 | A home held back its outputs until the participants of a feed had raised their clocks | One slow server delayed unrelated commits, and the bounded hold still depended on clocks |
| R32 | A backup waited for a certified cut | No backup while links were slower than 130 ms |

## Decision

With the sequencer, timestamp order respects real time. So a read at a fresh timestamp is strict (R77), and each resolved prefix is a legal
state (R79). All four mechanisms are deleted, and `snapshot` is the same as `strict`.

- **Sharing** needs no further test: reads that awaited the same fetch have the same timestamp, and it is fresh for each.
- **A `stale` read of several partitions** uses the worker's last fetch if that is at most 100 ms old. Each partition lowers it to its lowest vote, and the home
  repeats the pass at the lowest answer.
- **Some reads still take locks:** large ones, strict ones with a `version` condition, which commit interactive transactions, and those that keep meeting overdue rows.
- **Before `upgrade finalize`** there is no sequencer, and reads take locks. Keeping the cuts for that time would have kept all of their code.
  A server answers the probes of 0.3.0 with a request for locks, and ignores its cut notices.

## Measurements

The simulator's `scale_profile` with its defaults: the production sale on 64 servers. One run each. Latencies are p50 and p99 in ms.

| Build | Seed | Failed | Checkout | Stock read | Cart view |
|---|---|---|---|---|---|
| The commit before, with cuts | 1 | 1.48% | 155, 1,379 | 156, 1,050 | 462, 1,843 |
| The commit before, with cuts | 2 | 0.46% | 152, 961 | 238, 902 | 510, 1,382 |
| With the sequencer | 1 | 0.28% | 71, 907 | 79, 549 | 128, 910 |
| With the sequencer | 2 | 0.01% | 63, 497 | 71, 285 | 115, 562 |

Every remaining failure was a client's own refusal to send to a late server. The packets fell by 22%, and the feeds' lag from 1.2 to 0.5 s at the p99.
A write of one partition now awaits a fetch, and its median rose from 42 to 50 ms.

## What became worse

A transaction on one partition now has two round trips among the servers: its fetch, and its round.

- **A read of one counter with equal additions** needed no timestamp (R20). It now also waits for its fetch, and for the additions that vote meanwhile: at most 18 ms in its test, beside a link of 12 ms.
- **Late commits no longer hid a slow takeover** behind growing inbound queues. [That is fixed](../bugs/placement/slow-takeover-behind-growing-queues.md).
- **Tests with 1 ms of CPU for each read** exceed their bound of 10 ms at a lower load: the test of headroom runs at 77% instead of 87%.

## Tests

The model in `tests/model` now describes these rules, and has a counterexample for each clause. The scenarios of real-time order, feed order under skew,
backups as consistent prefixes and reads that delay no write remain. The expected failures of the feed's order, of uncertified cuts, of a risen delay and of late reads now pass.

One of them found a bug: a new primary that awaited its first fetch had not yet taken over the log leases, and trimmed the entries that a backup needed.
It now keeps its whole log until its service starts.
