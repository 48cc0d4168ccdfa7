# Where a worker's time goes with 320 clients

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

The stages of a turn with 320 clients. Sweeps get phases, and direct attempts a condition; no order of the turn helps.

## Problem

`production-sale` cost 48 us per transaction from 320 clients and 29 us from 8, although a bare read and write take 11. At 70% of its capacity a checkout took 4.4 ms.

A temporary patch timed each stage of a turn, each sync, and every turn above 1 ms. Unless stated otherwise, runs took 4 s on three servers of two workers, on an otherwise idle
virtual machine with 32 CPUs. Such machines differed by about 15%, and equal runs on one had a checkout p99 from 19 to 39 ms, so single runs show only large effects.

## The stages

Microseconds per transaction at 100,000 tx/s, at `ca719730`:

| Client reads | Client writes | Peer reads, with applying | Peer writes | Execution | Starting syncs | Polls, mailbox, timers, rounds | Idle |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6.3 | 11.0 | 5.1 | 6.9 | 15.3 | 3.5 | 6.5 | 5.3 |

- **A reply takes 10 to 13 us and a request 5 to 6**, which is the whole difference between 320 and 8 clients. About 12 us are in the kernel. On loopback, 5 of them are the client's own TCP processing.
- A write to a peer takes 14 us. A worker makes two in each of about 4,000 turns a second, and fewer as its turns lengthen.
- **A sync takes 0.5 ms and adds 1.2 ms to a round**, with the wait for the previous one. The median checkout took 2.0 ms with memory durability.
- The workers had equal shares of sockets and nearly equal execution times. Which one fell behind changed from run to run. The disk thread took 0.3%.
- 19 generator threads instead of 8 changed nothing.

## Changes

| Change | Gain by itself |
|---|---|
| **A phase for each partition's sweep** (`c0ea5324`). All expiry timers were rounded up to the same 100 ms, so one turn took 4 to 6 ms, ten times a second | One worker per server, 50,000 tx/s, memory durability, a shared machine: the samples in turns above 1 ms fell from 13% to 0.9%, and the checkout p99 from 14.1 to 6.2 ms. At 100,000 tx/s on two workers it showed no gain, across two machines |
| **No direct attempts** from a client that is near and does not pipeline (`526a60c6`). Their `Prepare`s were a fifth of the reads | Client reads fell from 6.3 to 4.3 us. The p50 and p99 went from 4.3 and 10.6 ms to 4.0 and 9.5, and on another machine from 5.6 and 27 to 5.0 and 14. Eight clients at 180,000 tx/s had 6.2 and 12 ms with them, and 10.7 and 42 without, so those keep them |
| [TLS in place](tls-records.md) | 1 to 2.5 us |
| [The proxy](proxy.md) | Four proxies carried 199,000 tx/s at 29 us, where direct clients saturate near 140,000 at 42 us |

## What did not help

| Variant | Checkout p50, ms: 100,000 tx/s | 120,000, without direct attempts |
|---|---|---|
| None | 4.8, 4.3 | 8.8, 7.1, 8.6 |
| Read the clients first, and then poll again for peers, so that their input is answered sooner | 4.7 | 10.5 |
| At most eight replies, or a third of those waiting, before the next turn | 4.6 | 12.4 |
| Start the next sync at each completion | | 7.6 |
| Never compress the log | | 8.6 |
| The last two together | 4.3 | |
| All four | 4.8 | |

The wrong guess was that commits wait behind new requests. They do, but shorter turns only add fixed costs: each takes about 50 us, so the length of a turn follows from the spare time.

**`RWF_DSYNC`** gains nothing here either. With the log's writes folded onto blocks that were already written, a sync below saturation took 371 to 395 us instead of 533 to 599, and 375 to 451 with that flag as well.
So reusing files matters, and the flag does not.

Not built: moving connections to the idlest worker. The workers differed by a few percent, and the connection's worker is part of `ClientHandle`, which orders its responses.
