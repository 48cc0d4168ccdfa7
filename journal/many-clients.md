# Many clients that do not pipeline

## Problem

The benchmarks use a few clients with thousands of requests in flight. A shop may instead run thousands of processes with one each.
`bench --clients-per-thread` gives each request its own packets.

## Measurements

| Clients, servers | Rate | Server CPU per transaction, us | Checkout p99, ms | Conditions |
|---|---|---|---|---|
| 1,200; three of six cores, disk | 400,000/s | 37.8, 39.6, 39.4 | 7.7, 9.7, 8.8 | `1679cba`, idle machine, 3 s |
| 1,920; three of two cores, memory | 80,000/s | 54.6 | 8.3 | Shared machine, one run |
| The same with 10 million stock rows and carts | 80,000/s | 55.7 | 15.3 | The same |

Near saturation, with 2,000 clients, a server's 38 us were 25 in the kernel and 13 in user space. A bare epoll echo server with 1,000 connections takes 11 to 12 us per request
on that machine, and a pipelined transaction about 10. So the roofline is near 22 us. The rest is smaller batches between servers, wakeups and colder sockets. No function has
more than an eighth of the profile, and nothing here was changed for speed.

- A client's own `Prepare`s add 0.22 writes per transaction on three servers, by calculation. Without them the server's CPU time was 43.0 and 43.9 us against 43.5 and 45.5, and the p99 4.9 and 2.9 ms
  against 7.3 and 9.6, while the generator lagged less. That is on loopback, where the saved hop is worth least, so the default stays.
- The kernel sends 0.9 bare acknowledgements per transaction, because a connection is idle for about 30 ms between requests.
- A client keeps its connections to the seeds beside those to the servers: 2,400 clients held 4,360 on each server, and the generator ran out of descriptors. `bench` now checks that limit.
  Closing the seeds early would nearly halve the connections, and is not built.

## The largest gap was memory

An outcome takes about a bit only if its client has many in one partition and minute. With thousands of clients nearly every write makes a record, which stays for an hour.
An abort also stores its message until the client's next write to that partition. At the memory limit both went on growing, as adds, deletes and failed conditions are accepted there.

| Option | Judgement |
|---|---|
| Expire outcomes early at the limit | Breaks the promise of an hour, just when clients are most often in doubt |
| Refuse every write that needs a new record | A new client could not delete, which is how an operator ends the limit |
| **A reserve, and a second one for deletes** | Chosen. The refusal is not logged, so it stores nothing |

The count is the primary's, so a new primary starts a new reserve. A status query by id can still add a record, since it is never refused.

## Handshakes

A caller that sent one byte and stalled kept one of the handshake permits for 5 s, and peers waited behind such callers. A shorter timeout for all would
abort a burst of valid handshakes, which share one thread and finish together. So the oldest are aborted, a few at a time, and only while no handshake has ended for 10 ms.
Peers have no priority in a burst of valid clients, because a caller is unknown until its handshake ends.

Stalled callers thus left at one pool per 500 ms, and a peer waited behind those in the listen queue. With 1,000 of them at each of two servers that had 1,024 descriptors,
the restarted third server was ready after 9.0 s instead of 1.3 s. With 20,000 descriptors, 4,000 caused no delay (one run each).
Counting the time in the queue toward a handshake's age would abort valid callers on a slow network.

Now the aborts of more than half of the pool within 500 ms mark every connection that exists as a stalled backlog, in which a handshake gets 20 ms and three round trips. `TCP_INFO` supplies
the age of a connection and its round trip. The same restart took 1.1 and 1.2 s instead of 9.6 and 9.7 s, and 1.2 s without stalled callers.
`backlog_of_stalled_callers_delays_no_peer` failed before, and `slow_handshake_after_a_stall_completes_if_its_caller_is_distant_or_new` checks who is spared.
The cost is that a valid but busy caller in such a backlog may have to connect again. The backlog leaves at about one pool per 20 ms, so its delay is shorter but still grows with its length.
