# Strict reads without locks

Date: 2027-01-09. Area: transactions. Status: superseded by [one read algorithm](one-read-algorithm.md).

Strict reads of contended rows share one closed timestamp per period, and take no locks.

## Problem

A read of a cart and its stock rows took shared locks on hot rows, so checkouts queued behind it. A read at a timestamp needs no locks, but
is strictly serializable only if no excluded commit was reported before an included one began. Skewed clocks do not give that.

## Options

| Option | Result |
|---|---|
| Each read closes its timestamp at its participants and their writers' homes, then validates | Not built: by calculation it delays votes and responses for 4 to 5 hops, and needs messages in proportion to rows times homes |
| A sequencer | Not built: a round trip for every write |
| **Two passes over rows without pending writers** | Chosen for uncontended rows |
| **Cuts: all servers close one timestamp per period, shared by all reads** | Chosen for contended rows. Cuts run only while a read needs them |

At a cut, a read needs one message and one answer per participant. The shortest period is 4.2 ms, and it grows with the round trip and the
number of servers. [concurrency.md](../../docs/concurrency.md#reads) has the protocol.

The argument: take the instant at which the last member closed the cut. Every included write was decided before it, no excluded write was
reported before it, and the read waits for a cut that its server closes after the read arrived. The read serializes at that instant.

## Measurements

`production-sale` at 100,000 transactions a second on one machine, with three servers of two workers and 8 clients. The p99 in milliseconds,
as the range of three alternating runs of 4 s. "Locks" is the same build with the new read path disabled. CPU time was about equal.

| Round trip | Checkouts, locks | Checkouts, cuts | Reads, locks | Reads, cuts |
|---|---:|---:|---:|---:|
| Loopback | 10.7 to 11.6 | 6.6 to 9.6 | 16.5 to 18.9 | 10.6 to 15.5 |
| 1 ms | 20.0 to 21.5 | 12.8 to 14.0 | 37.4 to 41.2 | 18.7 to 19.6 |

The p99 in the simulator, in milliseconds. The affected server holds none of the rows.

| Condition | Transfers | Reads |
|---|---:|---:|
| No fault | 3.3 | 8.7 |
| One server paused | 4.2 | 9.1 |
| One server delayed by 1 ms | 3.7 | 8.5 |
| One server delayed by 5 ms | 5.5 | 17.3 |
| One server delayed by 50 ms | 4.3 | 8.8 |

On 64 simulated servers with a round trip of about 4 ms, cuts raised the p99 of transfers from 19.6 to 21.8 ms. That of reads was 55.5 ms.

## What went wrong

The first version answered every notice about a forgotten cut with `Skipped`, which is itself a notice. After a one-way packet loss of 0.5 s
the notices multiplied until the cluster stopped serving. The random simulations found it, but the change was merged before they had finished.

Two of the first tests also passed without the clause that they were written for. The mutations showed that.

## Limits

Reads that are large, check versions, come from an earlier client or find no certified cut in time still take locks. [Late reads](late-reads.md) take none.
Clusters of more than 128 servers run no cuts, so R20, which lets a read pass equal additions, stays.

## Reads in a long overload

Reads without locks first bypassed the window of `Prepare`s. In `goodput_of_contended_transactions_is_level_during_a_long_overload`, the goodput of one seed then fell from 12,619 to 3,617 a second:
in its last 250 ms, 735 commits came with 3,881 repeated passes and 1,660 reads that timed out into locks. A saturated worker now applies its limit of contended `Prepare`s to the parts of its reads too, and
the excess waits in that window. Over 12 simulated runs of 8 s, every second then had 6,258 to 9,460 commits. So the peak is lower, because a deferred read takes locks.
Deferring it without locks was not tried.

## Long turns

An output waited for a cut for half a period, 2.1 ms. A notice and its answer wait for up to four turns, so cuts failed once turns took about 2 ms. At 120,000 transactions/s
from 320 clients, thousands of cart views then took locks on the hot rows, which kept the turns long: the checkout p99 was 0.2 to 1.8 s.

| Limit of the wait | Result in the simulator |
|---|---|
| Twice the mean latency of a vote | The wait itself lengthens the votes. Beside an uninvolved server with 5 ms of delay, the p99 of transfers rose from 3.3 to 18.5 ms |
| **Four turns of the slowest server, which each notice reports** | Beside a saturated worker, 4 to 11 of 500 reads are repeated instead of 14 to 74. A slow link changes nothing |

Turns that are always long never were a problem, because the period follows the round trip. A first test with such turns therefore passed without the change.

Reads also took locks merely because they were 50 ms old. That timeout now grows with the reported turns too. These counts are from `production-sale --workers 1 --clients 64 --rate 70000`
for 4 s on four cores of a loaded machine, whose latencies varied too much to compare:

| | Repeated passes | Reads that took locks |
|---|---|---|
| Before | 10,119; 16,448 | 665; 4,265 |
| The longer wait | 4,397; 4,729; 4,326; 7,319 | 2,238; 1,474; 1,401; 7,810 |
| And a timeout of up to 480 ms, alternating with the last two runs above | 5,294; 3,059 | 0; 1,303 |

With 480 ms, one simulation of a slow server refused 6 requests. So the timeout ends at 200 ms, which was not measured on real processes.
