# The planner: reports, table updates and balancing

Date: 2027-01-06. Area: replication and placement. Status: current.

Full reports, logged routes, and a move as one logged record.

## Problem

One planner must keep 1,000 servers' routing tables current, notice lost copies and hot spots, and survive its own failover, within 5% of a core
and without a long turn on a worker that also serves transactions.

## Decisions

- **Full reports, and changes in between.** Each server reports all of its primaries once a second, so the planner needs no history and a lost
  message costs a second. Changes of route or membership are sent at once, which is what makes a move answer in milliseconds.
- **Routes are logged, with a sequence number.** Keeping them only in the planner's memory would make every failover of the planner resend the whole
  table: 50 MB at 1,000 servers. With the logged sequence, the next planner sent 33 kB/s.
- **A move is one logged record.** Its next step is a pure function of that record and the primary's latest report, so there is no recovery code.
- **No reply unless there is news**, or every third report as proof of life. That saves two thirds of the planner's sends.
- **A repair needs two witnesses**, the planner and the partition's primary, so a planner that is cut off replaces nobody.

## Cost as the cluster grows

`cargo run --release -p stampede-sim --example scale -- N` on an 8-vCPU AMD EPYC virtual machine: one-worker servers in three zones, 4,096
partitions, no client load. Counts are what a server sends.

| Servers | 64 | 250 | 1,000 |
|---|---|---|---|
| Peers of an ordinary server, median and largest (planner included) | 13, 15 | 13, 15 | 11, 13 |
| Its heartbeats per second, median | 288 | 288 | 242 |
| Its replication messages per second, median | 518 | 130 | 32 |
| Its reports, bytes per second | 1,863 | 592 | 215 |
| The planner's replies per second, idle | 21 | 83 | about 330 |
| The planner's output in the 3 s after its predecessor died, bytes per second | 15,470 | 19,946 | 32,522 |
| The planner's worker, share of a core, idle and with a server down | 0.7%, 0.7% | 0.9%, 1.2% | 2.0%, 2.7% |
| Its longest turn | 1.1 ms | 1.5 ms | 2.6 ms |

The CPU figures are the real time of the simulated worker's turns, and include no system calls. About 1,300 real sends and receives a second come on top at
1,000 servers, so the 5% is not proven on real sockets. In all three sizes the lost server's copies were rebuilt within 3 s of the repair delay.
The simulator needs about 5 MB per server at every size; that is the table and an empty replica of each partition.

At 1,000 servers the first version took 4.4% and 6.7%, with a longest turn of 29 ms, though on a loaded machine. Two changes followed: the scan slows down
once a whole pass has found nothing, and table updates are paced to 25 MB/s, because after `init` or a power cut every server needs all routes.

## Balancing

Busy time alone does not show saturation: a lightly loaded worker spends its time on small batches. Four of them were 57% busy at only 30,000 transactions a second. So
saturation needs a queue as well, and loads are compared by request rate.

`stampede bench sale-start --durability memory --stock-rows 100000 --shoppers 100000 --duration 7 --rate 170000 --servers 6`, on the same machine, with six hot
partitions of 50 MB. The six servers and the generator share eight cores. "Drained" is read from the timeline: the time from the step until the checkout median is
under 3 ms again. `rebalance_ms` needs the whole latency bound from then on, and single stalls of the machine restart it.

| Variant | Run | Drained | `rebalance_ms` | Generator |
|---|---|---|---|---|
| `backups` | 1 | never saturated | 0 | kept up |
| | 2 | 1.2 s | 1,000 | lagged |
| | 3 | 1.0 s | 900 | lagged |
| `no-copy` | 1 | 2.6 s | 2,300 | kept up |
| | 2 | 2.0 s | 6,400 | lagged |
| | 3 | 1.7 s | 1,900 | lagged |
| `no-copy`, a later build on a busier host | 4 | 2.2 s | never | lagged |
| | 5 | 3.0 s | never | lagged |
| | 6 | over 4.2 s | never | lagged |

A run whose generator lagged is void by the benchmark's own rule, so only one valid run shows a recovery. With three servers the `backups` variant proves little: a
backup does much of a primary's work, so 115,000 a second saturated one server in only one of three runs, and 165,000 saturated all three.

What went wrong on the way:

- **A handover blocked the migration.** Every move had a 10 s cooldown. With no copy on idle servers, the first handovers saturated the backups' servers, and
  the hot partitions stayed on those three. A migration may now follow a handover after 400 ms, and they spread over five or six. This and the next change were measured together.
- **The data load triggered the balancer**, so the sale began on partitions that were already spread. The benchmark pauses balancing while it loads.
- **Evenness undid work.** After a move for load, the counts of primaries were uneven, and cold partitions moved to make up for it: 10 moves for three hot spots, of which
  7 were for load. Evenness of primaries now waits for 60 s after such a move.
- **A new server was filled too early.** It became a primary before the other servers knew its address, so clients could not learn it, and commits paused for up to 165 ms in 17 of 60
  seeds. Joins are now announced, and a new server takes nothing for a second. The longest pause in those seeds is 5 ms.
- **Repair overfilled servers.** With 25 GB on each of seven 32 GB servers, it placed 636 MB copies on servers that were within one copy of their limit, ran only three at
  once, and evenness shuffled 17 more. A target now needs room for the copy, evenness waits for repairs, and a server takes part in four large copies instead of two.
  That run was not repeated afterward.
- **The planner's role returned to its preferred server** like any primary, and the new planner forgot which servers were down. It now stays.

Detection is the largest part of the first second: the busy fraction is smoothed over 200 ms, and saturation must last 100 ms.

## Leveling the workers

**Problem.** At 1.5 million tx/s on 20 workers, most turns took 250 to 350 us, but one worker's took 900 to 1,800 us, and
it set the p99. It presumably held the hottest row, which is in an eighth of the checkouts. The balancer could not help:
that partition is too hot for any other worker, and it moves no cold ones.

**Options.** Moving cold partitions to the server's other workers would add two in-process hops to each of their
replication rounds, for good. Handing their primary role to a backup costs one handover, and a primary does about 70% of
a partition's work. Request counts overstate a hot partition, whose requests share rounds and the cache, and the busy
fraction is near 1 over a wide range of loads. The length of a turn grows as 1 / (1 - load), and also shows a slow CPU.

**Choice.** Handovers, by turn length. Afterwards the turns of all 20 workers were 240 to 330 us at 1.3 and 1.4 million
tx/s. Its gain by itself was not isolated, because the hosts of the runs with and without it differed by more than that.
In the simulator, a worker with two thirds of its capacity taken by one partition and half by cold ones is back within
10 ms in under 7 s, and nothing moves in the following 15 s.

## Room for a copy

**Problem.** After a zone loss, repairs filled the disks, and 0.3% of requests were refused. On dense servers, 0.2% were refused for memory.
The planner compared only the size of the data with 85% of the memory limit. It knew nothing of the disk, where the log needs several times
the data, or of resident memory that is not data.

**Choice.** Each server reports one number, the data size at which it would refuse growth, so the formulas stay where the limits are
enforced. The planner fills a target to 85% of it. A copy in progress counts twice, as intended data and as resident memory, which errs
toward waiting. For that reason a running copy is cancelled only when its target actually refuses growth, and not when the estimate falls.

The price is that a partition stays on two copies where a third would barely have fitted. The simulator tests both limits and the
cancellation, and a process test checks the reported number. The two large runs were not repeated.

## The delay that counts as saturation

It was 2 ms. Once the servers had become faster, `sale-start` sometimes left one worker just below that, with a checkout p99 of
11 to 18 ms, and nothing moved: leveling leaves hot partitions alone. Three of 15 runs on idle machines took over 5 s to return
within the bound, or never did. In the one that recorded the primaries, all were still on one server. With 1 ms, all of nine
runs, which alternated with nine of those, returned within 0.5 to 1.7 s. At 1.6 million tx/s on a noisy host the two
thresholds could not be told apart: a p99 of 17, 17 and 232 ms with 2 ms, and of 8, 18 and 215 ms with 1 ms.

That did not end it. Of six later runs, one was not back within the bound after 6 s, with a p99 of 23 ms, and one took 4.4 s. Neither
was traced. A signal from the commit latency itself, instead of the queue delay, has not been tried.

## One balancer, which sees commit latency

**Problem.** Relief needed a queue, and leveling moved only cold partitions. So six hot primaries stayed on a server that was 90% busy,
beside idle ones. Relief also chose targets from reports that predated the load step, and then moved the same partitions again.

**Choice.** One balancer replaces both, and the turn length is no longer a signal.

- A busy worker is overloaded once the p95 of its sampled transactions reaches 4 ms, even without a queue.
- A worker restarts the window of its rates when its busy fraction jumps. The planner asks the source's peers for new reports, and 25 ms later plans all moves at once.
- A handover is preferred only if it leaves the backup below 55% of the source's rate. Otherwise the partition migrates directly.

`stampede bench sale-start --duration 3 --stock-rows 100000 --shoppers 100000` on an idle 32-thread machine, alternating. The new build
also has the cheaper commit path, so this does not isolate the balancer. 0 means that the run never left the bound.

| Variant | Build | `rebalance_ms`, six runs | Checkout p99, ms |
|---|---|---|---|
| `backups` | `9a75d6c` | 700, 600, 700, 600, 800, 700 | 115 to 217 |
| | `5cc61e7` | 0, 600, 1,400, 0, 300, 0 | 7 to 76 |
| `no-copy` | `9a75d6c` | 2,400, 2,500, 1,300, 1,900, 900, 700 | 75 to 356 |
| | `5cc61e7` | 0, 200, 700, 1,100, 200, 100 | 9 to 16 |

At `--rate 330000 --duration 4`, `no-copy` took 2.4, 1.8 and 1.5 s, and shed up to 6% of the requests. In an earlier series at that rate, `9a75d6c`
took 2.6 s once and twice did not return. The model counts no relief for the backups of a migrated partition, which may be what is missing.

Handing cold partitions over, formerly leveling, was measured by pausing the balancer: `flash-sale` at 1.3 million tx/s on five servers of three workers,
with memory durability. The checkout p99 was 84, 8.1 and 4.8 ms paused, and 9.2, 7.3 and 4.8 ms active. That is weak evidence, from one run of three.

**What went wrong.**

- **A lower threshold never settled.** To react sooner, `3db8157` counted a worker as saturated from 50% busy. On 64 machines with a slow network, workers
  are that busy from preemption and socket calls alone. There were 20 to 80 migrations a second, and the median checkout took 95 to 140 ms, against 66 ms with
  balancing paused. `c415eb1` restored 85%, and requires 1.4 times the median worker's rate.
- **That median alone would ignore an idle server** while most others are saturated. A worker with no idle time is exempt from it.
- **Primaries moved twice when servers joined.** The guess was that evenness of copies and of roles fought each other. The trace showed another cause: new servers
  become usable a few hundred milliseconds apart, and the first took 189 copies, of which it passed a third on. The mean now counts servers that are still joining.

`slow_commits_move_partitions_before_requests_queue` failed on 3 of 40 seeds, on single reads long after the moves.
Their partition had stayed on the server with the delayed links, whose next round left 6 ms after the read arrived. The send policy held that
output, because it took a longer path for queueing. Since it tells the two apart, all 40 pass.

With the faster servers, `sale-start` at `--rate 280000` saturates the first one again. It was back within the bound after 1.4 and 1.3 s with `backups`,
and 0.9 and 1.3 s with `no-copy`.
