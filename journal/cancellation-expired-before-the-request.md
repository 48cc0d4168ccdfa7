# A key committed after `aborted`, or twice

Model testers of the clients, of transactions and of histories found two lifetimes that ended too early.

| How it showed | Cause | Fix |
|---|---|---|
| A query answered `aborted`, and the delayed request committed 4 s later | The cancellation had the retention of the query or of its client, which may be a second | It lasts at least 24 hours. A query also extends a recorded failure that has less than half of that left |
| Behind a queue of 2 s, a lease of 1 s was never readable, and a key with that retention committed twice | An intent fixed the expiry time when it was logged | An intent that writes an expiring row holds its operations, and the commit computes the time |

Tests: `aborted_key_does_not_commit_after_its_retention` and `lifetime_in_an_intent_starts_at_its_commit`.

A participant that stores a key now executes its operations twice, and logs the rows at the commit as well. A key whose scope is in the home
has no such cost. A cancelled key with a short retention takes memory for a day.
