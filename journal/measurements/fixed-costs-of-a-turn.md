# The fixed costs of a turn

Date: 2027-01-10. Area: CPU and network. Rule: none. Status: current.

The state machines take about 4 us of a nearly empty turn, and the kernel most of the rest. One loop that spun is fixed, and the cost of a transaction is unchanged.

## Method

Three servers of two workers ran `production-sale` on four cores of a machine with a load average of 35 to 55, built without link-time or
profile-guided optimization. Every figure is one run. Trust the counts and the shares, and not the times. The code had neither the sequencer nor the new admission.

## An almost idle cluster

| Load, besides the benchmark's probe of 1,000 writes a second | Cores | Turns/s | Socket writes/s | Syncs/s |
|---|--:|--:|--:|--:|
| 500 tx/s, with both feeds | 1.20 | 23,500 | 23,300 | 5,400 |
| 500 tx/s, without feeds | 0.88 | 18,500 | 11,300 | 4,600 |
| 5 tx/s, without feeds | 0.49 to 0.56 | **24,900 to 62,100** | 5,100 to 5,400 | 2,700 to 3,000 |

In the first row, with TLS, 62% of the time was in the kernel, and half of that in context switches and wakeups. No function of ours had over 1.1%.

- **The last row spins.** A temporary log of the deadlines showed that 117,000 of 128,000 simulated turns ended with the failure detector's deadline in the past. It was the idle time of a ping,
  also for a peer with recent writes, whose ping is due later. No release had that bug, and 4efc48ca fixes it. `lightly_loaded_workers_run_no_empty_turns` now bounds the turns by the packets.
- **The syncs were a wrong lead.** We looked for a timer that logged an entry every millisecond. It was the benchmark's own probe for gaps between commits.
- **The polls of the feeds take a quarter.** Each of the 16,000 polls a second is a request and a round of its own, even for a partition without changes.

## Budgets

| Part | Measured | Budget | Result |
|---|---|---|---|
| The state machines' share of a turn | At most 4 us: `core_cost --batch 1 --only read` takes 12.3 us for three turns and one read | 5 us | It fits. No change |
| The scan of all partitions' timers | Under 1% with the timers' own work | 1% | It fits. We did not build a timer wheel |
| Counting the stored bytes | A pass over all replicas in one turn, every 450 ms; about 0.5 us a replica | No pass in one turn | The status scan now supplies the count, unless the disk limit is near |
| A hot partition's page of a feed | The changes of half a second in one turn | Those of one batch of polls | A consumer polls up to 16 busy partitions with every batch. In the simulator, at 4,000 changes a second, a page has under 64 |
| Socket writes | 22% of the time at 40,000 tx/s from 320 clients, and reads 5% | | Not changed |

The gains of those two changes in latency were not measured.

## What stands in the way of 220,000 tx/s

`core_cost --disk --mix production --batch 33 --partitions 2048 --rows 300000` takes 11 us of a transaction in one thread. The same code takes 23 us in a server on an idle
machine, so about half of the engine's cost probably comes from the caches, which the kernel and the other workers share. Both profiles are flat:

| Largest parts of `core_cost` | Share |
|---|--:|
| Followers accept the parts of a round | 6.7% |
| Copying memory | 6.3% |
| Applying writes and entries | 5.5% |
| Primaries flush, and count acknowledgements | 4.6% |
| Allocation | 4.3% |

So no local change reaches the floor. These remain, in the order of their estimated gain:

1. **One connection for each client.** Sockets take 21 of 45 us, and a connection with a request every 7 ms cannot share packets.
2. **One log for each worker and copyset.** Each part of a round touches its partition on three servers. With 24 partitions, a transaction took 4.1 us less.
3. **One poll of a feed for each server**, instead of one for each partition. Feeds take 2.5 us.
4. **Fewer sweeps.** At 130,000 tx/s, by calculation, 41,000 sweeps a second each delete about one cart, in an entry and a round of their own. Sweeping once a second would save about 2%,
   but a partition must know that no row with `on_expire` is due.
