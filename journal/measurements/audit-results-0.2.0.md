# The independent check of 0.2.0

Date: 2027-01-09. Area: testing and measuring. Status: current.

The promises of 0.2.0 under faults, checked by replaying commits in timestamp order. No commit was lost.

A model that had written none of the code listed the promises, recorded what clients sent and received under faults, and checked the record.
**It found no lost commit, no double commit and no wrong read.** It found one wrong answer, which is open: a restore to a time can omit the commits of its last 2 ms.

## The problem

[The audit](independent-check.md) used none of `first_of`, `on_expire`, `retain_results`, `return_on_failure`, `$commit_time` and the weaker read levels.
Its lists and counters cannot judge them: whether a skipped warehouse was empty depends on the transaction's position in the serial order, and a search for that order does not scale.

But the system now states the order. So each order of the new workload, `tests/audit/shop`, stores its `$commit_time` and its `$chosen` warehouses, and each change of a stock row increments a count in it.
The stored orders and the feed's expiries then give every row's history, and a read names a position in it. A false timestamp shows as a read or a choice that the replay cannot explain.
Real time is checked separately, from the clients' clock. Half of the stock is in no feed, because a feed changes how additions are acknowledged (R39).

## The promises

| Promise | Check |
|---|---|
| P1: no acknowledged commit is lost | Each order that was reported as committed is stored, once |
| P2: strict serializability | The replay explains each result. Writes, strict reads and real time form no cycle. `adya` checks the lists |
| P3, P4: answers and statuses are true and final | Every response, resend and query under a key agrees with the stored order, also with a request that arrives up to 1.5 s late |
| P4: commits resume within a second; P5: one copy refuses work | The audit's probes and refusals |
| `first_of` skips only a row that fails; a returned row is current and fails its condition; retained results are the first ones | The replay |
| A hold is paid, cancelled or returned exactly once, and never expires early | The feed's expiries against the orders, and the final stock |
| `snapshot` and `stale` read a prefix of the commits; `snapshot` includes earlier writes of its rows and of its client | The positions that were read share an instant |
| A feed has each change in timestamp order, repeats it unaltered, and keeps `resolved_time_us` and the meaning of an empty page | Compared with the replay, while consumers are killed |
| An export, a restore, `--as-of` and a promotion hold exactly a prefix of whole transactions, with all earlier commits. A switchover loses none | The rows against the orders that they include |
| Those clusters never report a key that the source committed as `aborted` | Status queries, around the cut and beyond it |
| Data of 0.1.0 opens whole; a rolling upgrade and its rollback lose nothing | The same checks across the upgrade |

## Runs

All ran on four cores of a shared machine. `bfc967ce` is the release build with its profile. `bf7efda4` adds the late reads of clusters above eight servers.

The *fault driver* is a script outside the project. It runs the audit's shop and checks on 3 to 12 servers in separate network namespaces, with a delay and a loss rate for each link.
It kills, stops, pauses, isolates and drains servers, restarts them from old or empty disks, kills all, forces recoveries, moves and spreads partitions, and pauses clients.
Meanwhile it kills and pauses the processes of the continuous backup and the standby, and the standby's servers. Some runs add `production-sale`, clocks that are up to 2 s off, the proxy, or SeaweedFS as the backup's store.

| Commit | Run | Faults | Recorded | Violations |
|---|---|--:|---|--:|
| `bfc967ce` | Audit, 5 servers, `--network-faults` | 49, each of another kind | 81,787 requests, 77,899 orders, 82,031 stock reads; 5 restores. A single failure paused commits for at most 414 ms | 0 |
| `bfc967ce` | Audit with `--old-binary` of 0.1.0 | 6 | 3,349 list transactions | 0 |
| `bfc967ce` | Fault driver, 10 runs; 7 with `production-sale` at 2,000 to 80,000 a second | 226 | 156,252 orders, 166,834 reads; 7 promotions, 10 restores, 118 past times, 118 exports | 0 |
| `bfc967ce` | Random transactions of all operations, replayed on a sequential model; 4 runs | In 3 runs | 39,345 commits, 38,970 failures | 0 |
| `bfc967ce` | Holds in transactions of up to 300, extended and deleted | Kills, pauses, moves, empty disks | 528,365 holds | 0 |
| `6b8169e6`, debug | Fault driver, 2 runs with `--test-release next`; one reached `upgrade finalize` | 34 | 18,816 orders, 20,310 reads | 0 |
| `bf7efda4` | Audit, 9 servers, `--network-faults --continuous-backup` | 10 | 6,107 orders, 6,439 stock reads. At most 713 ms | 0 |
| `bf7efda4` | Fault driver, 8 runs; 5 on 9 to 12 servers | 114 | 78,730 orders, 84,024 reads; 3 promotions, 8 restores, 110 past times | 0 |

On `bfc967ce`, the backup refused 22 further times as not covered. Forced recoveries and a pause of 66 s leave such gaps.
Exports from S3 stayed exact while a proxy failed, delayed or cut 8% of its requests. `retire-source` and a feed's cursor held through a chain of restore, promotion and switchover.

## The checks can fail

- On `11e86ca2` they found both wrong answers that were known there: `--as-of` lacked up to 607 acknowledged commits, and a promoted standby reported committed keys as `aborted`. Both are gone.
- Stale reads that were checked as snapshots gave 93 violations among 2,556 reads. Snapshots that were checked as strict gave none, even with skewed clocks, so that difference was never observed.
- `tests/audit/test_audit.py` alters a real record in eight ways for the shop, and expects each violation.

## What it found

**A commit time can be ahead of every clock** (R69). One commit among 45,167 had a time 0.7 ms after its response, exactly on a multiple of the period of cuts.
Pausing servers with `SIGSTOP` did not repeat it, nor did delaying their socket writes. Delaying one in 61 socket reads by 6 ms did, in 3 of 3 runs on `bfc967ce`: 8 to 13 of about 7,000 commits, by up to 2.4 ms.
`export --as-of` the time of the response then lacks the commit. Without the delays, none of 20,775 was ahead. On a busier machine, 2 of 7 runs showed it.
The likely cause, which no fix has confirmed: a worker that joins a peer's cut dates it to the start of its turn, before the stall, so its timer closes the next cut up to one period early.
It is a [known issue](../../docs/known-issues.md), with that script as its test.

**The extra orders of an overloaded `bench --http` were the generator's accounting.** It dropped the key of a request whose outcome was unknown, so it never queried it, and counted each such commit as an extra order.
In a trace of 120,107 checkouts, every response and key status agreed with the stored orders. The generator now settles those keys.

`balance spread --file` split keys if lines ended with a carriage return alone, which is fixed. The headroom's `unavailable_partition_count` includes the system partition: 29, where 28 became unavailable.

## Wrong alarms

Commit times are reported in microseconds, and conflicting transactions do share one, because a turn reads the clock once. That gave a false cycle in the shop, and false mismatches in the random replay.
The shop now skips a state that divides a microsecond. The random replay searches the orders within each one, which is slow and needed two corrections, so it is not part of the audit.

## Not checked

Power cuts that lose unsynced writes (P6), since a killed process keeps its page cache. The rates and times of F1 to F3. TLS and principals under faults. Clock steps in a running server.
The load prediction of the headroom. A rolling upgrade between two real releases, as only one has a cluster version. Any S3 server but SeaweedFS, and separate machines.
