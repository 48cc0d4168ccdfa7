# A standby backup

Date: 2027-01-06. Area: CPU and network. Status: removed.

Rounds to one backup first; later removed.

## Problem

At 420 transactions a second per server, few messages share a packet. Per `flash-sale` transaction the protocol sends:

| Messages | Count |
|---|---|
| Appends and acknowledgements of rounds that a client waits for: 1.4 rounds, two backups | 5.6 |
| `Prepare`, vote, `Commit` and its acknowledgement: 0.4 participants | 1.6 |
| The response | 1 |

Resolutions, deletions of decisions and commit indexes already wait 10 to 20 ms for a round to share. Measured on 64 one-core
servers, the sum is 6.3 socket writes, and pure TCP acknowledgements make it 8.0 packets. Each machine's core is then 54% busy, of
which the server takes 9%; the rest is the [tunnel](../measurements/cluster-runs-0.1.0.md#the-network). From about 50% on the hypervisor takes time
away, and latency follows.

## Design

The primary and one backup are a quorum. While the network delay is at least 1 ms, a round goes to one backup. The other, the
standby, gets the last round and all new entries on multiples of 40 ms, or as soon as 32 KiB have accumulated.

- **A late round** goes to the standby at once, and the two change roles. Late is three times the worker's mean latency of
  rounds, from 2 to 30 ms. A slow backup thus ends up as the standby.
- **Both get every round** during a handover or a change of members, while either is suspected or behind, and while the primary's
  own disk is behind the commit index.

**Safety.** Only the time at which an append leaves changes, and the protocol allows the network any such delay. A commit still
needs two durable copies, and an output a later round that a quorum has acknowledged (R2). In a failover the standby's log is
usually the shorter one, so the other backup wins, as it would against any lagging follower (R3).

**Cost.** The third copy of a commit is up to 40 ms late. A round no longer ends with the faster of two backups, which is why a
fast network does not use a standby.

**Rejected on paper:** letting the standby's appends ride in other packets to its server. Each would cause an acknowledgement in a
packet of its own, unless the append carried a flag, and a read would still cost two appends.

## Measurements

64 one-core servers with 276 partitions and 27,000 tx/s at Zipf 0.6, which per server is 400,000 tx/s on 950. One set of machines,
one run of 7 or 8 s per figure, not audited. Counts are per second on the median server; latencies are the median generator's.
Two or three machines lost 30 to 50% of their time in bursts, and decide the p99 of a run more than any change does.

| Durability, scatter width | Standby | Socket writes | Packets | Stolen CPU | Checkout p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| memory, 4 | no | 2,670, 2,680 | 3,360, 3,370 | 7, 8% | 14, 14 | 62, 53 |
| | yes | 2,110, 2,150 | 2,670, 2,740 | 2, 3% | 12, 12 | 40, 65 |
| memory, 12 † | no; yes | 2,710; 2,290 | 3,400; 2,890 | 11; 4% | 19; 14 | 64; 47 |
| memory, 2 † | no; yes | 2,580; 1,870 | 3,280; 2,440 | 7; 3% | 13; 14 | 94; 80 |
| disk, 4 † | no; yes | 2,140; 1,910 | 2,840; 2,490 | 12; 6% | 26; 20 | 89; 66 |
| memory, 4, twice the rate † | no; yes | 2,390; 2,320 | 3,240; 3,170 | 11; 7% | 34; 31 | 83; 97 |

† With the benchmark's probe, which adds 1,000 writes a second on one server.

At twice the rate the [write interval](flush-policy.md#between-machines-an-interval-per-connection) sets the packet rate, and the
standby gains little. These runs had a round timeout of twice the mean. Three times cut the changes of role from 20 to 8 a second
and server, at the same latency. Batches every 100 ms saved no packets, because pings then take their place.

## What did not help

The same setup with memory durability, width 4 and a standby. Two runs each.

| Change | Packets that are no write | All packets | Checkout p50, ms | p99, ms |
|---|---|---|---|---|
| None | 560, 590 | 2,670, 2,740 | 12, 12 | 40, 65 |
| Turning `TCP_QUICKACK` off again on sparse connections | 520, 530 | 2,670, 2,620 | 12, 13 | 53, 94 |
| A minimum retransmission timeout of 44 ms, which lets the kernel delay acknowledgements for 40 ms instead of 16 | 520, 510 | 2,540, 2,600 | 14, 15 | 102, 90 |
| Both | 480, 480 | 2,540, 2,610 | 15, 13 | 54, 46 |
| Both, and a write interval from 0 ms of network delay instead of 2 | 370, 390 | 1,880, 1,860 | 22, 24 | 52, 49 |
| A write interval only from 6 ms of delay, and its baseline | 600, 600; 580, 580 | 2,870, 2,870; 2,710, 2,710 | 10, 10; 12, 11 | 39, 37; 38, 39 |

- **TCP acknowledgements** are a fifth of the packets, and socket options removed a sixth of those. Each pair of servers already uses
  one connection in both directions. None of it was kept.
- **The write interval** is about 0.5 ms in this regime. A longer one trades 10 ms of median for a third of the packets, and a shorter
  one leaves the tail as it is. It stays.
- **Heartbeats** were already suppressed by other traffic, apart from five pings a second that test the direction back.

## Cost on a fast network

`core_cost`, without and with the standby and the [waiting acknowledgements](flush-policy.md#three-more-changes-for-a-slow-network),
neither of which is active there: 1.0% more instructions, and 6.76 against 6.89, 5.35 against 5.37 and 5.27 against 5.26 us per
transaction with both builds on one CPU. Three local servers at 100,000 tx/s on a crowded machine took 17.5 to 17.7 us without, and 15.8 to 18.3 with.

## Removal

The standby was removed once the send policy decided every write. On 16 machines at 100,000 tx/s, in one run each, the
median and the p99 were 44 and 117 ms with it, and 40 and 77 ms without. It saved 2% of the writes: 9,140 a second against 9,330.
