# One peer kept a correct clock refused

**Found by** model testers of clocks, in the unreleased rule R70 ([agreed time](agreed-time.md)). On three servers with a delay of 30 ms each way, a server refused its correct clock and dated commits 30 ms early,
so `export --as-of T` held orders that were sent after T.

| Trigger | Wrong exports of 20 |
|---|--:|
| All clocks are 0.5 s behind. One is corrected, a peer dies, and the remaining one is corrected | 7 |
| All clocks are 0.5 s behind, and only two are corrected | 20 |
| One clock is 0.5 s behind. A correct server restarts, and that peer is its nearest | 9 |

**Cause.** A worker remembered which peers had excluded its clock, so that [a late pong could not restore it](monotonic-drift-refused-correct-clocks.md). One exclusion sufficed, and a wrong or dead peer never revoked its own.
The median then stopped at the edge of the correct peers' ranges, and that edge was treated as exact.

## Failed attempts

Each of these repaired the previous one, and a tester broke it.

| An exclusion ends | Result |
|---|---|
| When the host's clock changes | Clocks that were corrected in turn stayed 30 ms early |
| Also with an equally precise sample that permits the host | Two fast clocks among five revoked each other's exclusion |
| Likewise, for each peer, and when that peer's sample expires | A restart of the only prompt peer restored a fast clock |
| Likewise, without the expiry | The three cases above |

## Fix

The worker remembers what it has measured, not who objected: the range that the median can have. The host's clock is accepted when it lies in that range.

- A new range that excludes the old one replaces it, and so does a step of the host's clock.
- Otherwise the old range keeps its width, and moves into the new one. So a slower link widens nothing, and drift does not shrink the range past the correct time.
- The narrowest sample within the range narrows it further, if that peer uses its own clock. A contradicted host thereby also follows the drift of its only peer. Before, a tie left it on its monotonic clock, without a bound.

At first any peer without a correction could narrow the range. A model tester of clocks had an idle worker on a second fast host break a tie that way. The peer must now have compared its clock,
and be nearer to the old median than to the host while the majority permits that median (`nearest_peer_does_not_break_a_tie`).

**Tests.** Tests of single cases had missed each regression, so `agreed_clock::cluster_tests` runs the clocks of 3 to 9 servers with random links, drift, steps, deaths and restarts.
All three of its tests fail with the exclusions, and so does `contradicted_host_follows_the_drift_of_its_only_peer`. They passed 20,000 seeds each. The nine scripts of the testers pass.

**Cost.** None on a cluster whose clocks agree. While a clock is wrong by less than about a round trip, or was corrected while all links were slower than its error, the time can be wrong by the delay of the links.
