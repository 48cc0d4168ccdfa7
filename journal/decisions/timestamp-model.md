# Checking timestamps and read levels

Date: 2027-01-09. Area: transactions. Status: superseded by [one read algorithm](one-read-algorithm.md).

A model of cuts and snapshots, and a checker for each read level. What each clause is needed for.

## Problem

Reads at a timestamp must be right with any clocks. The rules were first checked by a Python model of one closing round per read. It had no forwarded outputs, migrations, moves between
workers, deletions, expiry, ranges, trimming or fallback to locks. The servers then got [cuts that all reads share](strict-reads-at-cuts.md), which that model did not describe.

## The model

`stampede-model` is a rewrite in Rust, at about 55,000 schedules a second on one core. Speed decided the language: some counterexamples appear once in ten million schedules.
It has three partitions on three to seven servers of two workers. Whatever is policy is random: the timestamp of a cut, when it closes and seals, whether an output waits or voids the cut, and which path a read tries first.

No promise failed in 20 million schedules, with 45 million writes, 6.0 million reads at cuts, 4.9 million under locks, 4.5 million snapshots and 2.5 million quiet reads.
Removing any of 47 of its 51 clauses gives a counterexample, and a test keeps those seeds. These are the least obvious:

| Clause | What happens without it |
|---|---|
| An overdue row fails the read, which expires it and starts over | Hiding the row shows its expiry without a write that saw the row and sorts above the read. Returning it outlives its lifetime |
| A non-member's `Commit` above the cut fails the read even if it arrived before the close | The read misses a write that was acknowledged before an included one began |
| An attachment under R17, the release of a read-only intent and a quiet probe are exposures | Each lets others act on a write above the cut before the last server has closed it |
| A member is a process | A restarted server has lost its floor, and serves a cut below which it has taken over later commits |
| A recovered decision counts as a non-member's | A member that is elected after its seal vouches for a commit that its predecessor exposed early |
| A range waits for inserts, and lists rows deleted since | Phantoms |

Four clauses have no counterexample in the final model. They cost little and stay.

| Clause | Schedules | Assessment |
|---|--:|---|
| The members hold a quorum of each primary | 44 million | Needed by the proof. An earlier version of the model broke P2 without it, but had the flaw described below |
| A server seals before its next close | 30 million | Probably implied: an exposure above the earlier cut voids it |
| Becoming primary is an exposure | 9 million | Probably implied by the exposure of that primary's outputs |
| Resigning is an exposure | 9 million | Probably implied by the rule for recovered decisions |

Not modelled: R18, R21, wound-wait, restores, forced recovery and lost unsynced writes. Elections take no time, and a power cut hits all servers. Every append carries the clock, whereas the servers'
do so only in a barrier or after a read. Sampling is no proof.

## The history checker

A snapshot need not respect real time, so one graph cannot check both levels. `stampede check` makes two passes. The first is the strict check without the snapshots. The second takes the
writes and the snapshots, and replaces real time by three orders: commit timestamps, each client's transactions, and each row's writes before later snapshots of it.

The timestamps make that pass sharp: a dependency against their order is an anomaly even if no snapshot saw it. One simulated load on hot rows caught 8 of the 15 mutations of timestamps, snapshots, ranges and expiry by itself, and the
others have scripts. Histories do not record expiring rows or versions.

## The client's timestamp

A client sends the highest timestamp that it has seen, which keeps its writes in order. With the read level, that adds 9 bytes to a request and 8 to a response. In a simulation that charges
CPU time by the byte, goodput under overload fell by 3.5%.

A server refuses a timestamp that is over 5 s ahead. We assumed that replication spreads a fast clock to all servers. Two copysets without a common transaction never exchange one, and a client of both
then failed its writes for the whole timeout. A refusal now starts a cut, and a server that is far ahead answers with its own. The retry commits within 100 ms.

## Wrong guesses

- Uniformly random schedules left 12 clauses without a counterexample in 400,000 schedules. Most anomalies of cuts need several whole transactions between the first close and the last.
  With one very late server and staggered starts, the release of a read-only intent failed within 5,000 schedules, against none in 1.5 million.
- Three removed clauses once failed at the same seed. So did the intact model, which had tested membership by server instead of by process. That flaw also explained a fourth
  clause's counterexample. The test now runs each seed with and without its clause.
