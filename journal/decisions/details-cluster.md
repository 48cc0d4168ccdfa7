# Details of placement and budgets

The policies, tuning constants and corner cases of version 0.2.0 that [Resizing and balancing](../../docs/placement.md), [Operations](../../docs/operations.md) and [Resource limits](../../docs/limits.md) leave out. [The manual](manual.md) says why they are here.

## Joining

A starting server asks its seeds for their cluster and durability before it accepts any peer. One that exits here leaves its data
unchanged. A seed whose cluster has another name is ignored.

| The server has | It |
|---|---|
| An empty data directory | Joins the cluster of the seeds that answer, or waits for `init`. It exits if they belong to different clusters. Without a name, it waits while the silent seeds that this cluster does not know outnumber the seeds that belong to it, unless three do. Without seeds, it joins a cluster that dials it by its id |
| Data | Exits if `seeds` has another name than the data, or if most seeds have another cluster or durability, or if its release does not support the cluster version. Without seeds, it asks its former peers |
| Data from another advertised address | Also waits until a seed confirms its cluster, and exits if as many contradict |
| Data, and memory durability | Also waits until another server of its cluster runs |
| The id of a running server | Exits. While that server is paused, it retries. Of two that join at the same moment, one exits |

## Stopping

| Signal | A server | `local` and other commands |
|---|---|---|
| `SIGTERM`, `SIGINT`, `SIGQUIT`, `SIGPWR`, `SIGXCPU` | Stops gracefully | Stop, and `local` stops its servers gracefully |
| `SIGHUP` | Reloads its credentials | The same, except under `nohup` |
| `SIGUSR1`, `SIGUSR2`, `SIGALRM` | Ignores it | End at once |

A stopping server fails `/servingz` and `/readyz`, and hands its primaries over. If `/servingz` has ever answered 200, the server
accepts HTTP requests for another `--shutdown-delay-ms`, and answers them with `Connection: close`. Keep your load balancer's probe
interval times its failure threshold below that delay: 2 s and 3 failures fit the default.

The server then finishes its HTTP requests. It waits until each of its partitions has two other current members, unless one is stopping at the same time or both have stopped.
`--shutdown-timeout-ms` after the delay, or another `SIGTERM` or `SIGINT` at any time, ends that wait and the remaining HTTP requests. With memory durability it then saves its rows, and waits for disk space if it must.
Exit status 0 means that everything was saved. A `SIGKILL` before that discards the rows, so give the service manager no stop timeout,
and stop the service before you shut its machine down.

## Status

| Problem | Severity |
|---|---|
| Partitions are unavailable, or a server refuses inserts | `critical` |
| Requests are shed, time out or lose conflicts, at over 1% of the commit rate | `critical` |
| The p99 of a kind of request is 100 ms or more | `warning`; `critical` if the median is too |
| Partitions are degraded, rows wait for an unavailable home, or peers cannot connect to a server | `warning` |

## Server and partition states

| Partition | |
|---|---|
| `healthy` | A primary and three caught-up copies: each is within 512 KiB or one failure timeout of the commits |
| `degraded` | It serves with two. `reason` names the missing server |
| `unavailable` | Requests are refused. If no primary has a quorum, start the missing servers, or run `stampede recover`. If it awaits an interrupted restore, repeat that |

| Server | |
|---|---|
| `up` | It reports to the planner |
| `down` | No report for 3.5 s, or for 0.75 s after a peer suspected it |
| `draining`, `drained` | Its copies are leaving, or have left |

Changes of primary and membership show within milliseconds. Rates and sizes are up to a second old. A server's memory is the resident memory
that `--memory-limit` counts. A partition's request rate omits `schedule` requests, which concern the rows of other partitions.

## Resizing

To **add** a server, start it with `--seeds` and an empty data directory. Once a peer has connected to its advertised address, it takes copies and primary roles from the
fullest servers until it has its share. Before that it receives only a lost or drained copy that no other server can take, and never beside a second such server.
Copies are spread by size and count, as evenly as the zones allow, and primaries by worker count.

A drain is refused if fewer than three running servers would remain. It skips a partition until both of its other
copies are caught up. If a server is lost later and no other can take its copies, the draining or drained one does, until a new server joins.

A removed server that starts again with its data is listed as `drained`, until `drain --cancel`.

A **restart** needs no drain. The server rejoins its partitions, and its primary roles return a second later.

## Repair

A server that is loading its data is not replaced while it gets further than any of its starts since it went down.
When a server has been down for `--repair-delay-ms` (10 s) and a partition's primary has lost it too, the copy is rebuilt
on another server. If the server rejoins first, the repair is cancelled. A copy whose server runs but does not answer its
primary is replaced after twelve times that delay. A three-server cluster has nowhere to rebuild, and stays degraded.
An empty server that takes over a dead one's address receives its copies without the delay: see Replacing a machine.

The target is a light server, preferably one that already shares partitions with the other two members, so a repair adds few peers to a worker.

If a whole zone is lost, the copies go to the remaining zones, and they move back when it returns. Leave memory and disk space for that: with three equal zones, use at most 56% of the capacity.

Repairs, drains and rebalancing are paced. A server takes part in four copies at once, or in up to 64 that total 256 MiB.
No copy moves for evenness while a repair is pending. A server receives a copy only if its data then stays within 85% of its
capacity, so a partition stays degraded if no server has room for it, and `status` says so. The capacity is the lower of two sizes: `--memory-limit`
minus the resident memory that is not data, and the data whose log fits on the disk. A copy whose target
reaches a limit anyway is cancelled.

## Migration

`POST /v1/partitions/1234/migrate` and `Client::migrate_partition` do the same. If the target holds a follower, only the
primary role moves. Otherwise the member that it replaces streams the partition to it while the primary serves, and one short cutover follows,
which clients see as a redirect. The target replaces the primary's copy, unless the zone rule requires another, or allows one that is behind.
A move is refused if neither the target nor a member that it needs a link to accepts connections.

| If, during the move | |
|---|---|
| the command is interrupted | The move goes on |
| the primary, a follower or the planner fails | The move goes on under their successors |
| the target fails | The move rolls back, and the command names the reason |
| the sender or its link is slower than the partition's writes | The copy starts again from each other member. Such a copy needs a comparison of all three |
| the target's own link or disk is slower than those writes | After three copies, the partition refuses the excess with `overloaded` until the move ends. That server cannot keep its copy current under this load, so prefer to cancel and choose another. An automatic move rolls back instead, and slows no writer |

A move copies the member that it replaces, so a diverged copy moves with it and is outvoted by the next comparison.
Until then it can serve as the primary, even if it was a follower before the move. If a move has to copy another member, it compares the three
once the new copy is complete, and repeats that copy if one has diverged. The move fails if all three differ. A repair has only two copies, so it cannot tell which of them is correct.
Neither can a move while a member is down.

## Balancing

A worker is **overloaded** when it is 85% busy, and either its requests queue, or the slowest twentieth of its
transactions take 4 ms or more. A queue counts about 40 ms after a step in the load, and otherwise after 100 ms. Lock waits do not count, nor does any
latency while packets queue in the network. Its hottest partitions then move. They leave the server only if the worker has 1.4 times the
median worker's request rate, or no idle time at all.

1. To an idle worker of the same server.
2. By handovers to followers, until the workers are level.
3. If no handover helps, by a migration to an idle server. It starts once the overload has lasted as long as the copy will take, at the rate of the latest copies.

A partition that is too hot for any other worker stays, and the worker hands its other primaries over. So a very hot row ends up
with a worker to itself, apart from that worker's followers.

A moved partition stays for 10 s, unless requests still queue at its new worker after a second. A migration may follow a handover at once. A server at its memory limit gives its
larger copies to servers that use less of their capacity, until it uses 85% of its own, and takes none.

A pinned primary still fails over, and returns when its server does, also while balancing is paused. After a repair it waits for three current copies. The pin passes to
an empty server that takes over the address, and ends if its server is drained or removed. `--pin` takes effect when the move succeeds, even if the command was interrupted.
Without it, only overload moves a partition that
an operator has placed.

## Slow servers

A machine can be slow without failing, for example on an overcommitted host, and every transaction that involves one of its
primaries then waits for it. Each server reports by how much the round trips to all of its peers exceed their minimum.

If that delay exceeds twice the median server's, and that median plus 5 ms, for 1.5 s, the server is **demoted**: it hands its
primary roles to followers, and the planner logs a warning. It keeps its copies, since a quorum does not wait for the slower follower.
While the delay is above 50 ms the copies move too, because after another failure every commit would wait for them.
It receives a lost or drained copy only if no other server can take it. Even before its demotion, it campaigns last in elections.

A server is also demoted if one of its workers is repeatedly kept from running, unless that happens to more servers than may be demoted.
That takes about half a second if stalls of 20 ms or more fill most of the time. While there is a network delay, stalls of 50 ms that fill 2% of the last 8 s suffice.

The roles return after 60 s. That time doubles, up to 1,000 s, whenever the server is soon demoted again. At most a fifth of
the servers are demoted at once. At that limit, a demotion ends in favor of another once its server has not been slow for a sixth of that time.
A cluster of three or four demotes one server, which keeps its copies, and it ignores the stalls that fill only 2% of the time. While packets queue at all of its servers, as in an overload, it ignores delays too. Primaries that an operator has placed or pinned stay.
A server with over ten times the median server's load is not demoted, since its load may cause the delay.

## File descriptors

| User | Share of the limit on open files | At the budget |
|---|---|---|
| Binary clients | 50%, and at most `--max-clients` | The handshake is refused with `overloaded` |
| Handshakes in progress, 5 s each | 5%, and at most 4,096 | New connections wait, and one that has sent nothing for 50 ms is closed. While no handshake ends, those older than 500 ms are closed, oldest first. If that closes more than half of them within 500 ms, each connection that is open by then gets only 20 ms and three round trips while others wait |
| HTTP connections | 20%, and at most one for each 512 KiB of `--memory-limit` | A new connection closes those that have waited longest for their clients, 250 ms or more. If there is none, it gets `overloaded` |
| Peers, storage and the gateway's own connections | the other 25% | |

With W workers in a cluster of N servers, that last user needs 56 + 17 W + 2 N (W + 1) descriptors. If 25% are too few for three servers, the other
shares shrink in proportion, and the server does not start if they would total less than 30. Further peers reduce the share of binary clients.

## HTTP

| What | Budget | At the budget |
|---|---|---|
| Headers | 64 KiB | Status 431 |
| Body | 32 MiB in 60 s | `limit_exceeded`, `timeout` |
| Reading a response and sending the next headers | 120 s | The connection is closed |
| Fields of one JSON object, and items of `remove` | 262,144 | `limit_exceeded` |
| Bodies and results above 16 KiB, and `/v1/cluster` | An eighth of `--memory-limit`, from 32 MiB to 1 GiB | `overloaded`. Connections that hold some of the budget and have waited 2 s for their clients are closed |

A body is charged its length, plus four times its first 8 MiB, before it is read. Results are charged three times their
size before they become JSON. One request may exceed the budget while the others take at most half of it. Smaller requests
are never charged, and large JSON is parsed and written on other threads, so checkouts go on beside them. A page of a feed or a table is charged
eight times its size. A consumer is not charged while it waits for changes.

If the results of a committed write do not fit, the answer is `outcome_unknown`. A resend then reports the commit, without results.

## Workers

| What | Budget | At the budget |
|---|---|---|
| Requests that wait for admission | 64 MiB per worker. Two thirds of their timeout, and less in an overload | `overloaded`, first on the connections that send the most. Only the 64 MiB apply to status queries and to pages of tables and feeds |
| Requests for the cluster status, the routing table, tokens or a table image | A share of the worker's time for each kind: with 4,096 partitions, about 160 statuses and 1,600 tables a second | They wait, and connections take turns. `overloaded` if the expected wait exceeds 1 s |
| A request that is no transaction, without the admin token | 32 KiB | `limit_exceeded` |
| Requests in progress | 16,384 and 64 MiB per partition; 64 KiB at the memory limit | `overloaded` |
| Rows in `Schedule` requests | 131,072 per partition and 262,144 per worker, which tests a million in a turn | `overloaded`. The client reserves its rows without a grant |
| Running backups and exports | 8 for each level of access | A further one waits |
| Streams of `export --table` | 4 per copy | The newest one of the lowest token ends, and its command tries another copy |
| Writes that the followers have not acknowledged | 16 MiB per partition | `overloaded` |
| Rows read, examined or replaced | 8 MiB per turn | Further large transactions wait for a later turn, and small ones go on |
| Results from several partitions | 8 MiB per transaction | A partition above its share reports only its size, so `limit_exceeded` comes before the rows are sent |
| Announced results that await other votes: those above a partition's share of 64 KiB (at least 2 KiB), or above 16 KiB in a direct attempt | 128 MiB per server, from 8 to 32 MiB per worker | Further such transactions wait at their homes, without locks. The commit of a reservation does not wait |
| Large results for one connection | 4 MiB in 4 ms | Its further requests wait |
| Unread responses of one connection | 64 KiB | Its requests are not read |
| Input and output of all binary clients | 32 to 256 MiB per worker, by the memory limit | The stalled clients that hold the most are closed |

## The log

The budgets of a server are shared by its workers. A write that waits until its timeout fails, and is safe to retry.

| What | Budget | At the budget |
|---|---|---|
| Records that wait for the disk | 128 MiB | Writes wait. From 64 MiB the server drops what it receives as a follower, and catches up later. After 500 ms without a completed sync its primaries no longer wait |
| Disk space | All but what the rest of a checkpoint cycle needs, and a margin | Until the cycle has freed space, writes wait, followers drop entries and no copy is fetched |
| Entries that are uncommitted or unapplied | 32 MiB | A write above 16 KiB waits while its partition has 64 KiB uncommitted. From 64 MiB any write does |
| Rows that prepared writes have yet to examine and write, unless their home is unavailable | 128 MiB per partition | `overloaded`, for multi-partition writes above 16 KiB |
| Entries in memory for lagging followers, copies in progress, `backup` and `export` | An eighth of `--memory-limit`, or the free memory if that is less, down to the larger of 48 MiB and 1/64 of the limit | The longest logs are shortened. A follower that needed them copies its partition again, and so does a command. An unresponsive server loses its entries at half of the budget, or at 256 MiB per worker |

## Stored data

While a server is at its memory or disk limit, the partitions that it holds treat requests as follows. A refusal is `out_of_memory`.

| Request | At a limit |
|---|---|
| A write that adds or enlarges a row | Refused |
| A write that shortens a row | Accepted like an `add`, except more than 256 MiB above the memory limit while a compaction is due |
| An `add`, or another write that enlarges nothing | Accepted, but refused with an idempotency key or in a feed's table, because the key or the queued change is a new row |
| A transaction that only deletes; a status query | Accepted. Its key draws on a reserve of 4 MiB, divided among the partitions. Only a commit takes from it, and the rows that a partition deletes refill it. Once that is used, delete without a key, through a native client. A feed's unread backlog can refuse small deletes |
| A write that also reads | Refused if the results are 256 bytes larger than the rows that it deletes |
| Any write, once the recorded outcomes and their replies have grown by 64 MiB, divided among the partitions | Refused until older outcomes expire or the limit ends. Deletes and status queries by key have another 64 MiB. A query for an id without an outcome may use half of that, and then fails with `outcome_unknown` |

The read results of a write are stored for a resend. Those of 256 bytes or more are deleted 2.5 s after the request's timeout.
Smaller ones, and those stored when a primary changed, stay until the client's next write to that partition, or as long as the outcome, and count as outcomes.

A copy that has restarted or needs an image refuses no write until it has caught up.

## Catching up

| An image | Starts |
|---|---|
| Fits in its worker's share of half the free memory, beside the running images and the copies that they have replaced | At once |
| Does not fit | Alone. If the partition commits without this server, the outdated copy first leaves the memory. With memory durability it is then gone, so a stop of all servers before the image ends needs `recover --trust-disks` |
| Would take a returning member over 256 MiB above its limit | Only if a quorum needs it. The partition stays degraded, and `events_total{event="image exceeds the memory limit"}` rises. Raise the limit, or drain the server |

## Resident memory

The memory of a deleted or resized row first serves only rows that fit it. Once 1/32 of the limit could be freed, the server **compacts** its rows and
returns that memory to the system. Above the limit the threshold is 1/64, and at most 128 MiB. Each worker visits about 4,000 rows per turn, or
eight times as many at the limit. Hash tables and idempotency keys are not compacted.
An empty server with four workers takes about 100 MiB, or 150 MiB with 4,096 partitions.
