# An `on_expire` added to a row that a scan had reported as absent

**Found by** a model tester of the core. After a mass expiry, one transaction found a hold, but not the expired row that the hold updates. Once the hold had expired, that row was still absent.

**Cause.** A scan [skips overdue rows](simultaneous-expiry.md) without deleting them, and a table scan omits them. Every request deletes an overdue row before it uses it, but an `on_expire`
treated that row as live. It added to the old row, which kept its expiry time and was deleted next.

**Fix.** Before the updates run, each unlocked target without an `on_expire` of its own is deleted if it expired before the hold, or if a scan may have skipped it.
For that, a primary keeps the clock of its last skip. It starts at the logged clock, which covers the skips of its predecessors. The sweep no longer deletes a row that an `on_expire` has created since the sweep listed it.

Two simpler rules were rejected. The skipped ranges alone do not suffice, because a new primary lacks them. Deleting every overdue target would create a row again that expires just after its hold.

The other paths were read. Requests delete an overdue row first, reads at a timestamp and on followers hand it to such a request, and an intent logs a skipping scan as a lock without rows.

**Tests:** `on_expire_creates_a_row_that_a_scan_has_skipped` and `hold_and_its_overdue_target_expire_in_the_order_of_their_expiry_times`. Both failed before.

**Cost.** One more lookup for each update of an `on_expire`. After a skip or a change of primary, a target that was already overdue then is created again even if its hold was due first.
A `get` of that target has always had this effect.
