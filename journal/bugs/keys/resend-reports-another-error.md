# A resend or a second query reported another error

**Found by** model testers of the clients and of transactions, without any fault.

| How it showed | Cause and fix |
|---|---|
| A resend with other writes lost the label | The label was looked up in the resend. The key's row now stores it |
| A condition that failed in a read became `function_failed` | The error passed through the function. An abort now records it |
| A retryable error closed the key if it was boxed, or in an `ExceptionGroup` | Only the outermost type was tested. Sources, causes and groups now count. For an opaque Rust type, the client notes the failures that the closure's task awaited |
| The status of an id changed from `condition_failed` to `cancelled` | The client's next write confirmed and deleted the reply. A query now keeps a copy. Keeping every cause for an hour would take a record per sold-out request, so a first query after the confirmation still gets `cancelled`, as do all later ones |
| A condition on the version that was just read failed after a buffered write | The server tested the new version. The check of the read covers the old one, so the client replaces that condition |
| A page with a buffered insert had 10,001 rows. 700 one-row scans and deletes made a commit of 9.4 MB | The limit of a fetch grew with the buffered writes. Pages now double in size independently of them, so a repeated scan reuses them |

**Tests.** `python/tests/test_failures.py` and `cluster` `wrapped_transient_failure_leaves_the_key_open`, which failed before the fix.

**Cost.** A scan whose page has buffered deletions may take further round trips. The first query of a failed id logs an entry.
