# Reads of hot rows

Date: 2027-01-10. Area: transactions. Rule: R82, R83. Status: current.

Reads of hot rows no longer use the capacity of writes, take locks under load, or undo each change. The simulated sale on 64 servers failed 0.9% instead of 6.5%.

## Problem

On 64 machines, reads of the hottest rows waited for seconds. They filled the count of work in flight, so their workers refused checkouts.
Late reads took locks, and clusters of more than eight servers ran a different policy, which small tests never reached.

## Decisions

| Change | Reason |
|---|---|
| The history keeps a busy row's changes sorted, with running sums | A read undid each later change, at 118 ns each. It is now one binary search |
| Waiting reads have their own budget: 8 MiB for each worker and role, half of it for those behind an outage | They hold memory, but no lock and no processor time. The refusal is `overloaded` |
| Load and lateness never make a read take locks, at any cluster size | Locks on a hot row block its writers, whose intents delay further reads |
| A client counts distinct written rows when it chooses a home | Several operations on one order row outweighed the hottest stock row, which then had intents |
| Equal reads share one evaluation | A hot row is read once for each timestamp |
| A `stale` read of one partition uses the lowest vote on its rows (R83) | It waited for intents, on followers and primaries |
| A read pushes old intents (R82) | Without locks, nothing else ends the wait for an undecided write. The test of a tripled load had a median of 651 ms without it, against a limit of 500 |
| A queue full of stalled transactions answers `overloaded` | Clients retried `unavailable` at once and without a budget |

## Measurements

The simulator's `scale_profile`, seed 1, one run each, before [the sequencer](one-read-algorithm.md). Latencies are p50 and p99 in ms.
Equal configurations differ by a factor of two at the p99, so only the failures and the medians are evidence.

| Configuration | Failed | Checkout | Stock read | Cart view |
|---|---|---|---|---|
| The sale, 0.3.0 | 6.5% | 141, 1,303 | 247, 2,962 | |
| The sale | 0.9% | 131, 884 | 131, 2,107 | 520, 2,792 |
| No feeds and `snapshot` reads, 0.3.0 | 4.1% | 62, 1,363 | | |
| No feeds and `snapshot` reads | 0% | 62, 806 | 47, 571 | 150, 879 |
| The same, with the old choice of homes | 0.37% | 56, 461 | 53, 492 | 163, 714 |
| The same, with reads in the count of work | 0% | 59, 265 | 42, 281 | 136, 532 |
| The same, without R82 | 0% | 56, 488 | 42, 376 | 138, 658 |
| `stale` reads | 0% | 53, 430 | 16, 163 | |

The profile runs a quarter of the real rate, so the count of work binds later than on the machines. It does not charge for undone changes,
so the history's gain is not in this table. A unit test bounds that work: under 1,000 work bytes for a read that took 64,000.

## What failed

Refusing reads that had waited for 100 ms while the window of `Prepare`s was overloaded made the tripled load worse: a median of 864 ms.
