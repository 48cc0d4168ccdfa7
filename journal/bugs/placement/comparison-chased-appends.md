# Appends kept a comparison, and so a move, from ending

**Found by** a model tester of the core. With 30,000 rows of 1 KB a second appended under one key, `migrate` and `verify` never finished.

**Cause.** The digest's pass visits rows that were added after its start, at 32 MB/s. Moves wait for a comparison since they verify their source.

**Fix.** Each step also visits as much as writes have added ahead of it, so its net progress is its budget.

**Test.** `digest_ends_although_appends_outpace_its_budget`, which failed before.

**Cost.** During a comparison, each row that is added ahead of the pass is hashed outside the budget.
