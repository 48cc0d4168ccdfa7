# A move to a slow or stalled disk refused writes

**Found by** a model tester of moves, on real processes. It was a regression of [the repeated cutover](cutover-behind-a-slow-link.md), and never released.

**Symptom.** A `migrate` to a server with syncs of 400 ms refused about 1,400 writes and still rolled back. When that disk stalled, commits paused for 3.1 s.

**Cause.** Every cutover that timed out with a live target started the throttle (R56). Fewer writes drain a backlog, but shorten neither a constant delay nor a stall, and a silent target earns no credit.
The new scenario found the same mistake in the throttle that follows three failed images: a disk that stalled during the image made the partition refuse half of its writes.

**Fix.** A cutover is repeated only if the target's backlog grew beyond twice `caught_up_bytes` or the retained log, and the target was never silent for a handover timeout.
The throttle of a repeated cutover is off while the target is silent for that long. Both throttles are off while an image has not grown for five failure timeouts, or if the last failed image ended that way.

**Tests.** `move_to_a_target_with_slow_syncs_fails_no_write` and `move_to_a_target_whose_disk_stalls_fails_no_write`, which both failed before.

**Cost.** A move to a target that is slower than the writes, and also stalls that long, rolls back instead of finishing.

## A small excess no longer started the throttle

**Found by** a model tester of that fix, on real processes (`move_rolls_back_for_small_write_excess`). It was never released.

**Symptom.** With 600 KB/s of writes and a link of 500 KB/s, the move rolled back and refused nothing.

**Cause.** The backlog was measured in bytes. At that bandwidth, 100 KB already prevent the handover, and the threshold is 1 MiB.

**Fix.** The cutover is also repeated if entries have queued for half a handover timeout. That is the part of the target's longest lag which exceeds its round trip plus twice the longest interval between its
acknowledgements, so a long path or a slow sync does not count.

**Tests.** `move_finishes_when_the_write_rate_slightly_exceeds_a_low_bandwidth`, which failed before, and `move_to_a_target_with_a_long_round_trip_fails_no_write`.

**Cost.** Such a move refuses writes: about 70 of 330 in the script, whose move takes 5.4 s. A path whose delay rises by over 100 ms during a cutover can be taken for a queue, and be throttled for one more cutover.

## A stall under the throttle refused writes until the cutover timed out

**Found by** a model, in the code. The simulator confirmed it: all writes were refused for 3.2 s.

**Cause.** The throttle that follows three failed images detected a stall only during an image.

**Fix.** It is also off once a target with a complete image has been silent for five failure timeouts. The handover timeout would be too short here, because one append can take longer on a slow link.

**Test.** `disk_stall_of_a_throttling_target_refuses_writes_for_at_most_the_stall_timeout`, which failed before.

**Cost.** None beyond the above. The throttle cannot tell a stall from a slow target at once, so it refuses all writes for up to 1 s of the target's silence.

**Open.** A move [still rolls back](move-rolls-back-for-large-rows.md) if one row takes long on the link.
