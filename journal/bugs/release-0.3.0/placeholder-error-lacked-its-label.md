# The error of a condition on a placeholder lacked its label

**Found by** a model tester of transactions, as a lead. A condition on a field in which an earlier operation has written a placeholder is refused, and that error had no `label`.

**Cause.** A client adds a label only to an error whose message names the operation. The server built this one without that prefix.

**Fix.** The check is part of the operation's semantics, which the server and the client share. So its error names the operation, and a client that confirms a failure finds it too.

**Test.** `error_of_a_condition_on_a_placeholder_has_its_label`.

**Cost.** A client of 0.2.0 cannot confirm this error, so an interactive transaction with that mistake may rerun until its timeout.
