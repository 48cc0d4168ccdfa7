# Late reads take no locks

Date: 2027-01-09. Area: transactions. Status: superseded by [reads of hot rows](reads-of-hot-rows.md).

Reads that were merely slow took locks, which jammed the hot rows of large clusters.

## Problem

On [64 machines](../measurements/cluster-runs-0.2.0.md), 8% of `production-sale` failed at 400,000 tx/s. A read that had no answer after its timeout took locks. Checkouts waited behind those locks while
they held intents on other rows, so further reads timed out.

The simulator had never shown that, because its large sale had only the flash mix, and its network no tail. With both, it does:

```sh
cargo run --release -p stampede-sim --example sale_latency -- --servers 64 --workers 1 --partitions 1024 --rows 20000 --clients 20 \
  --duration-ms 1500 --mix production --rate 100000 --latency-us 3000 --packet-cost-us 45 --spike-probability 0.005
```

One packet in 200 is late by up to 100 ms. That is a guess at a machine that loses CPU time to its hypervisor. Each row is one run of 300,000 transactions.

| Build | Checkout p50, p99, ms | Read p99, ms | Reads that fell back to locks | Failed |
|---|---|---|---|---|
| Before | 866, 3,000 | 3,100 | 19,780 | 6.2% |
| A waiting share reports to its home, and its read takes no locks | 2,000, 4,000 | 4,000 | 20,007 | 3.5% |
| And the period of cuts backs off | 58, 190 | 641 | 0 | 0 |
| **The backoff, and resends instead of those reports** | 59, 177 | 630 | 0 | 0 |

Without late packets, at `--latency-us 1500 --packet-cost-us 60`, the first change alone left the latency at 44 and 73 ms, and 51 reads with locks became none.

## Three causes

**Locks do not help a slow read**, because they wait for the same intents. The home now resends a late request after the vote timeout, or once the partition's route has changed. The copy has the same step and
attempt, so a share that still waits ignores it. The read takes locks once a partition has not answered for a second, since that path reports outages.

The first version instead had a waiting share report to its home, as a queued `Prepare` does. That saves the duplicates, but needs a new message and gained nothing above.
The commits are "Take no locks for a read that is merely late" and "Remove the notice of a waiting share".

**A wrong guess was that this would suffice.** Counters at each path to locks showed that no cut at all was certified. All servers must seal with the same members, so one late notice
among 4,032 fails a cut, and the period followed only the mean delay. A server now doubles its period, twice at most, when four cuts in a row have failed and an awaited peer is late. It halves it after 32 cuts without a late peer.
Outputs may then wait four times as long for a server whose delay varies. The backoff was not measured alone.

**Another was that the simulator had shown everything.** [On machines](../measurements/cluster-runs-0.2.0.md#64-servers-third-run) that build carried the sale for 6 s without a read that took locks. Then 131 primaries a second changed.
Each change spoils an open cut, so reads took locks after eight periods, and the checkouts never recovered. Therefore:

- A read waits for 32 cuts, and ends with `timeout` instead of taking locks at half of its timeout.
- A full queue or a saturated worker refuses it instead of passing it to the locks.
- Waiting reads, and those that find the cuts failed, keep the cuts running. Otherwise reads of one row would take locks, or wait for 32 cuts again.

On the machines, the three changes together raised the checkouts from 49,000 to 71,000 a second, but 7 to 10% of the requests still failed, against 14 to 18%.

The price is paid beside a failed link, where no cut is ever certified: strict reads of busy rows stall once for 32 periods instead of eight, and then take locks.

## What failed

The first version broke three overload tests on small clusters. Their late reads had filled the window of `Prepare`s, which is what starts the refusals. Without them nothing was refused in 3.4 s, the p99 was 3 s,
and one seed of the long overload fell to 2,742 commits a second. The second kept the old timeout in small clusters while participants queued other transactions. It passed those three, but one of the random baskets then recovered too slowly from resubmissions.
So **all three changes applied only among more than eight servers**, where a worker has too little of the load to fill its window anyway. A small cluster now keeps the short timeout [only while a worker is overloaded or contended](../bugs/release-0.3.0/reads-locked-healthy-rows.md).

Not tried: a certification that tolerates different members and changes of primary, and an epoch from one sequencer. Either would also shorten strict reads.
