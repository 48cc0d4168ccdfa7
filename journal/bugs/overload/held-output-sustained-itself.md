# Held output sustained itself

**Problem.** After three seconds of jitter, the checkout median of three one-worker servers stayed at 23 ms instead of 5.

**Wrong guess.** Held output does not delay pings, which are written at once.

**Cause.** A poll rounds its timeout up to a millisecond, and the worker counted all sleep beyond the timeout as busy time without CPU time, that is, as descheduling.
The send policy holds the output of a descheduled worker. Held output needs timers, and each of them overslept again.

**Fix.** Up to 2 ms beyond a timeout count as idle. One run each, at 500 checkouts a second through a proxy with a round trip of 1.6 ms:

| Median, ms | Before the jitter | 0 to 3 s after | 6 to 9 s after |
|---|--:|--:|--:|
| Without the fix | 5.0 | 24.9 | 23.4 |
| With it | 4.6 | 6.3 | 5.2 |

**Tests.** `exhaustion::disturbances` checks that latency and goodput are normal a second after each of eight disturbances. The simulator's timers are exact, so it does not cover this cause.
