# Deletions in a feed's table doubled the memory

**Found by** a model tester of the connectors. At a limit of 256 MiB, deleting 5 million empty rows without a consumer ended at 514 MiB.

**Cause.** Deletions were always admitted, but a queued deletion holds the key, a transaction id and a position, which is more than a small row.

**Fix.** Such deletions cannot both free memory and stay in the feed. Dropping them would lose changes within `--max-bytes`, so at a limit
they are refused once the backlog exceeds a reserve. The error names the feed; reading or deleting it frees the memory.
Deletions that free more than they queue are admitted as before.

That refused `archive`, and left no way back but the feed. So up to 16 consecutive deletions of one transaction now share a record, which holds the id and
the group once. It has the sequence number of the last, so it stays until all are acknowledged, and a lookup probes the following numbers.

**Tests.** `full_memory_bounds_the_unread_deletions_of_small_rows`, `batches_of_deletions_free_memory_and_stay_in_the_feed` (simulator).

**Cost.** Without a consumer, deleting small rows one to four at a time is still refused. Reading a packed deletion takes up to 16 lookups. Backups have format 3.
