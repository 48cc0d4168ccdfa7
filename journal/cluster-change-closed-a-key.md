# `cluster_changed` was recorded under a key

**Found by** a model tester of the connectors (`cluster_changed_closes_key`). Orders that were in flight at the end of a restore failed with `cluster_changed` on every resend, from every client.

**Cause.** A client records each final error under its key, except for a list that lacked this one. The insert waited for the restore, and then succeeded.

**Fix.** The error is returned without a settlement, like the other errors that say nothing about the operations.

**Test.** `change_of_the_cluster_is_not_recorded_under_the_key`.

**Cost.** None.
