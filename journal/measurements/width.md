# Every operation through every interface

Date: 2027-01-06. Area: limits, interfaces and operation. Status: current.

Every operation, timed through every interface.

## Problem

The benchmarks use one interface, small rows and deep pipelines. `bench/measure_width.py` times the rest:

```sh
cargo build --release --bins --examples
target/release/stampede local --servers 3 --workers 1 --durability memory --dir /tmp/width &
bench/measure_width.py /tmp/width    # with the Python package installed
```

The figures are from commit `83eba64`, with 4,096 partitions, on one 8-core AMD EPYC virtual machine that ran
the servers, the callers and at times other tests. Runs differ by up to a factor of four. Each cell is the
median of three runs on fresh clusters, with the worst or the range in parentheses. [TLS](#with-tls) has its own section.

## Latency of one caller

The median in milliseconds. Each row has its own partition key, except in a scan. Python's time includes
building the request, and the command line's the whole process. HTTP and the command line send an
idempotency key with each write; the Rust and Python callers do not.

| 2 rows of 100 B | insert | get | check | update | put | scan | delete |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rust | 0.38 (0.42) | 0.36 (0.44) | 0.33 (0.44) | 0.38 (0.45) | 0.42 (0.46) | 0.19 (0.20) | 0.42 (0.43) |
| Python | 0.54 (0.67) | 0.53 (0.70) | 0.57 (0.62) | 0.59 (0.65) | 0.67 (0.80) | 0.40 (0.58) | 0.63 (1.11) |
| HTTP | 0.66 (1.47) | 0.60 (0.97) | 0.55 (0.95) | 0.67 (0.87) | 0.54 (0.81) | 0.29 (0.52) | 0.59 (0.80) |
| Command line | 8.5 (10.7) | 9.1 (9.6) | 9.0 (9.9) | 9.4 (10.4) | 9.0 (9.6) | 7.8 (7.9) | 7.6 (8.8) |

| 1,000 rows of 100 B | insert | get | check | update | put | scan | delete |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rust | 6.5 (10.1) | 5.5 (10.9) | 5.7 (6.4) | 5.2 (7.8) | 5.3 (9.7) | 0.55 (0.70) | 4.4 (8.9) |
| Python | 8.0 (11.4) | 9.6 (12.7) | 7.4 (11.6) | 8.4 (15.0) | 8.7 (14.1) | 3.2 (3.6) | 6.8 (10.9) |
| HTTP | 7.6 (10.9) | 6.2 (9.8) | 6.3 (12.2) | 6.9 (13.5) | 7.8 (11.9) | 1.3 (1.9) | 5.9 (11.2) |
| Command line | 16 (24) | 15 (21) | 15 (17) | 16 (23) | 16 (16) | 9.2 (9.7) | 15 (15) |

| 1 row of 1 MiB | insert | get | check | update | put | scan | delete |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rust | 17 (18) | 8.1 (9.2) | 0.23 (0.41) | 14 (20) | 4.1 (4.5) | 1.2 (1.4) | 0.49 (0.56) |
| Python | 3.5 (4.8) | 1.7 (2.1) | 0.40 (0.41) | 13 (18) | 4.5 (5.4) | 1.5 (1.9) | 0.68 (0.86) |
| HTTP | 7.4 (8.4) | 4.6 (5.1) | 0.42 (0.67) | 1.5 (3.0) | 6.4 (10.4) | 4.2 (5.0) | 0.72 (0.97) |
| Command line | 17 (21) | 15 (15) | 9.1 (9.1) | 11 (14) | 17 (18) | 13 (15) | 9.0 (10.2) |

## Throughput by connections

Closed loops of 4 s on single rows of 100 B. No request failed. A Rust client has four connections here, one
per server and one to its seed. All HTTP connections go to one server, whose gateway has one thread.

| Callers | put/s | p99 ms | get/s | p99 ms |
| --- | --: | --: | --: | --: |
| Rust, 1 client, 1 in flight | 4,005 (3,245 to 4,054) | 1.2 | 2,750 (1,424 to 4,766) | 1.5 |
| Rust, 4 clients, 128 in flight each | 379,180 (194,105 to 412,167) | 3.4 | 395,135 (191,142 to 410,797) | 3.2 |
| Rust, 64 clients, 1 in flight each | 109,045 (29,095 to 116,813) | 1.8 | 72,215 (43,104 to 80,938) | 4.8 |
| Rust, 2,500 clients (10,000 connections), 1 in flight each | 91,656 (49,500 to 96,095) | 104 | 109,265 (83,389 to 123,506) | 99 |
| Python asyncio, 1 client, 256 in flight | 47,682 (27,129 to 49,101) | | 50,527 (28,012 to 51,399) | |
| HTTP, 1 connection | 802 (635 to 2,100) | 4.1 | 1,972 (1,170 to 2,574) | 3.0 |
| HTTP, 64 connections | 13,207 (12,902 to 25,234) | 13 | 20,553 (14,322 to 23,653) | 11 |
| HTTP, 10,000 connections | 19,925 (16,992 to 22,626) | 1,050 | 29,551 (17,654 to 30,181) | 708 |

`import` of 2 million rows took 6.5 to 6.9 s from JSON Lines and 5.8 to 6.1 s from CSV, of which the check
before the first write was 2.5 to 3.0 s and 1.9 to 2.0 s.

## With disk durability and ten times the data

One run at commit `da19c97`, beside 10 million stock rows and 10 million carts, with the servers on 8 CPUs and the callers
on 4 of a machine whose other CPUs and disk were busy. The medians in milliseconds, as the range over the operations
other than `scan`:

| Interface | 2 rows of 100 B | 1,000 rows of 100 B | 1 row of 1 MiB |
|---|--:|--:|--:|
| Rust | 1.2 to 2.2 | 8.0 to 12.3 | 0.25 to 13 |
| Python | 1.4 to 3.5 | 11 to 16 | 0.56 to 9.3 |
| HTTP | 1.6 to 2.8 | 11 to 14 | 0.87 to 15 |
| Command line | 12 to 14 | 20 to 25 | 11 to 28 |

Reads of one partition are as fast as above: 377,000 `get`s a second pipelined, and 0.26 ms for a small `scan`. Pipelined
`put`s fall to 171,000 a second, and 10,000 connections reach 69,000 in Rust and 24,000 over HTTP. No request failed. A read
of two partitions takes 1.2 to 1.5 ms against 0.36, because its intent is synced like a write's.

## With TLS

Two clusters at commit `a78a31a`, one with `--tls`, took turns on 18 CPUs of a busy 32-core machine. Cells are plain and
then TLS: the median of five runs' medians, in milliseconds. A small transaction has 2 rows of 100 B.

| Interface | Small `put` | Small `get` | 1 MiB `put` | 1 MiB `get` |
|---|--:|--:|--:|--:|
| Rust | 0.45; 0.51 | 0.49; 0.55 | 4.1; 5.6 | 1.7; 2.2 |
| Python | 0.70; 0.71 | 0.74; 0.87 | 4.9; 6.4 | 1.6; 2.8 |
| HTTP | 0.88; 0.91 | 0.87; 0.96 | 9.1; 11.8 | 5.9; 7.4 |
| Command line | 16; 35 | 16; 32 | 38; 55 | 22; 38 |

| Single rows a second, median of three runs of 1 s | Small `put` | Small `get` | 1 MiB `put` | 1 MiB `get` |
|---|--:|--:|--:|--:|
| Rust, 512 small or 4 large in flight | 218,000; 208,000 | 159,000; 161,000 | 425; 277 | 999; 663 |
| HTTP, 64 or 4 connections | 14,400; 11,900 | 18,200; 15,700 | 238; 173 | 299; 230 |

The worst gap was the handshake, of which a command makes two. `rustls` and `rcgen` both default to P-384, and `ring` has no
optimized code for it. A server also does all handshakes of its binary port on one thread, those of peers included.

| Milliseconds, three alternating runs | `stampede get` | HTTP request on a new connection |
|---|--:|--:|
| No TLS | 14.4; 12.6; 12.0 | 0.6; 0.6; 0.7 |
| P-384 key exchange and certificates | 27.3; 25.6; 25.4 | 9.7; 9.6; 9.8 |
| X25519 key exchange | 21.9; 22.6; 20.2 | 6.9; 6.8; 7.2 |
| **And P-256 certificates** | 16.7; 15.6; 14.7 | 4.1; 4.0; 4.3 |

The HTTP client is Python's `ssl`. The first attempt only moved P-384 to the end of the list. The server chooses it whatever
the order, so that added a round trip; a test of the negotiated group showed it. The cost is a security level of 128 bits
instead of 192, and a client that offers only P-384 is refused. Certificates of P-384 keys still work.

Large rows remain 1.3 to 1.8 times slower. In their profile AES takes 11 to 16% and copying 18 to 32%.

## Gaps that were narrowed

**Thousands of clients made a slow server look dead.** On a 32-core machine at a load of about 65, 3,334
clients that did not pipeline committed 5,900 transactions a second and reported 2,707 as `unavailable`. Each
client woke every 10 ms to check for silence, pinged after 40 ms and then probed the replicas every 20 ms. The
client now sleeps until its next deadline, and waits twice a server's recent response time before it pings.
The cost: just after a server has been slow, its silent failure is detected in up to 780 ms instead of 120 ms.
Six quick responses restore that.

| Alternating runs, on the 8-core machine | Before | After |
|---|--:|--:|
| 2,500 clients, put/s | 38,157; 42,562; 37,567 | 43,871; 50,352; 42,838 |
| Their p99, ms | 479; 484; 526 | 464; 366; 480 |
| `stampede get`, ms | 19.8; 9.3; 11.7 | 8.0; 7.0; 8.7 |

The two parts of the change were not measured separately. The gain is 15%, less than hoped, and on the
saturated machine it did not remove the `unavailable` errors. Those runs also opened their connections during
the measurement, which the program now avoids.

**A command started a thread per core.** On 32 cores `stampede get` used 28 to 32 ms of CPU. On one thread it
used 4.5 and 6.5 ms, and 61 ms in one unexplained run. The last row of the table above is this change.

## Gaps that remain

- **Writes of 1 MiB rows vary tenfold.** The same `update` takes 14 ms early in a run and 1.5 ms later. That
  fits the first touch of fresh memory, which is slow on these virtual machines, but it was not profiled.
- **HTTP is an order of magnitude below a pipelined client.** A write becomes a two-partition transaction,
  because its idempotency key is a row. The gateway's profile is flat: no function of its own exceeds 1.5%.
  It scales by spreading connections over servers. With 1 MiB rows, escaping JSON is a third of a `get`.
- **With 10,000 HTTP writers on the saturated machine**, a quarter of the requests were shed as `overloaded`.
- **1,000 rows on 1,000 keys cost 5 us each**, ten times a scan, since about 890 partitions each log an
  intent and a commit. Rows that are used together should share a partition key.
- **A command takes 8 ms**, even for one small row. Scripts should send many operations per `transact`, or
  use `import`.
- **`import` parses on one thread**, and a regular file twice. Only its writes are parallel.
