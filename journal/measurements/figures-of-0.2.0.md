# Figures of version 0.2.0

Date: 2027-01-09. Area: testing and measuring. Status: current.

Every run behind the figures of version 0.2.0 for one machine, and the count of tuning constants.

**Method.** `bench/measure_targets.py` on an otherwise idle 32-core virtual machine, after 36 GiB were touched once. The candidate is a profile-guided build.
It alternated with `4d95198` plus `scripts/benchmarks-for-4d95198.patch` of 82086d5f, three rounds each. A line shows committed tx/s, the p99 of checkouts, reads and the feed lag in ms,
and the server CPU per transaction in us. The profile was recorded on a busy machine, where its production loads were overloaded.

## The sale, at `bfc967ce`

The later `38706c8a` changes only clusters of more than eight servers. The virtual CPUs waited 9.3, 4.7 and 1.5 s for the host in the candidate's rounds, and 1.4, 0.6 and 0.4 s in the release's.

```text
4d95198
sale=50000: committed 49971 p99 7.9 read 10.8 lag 1081.3 cpu 106.6 failed 0.000% outside
sale=50000: committed 49971 p99 8.8 read 11.6 lag 1089.5 cpu 106.9 failed 0.000% outside
sale=50000: committed 49971 p99 7.0 read 9.4 lag 1081.3 cpu 104.6 failed 0.000% outside
bfc967ce
sale=130000: committed 129964 p99 8.2 read 13.5 lag 532.5 cpu 44.9 failed 0.000% within
sale=130000: committed 129955 p99 9.9 read 13.8 lag 532.5 cpu 45.0 failed 0.000% within
sale=130000: committed 129962 p99 5.5 read 13.0 lag 532.5 cpu 44.7 failed 0.000% within
sale=150000: committed 147249 p99 1663.0 read 1663.0 lag 2752.5 cpu 40.1 failed 1.799% outside
sale=150000: committed 149954 p99 11.1 read 14.7 lag 536.6 cpu 39.5 failed 0.000% outside
sale=150000: committed 149946 p99 13.1 read 19.1 lag 536.6 cpu 39.0 failed 0.000% outside
pipelined-sale=240000: committed 239942 p99 22.4 read 32.6 lag 532.5 cpu 23.8 failed 0.000% outside
pipelined-sale=240000: committed 239990 p99 28.8 read 42.5 lag 536.6 cpu 23.5 failed 0.000% outside
pipelined-sale=240000: committed 239989 p99 59.1 read 54.0 lag 536.6 cpu 23.9 failed 0.000% outside
Valkey, three shards, 5 s
8000: p99 10.4, 11.1, 7.0; cpu 292, 298, 303
14000: p99 8.4, 11.7, 9.6; cpu 202, 208, 210
```

The run at 150,000 that failed requests was not traced. It was in the round with the longest wait for the host.

## Saturation and faults, at `6b84f697`

```text
run 1 start 4d95198 vcpu_wait_s 0.08
saturated-flash=1200000: committed 861622.0 p99 325.6 read 321.5 cpu 6.7 failed 27.531% outside
kill-flash=224000: committed 224640.0 p99 55.3 read 21.4 cpu 12.2 failed 0.000% recovery_ms 200.0 failover_gap_ms 89.152 settle_ms 129.575 in_flight_at_fault 2419 outside
run 1 candidate 6b84f697d vcpu_wait_s 0.4
saturated-flash=1200000: committed 750141.0 p99 1769.5 read 1818.6 cpu 7.8 failed 36.336% void
kill-flash=224000: committed 224664.0 p99 49.4 read 7.7 cpu 14.7 failed 0.000% recovery_ms 200.0 failover_gap_ms 55.488 settle_ms 89.689 in_flight_at_fault 2411 outside
kill-production=64000: committed 64878.0 p99 205.8 read 205.8 lag 598.0 cpu 57.1 failed 0.000% recovery_ms 400.0 failover_gap_ms 169.288 settle_ms 312.221 in_flight_at_fault 2185 outside
pause-production=64000: committed 64890.0 p99 460.8 read 528.4 lag 798.7 cpu 71.0 failed 0.000% recovery_ms 900.0 failover_gap_ms 343.326 settle_ms 658.027 in_flight_at_fault 2014 outside
rolling-restart=65000: committed 64939.0 p99 140.3 read 337.9 lag 589.8 failed 0.000% stop_gap_ms_by_server [10.279, 36.669, 186.217] start_gap_ms_by_server [29.131, 21.413, 35.591] outside
run 2 start 4d95198 vcpu_wait_s 0.04
saturated-flash=1200000: committed 748697.0 p99 284.7 read 282.6 cpu 7.7 failed 36.274% outside
kill-flash=224000: committed 224641.0 p99 87.6 read 45.6 cpu 11.9 failed 0.000% recovery_ms 300.0 failover_gap_ms 100.865 settle_ms 192.558 in_flight_at_fault 2413 outside
run 2 candidate 6b84f697d vcpu_wait_s 0.23
saturated-flash=1200000: committed 820814.0 p99 1515.5 read 1482.8 cpu 7.2 failed 24.155% void
kill-flash=224000: committed 224682.0 p99 67.1 read 34.0 cpu 14.7 failed 0.000% recovery_ms 200.0 failover_gap_ms 83.019 settle_ms 143.744 in_flight_at_fault 2416 outside
kill-production=64000: committed 64886.0 p99 196.6 read 188.4 lag 598.0 cpu 55.1 failed 0.000% recovery_ms 300.0 failover_gap_ms 123.638 settle_ms 210.173 in_flight_at_fault 2218 outside
pause-production=64000: committed 64889.0 p99 360.4 read 360.4 lag 704.5 cpu 71.2 failed 0.000% recovery_ms 600.0 failover_gap_ms 333.06 settle_ms 508.423 in_flight_at_fault 2247 outside
rolling-restart=65000: committed 64925.0 p99 106.0 read 240.6 lag 536.6 failed 0.000% stop_gap_ms_by_server [8.948, 11.952, 179.316] start_gap_ms_by_server [21.627, 23.711, 20.894] outside
run 3 start 4d95198 vcpu_wait_s 0.05
saturated-flash=1200000: committed 857481.0 p99 557.1 read 548.9 cpu 6.8 failed 27.751% outside
kill-flash=224000: committed 224635.0 p99 64.5 read 9.9 cpu 12.0 failed 0.000% recovery_ms 200.0 failover_gap_ms 59.032 settle_ms 100.846 in_flight_at_fault 2414 outside
run 3 candidate 6b84f697d vcpu_wait_s 0.35
saturated-flash=1200000: committed 836856.0 p99 1187.8 read 1073.2 cpu 7.1 failed 27.313% void
kill-flash=224000: committed 224627.0 p99 57.3 read 14.7 cpu 14.9 failed 0.000% recovery_ms 200.0 failover_gap_ms 67.988 settle_ms 104.657 in_flight_at_fault 2412 outside
kill-production=64000: committed 64359.0 p99 242.7 read 221.2 lag 585.7 cpu 56.5 failed 0.000% recovery_ms 400.0 failover_gap_ms 163.558 settle_ms 313.653 in_flight_at_fault 2194 outside
pause-production=64000: committed 64892.0 p99 360.4 read 389.1 lag 729.1 cpu 71.1 failed 0.000% recovery_ms 700.0 failover_gap_ms 336.707 settle_ms 556.824 in_flight_at_fault 2156 outside
rolling-restart=65000: committed 64922.0 p99 212.0 read 380.9 lag 659.5 failed 0.000% stop_gap_ms_by_server [7.208, 18.113, 115.93] start_gap_ms_by_server [23.017, 25.497, 20.581] outside
```

The gap of the third stop was 23, 44 and 54 ms at `11e86ca2` and 55,000 tx/s. The cause of the rise is not known.

## Other loads, at `6b84f697`

[The manual](../../docs/performance.md#other-loads) and [the costs of features](../../docs/feature-costs.md#continuous-backup) list these runs. They did not alternate with the release.
The virtual CPUs waited 40, 56 and 19 s for the host in the three rounds of loads, and 42, 6 and 20 s in those of the standby and the backup.
The rate of `hot-reads` is 70% of a capacity that one run on a quiet host had shown.

**Not measured on this code:** the costs of the stock feed and of expiry, the comparison with Valkey in memory, 2,000 clients, overload, checkpoints, restarts, moves,
and `flash-sale` against `6bfd6b0`.

## Tuning constants

These are the numeric constants of the production crates, format constants included, at `4d95198` and at `cf4a0865`. Moved and successor files count toward their concern.
The total rose with the new features. Only overload control has clearly fewer, and no concern has less code.

| Concern | Constants | Durations among them | Lines |
|---|---|---|---|
| All | 803 to 924 | 291 to 300 | 63,928 to 79,312 |
| Overload | 71 to 54 | 19 to 16 | 2,017 to 2,024 |
| Failure detection | 64 to 65 | 37 to 37 | 2,047 to 2,591 |
| Idempotency keys | 23 to 23 | 6 to 3 | 1,843 to 2,336 |
| Log space | 29 to 38 | 5 to 8 | 1,380 to 2,109 |
| Client retries | 39 to 38 | 25 to 24 | 2,505 to 2,720 |
| Planner | 71 to 70 | 35 to 35 | 3,247 to 3,579 |
