# A basket with `first_of` failed on a condition that was never false

**Found by** a model tester of holds, without any fault. A basket took units from `first_of [east, north]`, and then from `north`. In 148 of
89,012 runs it was told that `north` was sold out, although it commits in every state that the rows ever had.

**Cause.** After a failure without labels, an execution kept only the access of the failed row. The earlier `first_of` had chosen that row
because `east` was empty, and the guard of `east` was dropped. So the failure did not wait for an acknowledged restock of `east`, whose
`Commit` was still in flight. The reverse was possible too: a `first_of` that chose another row, and so did not restock the failed one.

**Fix.** If any operation up to the failed one is a `first_of` with the same table and key, the failure keeps all accesses of that group.
No other operation makes one row depend on another.

**Tests.** `failure_after_a_choice_waits_for_a_pending_restock_of_the_skipped_row` has the reported case.
`every_failure_is_true_at_one_point_of_the_serial_order` replays the commits of random baskets one at a time, and requires each failure,
with its operation and its rows, to hold in a state that existed during its request. Both failed before the fix.

The first version of the random test passed without the fix. The client made the partition of the hot stock the home, which holds no
intents. Each basket now writes a hotter row.

**Another trigger?** A recorded history had one more false failure, which its checker tied only to an earlier write of the same row. The
random baskets have such writes. After the fix, 150 seeds with 108,000 baskets found no false failure, so that lead is not reproduced.

**Cost.** Such a failure waits for intents on the other rows that the basket uses under that key. Not measured.
