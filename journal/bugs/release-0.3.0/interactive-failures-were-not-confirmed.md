# Interactive transactions reported no failure, or a false one

**Found by** model testers of holds, of recorded histories and of principals.

| How it showed | Cause | Fix |
|---|---|---|
| A write that failed after a `first_of` on its row reran the function over 1,000 times, or a true `check` was named as false | The client confirms a failure by applying the writes to rows that it reads at one instant. It read only the failed row, skipped the `first_of`, and went on as if that had changed nothing | It also reads the alternatives of each earlier `first_of` that may have changed the row. A skipped choice makes its remaining alternatives unknown. One-shot transactions with `return_on_failure` share both changes |
| `{"version": 0}` on an absent row that a `first_of` had skipped failed as "exists = true is false" | The client replaced a version condition on a written row by `exists`, and counted every alternative as written | It drops the condition if the row was absent, because the check of the read already tests it |
| A sold-out checkout that read a busy row ended with `timeout` after 76 to 208 attempts | The failed commit released the reservation, so the queued additions invalidated the confirming read every time | After an unconfirmed failure, the next attempt tests its writes while it still holds the reservation |
| By the code, a failed `insert` into a table without `read` was reported as `permission_denied` | The confirming read needs that action | If the rows cannot be read, or exceed one response, the commit is sent with ordered writes (R44), whose failure needs no confirmation. The home now also awaits the checks of ranges |
| After those fixes, a model tester of them got `permission_denied` for a labelled failure with `return_on_failure` on a busy row, and for a read after a failing write. An interactive one still reran up to 137 times | Those paths also read the earlier writes' rows, and an ordered failure omits a row with pending additions | The client sends a probe: the operations in order, and then a check that is always false. A probe or an ordered commit first reads the rows to return, so the server waits for their additions |
| Model testers of the clients and the core then found three faults of the probe of a read: its error lacked the row of an earlier write, it was skipped while a placeholder named an unbuffered write, and a function that caught its error reran up to 1,509 times | The probe had its own, weaker test of a failure, and its result was forgotten although it had released the reservation | One rule: a failure is reported only once it is proven first, with its rows, and a proven one is final. The probe requests missing rows as an ordered commit does, binds unbuffered choices to an empty string, and validates every cached read. Later reads and the commit repeat its failure. An attempt with an inconclusive probe runs again |
| A principal with only `read` got `permission_denied` from `transact` under contention | The retry named a reservation that the servers had refused | The retry fetches the earlier reads in one request, which needs no validation |

**Tests.** The scenarios of `hot_rows::failing_writes`, `random_functions_of_a_storefront_end_with_their_first_failure`, and `failed_insert_into_an_unreadable_table_is_confirmed_by_an_ordered_commit`,
`reader_that_may_not_reserve_reads_its_rows_in_one_request` and `alternatives_of_an_earlier_first_of_are_read_with_the_failed_row` of the client machine. Each failed without its fix.

**Cost.** An attempt that follows an unconfirmed failure holds its reservation for one more round trip. A reader's retry logs a denied request, and one whose reads depend
on busy rows can still need several attempts.

**A failed attempt.** The first probe ended at the failed operation. A model tester got `invalid_request` from it where an order named a later `first_of`
(`storefront_gets_its_failure_although_the_order_names_a_later_choice`).

**Rejected.** Ordering every commit would log an intent for each sold-out checkout, and cannot return a row that has pending additions. Testing before the commit alone
fails for a principal that may insert but not read.

**A regression.** A model tester of that fix found that an invalid read after `first_of` reran until its timeout: a probe in which no write failed counted as one with an outdated read.
It now reports the read's error (`invalid_read_of_a_storefront_ends_its_first_attempt`).
