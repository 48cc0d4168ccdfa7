# A move behind a slow link from the primary rolled back

**Found by** the simulator, in about half of 20 seeds.

**Symptom.** With writes at four times the rate of the link from the primary to the target, `migrate` failed with "did not take over in time".

**Cause.** The throttle (R56) started only after three failed images. A follower's image succeeded, so the target counted as caught up for a moment, and then fell behind during the handover.
The first handover that timed out ended the move.

**Fix.** In an operator's move, a cutover that times out with a live target [whose backlog has grown](move-to-a-slow-disk-refuses-writes.md) starts the throttle, without earlier credit, and is repeated. The second timeout rolls the move back.

**Test.** `move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_primary`, which failed before.

**Cost.** Such a move pauses the partition for up to two handover timeouts instead of one, and refuses the excess writes in between.
