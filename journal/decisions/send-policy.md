# One send policy, and links that belong to servers

Date: 2027-01-08. Area: CPU and network. Status: current.

One policy replaces eight mechanisms. Links that belong to servers took the median on 64 servers from 89 to 68 ms.

**Problem.** In 0.1.0, more cores made a server slower between machines. Each worker had a connection to every peer and
replicated with twelve of them, so four workers sent far more packets than one. Eight mechanisms in two crates decided when
a byte left ([flush policy](flush-policy.md)), and the simulator never ran the one that measured the network.

Unless stated, figures are the checkout p50 and p99 of `flash-sale` in milliseconds, from runs of 4 s after 2 s of warm-up, on
virtual machines of four cores whose network is a tunnel in user space. Sets of machines differ by a fifth, so compare only within a table.

## Design

1. **A worker owns whole copysets** (f21ecb7), so it replicates with two or three peers.
2. **Links belong to servers** (900a22e). Frames to any other peer go through one worker's connection.
3. **One policy** (d09704f). A connection is written when its waiting bytes, times the time since its last write, reach the cost
   of a packet. That makes the interval proportional to the inverse square root of the connection's rate, which minimizes the total
   wait for a given number of packets. The cost is the mean write size times 1.5 times the queueing delay of pings above 0.25 ms.

The write pacer, its sparse mode, the piggyback queues, spaced syncs, the standby backup and `TCP_INFO` are gone. The minimum
turn and replication's deferred rounds remain, because they save CPU time and not only packets.

## Each part by itself

Temporary switches changed one thing at a time. These runs were not audited.

| 64 servers, 400,000 tx/s, balancer paused | Runs | Packets/s, median server |
|---|---|--:|
| **The design** | 69, 150; 66, 144 | 15,500 |
| A connection from each worker to each peer | 90, 206; 88, 216 | 17,100 |
| Factor 4, nothing tolerated | 66, 150 | 13,400 |
| The same with one interval for all connections | 80, 178 | 12,800 |
| The same factor, and turns of at least half the delay | 66, 135 | 12,100 |
| Factor 10 | 72, 158 | 11,100 |
| One worker | 50, 118 | 13,900 |

| 16 servers, 100,000 tx/s | One run | Socket writes/s |
|---|---|--:|
| Factor 1, 1 ms tolerated | 36, 81 | 12,500 |
| Factor 1, nothing tolerated | 35, 68 | 10,200 |
| Factor 2, 0.5 ms tolerated | 40, 77 | 9,300 |
| The same with a standby backup | 44, 117 | 9,100 |
| The same with a connection from each worker | 40, 81 | 12,300 |
| Factor 4, 0.5 ms tolerated | 42, 79 | 7,400 |

Latency is nearly flat in the factor. Shared links and unequal intervals gain on 64 servers, and nothing on 16. Longer turns
on a slow network were left out, because one run does not show a gain. Whole copysets were not measured by themselves.
On loopback the policy costs nothing: see the last table.

## Against 0.1.0

Default settings, one set of machines, three alternating pairs of fresh clusters, every audit passed. The new build also has
the new transaction path and shared rounds. On 64 servers, each cluster ran 400,000 tx/s twice and then 1.2 million.

| Servers, tx/s | 0.1.0 | New |
|---|---|---|
| 4, 25,000 | 28, 48; 25, 48; 20, 36 | 27, 43; 29, 52; 26, 44 |
| 4, 200,000 | 73, 166; 71, 197; 56, 136 | 58, 127; 45, 106; 49, 140 |
| 16, 100,000 | 50, 102; 55, 128; 55, 122 | 40, 82; 36, 73; 42, 80 |
| 16, 400,000 | 72, 202; 76, 208; 73, 182 | 56, 156; 52, 126; 57, 200 |
| 64, 400,000, first run | 132, 358; 114, 422; 121, 416 | 77, 213; 72, **1,114**; 66, **959** |
| 64, 400,000, second run | 135, 391; 111, 274; 111, 291 | 73, 198; 62, 133; 66, 137 |
| 64, 1.2 million | 565, 2,032; 590, 1,860; 565, 1,958 | 124, 1,802; 94, 1,475; 105, 1,671 |

- **The first seconds can have a worse tail than before.** In the two bold runs, 0.01% and 0.22% of the requests were refused. The p99
  grew steadily for four seconds and then fell at once, while primary roles moved. The cause, found later, was a fixed limit of 1,024 `Prepare`s in flight per worker:
  the hottest row's home needs 700, and exceeds it once votes take 50 ms.
- **Hot rows still stop the scaling.** At 1.2 million, 2.5 to 3.3% failed (0.1.0: 2.0 to 4.0%), and a generator lagged in five of the six
  runs. In the first new run, 70% of the time of a multi-partition transaction was spent waiting for locks.
- **Four lightly loaded servers gain nothing**, and may lose a little.
- **One worker is still faster than four** where the load allows it. With memory durability, 16 servers took 24 instead of 32 ms.

## Wrong guesses

- **The first run on 64 servers gained nothing**: 95 ms, rising to 140 within two minutes, against 109 to 114 for 0.1.0. The balancer
  took workers that the tunnel had descheduled for overloaded, and moved 20 to 80 copies a second. Each move gave a worker more peers. It
  now moves load only from a worker that has far more than the median.
- **One copyset per block left servers 17% short of copies** whenever the server count was no multiple of three. Leaving the copyset
  when a running count was high gave workers up to five peers, and was still uneven. A search after the assignment, which moves only
  what is over 3% off, gives 2.0 to 3.2.
- **A request can be newer than the turn that handles it**, because a worker reads the clock once per turn. That aborted real servers
  under overload. The simulator can now skew its workers' clocks.

## Descheduling

On 258 servers of one core the policy held nothing. It discounts three of the sender's own turns from a ping's delay, and the network's
processing and the hypervisor had made those turns long: a worker was busy for three to four times its CPU time. A fixed delay showed what it missed.

| One run each, Zipf 0.6 | 70,000 tx/s | Packets/s | Stolen | 110,000 tx/s |
|---|---|--:|--:|---|
| No delay seen | 30, 84 | 3,000 | 19% | 59, 131 |
| 5 ms added | 29, 76 | 2,100 | 6% | 50, 112 |
| 10 ms added | 27, 63 | 1,700 | 3% | 42, 98 |

So each multiple of the CPU time above two now counts as 10 ms of delay (6741882). The simulator does not model descheduling.

## The simulated network

Each packet occupies the interfaces of its sender and its receiver for 45 us on average, in bursts.
`cargo run --release -p stampede-sim --example sale_latency -- --servers 64 --rate 400000` prints one run.

With only that, 64 simulated servers collapsed, and real ones did not. Senders pace by their own delay, so the hottest row's server
received more packets than its interface could take. A cheaper packet for all, or free packets for clients, had not helped. What did is
that a packet costs a quarter while another one of its connection is still queued (1db0acc), as receivers handle those together.

| 64 servers, 400,000 tx/s | Simulated | Measured |
|---|---|---|
| Five hops, every packet at full cost | 66, 3,800, with failures | |
| Five hops, 4 workers | 38, 63 | 31, 62 |
| Five hops, 1 worker | 32, 53 | 23, 51 |
| The home sends each `Prepare`, 4 workers | 43, 68 | 40, 74 |

The measured runs are from one set of machines, without a [shared thread](shared-thread.md). The model's median is 8 to 40% too high, and it has no slow machines.

## The turn on one machine

Three servers of two workers with disk durability, on an otherwise idle 32-core machine, at 400,000 tx/s. Ranges of six interleaved runs of 4 s.

| Variant | CPU us per tx | Checkout p50, ms | Turns, thousands |
|---|---|---|---|
| **Default**: a minimum turn that follows the request rate, up to 200 us | 11.0 to 11.9 | 4.7 to 5.2 | 83 to 87 |
| No minimum while the worker syncs, as in 0.1.0 | 11.9 to 12.6 | 3.9 to 4.4 | 135 to 154 |
| No minimum | 13.5 to 14.2 | 2.9 to 3.3 | 235 to 331 |
| A minimum of 400 us | 9.6 to 10.9 | 6.4 to 6.9 | 48 to 49 |
| No send policy | 10.9 to 11.9 | 4.8 to 5.2 | 83 to 86 |
| Frames reach other workers only at the end of a turn | 11.0 to 11.6 | 5.2 to 5.4 | 81 to 85 |
| No short time slice for the disk thread (now the default) | 11.1 to 11.9 | 4.9 to 5.2 | 83 to 86 |

A turn still costs about 50 us, with its three socket writes and the reads that they cause. Keeping the minimum during a sync saves
8% of the CPU time for 0.8 ms. At 400 us the p99 is 8.7 to 9.7 ms, too near the bound of 10.
