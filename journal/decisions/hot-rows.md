# Hot rows

Date: 2027-01-06. Area: transactions. Status: current.

Escrow and wait queues. The queues alone took the simulated checkout p99 on skewed rows from 1,015 to 13 ms.

## Problem

Thousands of checkouts a second decrement the same 50 rows, twice as many strict reads look at them, and all
must make progress. With exclusive locks a row serves one transaction per few round trips.

## Method

The simulator, in virtual time, with `tests/scenarios/sale.rs`: 3 servers of 2 workers, 256 partitions, disk
durability, 50 stock rows, Poisson arrivals for one second (0.2 s at the rates above 5,000), two reads per
checkout, and an order inserted elsewhere. An uncontended read takes 1.2 ms there and a checkout 3.1 ms. One seed,
one run each. Mechanisms were turned off by a temporary patch. Latencies are in milliseconds; a transaction fails
after 5 s. The home is the hottest row's partition in every row of the tables, plain OCC included.

## Each mechanism by itself

5,000 one-shot checkouts a second. Cells are checkout p99 / read p99.

| Policy | 2 rows, uniform | 2 rows, Zipf 0.99 | 6 rows, Zipf 0.99 |
|---|---|---|---|
| Plain OCC: exclusive locks, abort on conflict, client backoff | 219 / 16 | 1,015 / 138 | 2% commit |
| Wait queues alone (wound-wait, exclusive locks) | 9.8 / 4.9 | 13.4 / 4.9 | 70% commit |
| Escrow alone (abort on conflict) | 3.8 / 9.7 | 3.8 / 20 | 3.9 / 972 |
| Both, but waiters hold nobody back | | 3.8 / 6.8 | 3.9 / 341 |
| Both, in strict order of age | | 4.7 / 4.3 | 17.1 / 15.6 |
| Both, grouped by 2 ms periods | 3.9 / 4.6 | 4.2 / 5.0 | 11.8 / 11.7 |
| **Both, grouped by 4 ms periods** | | 4.0 / 5.8 | 5.8 / 7.6 |
| Both, grouped by 8 ms periods | | 3.8 / 6.2 | 5.5 / 10.6 |

Escrow is what lets checkouts through, and it then starves the readers: a hot row is never free of adds. Holding
back younger adds fixes that and creates convoys, which grouping removes. Our first guess of 2 ms was shorter than
a checkout, so one period's adds had not finished when the next began: at 25,000 six-row checkouts a second, p99
was 39.9 without grouping, 27.6 with 2 ms and 6.2 with 4 ms. The period must exceed the commit latency.

### An adaptive period

A fixed 4 ms fails as soon as load or distance makes a commit slower. Only a reader's rank depends on the period, and
periods that are powers of two stay aligned, so each worker can choose its own: at least twice the mean lifetime of
its intents, up to 32 ms. A convoy lengthens that lifetime, and so dissolves itself. Six rows, Zipf, checkout p99 /
read p99 in the simulator:

| Period | 5,000/s | 25,000/s | 5,000/s, links delayed by 0.4 ms | By 1 ms |
|---|---|---|---|---|
| 4 ms | 5.7 / 7.8 | 6.2 / 8.1 | 31.6 / 30.9 | 99.8 / 95.4 |
| **Adaptive** | 5.7 / 10.7 | 6.0 / 10.5 | 10.4 / 19.7 | 24.4 / 37.7 |

The cost is 3 ms of read latency on a row that is never free of adds, where 4 ms would just have sufficed.

With real processes (three one-worker servers, disk, 8 cores of a shared machine, 15,000 six-row checkouts a second,
three alternating runs of 3 s), the fixed period collapsed twice, to 7,208 and 9,684 a second, and had a p50 of 25 ms
the third time. The adaptive one committed everything, with a p50 of 5.4 to 6.5 ms and a p99 of 26, 32 and 91 ms. At
5,000 a second p99 went from 14.8 and 10.1 to 13.7 and 8.8, which is within the noise. We suspected a missed wake-up
behind that tail, because its maximum was near the 20 ms tick. The simulator showed none, and the timeline showed a p99
of 3 to 5 ms in most intervals and a few stalls that set the total.

Those runs also include two changes that were not measured alone: a release starts a pass over the queue only if it
ends the last holder of its mode or somebody waits for escrow, and taking a lock no longer starts a search for intents
to wound. We expected more of them. Before, in a convoy, the passes, that search and the tick's scan of tasks were
together 7% of the busiest worker's time.

## Interactive checkouts

Read two rows, then write absolute values. Cells are p99 / attempts at p99.9. The rows saturate a little above
2,000 a second at this round trip time, so the last two columns measure how a backlog drains.

| Policy | 2,000/s | 3,500/s | 5,000/s |
|---|---|---|---|
| Plain OCC | 81 / 16 | 834 / 85 | 1,790 / 154 |
| Wait queues, no reservations | 37 / 9 | 718 / 160 | 2,395 / 532 |
| Reservations, first version | 25 / 2 | 16% commit | 7% commit |
| An abort releases the reservations in every partition | 24 / 3 | 1,504 / 5 | 3,504 / 6 |
| **And a version check behind queued reservations fails at once** | 25 / 3 | 623 / 3 | 1,424 / 3 |

Reservations bound the attempts. They do not raise the ceiling; [scheduling them](interactive-scheduling.md) does.

What went wrong on the way:

- When a commit failed at its home, no `Prepare` went out, so nothing released the reservations in the other
  partitions, and each blocked its row for the whole 200 ms lease. One preemption thus caused the next.
- A first attempt waited in a row's queue only to fail its version check at the front. It then reserved with
  its original age and preempted younger holders, which cost them an attempt. Failing it at once whenever the
  row was merely reserved made p99 at 2,000/s worse (43); doing so only behind a queue did not.
- To help clients whose clock is ahead, a waiting task compared its priority with the latest request's, and
  restarted with a corrected one. Under contention the latest request is usually an old retry, so everything
  restarted all the time (221,404 restarts for 362 commits). A majority vote on the clock offset, applied once at
  admission, replaced it.

## Real processes

`stampede bench hot-rows --duration 5 --shoppers 200000`, with servers and generator on one 8-core virtual machine
whose disk syncs in 0.25 ms when idle. Three one-worker servers unless stated. Single runs; every audit passed.

| Load | Durability | Checkouts/s | p99 | p99.9 | Attempts at p99.9 |
|---|---|---|---|---|---|
| 50 rows, 2 per checkout | disk | 4,975 | 12.3 | 16.8 | 1 |
| The same, 6 servers | memory | 59,996 | 27 | 41 | 1 |
| 50 rows, 6 per checkout, Zipf | disk | 5,026 | 8.7 (10.8 in another run) | 15.2 | 1 |
| 1 row, 6 servers | memory | 61,993 | 20 | 27 | 1 |
| 1 row, 5 servers | memory | 65,242, catching up | 221 | 238 | 1 |
| Interactive, 5,000 offered | memory | 4,976 | 8.2 | 16.1 | 2 |
| Interactive, 2,000 offered | disk | 2,000 | 12.4 | 17.5 | 2 |
| Interactive, 3,000 offered | disk | 2,712 | 528 | 537 | 2 |
| Interactive, 5,000 offered | disk | 1,422; the rest time out | 2,785 | 2,802 | 3 |

Two results fall short.

- **One row** takes about 62,000 checkouts and 124,000 reads a second before its worker's core is full, so that
  rate is reached, but not with a p99 of 10 ms. No checkout needed a second attempt. A later profile, with 5 servers and
  disk, was flat, and about 70% of that worker's time matched what every other worker spent on its share of carts, orders
  and backups. That setup had a p99 of 8.3 ms at 40,000 a second, and 24 ms at 61,700 on a shared machine: 8 cores are
  too few for servers and generator.
- **Interactive checkouts with disk durability** saturate near 2,700 a second. Between two holders of a row lie up to
  three synced rounds: the intent, the decision, and the entry that applies it. The next holder may not read
  earlier, since the value is not yet replicated. Above the ceiling, the queue serves the transactions closest to their
  deadline, so goodput falls further. The remaining lever is that a transaction holds one reserved row while it
  queues for the other. [interactive-scheduling.md](interactive-scheduling.md) removes that.

## Design choices that were not measured separately

- **Admission is constant in the number of intents.** Each intent's condition becomes a floor and a ceiling on the
  field's extreme values, so only the highest floor and the lowest ceiling matter. A test compares this with
  exhaustive evaluation.
- **A wound needs no grace period.** The home aborts a wounded attempt only if that attempt is itself waiting. One
  that waits for nobody is in no deadlock and is about to finish.
- **A held-back `Prepare` is queued, not logged with its vote withheld.** Withholding would overlap one replication
  round with the wait, and add a third state to every intent.
- **One queue per partition**, scanned at the end of a turn in which a contended lock was released, instead of a
  queue per row. A waiter for many rows is then one entry.

## Lock wait on 64 machines

At 1.2 million tx/s and Zipf 0.99, 70% of a checkout's time was lock wait. **The first guess was that reads and adds wait for each
other.** By estimate, that explains a fifth: a checkout has one intent on a stock row, and waits for one commit at most. The rest was the
[window of `Prepare`s](contention-collapse.md), whose wait counts as lock wait. The home of the hottest row needed 2,400 in flight and was
allowed 1,024. Its uncontended transactions filled the window, so the others waited until their deadline. The window now grows while
votes outnumber the messages that waiting causes.

### Reads that hold back no add

| Option | Verdict |
|---|---|
| Answer with the value at the read's arrival, plus those then-pending intents that commit | **Unsound.** Intent T is pending at the arrival. A later add U ends. Then V reads T's home row, which holds no lock until T decides. The read sees T and not U, so T < read < U < V < T |
| Answer with the current value once the earlier intents are resolved | Unsound in general: it can include a later local add and miss one that was acknowledged before that began. The mutation `passive-read-among-different-additions` does this, and is caught |
| Ask the homes whether their intents are decided | Not built. "Decided" may mean after the arrival, so two readers of two rows can order two adds in opposite ways |
| Logical timestamps | Not built. Serializable, but strict only if every response waits for the clocks of all other workers |
| Reads of named fields | Not built. The field that shoppers read is the one that checkouts change |
| **The current value, if all adds are equal** (R20) | Sound. Below |

Let `n` adds be applied while the read waits. They include all that had serialized, unapplied, at its arrival, and all have serialized
when it ends. Adds serialize one at a time, so at some instant between, exactly `n` had. If all are equal, the row at that instant is
the row that the read returns, whichever `n` those were.

The history checker gives each add its own bit, so its adds are never equal. `tests/scenarios/hot_rows/passive_reads.rs` has a
linearizability check for counters instead, which catches three mutations.

**It helps only while the adds are equal.** A quantity of 2 sends the waiting reads of that row back to the old path. The benchmark has
such adds, whenever a basket draws one item twice. Holding back only the unusual adds, or letting a read start over, was not built.

The simulator, 10,000 checkouts and 20,000 reads a second on 50 rows, all adds equal, one run each. Cells are checkout p99 / read p99 in ms.

| One-way delay | Rows per checkout | Reads hold adds back | Passive reads |
|---|---|---|---|
| 0.1 to 0.2 ms | 2, uniform | 2.4 / 3.4 | 2.3 / 2.7 |
| | 6, Zipf | 3.6 / 6.0 | 2.5 / 3.2 |
| 2 to 4 ms | 2, uniform | 37 / 51 | 28 / 34 |
| | 6, Zipf | 123 / 75 | 29 / 36 |

With both changes, and the shorter commit path of the same day, 64 machines carried 1.2 million tx/s with a checkout p99 of 120 ms. At
2.4 million, 3% failed: the workers of the hottest rows were fully busy at about 85,000 tx/s.

## The first additions to a field

An add locks its row if the field is absent. Those that queued behind it kept that mode, so they took the row one at a time long after the
field existed. With syncs of 100 ms, 120 of 25,000 deposits timed out. They now queue as adds, and none does.

## The uncontended lock

A row's only pending add no longer opens an escrow account, a release looks its group up once, and a test of unlocked rows is only the
lookups. A checkout fell from 49,451 to 49,200 instructions. That is a quarter of what its locks cost, and 0.5% of the whole.
