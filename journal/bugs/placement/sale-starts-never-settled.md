# Sale starts never settled

**Found by** the benchmark runs of [figures.md](../../measurements/figures.md): 2 of 30 sales were not back within the latency bound when they ended.
Those predate the comparison of copies, and their cause was not recorded. With the comparison, 28 of 36 runs of the same command failed to return within their 3 s.

**Cause.** A trace of each move showed that the images took 0.3 to 1.4 s, and the comparison after them 1.8 s or more, often beyond the run.
A worker hashed one chunk in each turn, so a saturated one, whose turns are long, was slowest. Its partitions could not be handed over meanwhile, and in some runs no primary left it at all.

**Fix.** An awaited comparison hashes one chunk for each 250 us since its last step: at most 4, or 32 on a worker with a backlog.

`stampede bench sale-start --rate 280000 --duration 6 --stock-rows 100000 --shoppers 100000` on an otherwise idle 32-core machine, six runs of each variant:

| | Back within the bound | Servers with a hot primary at the end |
|---|---|---|
| Before | 4 of 12, after 1.5 to 4.8 s | 1 to 6; three or fewer in six runs |
| After | 10 of 12, after 0.3 to 3.4 s | 5 or 6 |

The other two ended with a p99 of 14 ms against the bound of 10, in a series in which the virtual CPUs waited 19 s for their host. Six of the twelve shed requests, up to 10%.

**Test.** `comparison_of_a_move_keeps_its_rate_on_a_saturated_source`: that move took 9.6 s, and now takes 1.6 s.

**Cost.** A move or `verify` takes a larger share of a busy worker, for a shorter time. `bench migration --moves 3 --rate 30000` had a checkout p99 of 4.0 to 4.5 ms in three runs, against 4.2 to 10.7 ms before.
