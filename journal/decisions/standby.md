# A standby cluster

Date: 2027-01-09. Area: storage. Status: current.

A standby stages the log in its own partitions, so its promotion needs nothing else.

**Problem.** The only answer to the loss of a region was a restore, which takes as long as the data is large. A standby must be promotable within
10 s, with the source and the following process dead at any instant.

## Options

These were compared on paper. Only the last was built.

| Design | Flaw |
|---|---|
| The process keeps a copy, and restores it at the promotion | The copy dies with the process, and the promotion copies everything |
| Each cut is one transaction of the standby | Versions, outcomes, keys and feed queues would be new ones, and a cut spans all partitions |
| Partitions apply records at once, and a promotion undoes those above the cut | It needs replicated before-images, and cannot undo a new image |
| **Partitions stage the records, and apply them up to the common cut** | The standby logs each change twice |

- **An image is staged like the log.** So one mechanism covers the first copy and a later one, and the old cut survives until the new one is common. That costs up to twice the memory.
- **Ranges of cuts, not a minimum.** The first idea was the lowest of the partitions' last cuts. After a restart of the process, one partition can hold 100, and another
  80 to 90 and then a new image from 190. The minimum is 100, which the second cannot yield. So each reports ranges, and the cut is the top of their intersection.
- **Import entries.** Records keep the source's versions, which feed queues and additions depend on. The source's intents cannot join the pending table, whose
  indexes are those of the own log. Those that outlast a step become metadata records.
- **Settlement** reuses that of a backup, on an excerpt with only the rows of the pending intents.
- **Opening.** A restore installs an image, which the other copies must fetch. A promotion instead skips indexes with the barrier of an election, as a forced recovery does.
  It dates its version clock 5 s back instead of waiting for the next era. So a restore of the same restored source that became visible within those 5 s can share its era, which [no longer matters to a cursor](keys-of-an-earlier-cluster.md#a-cursor-of-another-continuation).
- **No reads.** Partitions apply a cut at different instants, and late commits only at the promotion.
- **A client could return.** It accepted any cluster that descends from one that it had known, which the cluster that it had left may do too. It now refuses every earlier id.

## Measurements

Two clusters of 3 servers with 2 workers and 4,096 partitions, the process and the generator all shared 4 cores of a busy machine. A relay added a round trip of 80 ms
between the process and the source. The lag is the maximum of `standby_lag_seconds`, sampled about ten times a second.

| | Result |
|---|---|
| Lag before and after the load | 0.55 to 0.67 s |
| Lag p99 with `production-sale` and its initial load, at 10,000 and 20,000 tx/s, one run each | 6.1 and 5.6 s. The cores were saturated: checkout p99 was 0.6 and 1.4 s |
| `promote`, two runs | 2.4 and 2.1 s |
| `switchover`, one run | 3.5 s |
| CPU without load, two runs | 0.43 to 0.49 cores in the source, 0.38 to 0.54 in the standby, 0.34 to 0.53 in the process |

With separate cores of a 32-core machine, `bench/measure_standby.py --rate 100000 --duration 7 --warm-up 13` gave these, in one run each and without the optimization profile.
The first copy began just before the source's initial load.

| Poll, ms | Batch, ms | Requests in flight | First cut after | Lag p50, p99 | Promotion | Cores of the standby |
|--:|--:|--:|---|---|---|--:|
| 100 | 100 | 512 (the former settings) | Over 22 s | | | |
| 100 | 100 | 4,096 | Over 22 s | | | |
| 150 | 150 | 2,048 | Over 22 s | | | |
| 200 | 200 | 512 | Over 22 s | | | |
| 200 | 200 | 4,096 | 7.8 s | 0.67, 0.78 s | 2.4 s | 2.1 |
| **200** | **100** | **4,096** | 8.4 s | 0.48, 0.60 s | 2.5 s | 2.4 |

The source's checkout p99 was 11 to 12 ms in the last two. It was not measured without the standby.

**A wrong guess** was that the first copy waited for round trips, because partitions above 64 KiB were copied eight at a time. Scaling that number with their size did not end the failures.
In the slow runs the copy fell to 20 to 50 partitions a second after the first 3,200, and once a stream was silent for 2 s. That fits a queue in the script's relay, which sent every small
segment by itself. The relay now joins them, but no run has confirmed that cause.

## Remains

- Every partition is read five times and written ten times a second, even if it is idle. A cut for each worker would remove most of that cost.
- The partitions are written in lockstep, so the slowest one sets the length of a batch.
- A client refreshes its generation after a standby has refused it. One that was connected but sent nothing keeps its generation, so its first generated keys after the promotion can get `key_expired`.

## Small windows

In a trial of `run_standby` over about 330 random seeds, one switchover timed out before its fence. That seed had an image window of 2,000 bytes, and the capture acknowledged only after
128 KiB or 500 ms. It now also acknowledges at each tick of its polls, and the random seeds include the standby.
