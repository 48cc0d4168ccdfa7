# A sequencer without a primary

Date: 2027-01-10. Area: transactions. Rule: R71, R72, R73, R74, R75, R76, R78, R80, R81, R84, R85. Status: current.

Five servers keep a counter, and every transaction waits for one batched fetch of it from a majority. Timestamps then follow real time with any clocks.

## Problem

On 64 machines, release 0.3.0 failed 6 to 7% of the production sale. Each worker dated its own commits, so strict reads, feeds and backups
waited for [cuts](strict-reads-at-cuts.md) on which all servers had to agree.

Writes cannot be free of that cost. Let a read exclude an addition to x, which is then acknowledged. An addition to y begins, and overtakes the read's
message. Its partition cannot tell it from one that preceded the read. So the first write waits, the second asks somebody, clocks decide, or the read may never finish.

## Options

| Ordering | Result |
|---|---|
| A sequencer with a primary (TiDB, FoundationDB) | As fast while healthy. One failure stops all writes for a failover, and in a simulation a slow primary raised the fetch p99 from 27 to 40 ms |
| Epochs (Chardonnay) | They do not order the writes within one, so feeds would still hold commits back |
| Bounded clock drift (Spanner, FaRMv2) | Fastest, but a paused VM can date a write below an acknowledged one |
| Writes wait for readers (NCC) | The fallback to locks did this, and collapsed on 64 machines |
| **A quorum in which each answer increments** | Chosen. It has no election, and no single server delays it |

| Members | Result |
|---|---|
| The three copies of the system partition | Two failures would stop every write, and so would a power cut with one copy missing |
| Undated writes while the quorum is missing | Every reader of timestamps would need a second mode |
| **Five that the planner names, but that restart without it** | Chosen. It adds R84, and two requests to each fetch |

The [model](../../docs/testing.md) in `tests/model` has a counterexample for each clause of the rules.

## Who asks, and how often

A packet is the unit of cost: a machine of one core carried 2,700 socket writes a second, and one of four cores 11,000 packets. The busiest
server may spend half of its writes on fetches. An idle cluster sends none.

| Network | Callers | Interval |
|---|---|---|
| Round trip below 0.5 ms, up to 8 servers | Each worker, so a result needs no hop between threads | 16 us for each worker, and at least 0.1 ms |
| Slower, up to 8 servers | Each server. Messages share the packets of replication | 1 to 8 ms |
| Fast, more servers | Each server | 16 us for each server |
| Slow, more servers | Each server, and √(2N) relays once the interval would exceed 16 ms | 0.74 ms for each caller and member, divided by a server's workers |

The workers of a server share one `Node` under a mutex, so whichever worker receives a message answers it. Among three members, a fetch needs one remote answer.

## Measurements

[On 64 machines](../measurements/64-machines-with-the-sequencer.md), no request failed at 400,000 or 800,000 transactions a second.
[One read algorithm](one-read-algorithm.md#measurements) has the simulated figures.

## What became worse

| Case, in the simulator | Before | After |
|---|---|---|
| A transaction on one partition, and the pause of a cutover | | One round trip more |
| A light connection to a worker that is saturated with turns of 20 ms | Under 80 ms | 61 ms typically, and up to 118 |
| Goodput of saturated workers at a round trip of 40 ms | 99.5% of capacity | 98%, and 94% in the first 2 s |
| A sale that starts on one server and needs copies | No refusal in 6 seeds | Refusals in 13 of 16 seeds. The cause is unknown, and it is a known issue |
| Three of the five members fail | Some partitions stop | All writes and strict reads stop |

## Bugs and wrong guesses

- **A member's own caller asked itself again until it matched the remote answers.** Each answer increments, so the ticks outran the wall clock.
- **A request that awaited a fetch stayed with a primary that had resigned.** It is now redirected at once.
- **A mass expiry stopped at the end of a tick**, which holds 4,096 timestamps. It now fetches ahead.
- **A request that left the scheduler's queue asked for a new fetch.** The queue of an overload is about as long as a fetch, so the worker idled, and reached
  93% of its capacity. It now keeps the fetch of its arrival. A separate limit for the fetching requests gained nothing, and caused 4 to 7 times as many timeouts.
- **A member with a stalled disk stopped answering, and nothing reported it.** With memory durability its server never exits, so one further crash among three stopped
  all commits. Such a member now answers without its save after 250 ms. Its disk is then the one old disk that R84 tolerates. With disk durability it counts as missing after 1 s.
- **A member whose host clock was a minute ahead skipped the wait for its ceiling** after a power cut, so commit times led by up to 0.8 s. Using the agreed time did not help, because a new
  process can agree on its own wrong clock. The slowest clock among the reports now decides the wait.

## Not done

At cluster version 3, a write takes neither its client's timestamp nor a tick that covers all earlier clocks. With clocks seconds apart, it can therefore be dated below that client's
previous write until the covering fetch, about 0.5 s later. P2 holds, because reads take locks until then. The upgrade's test checks that order only from version 4 on.

Relays have one level, which suffices for about 1,000 servers by calculation. Members hold as many primaries as other servers, although they carry more packets.
The planner does not replace a member whose server runs but cannot save its ceiling.
