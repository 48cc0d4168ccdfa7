# A new process trusted the rate of its clock

Date: 2027-01-10. Area: clocks. Rule: R70. Status: current.

Beside a fast monotonic clock, a row could expire early in a process's first half second; a new process now counts only the time that has certainly passed.

**Cause.** `LifetimeClock` slowed down only once two pongs had [proven an error](../release-0.3.0/fast-monotonic-clock-expired-holds.md). Until then it assumed none.

**Fix.** For 8 s from its first pong, a process subtracts the upper bound of its error. That starts at a half, and falls with each pong to the round trip divided by the elapsed time. Only the first worker with a peer does so, since all share what is subtracted.

| Option | Outcome |
|---|---|
| Stop the clock until the first measurement | Not built. It loses twice as much, and on a slow link the first measurement proves nothing |
| Stop it, and catch up afterward | Not built. A row that is written meanwhile would expire early by the jump |
| The upper bound, with the ordinary pings | A correct clock lost 250 ms at each start, and six scenarios that allow 50 ms failed |
| **The same, with pings after 2, 8, 32 and 128 ms** | Five of them pass. The sixth, whose lifetime is 10 ms, now starts 2 s later |

**Cost.** Four more pings to each peer at a start, and rows that expire late by about 20 round trips, by arithmetic.

**Test.** `fast_clock_expires_no_row_early_from_its_start`.
