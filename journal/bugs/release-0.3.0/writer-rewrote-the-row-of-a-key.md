# Any writer could erase or forge the outcome of a key

**Found by** a model tester of access control (`key_row_rewritten_by_other_principal`). A principal with one `insert` action renewed a committed key for 1 ms, and the resend committed again. It renewed an unused key, and the
first request was a replay. The same tester filled a server with keys of 100 years, as a principal that may only delete.

**Cause.** The status query of 0.1.0 renews a failure with an `update`, so servers admitted that for every row, lifetime and writer. A row without an error counted as a commit, even an empty one.

**Fix.** An update needs `write` on every table, an existing failure, and a lifetime that is not shorter. An insert holds only the known fields, with a digest or an error. A stored row without a digest is a cancellation.
A restricted principal writes one key, as its last operation, and the digest of a commit must be that of its operations. A retention above 7 days needs an action that creates rows, which can store for any time anyway.
The HTTP gateway checks that itself, because its own client appends the key. The first version missed that (`http_ignores_key_retention_limit`).

Keys still belong to no principal, because a resend may come from another service. A writer that knows a key can still use or cancel it first. Two interactive transactions under one key count as one request, whoever sends them.

**Tests.** `update_neither_erases_nor_creates_the_outcome_of_a_key`, `restricted_principal_cannot_record_the_commit_of_other_operations`, and the tests of `principal`.

**Cost.** The home hashes a restricted principal's keyed request. A client of 0.1.0 needs an unrestricted token to query a key that has not committed.
