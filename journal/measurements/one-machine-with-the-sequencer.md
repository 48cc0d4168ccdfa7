# Three servers of two cores, with the sequencer

Date: 2027-01-10. Area: CPU and network. Status: current.

The fetch that every transaction now waits for costs no measurable throughput on one machine.

Each series has three alternating runs of `bench production-sale --workers 2` on an idle 32-core machine, with default builds. The optimization profile is older than both builds.

## The sequencer and the new scheduler, before the work on a turn's fixed costs

| Load | Figure | 0.3.0 | New |
|---|---|---|---|
| 90,000 tx/s, 8 s | Checkout p99, ms | 6.8, 5.8, 12.8 | 4.7, 8.2, 13.2 |
| 130,000 tx/s, 8 s | Checkout p99, ms | 9.1, 7.8, 10.4 | 7.7, 10.0, 16.4 |
| 300,000 tx/s from 8 clients, 4 s | Thousands committed a second | 278, 295, 288 | 302, 300, 270 |
| 200,000 checkouts a second from 8 clients, without feeds and TLS, 4 s | Thousands committed a second | 185, 145, 180 | 190, 168 (void), 140 (void) |

The host was contended in the third run of the new build: its virtual CPUs waited for 7.7 s, against at most 1.1 s in the other runs.
