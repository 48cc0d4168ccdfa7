# A move gave up when writes outpaced it

**Found by** a model tester's comparison of the manual with the requirement that a written partition must finish moving.

**Cause.** Nothing slowed the writers, so a target whose link or disk was slower than they were fell behind until its third image.

**Fix.** During an operator's move that does not converge, writes wait for credit: a third of the bytes that the target receives. They never wait for a target that has made no progress for five failure timeouts. Automatic moves still give up, because a faulty target would otherwise slow a partition without anyone having asked for it.

**Tests.** `move_finishes_when_the_write_rate_exceeds_the_link_bandwidth`, which was an expected failure. `automatic_move_over_a_slow_link_ends_with_a_reason_and_delays_no_write` keeps the assertions of the former `link_slower_than_the_write_rate_ends_the_move_with_a_reason`, for a drain. `automatic_move_finishes_when_the_write_rate_exceeds_the_link_bandwidth` is the expected failure for what remains.

**Cost.** The partition's write rate falls during such a move, and the excess gets `overloaded`. So do reads, once 16,384 writes wait.
