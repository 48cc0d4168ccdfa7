# Slow rounds collapsed contended baskets

**Found by** a benchmark on a busy machine: with rounds of 6 to 14 ms, baskets fell to [a twentieth](contention-collapse.md#slow-rounds-still-collapse-them) of their goodput.

**Reproduction.** The stability experiment with syncs of up to 12 ms, 2 to 60 rows, half of them reads, and 2% interactive. It committed about 330 of
1,000 offered a second, and 370 of 4,500, with or without interactive checkouts and with almost no wounds.

**Cause.** Within one period, the adds of a hot row precede its readers. The period follows the lifetime of intents, but was capped at 32 ms. With slow
rounds, one alternation of adds and reads takes longer than that, so each period started later than the last. The window of `Prepare`s then
admitted only as many transactions into a period as had ended in 32 ms, so the groups stayed small.

**Fix.** The cap is 512 ms.

| Simulator, one run of 6 s each, commits a second in each half second after the first 1.5 s | 32 ms | 128 ms | 512 ms |
|---|---|---|---|
| 1,000 offered | 290 to 340 | all, p50 392 ms | all, p50 94 ms |
| 4,500 offered | 310 to 422 | 742 to 3,492 | 1,322 to 3,962 |
| 700 offered, 20% interactive | 156 to 260 | | 112 to 904 |
| 2,000 offered, 1 to 10 rows, 5% interactive, syncs of up to 24 ms | 1,066 to 1,422 | | 1,472 to 2,300 |

Four real servers on a busy machine, one run each, in which the generator lagged. Every audit passed.
`stampede bench baskets --servers 4 --workers 1 --partitions 128 --stock-rows 20000 --shoppers 20000 --duration 9 --server-arg=--min-turn-us=3000`:

| Commits a second, and failures | c14ded4 | 4a3a17f |
|---|---|---|
| 2 to 60 rows, 600 offered, a failover | 150, 68% | 628, none |
| 20 rows, 2,000 offered | 98, 95% | 1,138, 38% |
| 2 to 200 rows, 2,000 offered | 114, 93% | 269, 87% |

**Test.** `contended_baskets_keep_their_goodput_when_rounds_are_slow`.

**Cost.** While intents last over 16 ms on average, a reader of a contended row can wait for up to 512 ms of later adds, instead of 32.

**Without a clear gain:** a minimum window of 4,096 `Prepare`s, and a period of four lifetimes.

## What remains

- **The backlog after a slow server** drains only at the spare capacity. With round trips of 3 ms and 800 baskets a second nothing fails, but the latency
  is normal only after about two seconds. `baskets_on_a_slow_network_recover_from_a_slow_server_within_a_second` is an expected failure.
- **Goodput above the capacity is not level with slow rounds.** It varies by a factor of three between half seconds. Real servers committed 396 baskets of 2 to 200 rows at
  600 offered, and 269 at 2,000; 453 without interactive checkouts. A minimum window of 2,048 `Prepare`s gave no clear gain in the simulator. The cause was not traced.
- The run in which commits took 3.4 s to settle after a kill was not reproduced.
- **A cutover under contended overload lowers the goodput for about 600 ms.** `goodput_of_contended_transactions_does_not_fall_under_overload` failed for one of 23 seed offsets.
  There the planner moved one primary for its load, and the commits per 200 ms fell from 1,524 to 810, 323 and 498 before they recovered. The run had 356 vote timeouts, and
  an earlier failing run 716. The likely cause, not confirmed, is that homes learn of `Prepare`s lost at the former primary only by that timeout, which is 480 ms under load.
