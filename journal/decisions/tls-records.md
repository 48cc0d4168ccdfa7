# TLS records in the worker's buffers

Date: 2027-01-09. Area: limits, interfaces and operation. Status: current.

Servers encrypt in their own buffers, with the keys of rustls.

## Problem

At 120,000 tx/s of `production-sale` from 320 clients, the checkout p99 was 19 to 39 ms with TLS and 9.9 ms without. Reading a request took 5.0 us instead of 3.0.
AES-GCM itself was under 2% of the profile, from which [an earlier entry](many-clients.md) had concluded that nothing was to be gained. The rest was spread over
a dozen functions of rustls, the allocator and `memmove`, each below 0.5%: a record was allocated and copied three times in each direction, through buffers of the
connection that had left the cache since its last request.

## Options

| Option | Judgement |
|---|---|
| The unbuffered API of rustls for all traffic | In 0.23 it still allocates and copies each record. By the profile it removes a quarter of the overhead. Not built |
| Kernel TLS | Needs a module that containers often lack, and so a second path. Not built |
| Secrets from the buffered API | They cannot be updated, and clients send a `KeyUpdate` after 2^24 records |
| **The handshake by rustls, then its interface for kernel TLS, with ring on the worker's buffers** | Chosen |

The server frames records, counts sequence numbers and handles `KeyUpdate` and alerts itself, in about 200 lines. It derives no key and implements no cipher. That is code whose mistakes
matter, so its tests run against rustls in both roles and all three cipher suites, through key updates from either end, and with padded, split, changed and repeated records.
It sends no alert after the handshake except `close_notify`, and refuses a handshake message that is split over records. Clients and the HTTP API still use rustls alone.

## Result

A prefetch of the key before the read lets its cache misses overlap the system call. Microseconds per client read, which includes admitting the request:

| Conditions | Before | After |
|---|---|---|
| Without the prefetch. 3 servers of 2 workers at 120,000 tx/s, three alternating runs on a noisy host | 6.0, 6.8, 5.8 | 5.1, 5.7, 4.2 |
| With it. 3 servers of 1 worker at 30,000 tx/s, two alternating runs on a shared machine | 3.5, 4.6 | 2.3, 2.2 |

A write took 11.9 and 14.0 us before and 11.6 and 11.7 after in the second series, and did not change measurably in the first. So the gain is 1 to 2.5 us of about 45 per transaction,
which is less than the runs' noise in throughput.
