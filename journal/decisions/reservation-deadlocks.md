# Deadlocks through a reservation

Date: 2027-01-09. Area: transactions. Status: current.

A holder's requests precede its reservation. A mixed load took 2.6 times as many steps, and no reservation expired.

## Problem

An interactive transaction H reserves row A. A younger checkout C takes an intent on B and waits for A. H then needs B. Wound-wait should make C yield, but both
waited until the reservation expired: about 203 ms on real processes, without any fault.

Wound-wait needs one rank for each transaction. H is several requests, and each had its own:

| Path | Why H's request did not wound C | Simulated stall |
|---|---|---|
| A read of one row | A passive read wounds nobody | 205 ms |
| A read of several rows | A read at a timestamp wounds nobody until it takes locks, and readers then follow the writers of their period | 66 to 79 ms |
| A commit after a slow first attempt | A worker took the old priority for a slow clock, and moved it to the present | 201 ms |
| Transactions that start together | A reservation and a commit break ties differently | not measured alone |

## Options

| Option | Result |
|---|---|
| No passive reads | Fixes the first path only, and a hot row's readers then delay its checkouts |
| C gives up all intents while it waits for a reservation | Not built. Every blocked checkout would log its intents twice, and its queue positions can still close a cycle |
| H gives up its reservation when a read blocks | Not built. A transaction that finds B through A, like the head of a queue, meets its predecessor's intent each time, and could starve |
| H's requests precede everyone | Not built. A stream of holders could starve a wide transaction |
| **H's requests precede its own reservation** | Chosen |

A holder's read names reservation 0, so it takes locks and releases nothing. It leads by 200 ms, so it also wounds a somewhat older C, which otherwise waits out the
grace period. A write leads by 1 us, which settles ties. A longer lead would let it preempt the reservations of older transactions. Each request states its age, so a worker
no longer corrects a clock that is right.

## Result

Twelve closed loops of random interactive and one-shot transactions on twelve rows, for 3 simulated seconds, with one seed:

| | Steps | Expired reservations | Preempted |
|---|--:|--:|--:|
| Without the holder's rank | 1,321 | 12 | 37 |
| With it | 3,453 | 0 | 117 |

The scripted paths end within 15 ms. The age changes nothing in this load, since busy connections have recent samples; without it only the third path stalls.

## What remains

- If an older transaction waits for a reservation whose holder waits for it with a write or another `Reserve`, the cycle ends by preemption after 5 to 10 ms, or 30 ms between two reservers.
  The partition cannot tell that from a holder that is about to commit. Ending it at once needs a notice from the holder's other partitions.
- Workers correct a wrong client clock by slightly different amounts, so a close tie can still last until the expiry.
- `hot-rows --style interactive` reads all rows in one call and writes only those, so it has none of these cycles.

## Wrong guesses

- The simulator's usual workload, with half of it interactive, was to be the test. No reservation expired in it even without the fix, because each attempt reads the rows of the last one.
- The first test of a holder's commit passed without the fix: the commit's `Prepare` released the reservation. The cycle needs a home that tests its own rows first.
