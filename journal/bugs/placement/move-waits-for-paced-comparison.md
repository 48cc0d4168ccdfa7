# A move waited for a comparison at the periodic pace

**Found by** a model tester. Moving 500 MB took 26 s instead of 2 s.

**Cause.** A move compares the copies before its cutover, and every comparison hashed 32 MB/s.

**Fix.** The primary tells the members when a move or `verify` awaits the result. Their workers then hash one chunk in every turn. Five moves of 500 MB took 1.0 to 1.2 s, and `verify` 0.3 s instead of 19 s. On a saturated machine, two of three moves took 15 and 18 s, as did one of three with the previous release; that is not traced.

**Tests.** `comparison_that_an_operator_or_a_move_awaits_is_not_paced`, which failed before. `large_partition_is_hashed_at_the_pace_while_writes_continue` now times a periodic comparison, because `verify` is no longer paced. It has the same bounds and the same assertion that the copies are equal, and also requires writes meanwhile.

**Cost.** During `verify`, each turn of a hashing worker is longer by one chunk of 64 KiB.
