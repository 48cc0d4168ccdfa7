# Commit timestamps

## Problem

Nothing recorded the serial order of transactions. A feed had to infer it from each partition's log, and could exchange the ids of equal
additions. A read of several partitions had to lock its rows, which delays every addition to them.

## Options

| Option | Result |
|---|---|
| A timestamp server | Not built: a round trip per transaction, and one process for the whole cluster |
| A monotonic clock with an offset | Not built: it drifts from wall time, so a feed and a point-in-time restore would need a second time |
| **A hybrid logical clock in nanoseconds since 1970** | Chosen: one 64-bit number is the order and the commit time. Safety needs no bound on skew |

Each participant logs a vote with its intent, and the home commits at a timestamp of at least every vote.
An intent of an earlier format has the vote 0, and a decision of an earlier format the timestamp 1.

A primary that closes a timestamp promises that nothing commits at or below it, and the promise must outlive the primary. A logged lease per
partition would put a sync into the first read of every idle partition. Instead, batches and election votes carry the clock, and each worker
logs one ceiling 2 s ahead for the case that all copies restart. While that ceiling is not durable, the primary logs the timestamp itself.

## Wrong guesses

**A clock in every batch is free.** Its 16 bytes failed three simulations that are bound by bandwidth, for example with 52,816 commits for
a limit of 54,000. A batch now carries the clock only if a timestamp was closed or the round is not steady, and a varint for the batch's marker saves 7 bytes.

**The maximum of the wall clocks is a usable time.** After one server's wall clock was an hour ahead for a moment, commit times and resolved
timestamps stopped advancing on all servers. A commit clock that is ahead of the wall clock now runs at half speed.

## Limits

Nothing rejects a wrong wall clock. After a step of an hour, commit times are ahead for two hours.
