# Many clients that do not pipeline

Date: 2027-01-08. Area: limits, interfaces and operation. Status: current.

What clients that do not pipeline cost; the reserve for outcomes; slow handshakes.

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

## The production sale's 320 clients

`production-sale` saturated at 50 us per transaction, against 29 us with 8 clients. **No option below showed a gain, so none was adopted.**

These are single runs of 3 s at `480a548c`, with three servers of two workers on an otherwise idle virtual machine. They cannot show a gain of a few percent.
A cell has the checkout p50 and p99 in ms. `perf` was attached for a second of each run at 125,000 tx/s.

| Variant | 80,000 tx/s | 100,000 | 125,000 | CPU at 125,000, us |
|---|---|---|---|--:|
| Default | 4.5, 11.3 | 4.8, 12.6 | 11.3, 39 | 46.9 |
| `--no-direct-attempts` | 3.7, 8.6 | 4.9, 15.1 | 11.6, 41 | 47.4 |
| The send policy delays nothing (a temporary switch) | 3.7, 11.5 | 4.7, 10.7 | 25, 218 | 47.0 |
| `--min-turn-us 300` | 4.9, 8.9 | 5.6, 11.2 | 14.1, 29 | 47.2 |
| For comparison: no feeds | 3.1, 7.4 | 3.5, 10.0 | 5.8, 14.7 | 46.6 |
| For comparison: memory durability | 1.5, 5.0 | 2.0, 13.8 | 4.6, 17.8 | 44.6 |

- **There are few spare system calls.** At 125,000 tx/s a transaction takes 1.23 reads and 1.10 writes, those between servers included. Without direct attempts it takes 1.09 reads.
  A short read already ends a connection's turn without an `EAGAIN`, and only a sweep twice a second visits every connection.
- **The CPU time per transaction is just the cores divided by the rate**, since workers fill spare time with shorter turns. The count of turns shows the headroom better:
  one worker made 741 a second and had no idle time, while the others made 1,400 to 1,900. It probably has the hottest row, which was not checked.
- The kernel has 34% of the profile. `memmove` had 8% in that overloaded run, and 4% on a shared machine. There no caller of it exceeded 0.4%, and the copies around rustls were about 1% together.
  AES-GCM takes about 2%. So neither the unbuffered API of rustls nor AES-128 was built.
- With disk durability the p99 of a stock read exceeded that of a checkout in every run. The cause is unknown.

**io_uring is no faster.** A throwaway echo server without TLS answered 25,000 requests a second on 162 loopback connections. It made random memory accesses for 400 us between turns,
so a turn had about 12 requests and cold caches. Three interleaved runs of 1.5 s on a shared machine with Linux 7.3:

| CPU per request, us | Receive, with the poll | Send |
|---|---|---|
| **epoll, and a system call for each read and write** | 1.65, 1.66, 1.71 | 6.2, 6.8, 6.5 |
| epoll, one submission for a turn's reads and one for its writes | 1.59, 1.69, 2.02 | 6.0, 6.6, 7.3 |
| Multishot receives with deferred task work, and one submission for the writes | 2.41, 2.37, 2.38 | 7.8, 8.0, 8.1 |

The last row returns its buffers with `ProvideBuffers` entries, which count as sending; a buffer ring was not tried. The wrong guess was that entering the kernel is the cost.
It is the TCP path of each packet. On loopback, about two thirds of a server's send is the receiver's TCP processing and its epoll callback, which run on the sender's core.

So a request in its own packets costs about 8 us in the kernel, which explains under half of the gap. [A later measurement](long-turns.md) explains the rest, and led to [TLS in place](tls-records.md) and [a proxy](proxy.md).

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
