# Every run behind the single-machine figures

Date: 2027-01-08. Area: testing and measuring. Status: current.

Every run behind the manual's figures of the previous release.

[Performance](../../docs/performance.md) has the commands and the machine. The build is `f09f6fc`. Later changes are unmeasured, among them
`f16e03f`, which sends every `Commit` without deferral again. Values are in the order of the three rounds, **bold** is outside the latency bound,
every audit passed, and no run was void.

## Rates, against version 0.1.0 and Valkey

Each round ran Valkey 9.1.0 and `9a75d6c` (version 0.1.0), and then `f09f6fc`. In the first table, a system's rate rose after a run within the bound
and fell after a miss. That finds the limit in few runs, but repeats few rates: the start at 2,100,000 was too high, and left one run within the bound.
The virtual CPUs waited 5, 9 and 1 s for the host's in the first half of the rounds, and 7, 41 and 23 s in the second half, which was 2.2 times as long.

| Load | System | Thousand tx/s: checkout p99 in ms |
|---|---|---|
| Memory, 20 CPUs, 60 s | `f09f6fc` | 2,100: **18.3**; 2,000: **11.8**; 1,900: 9.0 |
| | Valkey | 640: **10.8**; 600: 7.5; 640: 8.6 |
| Disk, three servers of two workers, 20 s | `f09f6fc` | 650: 9.3; 700: **14.8**; 650: **13.6**; 600: 8.4; 650: **11.3**; 600: 8.4 |
| | 0.1.0 | 500: **25.9**; 450: 8.4; 500: **12.1** |

At the fixed rates, version 0.1.0 ran for only 3 s.

| Load | p50, ms | p99, ms | CPU, us | 0.1.0: p99, ms | 0.1.0: CPU, us |
|---|---|---|---|---|---|
| 50 hot rows | 6.7, 6.8, 6.6 | **12.4, 12.3, 11.8** | 15.0, 15.1, 14.9 | **15.2, 16.3, 13.8** | 17.8, 17.5, 17.0 |
| One row | 4.2, 4.4, 4.4 | 6.8, 7.3, 7.4 | 19.7, 19.8, 19.9 | **44.0, 16.2, 12.6** | 22.3, 21.9, 22.1 |
| Six rows per checkout | 4.7, 4.7, 4.5 | 8.4, 7.9, 8.0 | 67, 67, 68 | **11.5, 10.9**, 7.1 | 75, 75, 72 |
| Interactive | 4.9, 4.6, 4.7 | **15.6, 14.7, 14.6** | 79, 82, 81 | **34.3, 26.4, 15.2** | 92, 94, 90 |
| TLS and idempotency keys | 5.2, 5.2, 4.9 | 7.0, 7.3, 6.8 | 16.9, 17.1, 16.2 | 7.6, 7.8, 7.4 | 19.6, 20.3, 19.8 |
| HTTP | 4.9, 5.1, 5.0 | 6.9, 7.0, 7.5 | 174, 173, 173 | | |

## Long runs and faults

These ran on a second virtual machine of the same kind, whose CPUs waited 5, 1 and 2 s.

| 400,000 tx/s for 180 s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| p50, p99 and p99.9, ms | 5.1, 8.1, 11.7 | 4.9, 7.0, 12.5 | 4.8, 6.9, 9.9 |
| Device bytes per transaction | 571 | 550 | 546 |
| Complete checkpoint cycles | 0 | 0 | 0 |
| Intervals of 100 ms with a p99 over 10 ms, of 1,811 | 74 | 30 | 36 |
| Their seconds; 0 is the warm-up | 0, 22, 26, 28-30, 36, 43, 46, 57-58, 63, 84, 88, 99-101, 104, 112-114, 126, 131, 135-141, 143-146, 163-164, 168, 170-175 | 0, 32, 37, 40, 52, 64, 80, 82, 93, 111, 117-118, 132, 144, 148, 151-152, 155, 163-165, 176, 178 | 0, 2-3, 13, 50, 55, 60, 64, 66, 69-70, 87-89, 97, 108, 110-111, 119-120, 125, 127, 162, 168, 170-172 |

| Fault | Gap, ms | Settled, ms | In flight | Failed, % | p99 by second after the fault, ms | Back within the bound, s |
|---|--:|--:|--:|--:|---|--:|
| Kill | 101 | 410 | 2,354 | 1.74 | 198, 210, 207, 163 | no |
| | 142 | 224 | 2,439 | 0 | 139, 14.5, 10.4, 9.1 | 2.5 |
| | 101 | 194 | 2,445 | 0 | 108, 16.2, 24.3, 77.8 | no |
| Kill during a migration | 111 | 329 | 2,452 | 0.64 | 228, 35.3, 17.9, 12.7 | no |
| | 105 | 253 | 2,390 | 0 | 116, 13.1, 11.3, 11.7 | no |
| | 102 | 185 | 2,437 | 0 | 110, 11.8, 10.4, 12.4 | no |
| Pause | 365 | 591 | 2,449 | 5.26 | 391, 37.9, 51.5, 219 | no |
| | 265 | 451 | 2,437 | 0.32 | 305, 43.0, 10.8, 36.1 | no |
| | 264 | 489 | 2,437 | 0 | 317, 35.1, 17.7, 11.5 | 3.4 |
| Pause during a migration | 395 | 532 | 2,370 | 2.18 | 426, 54.5, 17.9, 16.4 | no |
| | 270 | 423 | 2,277 | 0.21 | 352, 10.4, 11.3, 8.4 | 2.5 |
| | 323 | 474 | 2,382 | 0 | 330, 11.8, 11.9, 17.9 | no |

| Measurement | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Restart with 0.86 GB: s, and s per GB | 2.53, 2.94 | 2.03, 2.37 | 2.34, 2.73 |
| Restart with 5.2 GB: s, and s per GB | 5.05, 0.97 | 4.61, 0.88 | 5.06, 0.97 |
| The p99 of the sales before those two, ms | 5.8, **13.1** | 5.5, **266** with 1.35% failed | 5.7, 6.0 |
| Moves of 500 MB, s | 1.56, 1.86, 1.82 | 1.60, 1.82, 1.78 | 1.70, 1.70, 1.66 |
| Their longest commit gaps, ms | 2.3, 3.2, 4.1 | 2.3, 2.9, 2.6 | 2.5, 2.7, 4.4 |
| `sale-start`, `backups`, s | not back (4.1% failed), 2.0 (1.6% failed), 0.8, 2.1, 0.9 | 0.4, 1.2, 1.2, 1.0, 0.8 | 0.6, 1.2, 0.9, 1.2, 1.2 |
| `sale-start`, `no-copy`, s | 1.6, not back, 1.0, 1.5, 1.5 | 0.5, 0.5, 1.0, 0.6, 1.4 | 0.8, 1.5, 1.8, 1.4, 1.1 |

The one run with 1,200 clients had a p99 of **31** ms, while the virtual CPUs waited 24 s in its 12 s. At `1679cba`, three runs of 3 s had 7.7 to 9.7 ms.

The [read timings](../../docs/feature-costs.md#feeds-scans-and-exports) ran once. Reading one row was far slower than in this earlier run, on 12 cores of a busy machine, and the cause is unknown:

| Seconds for 1 and 500,000 rows | Rust | Python | HTTP | Command line |
|---|--:|--:|--:|--:|
| Feed | 0.10, 0.41 | 0.08, 2.1 | 0.08, 2.8 | 0.12, 1.2 |
| Table scan | 0.16, 0.26 | 0.15, 0.95 | 0.06, 2.1 | 0.16, 0.60 |
| Archive | | | | 0.18, 0.72 |

## Figures from other commits

Overload, `baskets` and the cost of a change feed were not run on `f09f6fc`, nor were these:

| Measurement | Result | Commit |
|---|---|---|
| Instructions, by `bench/count-instructions` | 46,812 per checkout, and 15,963 per transaction of the mix | `0646e8d` |
| Resident bytes per row byte, with 12 million carts of 200 B, one run | 1.41, or 1.33 per added row | `915d668` |
| Resident bytes per idempotency key, one run | 34.4 | `915d668` |

## The earlier runs of `8736e2e`

The method and the kind of machine were the same.

### Against Valkey Cluster

Both systems get 20 CPUs and keep three copies in memory. Valkey 9.1, from conda-forge, runs ten shards; its checkout is not
atomic, and it can return unreplicated data. The runs alternated, and lasted 60 s.

```sh
stampede bench flash-sale --durability memory --servers 4 --workers 5 --rate R --duration 60 --warm-up 3 --send-interval-us 1000
bench/compare-with-valkey --valkey-only --valkey 10x1x2 --rounds 1 --servers 4 --workers 5 --rate R --duration 60 --warm-up 3
```

| System | Offered, tx/s | Committed, tx/s | Failed | p50, ms | p99, ms | p99.9, ms | CPU, us |
|---|--:|--:|--:|--:|--:|--:|--:|
| Stampede | 1,850,000 | 1,841,941 | 0.44% | 4.9 | **455** | 770 | 10.0 |
| | 1,850,000 | 1,850,057 | 0.00% | 4.0 | 6.3 | 12 | 9.5 |
| | 1,850,000 | 1,845,336 | 0.25% | 4.4 | **324** | 602 | 9.8 |
| Valkey Cluster | 640,000 | 639,863 | 0.00% | 3.5 | 9.5 | 15 | 25.2 |
| | 700,000 | 699,825 | 0.00% | 3.8 | **12.7** | 24 | 23.0 |
| | 640,000 | 639,862 | 0.00% | 3.4 | 9.0 | 13 | 25.0 |

The ratio of the best rates within the bound is 2.9, but Stampede met the bound in only one of its three runs, and was not run at a
lower rate. In the rounds that missed, the virtual CPUs waited 47 and 19 s for the host's, against 2 s in the other. That may be the cause.

Valkey's rate went up after a run within the bound, and down after a miss. Its driver was built from `9a75d6c`. Both systems use less CPU per
transaction as [small clusters near their limit](figures-of-0.1.0.md#cpu-per-transaction).

`scripts/build-optimized` makes a profile-guided build, which used 11% less CPU time at `366d54e`. No run here used it.

### With disk durability

These use default settings and three servers unless the command says otherwise. The runs are short. In each, the failures round to 0.00%.

| `stampede bench ...` | `--rate` | `--duration` | p50, ms | p99, ms | p99.9, ms | CPU, us |
|---|--:|--:|---|---|---|---|
| `flash-sale --workers 2` | 500,000 | 20 | 5.1, 4.5, 4.8 | 7.7, 6.4, 6.8 | 10.2, 8.2, 9.3 | 9.6, 8.6, 9.1 |
| `flash-sale --workers 3 --tls --idempotency-keys` | 400,000 | 15 | 5.2, 4.8, 4.9 | 7.2, 6.4, 6.6 | 9.6, 8.0, 8.2 | 16.6, 15.6, 15.5 |
| `flash-sale --http --checkouts-only --workers 6` | 50,000 | 4 | 4.0, 4.3, 4.2 | 5.9, 6.5, 6.4 | 14.6, 8.8, 7.5 | 308, 311, 311 |
| `hot-rows --servers 4 --workers 5` | 800,000 | 5 | 5.6, 5.4, 5.6 | **10.6**, 9.8, **10.2** | 15.4, 11.1, 12.4 | 18.4, 17.4, 17.9 |
| `hot-rows --servers 4 --workers 5 --send-interval-us 1000 --hot-row-count 1 --rows-per-checkout 1` | 600,000 | 5 | 4.5, 4.7, 4.5 | 6.4, 7.7, 6.4 | 7.0, 9.8, 7.2 | 20.9, 20.7, 20.8 |
| `hot-rows --servers 4 --workers 5 --send-interval-us 1000 --rows-per-checkout 6 --zipf` | 150,000 | 5 | 4.1, 4.2, 4.1 | 7.1, 6.9, 6.9 | 8.3, 7.7, 7.9 | 66, 66, 66 |
| `hot-rows --style interactive` | 25,000 | 5 | 9.9, 9.5, 10.0 | **29**, **28**, **29** | 39, 35, 37 | 76, 79, 79 |

Interactive checkouts of hot rows are slower than in version 0.1.0, whose p99 in the same rounds was 22, 18 and 18 ms.

The host caches the shared disk's writes for about a minute, and then throttles them to some 400 MB/s. Runs this short
cannot show that limit. Give each server its own disk.

### Failover

The runs last 3 s, at about 21,000 tx/s. At the fault, 2,139 to 2,401 commits were in flight.

| `stampede bench failover --duration 3 ...` | Longest commit gap, ms | Commits in flight settled, ms | Back within the bound, ms |
|---|---|---|---|
| `--fault kill` | 49, 46, 42 | 68, 70, 68 | 100, 100, 100 |
| `--fault pause` | 229, 239, 228 | 366, 381, 365 | 300, 300, 300 |
