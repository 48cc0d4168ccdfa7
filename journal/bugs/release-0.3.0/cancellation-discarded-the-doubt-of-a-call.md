# A cancellation between two attempts reported a commit as `invalid_request`

**Found by** a model tester of the clients. In a busy Node or Go process, a cancelled `transact` with `untilSettled` failed with "the attempt has ended", although its first request committed.

**Cause.** One native function both cancelled a request and discarded its attempt. If the next attempt was already stored under the request's id, the cancellation dropped it,
and with it the knowledge that an earlier request may have committed.

**Fix.** The message `cancel` cancels the call and keeps the attempt. The end of that attempt reports the outcome, as for any other failure.
Two more paths lost the same knowledge: an error of the function whose text could not be computed, in Python, Node, Java and Go, and a panic in a resend. Both now end the attempt normally.

**Cost.** The function may run once more after a cancellation. Its reads then fail at once, and it cannot commit.

**Tests.** `attempt_outlasts_a_cancellation_that_follows_its_response`, `test_call_that_a_busy_process_cancels_reports_its_key`, and the mode `unprintable` of `test_resends_after_a_lost_response_commit_once`.
