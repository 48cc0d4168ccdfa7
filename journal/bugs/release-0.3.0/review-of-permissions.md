# A review of what each request permits

A model went through each request of the binary protocol and each HTTP route, field by field. The decisions are two tests: `principal::decisions`, whose patterns are exhaustive, and
`each_endpoint_admits_only_its_principals`, which compares its rows with the OpenAPI document.

## Finds

Each was shown in the simulator, and its test failed before the fix.

| Bug | Fix | Test |
|---|---|---|
| A reader starved the writers of a table | [A bound on its priority](reader-starved-writes-with-old-priorities.md) | Listed there |
| Any writer could count through a client's ids, and read the messages of their aborts, which quote the tables, keys and conditions | The message of another principal's id needs `read` on all tables. The owner is known from cluster version 2. The gateway does not know it, and redacts every query by id | `status_of_another_principals_id_names_no_row`, and over HTTP `status_of_an_id_names_its_row_only_to_a_reader_of_all_tables` |
| `Inspect` gave every principal the rows and bytes of each partition | They are 0 without `status` or `backup` | `inspection_of_a_replica_has_no_sizes_without_the_capability_status` |

A query by key still returns the message, because a key has no owner and one key predicts no other. Log indexes still show every principal how busy a partition is.

## Weaknesses that earlier entries admitted

These verdicts come from reading the code, unless they name a test.

| Weakness | Verdict |
|---|---|
| A proxy's client sends its token to whoever listens on the socket | Accepted. Whoever can write that directory is the proxy, and the manual says how to protect it |
| A writer can query or cancel another's key or id, and a failed write shows that a row exists | Accepted, because another service must be able to settle a request. A cancellation is reported truthfully, and a client [replaces its ids](transaction-id-answered-for-another-request.md) |
| The TLS record layer refuses a split handshake message, and sends one kind of alert | Accepted. After the handshake the only such message is a `KeyUpdate` of five bytes, and a refusal only closes the connection |
| TLS and tokens were not tested under faults | A model tester has since found [two](../clients/revoked-token-behind-a-cut.md) [bugs](edits-postponed-a-revocation.md) of revocation. The audit still runs without them |
| The writer supplies the tables that guard a key's results | Harmless. The results are rows that this writer may read, and could pass on anyway |
| Only the receiving server authorizes a direct `Prepare` | Harmless. It checks the same operations as a home, and the home counts only a vote on its own operations (R16) |
| A principals file that stays truncated revokes every principal | Intended. It cannot be told from a revocation, and the next reload ends it. Install the file by a rename |
| The table of 65,536 definitions can fill | The reload then fails, keeps the old credentials and asks for a restart. Removing a token or a principal needs no new definition, so it still works |
| Stalled handshakes delay peers | Open, and not examined again |
| Cancelled keys and outcomes can use up memory | Accepted: there are no quotas. R34 needs the cancellation, and the reserve bounds both at the memory limit |
| A client's timestamp moves commit times | [Fixed](reader-moved-commit-times.md) for restricted principals |
| A backup's metrics port has no token, and a restore copies data to `TMPDIR` | Accepted. The metrics hold no rows, and the copy has no name in the file system |
