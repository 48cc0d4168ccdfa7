# The commit protocol

Date: 2027-01-06. Area: transactions. Status: current.

Two-phase commit in which the partition of the hottest row decides last, and so never locks it across a round trip.

## Problem

One transaction in five spans partitions, and those are the ones that touch the hottest rows. The protocol
must be strictly serializable with two of three copies, give every id a definite outcome, and keep a hot row
locked for as little time as possible. Over TCP each replication round costs a round trip.

## What we read

We could open summaries and abstracts of these papers, not their full text.

- FaRM (Dragojević et al., SOSP 2015), through [the morning paper](https://blog.acolyer.org/2016/01/14/no-compromises/)
  and [course notes](https://wenzhe.one/MIT6.824%2021Spring/FaRM.html): lock, validate, commit backups, commit
  primaries, driven by an unreplicated coordinator. It is built so that backups spend no foreground CPU, which
  needs one-sided RDMA.
- Sinfonia (Aguilera et al., SOSP 2007), through [MIT's reading group](https://dsrg.pdos.csail.mit.edu/2013/12/16/sinfonia/)
  and [Murat Demirbas's review](https://muratbuffalo.blogspot.com/2011/03/sinfonia-new-paradigm-for-building.html):
  a whole transaction of comparisons, reads and writes rides on the two phases of its commit. Our one-shot
  transaction is that, with rows and arithmetic.
- RIFL (Lee et al., SOSP 2015), through its [abstract](https://scholar.archive.org/work/hcdza5z6rrggbmyxvme7pqbgce)
  and [lecture notes](https://gitlab.cs.umd.edu/keleher/cmsc818epublicf2021b/-/commit/7a58bc385f8f2eedd568cb877b3ec59270f8e183):
  the completion record is written atomically with the change, moves with the data, and is dropped when the client
  acknowledges it.
- We found no copy of DrTM+B, and take nothing from it here.

## Options

These were compared on paper. Only the last was built.

| Option | Replication rounds before the answer | The hottest row is locked for |
|---|---|---|
| A separate coordinator with its own log | 2 | both rounds and the messages between |
| Commit is implied by all votes | 1 | that round and the messages around it |
| One participant, the home, votes last and decides | 2 | no time |

The second answers sooner, but the hottest row then carries an intent for every checkout, and every read of
it waits. With the third, an add at the home is an ordinary write.

## Choices within it

- **An intent stores its operations, not after-images.** The commit runs them again, and a new primary runs
  them again to rebuild its locks. So one executor serves all three cases, and adds need no special record.
  The price is a second execution at each participant.
- **A participant that only reads is not in the decision.** It is released with a plain `Abort` at the
  serialization point, without waiting for replication. If the decision is later lost, nothing was answered;
  if it survives, the reads were valid at that point. Its intent is still logged, or a failover between vote
  and decision would allow write skew. A read-only transaction writes no decision at all.
- **`Abort` names an attempt, `Commit` a log index.** The home answers an inquiry with `Abort` only once the
  participant is no longer awaited by a decision. So an intent from a duplicate `Prepare` aborts, and the
  listed one cannot.
- **Nothing is sent just to clean up.** The deletion of a decision joins the home's next entry, or a 20 ms
  timer's.
- **Outcomes are run lengths**, in one record per 512 sequence numbers of a client. A block of commits is two
  bytes whatever order they finished in (`run_lengths.rs` tests that), so the log carries a few bytes per
  write where a bitmap would carry its whole block. The worst case, alternating outcomes, is a byte per id.
- **Timeouts are periodic scans per partition**, armed only while something is in progress, so a transaction
  that ends in time touches no timer.
- **A first copy of a request is checked for an outcome only when it concludes**, which is the one check that R11
  needs. With keys written directly and lock modes skipped when no lock exists, that took the core from 35,381 to
  33,316 instructions per flash-sale transaction (`core_cost` under callgrind; measured together).
