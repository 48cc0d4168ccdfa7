# The error stored under a key aborted servers

**Found by** a model tester of access control (`key_row_aborts_servers`). A key's row held an error whose returned row nested 100,000 lists. Each server that rendered it as JSON overflowed its stack.

**Cause.** `error` and `results` are bytes that hold rows, so the validation of the key's row did not see their nesting. Their readers took them for a server's own output.

**Fix.** An error does not decode unless its rows are valid, and the insert of a key must hold an error that decodes. `results` may only be the placeholder. For rows that 0.2.0 has stored, servers and clients share
one reader: a malformed error is a cancellation, and malformed results are not retained. A second tester stored an error with a million absent rows, which each small resend then rendered (`key_error_with_many_rows_exhausts_memory`), so both fields also have the sizes that a server produces.
A client of 0.2.0 still trusts such a row until it expires.

**Tests.** `key_rows` in the tests of the protocol, and the fuzz target `key_rows`, which found nothing in 2.9 million inputs (two minutes).

**Cost.** One more pass over the rows of each error and of each replay.
