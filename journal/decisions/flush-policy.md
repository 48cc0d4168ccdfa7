# Flush policy

Date: 2027-01-06. Area: CPU and network. Status: current.

When a worker writes. A minimum turn of 250 us took a transaction from 41 to 26 us of CPU.

The mechanisms for a slow network below were later replaced by [one send policy](send-policy.md). The adaptive minimum turn was [removed](sustained-sale-latency.md).

**Problem.** A worker that flushes at the end of every turn, and starts the next turn at once, makes small
batches whenever it is not saturated. At 400,000 tx/s, less than half of their peak, 18 workers were 92% busy.
A minimum turn length (`--min-turn-us`) makes the worker sleep out the rest of a short turn, during which
neither sockets nor other workers have to wake it.

**Measurement.** Commit 6bfd6b0, an otherwise idle 32-core AMD EPYC virtual machine, 3 servers, three
alternating runs of 2 s each:

```sh
stampede bench flash-sale --workers W --durability D --rate R --server-arg=--min-turn-us=T \
  --duration 2 --stock-rows 100000 --shoppers 100000 --json
```

| Workers per server, durability | tx/s | Minimum turn, us | CPU us per tx | Checkout p50, ms | Checkout p99, ms |
|---|---|---|---|---|---|
| 6, memory | 400,000 | 0 | 40.6 to 41.4 | 1.2 to 1.7 | 1.8 to 5.3 |
| | | 250 | 24.8 to 26.8 | 4.0 to 4.8 | 7.1 to 91 |
| | | 500 | 22.9 to 23.5 | 6.3 to 10.9 | 9.9 to 23 |
| 1, disk | 20,000 | 0 | 113 to 115 | 3.1 to 3.4 | 4.9 to 7.0 |
| | | 500 | 69 to 76 | 4.9 to 6.2 | 7.4 to 10.0 |
| | | 1,000 | 54 to 61 | 7.0 to 8.1 | 10.3 to 12.5 |
| 1, disk | 80,000 | 0 | 34.9 to 35.9 | 4.6 to 7.5 | 10.8 to 14.1 |
| | | 500 | 30.6 to 31.4 | 8.5 to 9.1 | 14.3 to 15.2 |
| | | 1,000 | 26.4 to 28.4 | 11.5 to 12.6 | 18.6 to 19.8 |
| 6, memory (commit 3c1180d) | 1,000,000 offered | 0 | 17.7 to 18.3 | 1.9 to 10.8 | 5.4 to 207 |
| | | 100 | 15.7 to 17.4 | 3.4 to 10.9 | 33 to 164 |

At 1,000,000 offered, 965,000 to 1,000,000 committed without a minimum and 981,000 to 995,000 with one.

**First choice.** Flush at once. A checkout crosses about ten turns, so the delay is multiplied by ten, and the
latency bound is 10 ms. The CPU time that a minimum saves is idle time anyway: near saturation the busiest
worker's turns are longer than the minimum, and the peak does not move. The switch stays, for machines whose
CPUs are shared or billed by use.

The wrong guess was that larger batches from the idle workers would relieve the saturated one. It already
reads everything that has accumulated with one call per socket.

Two consequences. CPU time per transaction is meaningful only near saturation. And a worker's busy fraction
alone does not show saturation; the queue delay does.

## A minimum that follows the rate

**What changed the choice.** At 1.2 million tx/s, 20 workers took 21,000 turns a second each and one socket write per
transaction. At 400,000 tx/s on 8 workers, 49% of the profile was the kernel. That time is not free after all: it slows
the sibling hardware thread, and it hides how close a worker is to saturation, which [leveling](planner.md) must know.

| Load, one run each | No minimum | With a minimum |
|---|---|---|
| One hot row, 312,000 tx/s: checkout p99 | 11.9 ms (12 one-worker servers) | 7.4 ms (4 servers of 4 workers, 200 us) |
| `flash-sale`, 1.2 million tx/s offered, on a crowded machine: CPU per transaction | 15.1 us | 10.3 us (200 us) |
| The same at 1.5 million offered, on an idle one: committed | 1,288,000 | 1,279,000 (150 us); 1,368,000 (300 us) |

**Options.** A minimum that holds the busy fraction at 60% was rejected on paper: clients that wait for each answer would
lose throughput at any load that keeps a worker busy. The rate of frames has no such effect below its threshold, and above
it limits itself, since slower clients lower the rate.

**Choice.** No minimum up to 100,000 frames a second, about 15,000 transactions, rising to 200 us at 300,000. The kernel's
timer slack adds 50 us. To make up for the longer hops, a turn passes frames to other workers as soon as it has read them,
and looks at its mailbox a second time before it ends.

## The disk thread on one CPU

The disk thread has no minimum either: each sync covers what arrived during the last one. On one CPU at
80,000 tx/s it woke 4,500 to 5,000 times a second and took 21 to 23% of the CPU, and 7 to 12% under overload.

It shares that CPU with a worker that never sleeps, so it asks Linux for a 100 us time slice, which lets it
preempt. The evidence is weak. At 120,000 tx/s the checkout p99 was 10.3, 14.5 and 14.7 ms without, and 8.1,
10.1 and 14.0 ms with. On a noisier 8-core machine its run-queue wait per wake-up fell in each of three pairs
of runs: from 30 to 22, 363 to 284 and 396 to 82 us. With memory durability the same load has a p99 of 2.3 to
2.8 ms, so most of the difference is elsewhere.

## Between machines: an interval per connection

**Problem.** On the network of [docs/scaling.md](../../docs/scaling.md), round trips slow down as the packet rate rises, and the
cost is paid outside the server process. A fixed minimum turn helped, but had to be set by hand, and also delayed reads from
sockets and disk completions. A budget of writes per second [did not improve the tail](scale.md#a-write-pacer-built-and-removed).

**Design.** A write to an idle connection leaves at once. Further small writes wait until an interval has passed. The interval
follows the queueing delay, which is the kernel's smoothed round-trip time minus its minimum, as a running median over the
connections to peers. Paths faster than 150 us and workers with fewer than 1,000 writes a second are exempt
([their delay still counts for other purposes](scale.md#1000-machines-a-second-time)), so loopback is
not paced: three local servers at 100,000 tx/s reported a delay of 0.

64 one-worker servers at 400,000 tx/s, on one set of machines, of which about five were very slow. Single runs of 4 or 5 s,
medians over the generators and over the servers. The first row also lacks the [adaptive timeouts](scale.md#timeouts).

| Policy | Scatter width | Writes/s | Packets/s | Checkout p50, p99, ms |
|---|---|---|---|---|
| Minimum turn of 2 ms, two runs | 12 | 13,800 | 17,200 | 74 to 82, 672 to 688 |
| Fixed interval of 2 ms | 12 | 14,400 | 17,800 | 74, 649 |
| 4 ms | 12 | 10,900 | 13,500 | 68, 416 |
| 8 ms | 12 | 7,500 | 9,700 | 61, 296 |
| 1 ms | 4 | 12,700 | 15,800 | 61, 401 |
| 2 ms | 4 | 11,300 | 14,100 | 50, 373 |
| 4 ms | 4 | 9,700 | 12,100 | 52, 341 |
| 8 ms | 4 | 7,000 | 9,300 | 60, 336 |

- **An interval equal to the delay sustains itself.** Held output delays the acknowledgements that travel with it. At a quarter
  of the load the interval stayed at 9 ms and the median at 42 ms.
- **Small clusters gain nothing.** On 3 and 4 servers, half the delay took a third off the packets. In about 20 alternating pairs of
  runs the median was lower in about as many as it was higher. So the first 2 ms of delay are tolerated.
- **A stall looked like sparse traffic.** The first version judged the write rate by the time since the last sample. One-core
  machines stall often, so under overload they reported 0.4 ms of delay. With a moving average they report 54 ms, and 180 of them
  committed 272,000 of 300,000 offered a second instead of 252,000.

**Choice.** Two thirds of the delay above 2 ms, up to 20 ms. That is about 3.5 ms on 64 servers.

Two things that did not help. Keeping the processors awake with idle-priority loops lowered the median bare round trip from 2.1
to 1.6 ms, and doubled its p99. And the test machines default to BBR, whose window was 11 to 38 packets and drops to 4 for
200 ms in every 10 s. Stampede's sockets use CUBIC in its place, but on 4 servers eight runs of each showed no difference
beyond the noise (p99.9 of 33 to 64 ms against 39 to 49 ms).

## Three more changes for a slow network

From a network delay of 1 ms on, a worker uses a [standby backup](standby-backup.md), and:

- **The acknowledgement of a `Commit` waits** for another frame to the same server, for twice the network delay and 25 ms at most. Nobody
  waits for it, and the protocol tolerates any delay. `Commit` itself is not held, because readers of the row wait for it.
- **Syncs start 2 ms apart.** A one-core server otherwise syncs most appends alone, and each sync costs 100 to 150 us.

Each row adds one change to the row above. Commit 171ba8b with temporary switches, disk durability, scatter width 4, two alternating runs
of 10 s, not audited. Counts are per second on the median server, and latencies are the median generator's.

| 64 servers of 4 cores, 400,000 tx/s | Socket writes | Packets | Syncs | Cores busy | Checkout p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| None | 9,810, 10,270 | 12,410, 13,030 | 1,190, 1,140 | 1.94, 1.94 | 44, 40 | 110, 96 |
| Standby | 9,940, 10,170 | 12,700, 13,030 | 1,180, 1,260 | 1.92, 1.96 | 46, 40 | 114, 94 |
| Waiting acknowledgements | 8,900, 8,920 | 11,730, 11,660 | 1,320, 1,190 | 1.90, 1.90 | 41, 42 | 95, 103 |
| Spaced syncs | 9,150, 8,790 | 11,920, 11,500 | 430, 420 | 1.82, 1.78 | 40, 45 | 96, 105 |

| 64 servers of 1 core, 27,000 tx/s | Socket writes | Packets | Syncs | Core busy, stolen | Checkout p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| None | 2,140, 1,980 | 2,800, 2,720 | 690, 650 | 61%, 11% | 24, 24 | 108, 124 |
| Standby | 1,760, 1,780 | 2,370, 2,420 | 630, 620 | 59%, 6% | 23, 21 | 106, 110 |
| Waiting acknowledgements | 1,660, 1,670 | 2,330, 2,390 | 600, 610 | 58%, 6% | 24, 22 | 108, 114 |
| Spaced syncs | 1,750, 1,670 | 2,440, 2,390 | 370, 370 | 56%, 5% | 23, 23 | 100, 109 |

**No change moves the latency beyond the noise here.** Each saves what it was meant to: the standby 13% of the packets on small servers, the
acknowledgements 9% on large ones, and the spacing 40 to 65% of the syncs. On large servers the standby saves nothing, because every connection to a
backup is written at the interval either way. On the small ones the benchmark's probe overloads one server, which is in 5% of the checkouts and
so sets the p99. The changes stay because each frees CPU time where that is the limit, and none made latency measurably worse.
