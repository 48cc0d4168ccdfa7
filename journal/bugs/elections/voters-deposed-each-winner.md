# On a slow network, voters deposed each winner

Date: 2027-01-10. Area: elections. Rule: R51. Status: current.

Timeouts that were capped at 200 ms left partitions without a primary for minutes; they now follow the round trip and back off.

**Found** when 480 overloaded servers could not load their data. Three servers with a constant delay of 900 ms showed it too: one won the epochs 12, 14 and so on to 34, and was deposed about 1.5 s after each win.

| Cause | Fix |
|---|---|
| The vote timeout counted at most 200 ms of the round trip, so a voter campaigned before the winner's barrier arrived | It counts all of it, by the higher of the median and the last pong |
| It had no backoff | It doubles with each epoch after the first that commits nothing, up to 32 times |
| A peer was suspected after 600 ms without an answer, although its frames arrived | A frame counts as progress, unless the peer reports that it hears nothing |
| Samples from before the end of a suspicion were dropped, so a link that was suspected again and again was never measured | The timeouts use the last pong in any case |
| Jitter above the failure timeout looked like silence | The silence timeout is at least the last round trip less 200 ms, so it is unchanged up to 400 ms |
| A suspected peer got 40 pings a second from each worker | The interval is an eighth of the unanswered time, up to 500 ms |

**Failed attempt.** With a silence timeout of half the round trip, delays of 100 to 1,000 ms still caused a suspicion: the last pong had taken 1.1 s, and the next gap was 563 ms.

**Wrong guess.** The round trip in the vote timeout seemed to be the essential fix. With it disabled and the rest in place, the scenarios still pass, because the doubling finds the delay.

**Tests.** `elections::long_delays`.
