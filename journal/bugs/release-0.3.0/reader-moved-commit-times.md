# A reader moved everyone's commit times

**Found by** a model tester of access control (`reader_moves_commit_times`). One snapshot read for each partition put commit times 5 s ahead, and an export to a time omitted 20 of 20 acknowledged orders. Beside a clock that was 6 s slow, each further read added 4.9 s.

**Cause.** A home raised its clock to a client's `min_timestamp`, which nothing proves that the cluster issued.

**Fix.** A client raises a clock to at most 100 ms above the wall clock. With a higher timestamp its connection waits, while cuts fetch the other servers' clocks, as they do for strict reads. A read of the log continues without the timestamp.
The limit does not follow the commit clock, so requests cannot add up.

**Rejected.** A refusal would starve a busy client beside a fast clock, because each retry carries a newer timestamp. The request that waits keeps its own.

**Tests.** `reader_does_not_move_commit_times_ahead` and `writes_of_a_restricted_principal_ascend_promptly_beside_a_fast_clock`.

**Cost.** With over 100 ms of skew, a request can wait for a cut, in steps of 4 ms.
