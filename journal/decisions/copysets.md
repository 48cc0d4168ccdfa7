# Copysets: how many peers each server has

Date: 2027-01-06. Area: replication and placement. Status: current.

Twelve peers per server: of 64 servers, 20% of the pairs can stop a partition.

## Problem

With random placement, 64 servers and 4,096 partitions, every server shares a partition with every server of the other
zones. Each is a heartbeat stream and a separate write per loop turn, and any two failures in different zones stop a partition.

## Options

`plan_cluster` groups the servers into copysets of three until each has about `--scatter-width` peers. The table is for three
zones and 4,096 partitions. "Pairs" is the share of all pairs of servers whose joint failure stops some partition, and "triples"
the share of triples that hold all copies of one; both are counted in the plan. Heartbeats are the pings and pongs that the median
one-worker server sends per second when idle, from `cargo run --release -p stampede-sim --example scale -- 64 --scatter-width W`.

| Servers | Width | Mean peers | Heartbeats/s | Pairs | Triples | Copies per server |
|---|---|---|---|---|---|---|
| 64 | 2 | 2.1 | 64 | 3.3% | 0.05% | 65 to 257 |
| 64 | 6 | 6.2 | 144 | 9.8% | 0.16% | 184 to 197 |
| 64 | **12** | 12.4 | 288 | 19.6% | 0.32% | 185 to 196 |
| 64 | 24 | 24.4 | 576 | 38.7% | 0.63% | 185 to 196 |
| 64 | 128 (any peer) | 42.7 | 1,032 | 67.7% | 2.29% | 186 to 196 |
| 1,000 | 6 | 6.0 | | 0.60% | 0.0006% | 10 to 15 |
| 1,000 | **12** | 9.7 | 242 | 0.97% | 0.0010% | 11 to 14 |
| 1,000 | 24 | 12.7 | | 1.27% | 0.0013% | 11 to 14 |

What a narrow width costs is computed, not measured. A failed server's primaries go to its peers, so each gains `1 / width`
of its load: 50% at width 2, 17% at 6, 8% at 12. Those peers are also the only sources for the repair. At 94 GB per server
(2 TB, three copies, 64 servers) and 190 MB/s per source, that takes 250 s at width 2, 82 s at 6, 41 s at 12 and 12 s unbounded.

## Choice

12. Heartbeats and risky pairs grow linearly with the width, while the exposure of a pair lasts for one repair, which shrinks
linearly. The product is about constant, so the deciding figure is the load that a failover adds, and 8% fits in ordinary headroom.
Width 2 also cannot place evenly when the server count is no multiple of three. [Between machines](flush-policy.md#between-machines-an-interval-per-connection), a narrow
width also saves packets.

Giving each copyset an equal number of partitions was rejected on paper: with zones of 22, 21 and 21 servers some servers are in
seven copysets and others in six, a 17% difference in memory. Each partition instead takes the least loaded copyset of its primary.

Repair prefers targets that already share partitions with the surviving members, and filling a new server stops adding peers at 24.
Nothing regroups the copysets later, so many failures and resizes widen them.

The default later became two peers for each worker, from 4 to 12, so that [a worker owns whole copysets](send-policy.md).

## The peers of a worker after a repair

Repair chooses a target by the peers of its server, not of the worker. In the simulator, with 15 servers of four workers in three zones, every worker began with two peers.
After one server was rebuilt, 38 had two, 4 had three and 14 had four. After a second one, 3 of 52 had five. A target that joins two survivors must gain up to two, so a rule for
workers could save little, and none was built.

With 64 servers the first plan is less tight than that: 144 of 256 workers have two peers, and the others four to eight.
