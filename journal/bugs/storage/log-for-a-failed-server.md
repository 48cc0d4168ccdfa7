# The log that survivors keep for a failed server

**Problem.** In traces on a noisy machine, a failover stayed outside the latency bound for 3.6 to 14.8 s while the survivors retained 50 to 85 MB of log a second, and for 0.4 to 4.5 s without that.

## Profile

`perf record` of `bench failover --rate 100000 --durability memory`, on three servers of one worker and a busy machine. The figures are ms per second over both survivors, from 1 to 5 s after the kill, of about 1,030.

| Cause | Before | Now |
|---|--:|--:|
| The kernel clears new huge pages, in stalls of 7 ms, because the hypervisor must supply them | 166 | 39 to 123 in two runs, and no such stall in a third |
| A log with a sealed segment leaves the steady path (`finish_unsteady_turn`) | 38 | below 14 |
| Each append measures the whole log (`has_bytes_after`) | 20 | below 14 |
| Each turn updates the budgets (`trim_log`, from 5 to 9 s) | 26 | below 14 |

The code showed two more. Each of 4,096 tails grew by doubling, and a backup prefetched all of it before applying. And once the budget had dropped a follower's entries, the primary retained new ones, which that follower could never use.

Now stable entries move from the tail into segments of their exact size, which no write touches, and a follower that has lost entries gets none until it answers.

## Keep, keep in small pages, or drop

On an idle 32-core machine, three runs of `bench failover --duration 15` with a kill. The p99 is that of all requests in each second from 1 to 10 s after it. All audits passed.

| | 5x1, memory, 260,000 tx/s: back within the bound, s | p99, ms | 3x2, disk, 300,000 tx/s: back, s | Median p99 of each run, ms |
|---|---|---|---|---|
| Before (`ea2cad93`), running alone | 0.2, 0.2, 0.2 | 3 to 12 | never, with 0.9% failed; 0.2; 0.2 | 89, 9, 8 |
| **Keep** | 0.3, 0.3, 5.5 | 5 to 11, once 89 | never | 13, 13, 14 |
| Keep in small pages (`ab7dcd95`, removed in `3645ac93`) | 0.2, 0.3, 0.2 | 4 to 7, once 22 | never | 13, 11, 20 |
| Drop at once (`is_over_budget` always true in `compute_trim_index`) | 0.3, 0.3, 0.2 | 4 to 6 | 4.7, never, never | 10, 10, 12 |

The last three ran side by side on separate cores and one disk, at a later commit, and failed no request. They compare with each other, but not with the first row, which was a mistake in the setup.
So **no gain in latency is shown**: on an idle machine with memory durability the old code recovered in time too. With disk durability all three often stalled in the same seconds, which points to the disk and not to retention.

Small pages (`PR_SET_THP_DISABLE` while the log grows) removed the 7 ms stalls from the profile. They cost 1 to 4% of CPU, and lowered the usual p99 on neither machine.

Dropping is up to 3 ms better while the server is down, and much worse when it returns. One run each on the busy machine, with 1.3 GB per server and 20,000 tx/s:

| The server rejoins by | Ready after, s | Peak memory, MB | Checkout p99 of each second after its start, ms |
|---|--:|--:|---|
| The log | 4.9, nearly all replay | 1,867 | 5 to 11 |
| Images | 10.3 | 3,144 | 22 to 95 for 12 s |

That cost grows with the data, and a pause of 200 ms would cause it. With 500,000 stock rows and carts, `bench rolling-restart` showed no difference. So the log is kept.

**Not measured:** 80% of the survivors' maximum, a pause, the production mix, and the time through a repair, which starts after these runs end.
