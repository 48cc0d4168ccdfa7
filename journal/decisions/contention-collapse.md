# Collapse under contention

Date: 2027-01-08. Area: transactions. Status: current.

Why contended baskets collapsed after a short fault: status messages, not wounds.

## Problem

Half of the transactions read 20 Zipf-distributed rows and half add to 20. At 2,000 a second, a sixth of what
six servers carry, one server that was slow for two seconds made up to half of a ten-second run fail. The
collapse outlasted its cause.

## Reproducing it

The simulator's default CPU model, 10 us per KiB received, recovered within 400 ms at every rate up to 9,000 a
second. Commit messages are about 50 bytes long, so they were nearly free. At 50 us per KiB received and sent,
the capacity is about 4,500 a second, and 2,000 collapse as on real servers. `examples/stability.rs` of the
simulator runs it in 7 s.

## Cause

**The first guess was wounds**: 29,359 for 3,700 commits, each of which repeated about 13 `Prepare`s. Revoking
only the contested intent cut them to 8,117, and the cluster collapsed all the same. Counting messages by kind
showed why:

| Messages in one second | Normal | Collapsed |
|---|---|---|
| Commits answered | 2,003 | 434 |
| `Prepare` | 28,094 | 59,539 |
| `Wound` | 875 | 3,432 |
| `Queued` | 3,188 | 323,911 |
| `Inquire` and `Running` | under 600 | 111,709 |

Each participant of a waiting attempt reports every 50 ms, so that a lost message or a dead home is noticed.
The cost of a backlog is therefore proportional to its length, and above a few thousand transactions it exceeds
the CPU. Admission did not bound the backlog, because it assumed that a blocked task costs nothing.

## Options

Simulated, seed 1, one run each. "Overload" offers 18,000 a second, and gives the commits of the last second.
"Failover" cuts the power of the hottest row's server under 1,200 baskets of 2 to 200 rows a second. The p99 is that
of the second that starts one second after the disturbance; it is 9 to 11 ms before.

| Option | Overload | Slow server: p99, failures | Failover: p99, failures |
|---|---|---|---|
| A wound restarts the attempt | 236 | over 1 s, 5,794 | 887 ms, 2,470 |
| A wound revokes one intent. All options below include this | 1,281 | over 1 s, 3,115 | over 1 s, 1,952 |
| Admission counts the tasks that wait for locks | 4,807 | 286 ms, 3,971 | 10 ms, 0 |
| A window of 256 `Prepare`s | 5,883 | 876 ms, 0 | 9 ms, 0 |
| A window of 512 | 5,384 | 544 ms, 0 | 10 ms, 0 |
| **A window of 1,024** | 5,157 | 10 ms, 3,019 | 10 ms, 0 |
| The same, but a deferred task keeps the rank of its arrival | 5,210 | 10 ms, 3,032 | 10 ms, 0 |

- **Counting waiters in admission** is one line, but a hot row then fills the worker's limit, and requests for other
  rows are shed. With 2% interactive baskets at 200 a second it left a p99 of 425 ms, against 41 to 70 ms with a window.
- **The window** holds back only tasks with a participant that has queued a `Prepare` in the last second. With 256,
  baskets of 2 to 200 rows over 2 ms round trips no longer reached 700 a second.
- **A new rank at the end of the deferral** makes the tasks that start together share one period of writers and
  readers. Under overload it halved the wounds, from 47,644 to 22,154, and raised the goodput of the middle two seconds
  from 4,118 to 4,888. The last second shows no difference.
- Not built: acquiring contended rows in one order, reads of named fields, and read-only transactions without
  intents. They would raise the capacity, but any backlog would still cost in proportion to its length.

## Real processes

Six servers with 512 partitions on a 32-core machine whose load average was 50 to 100, one run each, so the times are
only indications. With 20 rows at 2,000 a second and the slow server, 10,593 of 20,000 transactions failed without the window,
and none with a window of 512 or 2,048. Then, with 1,024,
`stampede bench baskets --no-pin --partitions 512 --stock-rows 50000 --shoppers 50000 --timeout-ms 5000 --duration 9`, with its data in memory-backed files:

| Load | Disturbance | Failed | Normal after |
|---|---|---|---|
| 2 to 200 rows, 1,138 a second (half of the capacity) | Slow server | 0 | 1.0 s |
| 20 rows, 2,000 a second | Slow server | 0 | 2.5 s |
| The same | Burst | 0 | 0.3 s |
| The same | Failover, or migration | 0 | At once |

## What remained

A server that runs 7% of the time for two seconds, and holds a row that three transactions in four need, leaves a backlog
of almost two seconds. At half of the capacity that takes as long again to end. So a run either sheds or is normal only
after more than a second: the small windows above do the second, and the large one the first, because the slow worker's
admission limit binds before the window does.

Of 26 random mixes at half their capacity (seeds 2 to 30, without three that take minutes), 25 were normal a second after their
disturbance. In seed 25 clients resubmit every 100 ms beside a slow server, and it takes 1.4 s. No `Prepare` is
wounded there. The likely cause, not confirmed, is the status queries of the timed-out requests, which queue in admission.

The test first compared the p99 after the disturbance with that before it. At 25 transactions a second that is the maximum of
two different samples, which ranged from 23 to 98 ms without any disturbance. It now replays the same arrivals on an undisturbed cluster.

## Without shedding

Once [a backlog may wait](overload.md#a-backlog-is-not-an-overload), nothing fails beside the slow server, and the backlog must drain faster. The simulator, 20 rows, 2,000 a second, one run each:

| Version | Normal after |
|---|---|
| The backlog waits | 1.6 s |
| A window of at least 256, in which a wound weighs 30 messages | 1.4 s |
| Instead, large baskets of hot rows choose any row as their home | 1.4 s |
| The same, and deferred tasks start in order. The rows above start the writers of each 1,000 before its readers, which was meant to avoid conflicts | 1.0 s |
| **And a window of at least 512, in which a wound weighs 8** (another seed) | 0.8 s |

The worker of the hottest row had coordinated three baskets in four. It was fully busy while the others were half idle.

## Interactive baskets

With 2% of the checkouts interactive, 5,000 baskets a second collapsed to 400 in the simulator. Two deadlocks of reservations ended only by a timer:

- A queued reservation wounded no intent younger than 30 ms. That is right only for its scheduled predecessor. Without the delay, goodput was 4,500.
- A reservation's rank had a different tiebreak in each partition. Transactions that a client starts together share their priority, so one of them could be older here and younger there, and
  all hot rows stopped for the lease of 200 ms. The p99 at 2,300 a second fell from 203 to 13 ms.

Failing an outdated version check without waiting for pending adds changed nothing, and was dropped.

Real servers on a busy machine had carried 2,300 such baskets a second and collapsed at 3,400. At c31233b, on an idle machine with a disk,
`stampede bench baskets --partitions 512 --stock-rows 100000 --shoppers 100000`, three runs:

| Offered per second | Disturbance | Result |
|---|---|---|
| 12,000 | None | 8,680, 8,950 and 8,880 commits a second |
| 33,000 | None | 9,100, 8,180 and 9,990 |
| 5,000 | Slow server | **16 to 17% fail**, and it is not normal within 2 s |

The last row is a miss. The timeout is 3 s, and the backlog is almost 2 s old when it starts to drain. Goodput after the disturbance was only about 5,500, for a reason that was not traced.

A second is out of reach at half of the true capacity: the backlog is 1.8 s of arrivals, and the spare capacity equals the arrival rate. The remedy would be to take the
primaries from a stalling server within a few hundred milliseconds. That was not built.

### Slow rounds still collapse them

On a busy machine whose shared disk made a round take 6 to 14 ms, 4,500 and 7,000 baskets a second committed only 440 and 770, in one run each.
In the first, the backlog drained at about 3,000 a second once the arrivals ended. With a fast disk and 14,000 offered, two runs of each variant gave:

| Variant | Commits a second | The same with `--min-turn-us 2000`, memory durability and 6,000 offered, one run |
|---|---|--:|
| Default | 8,200, 9,600 | 3,100 |
| No reservation at the first read | 9,600, 9,700 | 4,300 |
| No direct attempts | 8,800, 9,100 | |
| No interactive checkouts | all | nearly all |

So the 2% of interactive checkouts set the capacity, and early reservations cost some of it, presumably because they pass the backlog at the offered rate. Neither
slow turns nor any variant reproduced the fall to a tenth. A cause was [found later](../bugs/overload/slow-rounds-collapse-baskets.md).
