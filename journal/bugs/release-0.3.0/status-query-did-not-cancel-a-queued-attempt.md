# A status query did not cancel an attempt that waited in another partition

**Found by** a model tester of the fixes, on real processes (`status_query_does_not_cancel_queued_attempt`). Release 0.2.0 has it too.

**Symptom.** An attempt held an intent on its idempotency key, and queued for a contended row elsewhere. A query of the key failed with `outcome_unknown` after 5 s, and the attempt then committed. No answer was wrong.

**Cause.** The partition refused the query while an intent held the key, and the client polled. Nothing made the holder yield.

**Fix.** The refused query leaves one waiter on the key's row, older than every attempt. It wounds the holder by the ordinary rule, so the home revokes the intent only if the attempt waits. The waiter then closes the key before
the repeated `Prepare` runs, and the client's next poll gets the answer. A wound alone would not do: the `Prepare` that revokes an intent installs the next one at once. No message or record is new.
Only a query that may cancel leaves a waiter, so neither a principal that only reads nor a query without a stated scope does.

**Tests.** `status_query_cancels_an_attempt_that_waits_in_another_partition`, which failed before, and `query_that_cannot_cancel_a_key_does_not_affect_its_attempt`.

**Cost.** One waiter for each queried key, for as long as its intent lasts. A query that has timed out can therefore still cancel its key later, as a delayed request always could. Other transactions run no new code.
The queries of clients of release 0.1 are unchanged.
