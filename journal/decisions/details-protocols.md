# Details of the protocols

The policies, tuning constants and corner cases of version 0.2.0 that [Architecture](../../docs/architecture.md) leaves out. [The manual](manual.md) says why they are here.

## Workers

The HTTP gateway has one event loop for each worker. A loop has its own thread, but from 1,000 transactions a second the worker's thread
runs it between turns, so that the two never wait for each other's time slices.

A worker handles requests in windows of 32. It first prefetches what they will touch, one level of
pointers per pass, so that their cache misses overlap. Once a turn has
examined 8 MiB of rows, large executions wait for a later one, so that no turn outlasts the failure timeout.

Frames are addressed to partitions, not to workers. The worker that receives a frame passes it to the
owner through an in-process queue, and the reply returns the same way. So a client needs one
connection per server, and a replica can move between workers
without anyone outside the server knowing. By default every server gives the same block of partitions
to the same worker index, so replication traffic needs no such hop. A block uses one group of three servers, so a worker
has its own connections to only two or three peers. Frames to any other peer take the connection of one worker.

## Who sends the `Prepare`s

The client sends the `Prepare`s of a first attempt, and learns a server's tokens when it connects. The home sends them
in every other case, which takes one more hop:

- A retry, a transaction with a reservation or above 8 KiB, or a client without the token or the connections.
- A client that is near the servers and has few requests in flight, because each `Prepare` would take a packet of its own.
- A vote that is overdue, because the client may have stopped between its sends.
- For a second after the home's own operations have failed or waited. It then tests them before it sends `Prepare`s, so a sold-out row
  costs no intents. Otherwise each operation runs once.
- For a second after a server has reported a backlog to the client, so that the homes' admission meters the `Prepare`s.

## Intents

An `update` of a row above 4 KiB is an exception. Its intent holds the operations, and its commit the after-image, so
the work of a follower stays in proportion to the bytes that it receives. So does an intent that writes a row with a lifetime,
because that starts at the commit. The retention of a dated idempotency key counts from its date, so it needs no such intent.

Attempts, intents and locks live in one `Engine` per worker. When a primary moves to another worker, its undecided attempts abort and its locks are rebuilt from its intents,
as in a handover.

## Forwarding

Where a round trip takes 1 ms or more, a worker that is at most 80% busy **attaches** responses, votes and `Commit`s to their round,
and one follower **forwards** them (R17). A read then takes three hops, and a checkout five. The primary sends such an output itself if the
follower's receipt is late, and every retry. A client that loses a forwarded response resends its request after 250 ms.

## Failover

Servers that share partitions exchange a heartbeat every 50 ms, from a thread and a connection of their own. Data counts as a heartbeat.
Workers ping each other only to measure delays, or when heartbeats are missing.

| A peer is | After | Effect |
|---|---|---|
| Slow | Pings that are later than those of the other servers | The planner hands its roles over |
| Lagging | A ping that is 600 ms late, while another peer has been prompt for 2 s, unless the delay has fallen by a quarter in that time | Messages take relays. It still counts for a quorum |
| Suspected | A reset connection, 200 ms of silence, or 600 ms in which its worker answers nothing | It counts for no quorum |

All partitions of a suspected primary elect at once, and their
candidates start in a fixed order, 15 ms apart, so that votes do not split. A learner gets a pre-vote only for a longer log. A voter whose grant wins the pre-vote sends its vote
at once, so an election takes one round trip. Pings also measure round
trips. A server whose pings to all peers are 30 ms late campaigns last, and the timeouts of votes, handovers
and `Prepare`s allow for a slow peer.

A follower refuses pre-votes while its primary responds, but then asks whether that one still has the role. A primary that loses its quorum
tells its members by campaigning, and a leaving member by a notice.

The winner has every committed entry. It rebuilds its lock table from the intents, within the turn's budget, and then opens. It
resends its decisions and asks the homes about its intents. While a partition has no primary, its
other replicas keep requests for up to 300 ms, and then serve or redirect them. Clients and servers
therefore only need to ask another replica, and a failover needs no broadcast.

A link can fail while both of its servers keep their quorums. Messages between primaries then take up to
four relays: a responsive peer of the sender, and the followers of the receiver. Once one worker suspects a peer, the workers that do not monitor it use relays too. A server that hears nothing
from a peer tells it so, which reveals a one-way loss. A client that cannot reach a primary connects to it
through one of its followers, which copies the bytes. If the primary accepts no connection at all, the follower asks it to dial back.
The planner's messages take relays too.

Stalled disks do not stop heartbeats. A primary whose held outputs make no progress for five failure timeouts keeps its role, but refuses new work
with `overloaded`, reports its partition as unavailable and stops counting toward its worker's admission limit. One whose own disk lags that long, with a backlog of 64 MiB, hands its role over.

A primary keeps the log for a lagging follower, up to 128 MiB per partition and within the
budget of its server. Beyond that the follower copies an image. A follower that answers but
lags by more than 16 MiB slows the partition down for one second at most.

When a link returns or a server restarts, a worker sends the missed entries of all its partitions in batches of
about 256 KiB for each peer, one per round trip, so they never queue far ahead of new work. New entries are
not paced, so the backlog shrinks at any write rate. Nor is a follower that a quorum needs.
