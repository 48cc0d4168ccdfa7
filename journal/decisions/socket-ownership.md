# Socket ownership

Date: 2027-01-06. Area: CPU and network. Status: current.

One client connection per server, with forwarding between workers.

**Problem.** [Workers and connections](workers-and-connections.md) chose, by counting writes, one client
connection per server, with requests forwarded in-process to the worker that owns the partition. The
alternative is one connection per worker, which saves a copy and two thread hops per request. Commit 8a571f7
builds it, for the default owners and without failover.

All figures are from an otherwise idle 32-core AMD EPYC virtual machine, with 3 servers of 6 workers, memory
durability and three alternating runs of:

```sh
stampede bench flash-sale --workers 6 --durability memory --rate R \
  --duration 2 --stock-rows 100000 --shoppers 100000 --json
```

## First result: forwarding collapsed

| Offered tx/s | Design | Committed tx/s | Checkout p50, ms | CPU us per tx |
|---|---|---|---|---|
| 5,000 | direct | all | 1.1 to 1.2 | 488 to 499 |
| | forwarded | all | 1.1 to 1.3 | 505 to 582 |
| 400,000 | direct | all | 1.3 to 1.8 | 41.1 to 41.7 |
| | forwarded | all | 1.2 to 1.7 | 40.6 to 41.4 |
| 1,000,000 | direct | 965,000 to 983,000 | 9 to 34 | 18.0 to 18.2 |
| | forwarded | 606,000 to 831,000 | 54 to 586 | 20.9 to 28.8 |

Below saturation the hops cost almost nothing, so the collapse had to be a queueing fault. Reading the loop
showed two. A turn bounded what it read from clients, but handled every forwarded request at once. So the
turns of the worker with the hottest row grew without limit, and its own sockets, which carry requests for
all workers, were starved. And a forwarded request lost the queue delay of its connection, so the backlog in
those sockets was not shed.

## The fix

Forwarded requests now travel apart from the other messages between workers, and wait in a queue at the owner.
Each turn takes 64 KiB of them, after the work that finishes transactions. Each batch carries the time at which
it reached the server. The two parts were not measured separately.

| Offered tx/s | Committed before (5c95c7c) | Committed after (3c1180d) |
|---|---|---|
| 700,000 | 352,000, all, all | all |
| 1,000,000 | 364,000, 375,000, 980,000 | 965,000 to 1,000,000 |
| 1,300,000 | 224,000 to 235,000 | 1,105,000 to 1,204,000 |
| 1,700,000 | 180,000 to 225,000 | 1,088,000 to 1,314,000 |

In the collapsed runs the generator lagged too, so they show the collapse but not its exact depth.

## Second result

Commit dae2d9e, against its parent with the direct connections applied:

| Offered tx/s | Design | Committed tx/s | Checkout p50, ms | Checkout p99, ms |
|---|---|---|---|---|
| 700,000 | direct | all | 2.1 to 2.6 | 4.2 to 48 |
| | forwarded | all | 1.5 to 1.6 | 2.7 to 5.2 |
| 1,000,000 | direct | 856,000 to 904,000 | 50 to 63 | 420 to 422 |
| | forwarded | 981,000 to 985,000 | 4.9 to 11.9 | 430 to 823 |
| 1,500,000 | direct | 854,000 to 1,011,000 | 202 to 203 | 414 to 416 |
| | forwarded | 1,051,000 to 1,118,000 | 202 to 205 | 424 to 428 |

**Choice.** Forwarding. It commits 10 to 19% more at saturation (ratio of the medians), needs a sixth of the
connections, and lets a replica move between workers without telling any client.

## Queue delay

The first measure of a connection's queue delay was the time since its socket was last empty, as in CoDel. A
bulk load, which keeps a bounded pipeline full, never lets the socket empty, so that time grows without bound
and the load failed with `overloaded`. The delay is now the age of the oldest unread byte. After a read that
fills the buffer, one `FIONREAD` call dates the bytes that remain.

## Peers

Worker i of two servers shares one connection in both directions, so that TCP acknowledgements ride on data.
When both dial at once, both keep the connection that the lower server id opened. Refusing one of the two in
the handshake would be simpler, but a server whose own dial hangs would then refuse its peer for as long.
This was not measured against one connection per direction.

## Many connections, and an idle server

Single runs on a shared 8-core virtual machine, with 2 workers and 4,096 partitions. 10,000 connections were split
5,000 to each worker and added 4 MB of resident memory, because an idle connection has no buffer of its own. A
ping on each in turn cost 17 to 19 us of server CPU.

The idle server took 6% of a CPU. Each worker computed its metrics and readiness ten times a second, and both
visit every replica. They are now computed only when a probe, a scrape, a stop or the memory limit asks, which
leaves 2.8%.
