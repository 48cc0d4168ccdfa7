# A clock correction on a backup expired rows and keys early

**Found by** a model tester of the core.

**How it showed.** libfaketime slewed one backup forward by 2.4 s, at 8%. It became the primary 11 s later. A row with a lifetime of 5 s then
lived 2.7 s, and a payment committed twice under one idempotency key.

**Cause.** Servers used `CLOCK_MONOTONIC`, whose rate a time daemon changes by far more than the 0.1% that the
[estimates](../../decisions/row-lifetimes.md) allow for. And a backup kept the larger of its estimate and each reading, so an error decayed by only 1 ms a second.

**Fix.**

- A server's timestamps come from `CLOCK_MONOTONIC_RAW`, which no daemon adjusts. That also covers a slewed primary.
- Two consecutive readings of the primary supersede all earlier ones, if the local time between them is within an eighth of the clock's. So a
  hardware clock with a wrong rate, which is no longer corrected, cannot accumulate an error. Readings that were queued during a pause arrive
  together and lower nothing, nor do the estimates of voters. A replay keeps the last saved estimate instead of the largest.

**Tests.** `estimate_that_is_ahead_falls_to_later_readings`, `error_of_a_fast_local_clock_does_not_accumulate`,
`replay_keeps_an_estimate_that_was_lowered`, and as a guard `readings_that_a_pause_delays_do_not_lower_the_estimate`.
With only the second change, the tester's script gave 5.02 s and one commit. The first change has no test, because
a real slew would change the clock of the whole machine. It first used rustix, which bypasses libfaketime, so servers under `faketime` had two different clocks and never became ready.

**Cost.** Lifetimes have the error of the primary's oscillator. If every reading of 10 s is equally late at the successor and its voters, a failover
adds that delay to lifetimes.
