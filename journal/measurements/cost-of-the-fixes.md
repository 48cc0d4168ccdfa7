# What the fixes cost

## The fixes since c14ded4

Each cell lists three runs of `stampede bench`, alternating with the other commit, on one virtual machine of 32 AMD EPYC threads. Latencies are those of checkouts.

| `stampede bench ...` | Figure | c14ded4 | dab62c0 |
|---|---|---|---|
| `flash-sale --durability memory --servers 4 --workers 5 --rate 1900000 --duration 20 --warm-up 3 --send-interval-us 1000` | p99, ms | 241, 194, 5.9 | 356, 5.7, 53 |
| | Failed, % | 17, 4.2, 0 | 30, 0, 0.3 |
| `flash-sale --workers 2 --rate 400000 --duration 10` | CPU per transaction, us | 11.8, 12.1, 11.1 | 12.2, 11.4, 11.3 |
| | p99, ms | 14.4, 6.8, 6.0 | 11.9, 5.6, 5.7 |
| `hot-rows --style interactive --workers 1 --rate 25000 --duration 8` | p99, ms | 28.5, 17.0, 12.9 | 19.6, 12.7, 13.6 |
| `failover --workers 2 --rate 480000 --duration 6 --fault kill` | Failover gap, ms | 103, 119, 84 | 138, 79, 136 |
| | Failed, % | 0, 0, 0 | 1.2, 0, 0 |
| The same with `--fault pause` | Failover gap, ms | 310, 324, 265 | 356, 311, 342 |
| | Failed, % | 0, 0.7, 0 | 3.5, 0, 1.0 |

Other tenants took CPU time from the first two runs of c14ded4 and the first of dab62c0, and from the third of 45a6646 below.
The cost of a feed on hot rows is in [its entry](../bugs/feeds/additions-pass-each-other.md).

| `stampede bench ...` | Figure | c14ded4 | 45a6646 |
|---|---|---|---|
| The first command above | p99, ms | 5.0, 4.9, 7.5 | 8.0, 7.0, 31 |
| | CPU per transaction, us | 9.2, 8.8, 9.2 | 9.7, 9.5, 9.6 |
| `flash-sale --workers 2 --rate 600000 --duration 20` | p99, ms | 6.4, 7.0, 7.2 | 8.7, 8.2, 10.6 |
| | CPU per transaction, us | 8.1, 8.2, 8.3 | 8.7, 8.6, 8.9 |
| `flash-sale --workers 3 --tls --idempotency-keys --rate 400000 --duration 10` | p99, ms | 6.2, 6.7, 6.6 | 6.3, 27, 6.3 |
| | CPU per transaction, us | 16.1, 16.3, 16.2 | 17.4, 17.0, 17.2 |
| `flash-sale --workers 6 --http --checkouts-only --rate 100000 --duration 10` | p99, ms | 7.7, 7.0, 10.2 | 7.1, 6.7, 6.7 |
| | CPU per transaction, us | 172, 171, 173 | 175, 174, 174 |
| `hot-rows --style interactive --workers 1 --rate 25000 --duration 8` | p99, ms | 14.9, 13.4, 12.1 | 16.5, 12.7, 13.2 |
| `migration --moves 1 --rate 30000` | The move, s | 1.6, 1.8, 1.8 | 4.1, 4.0, 4.0 |
| | Longest commit gap, ms | 2.7, 2.5, 5.3 | 3.2, 5.4, 3.1 |

| `stampede bench ... --workers 2` | Figure | c14ded4 | f09a241 |
|---|---|---|---|
| `flash-sale --rate 400000 --duration 8`, at af0c2b5 | CPU per transaction, us | 12.0, 12.2, 11.6 | 12.5, 12.3, 12.3 |
| | p99, ms | 7.4, 14.3, 6.4 | 10.9, 7.0, 6.7 |
| `flash-sale --rate 300000 --duration 6 --idempotency-keys` | CPU per transaction, us | 15.4, 15.7, 14.9 | 16.4, 16.7, 15.5 |
| | p99, ms | 6.7, 6.9, 6.7 | 6.8, 8.1, 6.5 |
| `hot-rows --rate 25000 --duration 4` | p99, ms | 3.3, 3.4, 3.0 | 3.2, 3.1, 2.8 |
| `baskets --stock-rows 20000 --shoppers 20000 --rate 60000 --duration 6`, an overload | Checkouts per second | 1,002, 1,131, 886 | 3,861, 4,273, 5,857 |
| | Longest commit gap, ms | 1,074, 1,990, 727 | 661, 3,537, 45 |
| `failover --rate 300000 --duration 5` | Failover gap, ms | 62, 55, 76 | 71, 134, 78 |

An earlier series:

| `stampede bench ...` | Figure | c14ded4 | d51a247 |
|---|---|---|---|
| `flash-sale --workers 2 --rate 400000 --duration 10` | CPU per transaction, us | 11.2, 11.3, 11.2 | 11.7, 11.1, 11.6 |
| | p99, ms | 6.1, 6.1, 6.0 | 6.9, 6.1, 6.7 |
| `migration --moves 1 --rate 30000` | The move, s | 2.0, 1.6, 2.0 | **26.2, 26.2, 26.3** |
| | Longest commit gap, ms | 2.6, 2.9, 3.0 | 7.1, 6.8, 5.7 |
| `sale-start --rate 280000 --duration 3 --stock-rows 100000 --shoppers 100000 --variant no-copy` | p99 of the whole run, ms | 7.6, 101, 116 | 105, 45, 50 |

That move was slower because it [compares the copies first](../bugs/placement/move-duplicates-diverged-copy.md), then at the periodic pace. The comparison is [no longer paced](../bugs/placement/move-waits-for-paced-comparison.md).

An earlier series, on a busier host, lacks the last fixes of overload, waits and placement:

| `stampede bench ... --workers 2` | Figure | c14ded4 | 577cb59 |
|---|---|---|---|
| `flash-sale --rate 400000 --duration 10` | CPU per transaction, us | 12.0, 11.9, 11.8 | 12.2, 12.1, 12.1 |
| | p99, ms | 18.9, 7.9, 6.8 | 7.9, 13.6, 7.0 |
| `flash-sale --rate 1200000 --duration 5` | Commits per second, thousands | 649, 766, 830 | 721, 772, 843 |
| | Checkouts per second, thousands | 126, 162, 175 | 134, 145, 155 |
| | p99, ms | 207, 202, 177 | 1,204, 221, 114 |
| `hot-rows --rate 25000 --duration 4` | p99, ms | 5.6, 5.3, 3.0 | 5.3, 3.4, 3.3 |
| `failover --rate 300000 --duration 5` | p99, ms | 115, 90, 87 | 86, 94, 78 |

Short key retentions were not measured.

## The fixes since 0.2.0

`bench/measure_targets.py` ran these loads three times for each commit, alternately, on an otherwise idle virtual machine of 32 AMD EPYC threads.
8a66ac05 uses the optimization profile of 0.2.0, which no longer matches the changed functions. That may explain a part of the difference.

| Load | Figure | 6c2c1c53 | 8a66ac05 |
|---|---|---|---|
| `short-sale=100000` | Checkout p99, ms | 5.5, 4.7, 4.9 | 6.3, 4.9, 4.8 |
| | Read p99, ms | 10.9, 9.0, 8.5 | 12.9, 12.5, 10.8 |
| | CPU per transaction, us | 57.6, 56.8, 57.2 | 58.1, 57.9, 57.7 |
| `saturated-sale` (the first run of 6c2c1c53 is void) | Commits a second, thousands | 395, 392, 389 | 437, 439, 448 |
| `saturated-flash` (void, except the last two of 6c2c1c53) | Commits a second, thousands | 607, 702, 663 | 757, 614, 765 |
| `kill-production` | Failover gap, ms | 102, 137, 140 | 140, 143, 267 |
| | Commits in flight settled, ms | 182, 297, 407 | 284, 293, 456 |
| `migration` | Move, s | 2.6, 2.5, 2.8 | 4.0, 3.7, 3.3 |
| | Cutover, ms | 2.8, 3.5, 2.8 | 6.0, 21.3, 2.7 |
| | CPU per transaction, us | 98.0, 94.4, 99.2 | 105.3, 107.5, 104.1 |

A move is slower because it [compares the copies](../bugs/release-0.3.0/duplicates-outvoted-the-correct-copy.md). The rise of the read p99 was not traced. Nor was the higher saturated rate:
in an earlier series, 6c2c1c53 itself reached 424 to 443 thousand, and 810f52ac, which has the first half of the fixes, 400 to 435. No request failed in `short-sale`, `kill-production` or `migration`.

A later series ran the same way, on a host whose other tenants took CPU time from all runs but the last of c985f1b0:

| Load | Figure | 6c2c1c53 | c985f1b0 |
|---|---|---|---|
| `short-sale=100000` | Checkout p99, ms | 5.8, 6.7, 10.0 | **17.4**, 6.0, 4.5 |
| | Read p99, ms | 9.6, 11.2, 13.1 | 19.2, 13.0, 9.2 |
| | CPU per transaction, us | 58.6, 58.5, 58.1 | 59.0, 57.8, 57.5 |
| `saturated-sale` | Commits a second, thousands | 373, 449, 396 | 348, 394, 457 |
| `saturated-flash` (void) | Commits a second, thousands | 628, 636, 706 | 680, 626, 845 |
| `kill-production` | Failover gap, ms | 129, 256, 169 | 260, 285, 181 |
| | Commits in flight settled, ms | 330, 604, 277 | 405, 490, 588 |
| | Recovery of the latency, ms | 400, 700, 400 | 500, **1,600**, 800 |
| `migration` | Move, s | 3.2, 3.5, 2.3 | 3.6, 4.1, 3.6 |
| | Cutover, ms | 4.2, 5.2, 2.4 | 2.9, 2.7, 3.2 |
| | CPU per transaction, us | 100.2, 98.1, 95.2 | 108.2, 107.1, 106.2 |

One run of c985f1b0 missed the sale's bound of 10 ms. The failover gap is again longer. No request failed in `short-sale`, `kill-production` or `migration`.

Two further series ran the same way on the finished code, db2fddcb and 8b0f0e92, whose programs are the same. Other tenants took CPU time from most runs. An asterisk marks a void run.

| Load | Figure | 6c2c1c53 | Finished code |
|---|---|---|---|
| `short-sale=100000` | Checkout p99, ms | 10.1, 6.3, 3.4, 10.0, 17.7, 4.1 | 18.4, 10.6, 4.8, 6.6, 11.0, 12.5 |
| | CPU per transaction, us | 58.6, 58.1, 56.6, 57.7, 57.4, 56.4 | 59.0, 58.7, 57.6, 59.1, 58.8, 58.9 |
| `saturated-sale` | Commits a second, thousands | 452, 415, 492, 434, 341\*, 449 | 358\*, 438, 467, 333\*, 426, 321\* |
| `saturated-flash` (all void) | Commits a second, thousands | 646, 945, 993, 735, 520, 611 | 576, 567, 760, 513, 650, 560 |
| `kill-production` | Failover gap, ms | 134, 205, 140, 105, 247, 194 | 341, 218, 165, 246, 121, 120 |
| | Commits in flight settled, ms | 232, 405, 231, 313, 472, 487 | 450, 390, 325, 458, 305, 349 |
| | Recovery of the latency, ms | 300, 500, 300, 400, 1,100, 700 | **None within the run**, 500, 500, 600, 400, 400 |
| `migration` | Move, s | 2.6, 2.0, 2.0, 3.3, 3.2, 3.2 | 3.2, 3.0, 3.9, 4.0, 3.8, 5.0 |
| | Cutover, ms | 3.7, 3.1, 3.4, 5.5, 5.0, 3.4 | 2.4, 3.0, 2.9, 3.4, 3.9, 4.1 |
| | CPU per transaction, us | 99.2, 95.2, 96.4, 100.6, 103.2, 101.4 | 104.2, 104.2, 104.7, 106.0, 107.1, 108.4 |

The finished code missed the sale's bound of 10 ms in four of six runs, and 6c2c1c53 in three. Its saturated rates are lower in most pairs, by less than the spread of 6c2c1c53 itself. That was not traced,
and the optimization profile is still that of 0.2.0. No request failed in `short-sale`, `kill-production` or `migration`.

### The move and the failover gap in the simulator

One program ran on the simulators of 6c2c1c53 and of 9fb8610e with the fix of [the small write excess](../bugs/release-0.3.0/move-to-a-slow-disk-refuses-writes.md).

| An idle move, with turns of 100 us | Figure | 6c2c1c53 | Later |
|---|---|---|---|
| 10 MB | Image, ms | 102 | 102 |
| | From the image to the joint configuration, ms | 2 | 17 |
| 50 MB | Image, ms | 511 | 511 |
| | From the image to the joint configuration, ms | 1 | 74 |

The whole difference lies after the image, and equals one turn for each 64 KiB, which is one unpaced comparison. Version 0.2.0 skipped it if the target had copied the replaced member.
It [keeps a diverged copy from becoming the primary](../bugs/release-0.3.0/duplicates-outvoted-the-correct-copy.md), so it stays.

| The planner's server of three is killed, 40 seeds | Commit gap of 6c2c1c53: median, p90, longest, ms | Later |
|---|---|---|
| Idle | 5.0, 5.5, 5.8 | 5.3, 5.6, 5.8 |
| Under the random workload | 136, 136, 136 | 135, 136, 137 |
| Also with a follower paused for 110 ms and 1,000 commits in flight, as in `bench failover` | 245, 325, 485 | 206, 325, 365 |
| The same with turns and commits of 100 us | 246, 286, 325 | 246, 286, 365 |

So no fix adds a wait or a round trip to these failovers. The simulator does not charge for longer code, and a cost in CPU time is therefore not excluded. Nor is chance: the real ranges overlap,
and the gap of 6c2c1c53 alone varied from 102 to 256 ms.
