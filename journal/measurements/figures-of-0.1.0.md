# The figures of version 0.1.0

Date: 2027-01-08. Area: testing and measuring. Status: current.

The single-machine figures published with version 0.1.0.

These were published with version 0.1.0, and were measured on the builds that led to it.
[Performance](../../docs/performance.md) has the current figures.

The figures come from otherwise idle virtual machines with 32 AMD EPYC threads, 128 GiB and one virtual
disk, which all servers of a run share. Their hosts have other tenants, and the same code varies by up to a
factor of two between runs, so every run is listed. [Benchmarks](../../docs/benchmarks.md) describes the method, and
[scaling](../../docs/scaling.md) has the results on separate machines.

"Within the bound" means checkout p99 at most 10 ms, p99.9 at most 100 ms, and at most 0.01% failed. One
transaction in five is a checkout. Every Stampede run on this page passed its audit.

Before the runs, 96 GiB of each machine's memory were touched and freed once. Without that, a long run
stalls whenever the hypervisor supplies a page for the first time, and the p99 rises to hundreds of
milliseconds.

Unless a commit is named, the figures are three rounds on one machine at `02e076e`.

## Against Valkey Cluster

Both systems get 20 CPUs and keep three copies in memory. Valkey 9.1 runs ten shards; its checkout is not
atomic, and it can return unreplicated data. The runs alternated, and lasted 60 s. Each
system's rate went up after a run within the bound, and down after a miss.

```sh
stampede bench flash-sale --durability memory --servers 4 --workers 5 --rate R --duration 60 --warm-up 3 --send-interval-us 1000
bench/compare-with-valkey --valkey-only --valkey 10x1x2 --rounds 1 --servers 4 --workers 5 --rate R --duration 60 --warm-up 3
```

| System | Best rate within the bound | Checkouts/s | p99 | Ratio | The other runs |
|---|--:|--:|--:|--:|---|
| Stampede | 1,500,000 tx/s | 300,000 | 5.3 ms | 2.42 | 1,600,000 at 129 ms; and at 221 ms, void, on a host short of CPUs |
| Valkey Cluster | 620,000 tx/s | 124,000 | 7.8 ms | 1 | 660,000 at 10.8 and 14.8 ms |

Valkey has passed at 660,000 on another machine, against which the ratio is 2.27. In 8-second runs at `171ba8b`, Stampede
passed twice at 1,700,000 tx/s and missed twice at 1,800,000. With ten times the rows, one 8-second run at `366d54e` and
1,100,000 tx/s had a p99 of 7.1 ms.

Commit `366d54e` alternated with the baseline, `6bfd6b0`, in 20-second runs. The ratio is 1.52.

| Build | Best rate within the bound | p99 of its runs | CPU per transaction | The other runs |
|---|--:|--:|--:|---|
| `366d54e` | 1,400,000 tx/s | 5.6, 9.3 ms | 13 us | 1,500,000 at 10.4 and 212 ms |
| `baseline` | 920,000 tx/s, the highest tried | 9.5 ms | 21 us | 760,000 at 8.0 ms; 840,000 at 9.9 and 27 ms |

![Checkout p99 against throughput](../../docs/images/latency-throughput.png)

Each point is one 4-second run. The plot predates the last tenth of the CPU savings.

### CPU per transaction

Both systems are most efficient as small clusters near their limit. These are alternating 6-second runs, at
260,000 to 375,000 tx/s. The ratio of the medians is 0.47.

| System | Settings | Server CPU in the runs within the bound, us | Best, against Valkey's | Runs outside the bound |
|---|---|---|--:|--:|
| Valkey Cluster | `--valkey 3x1x2 --threads 1 --send-interval-us 1000` | 13.4, 14.5 | 1 | 1 |
| Stampede | `--durability memory --threads 2 --send-interval-us 1000 --server-arg=--min-turn-us=400` | 6.0, 6.3, 6.5, 7.3 | 0.45 | 2 |

`scripts/build-optimized` makes a profile-guided build, which used 11% less CPU time at `366d54e`.

## With disk durability

These and the following runs use default settings and three servers unless the command says otherwise.

| `stampede bench ...` | Seconds | Checkout p99, ms | Notes |
|---|--:|---|---|
| `flash-sale --workers 3 --rate 400000` | 60 | 6.0, 6.0, 5.9 | 6.1, 7.1 and 6.6 on another machine, at `e143264` |
| `flash-sale --workers 4 --rate 400000 --tls --idempotency-keys` | 60 | 7.9, **26**, 7.9 | **25**, 8.6 and 7.7 on that one. No request failed |
| `hot-rows --rate 25000` | 6 | 3.3, 3.4, 3.2 | 5,000 checkouts/s on 50 rows; p99.9 at most 10.6 ms; one attempt each |
| `hot-rows --rate 25000 --rows-per-checkout 6 --zipf` | 6 | 4.4, 4.4, 4.3 | |
| `hot-rows --rate 312000 --hot-row-count 1 --rows-per-checkout 1 --servers 4 --workers 4 --spare-cores 4` | 6 | 5.3, 5.3, 5.3 | 62,000 checkouts/s on one row |
| `hot-rows --rate 25000 --style interactive` | 6 | 28, 28, 28 | All commit within 3 attempts; p99.9 at most 42 ms |

At 400,000 tx/s three servers write 455 MB/s together, or 495 with keys, and each completes four checkpoint cycles in a run.
That is more than the shared disk sustains: its host caches the excess for about a minute, and then throttles to some 400 MB/s.
The one miss that was sampled began at that moment, so longer runs on one disk are likely to miss too. Give each server its own.

Smaller and hotter setups, at `171ba8b`, in one run of 5 or 6 s for each rate. The highest rate tried was within the bound in
each case, so these are lower limits.

| `stampede bench ...` | Rate, tx/s | Checkout p99, ms |
|---|--:|--:|
| `flash-sale --workers 1 --send-interval-us 1000` | 210,000 | 6.0 |
| `flash-sale --workers 2 --tls --idempotency-keys` | 300,000 | 8.5 |
| `hot-rows --durability memory --servers 4 --workers 5 --send-interval-us 1000` | 1,300,000 | 7.1 |

`overload --rate 150000 --find-max --duration 4` searches for the maximum of three one-worker servers, and then
offers three times as much. At `366d54e` the searches found 194,000, 164,000 and 291,000 tx/s, and goodput was 272,000,
272,000 and 279,000. Each is at least 93% of the highest maximum. Latency was back within
the bound 0.1 to 0.3 s after the load fell.

## Failover and migration

| `stampede bench ...` | Longest commit gap, ms | Over 2,000 commits in flight settled, ms |
|---|---|---|
| `failover --fault kill` | 62, 81, 83 | 82, 105, 116 |
| `failover --fault pause` | 237, 235, 249 | 388, 370, 393 |
| `failover --fault kill --during-migration` | 92, 76, 65 | 166, 119, 96 |
| `failover --fault pause --during-migration` | 241, 247, 244 | 273, 288; 309 with only 1,481 in flight |

| `stampede bench ...` | Three runs |
|---|---|
| `migration --moves 20 --partition-mb 20` | Worst cutover at 30,000 writes/s: 3.6, 3.9 and 4.4 ms |
| The same with `--rate 150000`, at `171ba8b` | 11.8, 8.9 and 54 ms, with a checkout p99 of 11 to 17 ms |
| `migration` | 500 MB moved in 4.2, 4.9 and 4.1 s; checkout p99 meanwhile 4.3 to 5.2 ms; cutover 3.1 to 3.9 ms |
| `sale-start` | Back within the bound after 0.5 and 0.5 s. **The third run was not back after 6 s**; its p99 was 23 ms |
| `sale-start --variant no-copy` | After 0.8, 1.6 and 4.4 s |

Nine more `sale-start` runs with the same threshold all returned within 1.7 s. The slow cases are probably a worker that is too busy
for the bound, but stays [just short of saturation](../decisions/planner.md#the-delay-that-counts-as-saturation).

## Memory and restart

At `366d54e`, three two-worker servers with 12 million rows of 200 bytes each hold 277 to 280 bytes per row: 1.24 times the
row and its key, and 1.4 times the row alone. About 100 MiB of that is fixed, so smaller data sets cost more per
row.

Three such servers that were killed after 20 s of `flash-sale` at 250,000 tx/s were ready again after 2.5, 2.6 and 2.6 s. Each
had about 0.5 GB of row values, so that is 5 s per GB, elections included. [Scaling](../../docs/scaling.md) has larger restarts.
