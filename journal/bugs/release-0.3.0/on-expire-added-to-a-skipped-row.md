# An `on_expire` added to a row that a scan had reported as absent

Status: superseded by [logged skips](../../decisions/logged-skips.md).

**Found by** a model tester of the core. After a mass expiry, one transaction found a hold, but not the expired row that the hold updates. Once the hold had expired, that row was still absent.

**Cause.** A scan [skips overdue rows](../budgets/simultaneous-expiry.md) without deleting them, and a table scan omits them. Every request deletes an overdue row before it uses it, but an `on_expire`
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

## A table scan omitted a row that expired just after its hold

**Found by** a model tester of holds. A row expired 2 ms after the hold that adds to it. A table scan omitted the row before the next sweep, and the addition was lost in 24 of 24 rounds.

**Cause.** A table scan omitted every unlocked overdue row, although a target that expires with or after its hold exists until the `on_expire` has applied.

**Fix.** Each page finds the first overdue row with an `on_expire`, and returns the overdue rows from that expiry time on with `ttl_ms` 1, unless a scan has skipped them. After 1,024 rows the search assumes that the next one has an `on_expire`.

**Rejected.** Counting the omission as a skip of the whole partition passed the tester's script, but creates targets again without a lifetime.

**Test.** `table_scan_omits_an_overdue_target_only_if_it_expires_before_its_hold`.

**Cost.** Up to 1,024 lookups for a page while rows are overdue; not measured. Beside an overdue hold or a mass expiry, a table scan returns rows until the sweep deletes them.

**Remains.** An export still omits such a row. A table scan logs no clock, so a new primary with a late estimate could return a row that it omitted. A simulated power loss did not show that.
