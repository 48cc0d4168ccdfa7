# An `on_expire` added to a row that a scan had reported as absent

**Found by** a model tester of the core. After a mass expiry, one transaction found a hold, but not the expired row that the hold updates. Once the hold had expired, that row was still absent.

**Cause.** A scan [skips overdue rows](simultaneous-expiry.md) without deleting them, and a table scan omits them. Every request deletes an overdue row before it uses it, but an `on_expire`
treated that row as live. It added to the old row, which kept its expiry time and was deleted next.

**Fix.** Before the updates run, each unlocked target without an `on_expire` of its own is deleted if it expired before the hold, or if a scan has skipped it.
The sweep no longer deletes a row that an `on_expire` has created since the sweep listed it.

**Failed attempt.** A new primary lacks the skipped ranges. So the first fix deleted every target that was overdue at the last skip, or at the logged clock of a new primary. A model tester of holds moved a partition
during the expiry of 100,000 holds, and 67,000 targets that should have expired just after them were created again, without a lifetime and with negative counts. An unrelated scan did the same.
That was worse than the case that it covered, so it was removed (`target_that_outlives_its_hold_is_not_created_again_beside_a_backlog`).

**Open.** If a scan skips a target whose hold was due first, and the primary changes before that hold's updates run, they add to the old row. The result is that of the order of the expiry times, but the scan
has shown another order (`earlier_on_expire_creates_a_row_that_a_scan_of_the_former_primary_has_skipped`, an expected failure). An exact fix would have to log the ranges.

The other paths were read. Requests delete an overdue row first, reads at a timestamp and on followers hand it to such a request, and an intent logs a skipping scan as a lock without rows.

**Tests:** `on_expire_creates_a_row_that_a_scan_has_skipped` and `hold_and_its_overdue_target_expire_in_the_order_of_their_expiry_times`. Both failed before.

**Cost.** One more lookup for each update of an `on_expire`. A target that a scan has skipped is created again even if its hold was due first, as after a `get`.
