# Workers and connections

Date: 2027-01-06. Area: CPU and network. Status: current.

One client connection per server, with forwarding between workers.

**Problem.** One send and one receive cost about 10 us of CPU on loopback, whatever their size, and the
goal is 4 us per transaction. So the number of writes per turn decides the throughput at a given
latency. Replicas must also be able to move between the workers of a server.

**Options.**

1. Every worker is an endpoint. With 3 servers of 7 workers and 10 client threads, a worker writes to
   14 remote workers and 10 clients per turn. Clients and peers need a table from partition to worker,
   and moving a replica between workers becomes a cluster-wide routing change.
2. The cluster knows only servers. Worker i connects to worker i of each peer, a client has one
   connection per server, and a frame that arrives at the wrong worker is passed on in-process. A worker
   writes to 2 peers and 1 or 2 clients per turn, and to the other workers' queues without a system call
   unless they sleep. It costs one copy of the frame and one more hop.

**Choice.** Option 2, by the count above, before any measurement. The default owner of a partition is a
block (`partition * workers / partitions`) and not `partition % workers`, because the placement deals
primaries round-robin and the two moduli would correlate: with 3 servers of 3 workers, one worker
would hold all of a server's primaries.

The forwarding is inside the core, not the server, so the simulator runs multi-worker servers too.

The same reasoning gave one write-ahead log per server instead of one per worker: records do not
depend on the worker count, a replica moves between workers without rewriting anything, and one
`fdatasync` covers all workers.
