# Splitting the transaction crate

Date: 2027-01-09. Area: testing and measuring. Status: current.

Why feeds, scans and snapshots sit below the transaction crate, and what the move cost.

## Problem

`stampede-transaction` had 22,000 lines and five jobs: transactions, feeds, table scans, the snapshots of backups, and
the replay of a standby. `stampede-backup` depended on the whole worker to get `Snapshot`. The feeds and the scans took the
engine's `Context`, so their signatures did not say what they touch.

## Options

| Option | Result |
|---|---|
| Move the features above the transaction crate | Not built. A commit appends to the feeds in its own log entry, so that is a cycle. And the backup commands would still link the engine |
| Move them below it, with a trait for the engine | Not built. Every function that takes the context would be generic |
| Move them below it, with a plain struct as the context | Chosen |

The plan was three crates, and it took seven. A snapshot settles intents, so it executes operations, queues feed changes and
validates every metadata record. So `execution`, `history` and `metadata` had to move below it first.

- `FeedContext` returns the work, the dropped changes and the next deadline as `FeedEffects`. One effect cannot wait for the end
  of the call: closing a page's resolved timestamp may log an entry, and the page holds the next log index. So a read returns a
  `ResolvedPage`, which the engine closes and then encodes.
- `ScanContext` asks about locks through one closure.

The handlers of these requests stay in the transaction crate (`feeds.rs`, `bulk_requests.rs`, `standby.rs`, `log_readers.rs`),
because they use its locks, timers, admission and held responses. The crate now has 15,000 lines. The backup crate no longer
depends on `core`, `transaction` or `placement`. It still depends on `replication`, whose handle the feeds write through.

## Cost

Instructions per transaction from `bench/count-instructions`, one run each, without the profile. Thin LTO and the existing
`#[inline]` attributes sufficed.

| Type | `flash-sale`, before | After | `production-sale`, before | After |
|---|--:|--:|--:|--:|
| Read | 5,003 | 5,009 | 5,922 | 5,925 |
| Cart | 13,682 | 13,683 | 17,888 | 17,861 |
| Checkout | 56,553 | 56,636 | 104,621 | 104,555 |
| Mix | 19,113 | 19,136 | 32,080 | 32,080 |
| Checkout with a feed | 63,504 | 63,573 | | |

A change of dependencies changes symbol names, so the [profile](profile-guided-builds.md) must be recorded again after such a move.

## Names

A replica is now a *follower*, and a *backup* is a file. Two released names remain: `--variant backups`, and the label
`vote waits for a slow backup` of `events_total`. The modules `marks` became `coverage_marks`, not `fault_points`:
they count rare branches, and only the simulator also injects faults there.
