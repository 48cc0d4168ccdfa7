# One unavailable partition stopped a feed

**Found by** a model tester of the clients. A healthy partition delivered nothing for 22 s, and dropped 320 changes.

**Cause.** A page needed an answer from each of its 64 partitions, and discarded all of them after one failure.

**Fix.** Each request has its own timeout, and a page holds whatever has arrived. The cursor keeps the failed partitions with their receipts.
While it has any, polls draw their timeout from 4 ms to 5 s, each doubling with half the probability. A fixed long timeout would throttle the
healthy partitions, and a fixed short one would starve a slow partition. An empty page still needs every partition.

**Test.** `changes_arrive_beside_an_unavailable_partition` (real processes).

**Cost.** Beyond 64 failed partitions a receipt may be discarded, which repeats its page.
