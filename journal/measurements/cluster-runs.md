# Runs on separate machines

Date: 2027-01-08. Area: CPU and network. Status: current.

The runs on 64 and 300 machines, where cuts failed and reads took locks; those of the previous release.

These runs precede commit timestamps; [those of 0.2.0](cluster-runs-0.2.0.md) replaced them in the manual. `docs/scaling.md` at 8b48a632 has their method. Each entry is the checkout p50 and p99 in ms, and the failed share
if there is one. The build is 0e6f9be, on one set of machines, up to [the last client fix](#after-the-last-client-fix).

## Latency and capacity

Three alternating pairs of fresh clusters, each with its rates in this order. Every audit passed.

| Servers, tx/s | 0.1.0 | New | Messages alone, five hops |
|---|---|---|---|
| 4, 25,000 | 32, 75; 23, 42; 23, 56 | 21, 45; 20, 38; 20, 33 | 14, 28; 15, 31 |
| 4, 200,000 | 55, 138; 53, 119; 47, 122 | | |
| 4, 300,000 | 21%; 9%; 11% | 62, 233; 65, 241, 2.8%; 58, 150 | |
| 4, 400,000 | 31%; 26%; 33% | 10%; 12%; 11% | |
| 16, 100,000 | 39, 82; 42, 81; 43, 84 | 23, 49; 23, 47; 23, 40 | 14, 29; 14, 36 |
| 16, 400,000 | 62, 166; 65, 153; 67, 155 | | |
| 16, 800,000 | 94, 328, 0.03%; 105, 414, 0.2%; 106, 408, 0.4% | 53, 174, 0.5%; 52, 121; 48, 103 | |
| 16, 1.2 million | 16%; 22%; 25% | 8%; 6%; 7% | |
| 64, 400,000, first run | 88, 211; 80, 200; 74, 210 | 34, 79; 32, 72; 30, 74 | 18, 40; 16, 36; 16, 39 |
| 64, 400,000, second run | 87, 222; 82, 218; 72, 189 | 35, 84; 30, 77; 26, 49 | |
| 64, 800,000 | 221, 1,270, 1.2%; 168, 664; 199, 1,212, 0.9% | | |
| 64, 1.2 million | | 56, 232, 0.07%; 52, 799, 0.2%; 45, 91 | |
| 64, 1.8 million | | 0.9%; 0.6%; 0.2% | |
| 64, 2.4 million | | 6%; 3%; 3% | |

On the 64 servers, not audited: one worker took 25, 57 (0.02% failed) and 24, 60; four workers without a shared thread 35, 115 and 29, 53; the
messages of three hops 11, 24. So the shared thread's gain in latency is within the noise here, and only its saving of CPU time is clear: 0.54 cores against 0.80.

At 2.4 million on an earlier build, the hottest row's worker was 100% busy while its server committed 118,000 tx/s, and reads of the next rows waited 125 to 340 ms for locks.

## Each part by itself

64 servers at 400,000 tx/s, an earlier build on other machines, one or two runs each, not audited.

| | Checkouts | Reads | Messages alone |
|---|---|---|---|
| 0.1.0 | 96, 241; 93, 219 | 51, 208 | |
| Eight hops | 41, 86 | 25, 94 | 25, 87 |
| [Forwarded outputs](../decisions/forwarded-outputs.md) only | 40, 74 | 22, 81 | |
| [Direct attempts](../decisions/direct-attempts.md) only | 38, 91; 35, 78 | 26, 104 | |
| Both | 32, 71; 31, 62 | 22, 79 | 17, 60 |

## Faults and migration

That page has the figures. What qualifies them:

- With 50 GB the median was 45 ms, against 26 to 35 with the small data set. That run also had three zones and followed the bulk load. The cause was not traced.
- The zone's repair stopped after about 30 s with 69% of the partitions healthy, at 4.2 GiB per server as in [0.1.0](cluster-runs-0.1.0.md). The 32 GB disks are the likely cause.
- The migration runs hit their time limit before 20 moves, so they were not audited. The worst gaps were 41 ms in 18 moves and 38 ms in 14; for 0.1.0, 44 ms in 13.
- The 20 crashes beside a slow server were one run, so only the worst gap is known. Nine tenths of its failures followed the first three crashes.

## 950 servers

**The run was void.** 950 one-core servers formed a cluster, and 43 of 44 generators loaded their share of 50 GB, most in 33 s. The load was to rise slowly, but its schedule reached
the machines two minutes late. So 150,000 tx/s and more met a cluster with few open connections. Within a minute the network links of 80 machines had broken, and then those of
150, and they did not recover. A limit of 32 concurrent dials per server did not prevent that. The planner's CPU share was not measured.

The [rehearsal on 258](../decisions/send-policy.md#descheduling) committed 176,000 of 200,000 tx/s offered. It has predicted too much [before](../decisions/scale.md).

## After the last client fix

Most failures at 1.2 million above were the client's. A brief stall started a [request window](../decisions/client-pacing.md) for one server, and as pings followed the traffic, that link
got too few to recover for seconds. A limited link is now pinged every 40 ms (9f2e36a). Faster growth, and a higher first limit, each broke the
overload test. That test still collapses for 2 of 12 other seeds. These runs are of that commit, on new machines.

| Servers, tx/s | New, audited | 0.1.0, not audited |
|---|---|---|
| 64, 400,000, first run | 37, 77; 37, 75; 39, 79 | 116, 758, 0.15% |
| 64, 400,000, second run | 34, 70; 35, 73; 36, 73 | 93, 346 |
| 64, 1.2 million | 54, 129; 54, 115; 55, 112 | |
| 64, 1.5 million | 57, 124; 59, 145; 59, 127 | |
| 4 at 50 Mbit/s, 50,000 and 75,000 | 25,000 committed in all six runs | |
| 48 of one core, 13,000 | 35, 77 | 18, 62 |
| The same, 20,000 | 36, 74; 36, 73 | 25, 90 |
| The same, 40,000 | 44, 102 | 52, 133 |
| The same, 150,000 | 82, 181 | 133, 274 |

Holding output for [descheduling](../decisions/send-policy.md#descheduling) starts too early: it doubles the median of lightly loaded one-core servers.

**254f721 reverted that fix.** With it, `goodput_holds_when_the_network_is_overloaded` failed at 58946d3 with its default seed: 984 tx/s under overload,
of a maximum of 1,715. So a link can again stay limited for seconds after a stall.
