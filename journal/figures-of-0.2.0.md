# Figures of version 0.2.0

**Method.** `scripts/measure_targets.py` on an otherwise idle 32-core virtual machine, after 36 GiB were touched once. The candidate is a profile-guided build.
It alternated with `4d95198` plus `scripts/benchmarks-for-4d95198.patch`, three rounds each. A line shows committed tx/s, the p99 of checkouts, reads and the feed lag in ms,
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
