# A proxy on each application host

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

Client connections become channels of one connection per server and token.

## Problem

A request from a client that does not pipeline costs a server [about 14 us in its socket](long-turns.md), nearly all of it in the kernel's TCP path.
Neither io_uring nor any order of the turn changes that. With 2,000 such clients, 18 workers cannot carry 400,000 tx/s of `flash-sale`, which six carry from pipelined clients.

## Options

| Option | Judgement |
|---|---|
| The proxy runs one `ClientMachine`, and callers send it bare transactions | It would share routing tables and outcome records. But ids, resends and interactive transactions would live in a process that can be killed, and need a second protocol to survive that. Not built |
| It rewrites request ids on a shared connection | Notifications, deadlines, reservations and congestion belong to a connection, so it would have to interpret each. One slow reader would stop all. Not built |
| **Each client connection is a channel of a shared one** | Chosen. A channel is a byte stream that may close, so no state machine changes, and the simulator's connections already model it |

On the server a channel is a second kind of socket under the same `Stream`. Pausing, queue delays, buffer budgets and fairness therefore apply to each client, with no new code.
Connections are shared only among equal tokens, so the proxy holds no credential and the server authenticates nothing per channel.

## Measurements

`stampede bench flash-sale --rate 400000 --clients 2000 --warm-up 3 --duration 4`, with disk durability, on an otherwise idle virtual machine with 32 CPUs. The generator and
the proxies share the CPUs that the servers leave. A cell lists every run, and every audit passed. **No run met the latency bound.**

| Workers per server | Generator threads, proxies | Failed, % | Checkout p50, ms | p99 | Server CPU, us | Proxy cores | Generator lag p99, ms |
|--:|---|---|---|---|---|---|---|
| 6 | 8, none | 8.9, 7.4, 6.4 | 80, 45, 47 | 2,851, 2,703, 2,916 | 43, 45, 44 | | 258, 37, 37 |
| 6 | 13, none | 3.8 | 20 | 2,769 | 43 | | 9.5 |
| 6 | 8, 4 (first version) | 0 | 44, 37, 42 | 96, 63, 72 | 30, 31, 30 | 4.0 | 13, 3.8, 4.7 |
| 6 | 10, 5 | 0 | 9.9 | 39 | 33 | 4.6 | 6.3 |
| 4 | 12, 6 | 0 | 7.2, 6.2 | 14.7, 18.0 | 25, 24 | 5.3, 5.2 | 0.7, 1.0 |
| 3 | 14, 7 | 0 | 9.0 | 55 | 20 | 5.7 | 1.0 |

So twelve cores with proxies carry what eighteen without them do not. With six workers, the remaining 14 CPUs are too few for the generator and the proxies.
10,000 clients were not run: the machine allows a process 20,000 descriptors.

A saturated proxy took 10 us per request. In a profile about two thirds are in the kernel, and the largest part, 13%, is waking the reader of a Unix socket.
The proxy thus moves most of the cost to the application host, and saves little of it. Only shared memory would remove it.

**A Unix socket reports every read of its other end** to a poller that is interested in writing, which TCP does not. Both ends now have that interest only while the socket is full.
With seven proxies that took them from 6.1 to 5.7 cores, in one run each on different machines.
