# `cluster_changed` was recorded under a key

**Found by** a model tester of the connectors (`cluster_changed_closes_key`). Orders that were in flight at the end of a restore failed with `cluster_changed` on every resend, from every client.

**Cause.** A client records each final error under its key, except for a list that lacked this one. The insert waited for the restore, and then succeeded.

**Fix.** The error is returned without a settlement, like the other errors that say nothing about the operations.

Another tester found the same in `transact`: a read failed with that error, the function passed it on, and its failure was recorded after the restore. That closed 16 and 28 of 48 keys.
Such a read now ends the attempt with its own error, as one with `unauthenticated` does.

**Tests.** `change_of_the_cluster_is_not_recorded_under_the_key` and `read_that_fails_with_cluster_changed_leaves_the_key_open`.

**Cost.** None.
