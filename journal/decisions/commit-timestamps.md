# Commit timestamps

Date: 2027-01-09. Area: transactions. Status: superseded by [the sequencer](sequencer.md).

One hybrid logical clock gives the serial order and the commit time.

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

## Commit times ran ahead after a fault

A model tester exported a backup as of the wall-clock time of an acknowledgement, and the export lacked that commit. All servers shared one clock.
There were two causes.

| Fault | Lead | Cause |
|---|---|---|
| A kill of all servers | Up to 2 s | A restart election adopts the ceilings, which were 2 s ahead |
| A kill and start of one server | 31, 77 and 368 ms in three runs | The period of the cuts grew, probably with the first round trips to the new process. The next cut moved to a multiple of the new period, but its timer kept the old one, and a close raises the clocks |

**A wrong guess** was that the ceiling explained both. A single server's ceiling enters no ordinary election.

The timer of a cut now waits until a correct clock has reached it. The options for the ceiling were:

| Option | Result |
|---|---|
| The backup maps wall-clock times to timestamps | Not built: `$commit_time` and the feeds would stay ahead, and a commit time would no longer name its own cut |
| Wait until the wall clock has passed a ceiling of 2 s | Not built: a quick restart would take up to 1.8 s longer |
| A ceiling of 200 ms, which a restart election waits for anyway | Not built: every sync above 100 ms would delay reads, and a voter may have stopped later than the candidate started |
| **A ceiling of 500 ms, and a pre-vote that names the remainder** (R69) | Chosen. In the simulator, a restart that takes no time commits again within 0.6 s |

The first version ended the wait of all candidates at one instant. Their votes split, and each of eight seeds took 0.66 to 0.70 s. They now continue in the order of the configuration.

**Cost:** while the disks of two members stall, reads that close a timestamp wait after 0.25 to 0.5 s instead of 1 to 2 s.
A forced recovery does not wait, so within 0.5 s of a crash it can still move the clocks ahead by the remainder.

The changed timing exposed a bug of the client. A feed's page that began during an outage waited for a new client generation, and so failed after 5 s instead of 20 s.
