# The baseline, and the roofline of flash-sale

Date: 2027-01-06. Area: CPU and network. Status: current.

The baseline, and the cost of each type of transaction.

**Baseline.** The baseline is commit 6bfd6b0. On 6 cores with memory durability it carried 200,000 tx/s at
21.6 us of server CPU each, with a checkout p99 of 52 ms (turns of at least 500 us).

## Cost by transaction type

Over all three copies, in the state machines alone, at commit 8a5185f. The machines expose no hardware counters, so
instructions and misses are callgrind's, with a 1 MiB last-level cache, which is what these machines effectively have.
The commands are `core_cost --only TYPE`, with `--disk` for the last column.

| Type | CPU us | Cycles at 2.6 GHz | Instructions | Cache misses | Frames received | Network bytes | Log bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Read | 0.7 | 1,800 | 6,100 | 38 | 4.2 | 274 | 0 |
| Cart write | 1.7 | 4,500 | 11,400 | 122 | 4.7 | 917 | 808 |
| Checkout | 16.4 | 43,000 | 77,000 | 594 | 18.4 | 2,994 | 2,987 |
| The mix | 3.8 | 9,800 | 22,000 | 196 | 7.4 | 1,085 | 930 |

The times are single runs, and double when the host is busy. System calls and packets belong to a turn, not to a type.
A turn of 250 us at 65,000 tx/s per worker has about 16 transactions, and makes some five writes, as many reads, a poll
and a sleep: 0.3 packets and 0.75 system calls per transaction.

## Against the hardware

| Resource | At the hardware's rate | Per transaction |
|---|---|--:|
| 22,000 instructions | 3 per cycle on a core of its own, half of that beside a busy sibling thread | 2.8 to 5.6 us |
| 196 misses | 7 to 15 ns each when they overlap. A prefetch that finds no free buffer stalls | 1.4 to 2.9 us |
| 0.3 packets | 10 us for a write and its read | 3 us |
| 1,085 network bytes | 1.5 GB/s | 0.7 us |
| 200 bytes of new memory | 0.5 to 3 s per GB | 0.1 to 0.6 us |
| Sum | | 8 to 13 us |

Real servers measure 6.0 to 7.8 us with one worker each and turns of 400 us, and 11 to 13 us with 20 workers, when all 32
hardware threads are in use. So they are at the roofline *of this design*. The first estimate of 2 to 2.5 us assumed batches
of 64 within a partition. With 4,096 partitions and turns below a millisecond, a batch holds about one transaction per
partition, and the latency bound allows no longer turns, since a checkout crosses about ten.

The goals of 4 us and five times Valkey are out of reach for two measured reasons. The misses, the bytes and the new memory
alone take 2.2 to 4.2 us. And a checkout is 70% of the instructions, with no function above 3% of them: it is five log entries
on three partitions, each on three copies. The instruction count is this implementation's and not a hardware limit. A third
pass after these tables gained 12% of CPU time, in steps of 1 to 6% ([prefetching](prefetching.md)).

Three servers of one core would have 7.5 us for each of 400,000 transactions a second. They need 6 to 7 us at 350,000 with memory
durability, and with disk durability used 13 us at 210,000, the highest rate tried. Three of two cores with TLS and keys would have
15 us, and used 18 at 300,000.

**Deciding by votes** was not built. It would save a checkout one round trip of four and no CPU time, and on one machine the
p99 is 5 ms until the CPUs saturate. Between machines round trips do limit the latency ([scale](scale.md)).

## What limited the rate within the bound

At 1.2 to 1.4 million tx/s the p99 was 5 to 10 ms for 35 to 40 s, and then 150 to 400 ms. The first guess, the worker with the
hottest row, was real but smaller ([leveling](planner.md)). The episodes began after about 50 million transactions whatever the
rate, which is 10 GB of orders. From there on the virtual machine used memory that its host had never supplied, and each first
touch stalled a CPU. After touching and freeing 96 GB once, the same 50-second runs had a p99 of 4.9 ms at 1.3 million and 9.4 ms
at 1.4 million tx/s. Both systems are measured that way now.

Fewer client connections help too: at 1.5 million tx/s, 5 generator threads instead of 10 took the cost from 12.5 to 11.6 us and
the p99 from 23 to 10 ms. The published runs keep the default number.

**A measuring mistake.** To save time, several clusters with disk durability were once run side by side on separate
CPUs. They shared one disk, and their tails were ten times worse than alone.

## The two durabilities

| Durability | Cores | Rate, tx/s | Checkout p99, ms | CPU us per transaction |
|---|--:|--:|---|--:|
| Memory | 20 | 1,500,000 | 5.3 over 60 s | 11.1 |
| Disk, with 12 checkpoint cycles in each run | 9 | 400,000 | 5.9 to 7.1 over 60 s | 17 to 19 |

At the second row's load and cores, memory durability had a p99 of 2.4 ms. [Disk tail latency](disk-tail-latency.md) traces
the difference, and [its bandwidth](disk-bandwidth.md) the limit of the shared disk in long runs.
