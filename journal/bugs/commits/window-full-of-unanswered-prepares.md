# An unavailable partition delayed transactions that did not need it

A model tester of histories killed two servers under load. Conflict-free transactions on two available partitions then took up to 2 s.
The unanswered `Prepare`s filled their homes' windows, which deferred every transaction for a partition with recent contention.

A task that waits for an unresponsive participant or for a stalled intent now counts neither toward the window nor toward its limit.
It counts again once that participant answers, or a short stall under overload would leave the window open.
Exempting a running task only once it isolated the participant was not enough: the first second of an outage still delayed others by 1.2 s.

Test: `prepares_for_an_unavailable_partition_defer_no_other_transaction`. The fix costs nothing.
