# A move gives up when writes outpace it (open)

**Found by** a model tester's comparison of the manual with the requirement that a written partition must finish moving.

**Cause.** Nothing slowed the writers, so a target whose link or disk was slower than they were fell behind until its third image.

**A failed attempt.** In 7f8e366, the writes of an operator's move waited for a third of the bytes that the target received. With one closed-loop writer the move finished.
A model tester used open-loop writes: 6 of 7 moves refused writes for 15 s and still failed, up to 802 writes had unknown outcomes, and two runs left two current copies.
The likely cause is that the deferred writes are released together at the cutover, and that a successor has no throttle. That is worse than the bug, so it was undone.

**Test.** `move_finishes_when_the_write_rate_exceeds_the_link_bandwidth` is the expected failure.
