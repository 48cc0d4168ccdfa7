# A standby cluster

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

The lag with enough cores is not measured, nor is the effect on the source's capacity.

## Remains

- Every partition is read and written ten times a second, even if it is idle. A cut for each worker would remove most of that cost.
- The partitions are written in lockstep, so the slowest one sets the length of a batch.
- A client that was connected to the standby before the promotion keeps its generation until the next refresh, and gets `key_expired` for the keys that it generates meanwhile.

## Small windows

In a trial of `run_standby` over about 330 random seeds, one switchover timed out before its fence. That seed had an image window of 2,000 bytes, and the capture acknowledged only after
128 KiB or 500 ms. It now also acknowledges at each tick of its polls, and the random seeds include the standby.
