# A move to a slow or stalled disk refused writes

**Found by** a model tester of moves, on real processes. It was a regression of [the repeated cutover](cutover-behind-a-slow-link.md), and never released.

**Symptom.** A `migrate` to a server with syncs of 400 ms refused about 1,400 writes and still rolled back. When that disk stalled, commits paused for 3.1 s.

**Cause.** Every cutover that timed out with a live target started the throttle (R56). Fewer writes drain a backlog, but shorten neither a constant delay nor a stall, and a silent target earns no credit.
The new scenario found the same mistake in the throttle that follows three failed images: a disk that stalled during the image made the partition refuse half of its writes.

**Fix.** A cutover is repeated only if the target's backlog grew beyond twice `caught_up_bytes` or the retained log, and the target was never silent for a handover timeout.
The throttle of a repeated cutover is off while the target is silent for that long. Both throttles are off while an image has not grown for five failure timeouts, or if the last failed image ended that way.

**Tests.** `move_to_a_target_with_slow_syncs_fails_no_write` and `move_to_a_target_whose_disk_stalls_fails_no_write`, which both failed before.

**Cost.** A move to a target that is slower than the writes, and also stalls that long, rolls back instead of finishing. A stall that begins under the throttle still refuses writes until it is detected.

**Open.** A model tester found that a move now rolls back if the writes exceed the target's bandwidth only slightly: 600 KB/s against 4 Mbit/s, in 5 of 5 runs. It refuses no write. No fix was tried.
