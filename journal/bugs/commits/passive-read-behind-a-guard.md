# A guard in doubt starved the reads of a hot row

A model tester of histories left a `check` in doubt on a row with constant adds. Every `get` of the row then failed with `conflict`,
because a passive read waited for all earlier claims, although it does not conflict with a guard.

A lock now lists its guards apart, and a passive read waits only for the other claims.

Test: `read_among_additions_does_not_wait_for_a_guard`. The cost is one more field in each lock.
