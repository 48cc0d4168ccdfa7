# A cutover waited for a backlog that was draining

**Found by** a model's sweep of moves under open-loop writes in the simulator. With writes at 90% of the target's link, a write waited 135 ms at the cutover.

**Cause.** The primary pauses once the successor's lag is at most a sixteenth of the time that it has waited, so that a long path is accepted.
Near the target's capacity a backlog drains slowly, and that tolerance overtook it.

**Fix.** The wait starts again whenever a lag above 10 ms has fallen by an eighth. The slowest write now takes 8 ms at 90% of the link, and 17 ms at 95%.

**Test.** `cutover_is_short_when_writes_take_nine_tenths_of_the_link_bandwidth`, which failed before.

**Cost.** A handover to a successor whose lag is falling starts later, possibly after more than the former 3.2 s. The primary serves meanwhile.

The [gaps of 52 to 180 ms between machines](../../decisions/migration.md#the-copy) may have had other causes. They did not recur on one idle 32-core machine: the longest gap of
90 moves of 20 MB and 18 of 500 MB, at 30,000 writes a second, was 8.9 ms. Half of the small moves ran without this fix.
