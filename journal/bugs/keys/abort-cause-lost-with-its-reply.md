# The cause of an abort was lost with its reply

A model tester of transactions queried an id that had failed a condition, after its client's next write, and got `cancelled`.
That write confirms the reply, and the home deleted the only record of the cause.

Keeping each reply for an hour would take about 100 bytes for every request to a sold-out row. The home now moves the code and the operation index
into one record per 64 sequence numbers, with a bitmap for each distinct cause. The message is not kept.

A resend that repeated its key's recorded failure also had no transaction id. It now has its own. `already_committed` and an unsettled key
still have none, because the status of that id would be `aborted` beside a commit under the key.

Tests: `cause_of_an_abort_outlasts_the_later_writes_of_its_client` and `keyed_failure_has_an_id_unless_its_key_was_used`.
The confirmation of a failure logs one more small record, which stays as long as the outcomes.
