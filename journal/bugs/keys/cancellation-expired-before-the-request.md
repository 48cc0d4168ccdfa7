# A key committed after `aborted`, or twice

Model testers of the clients, of transactions and of histories found two lifetimes that ended too early.

| How it showed | Cause | Fix |
|---|---|---|
| A query answered `aborted`, and the delayed request committed 4 s later | The cancellation had the retention of the query or of its client, which may be a second | It lasts at least 24 hours. A query also extends a recorded failure that has less than half of that left |
| Behind a queue of 2 s, a lease of 1 s was never readable, and a key with that retention committed twice | An intent fixed the expiry time when it was logged | An intent that writes an expiring row holds its operations, and the commit computes the time |

Tests: `aborted_key_does_not_commit_after_its_retention` and `lifetime_in_an_intent_starts_at_its_commit`.

A participant that stores a key now executes its operations twice, and logs the rows at the commit as well. A key whose scope is in the home
has no such cost. A cancelled key with a short retention takes memory for a day.

## Retentions above 24 hours

A query that omitted its sender's retention of 48 hours cancelled the key for only 24. A retention can be 100 years and a cancelled request
may never have reached the partition, so no time limit is safe.

The first fix deleted the oldest cancellations beyond 64 MiB, and a model tester committed under one of those. Now an overdue cancellation is packed
like a committed key and never deleted, which also covers those that the last release stored. The budget and its sweep are gone.

No bound on memory is safe. A request has no time of sending, so a partition that forgets a cancellation must refuse new keys too. A watermark or a
Bloom filter would refuse every long retention once it is full, and refusing queries at a bound would end them for good.

Tests: `cancellation_outlasts_a_retention_that_the_query_omitted`, `cancelled_key_never_commits_however_many_follow` and `cancellations_are_packed_after_their_retention`.
Cost: 36 bytes per copy for every key that was ever cancelled, which only an export into a new cluster frees.
The name of a cancelled key can no longer be reused after a day.

## A restore loses a cancellation: no fix is possible

Take a backup, and two histories. In one, a query then cancels `order-1`. In the other nobody has used that key. The source is destroyed, the
backup restored, and a request under `order-1` arrives. The new cluster has the same state and input in both, and must commit in the second.
Only a time in the request could separate them. Refusing UUID keys from before the restore would also refuse the resends by which
an application repeats the commits that the restore lost. The same holds for `recover --accept-data-loss`. Ids are not affected, because their generation dates them.
