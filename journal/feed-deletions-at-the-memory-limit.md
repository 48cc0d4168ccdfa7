# Deletions in a feed's table doubled the memory

**Found by** a model tester of the connectors. At a limit of 256 MiB, deleting 5 million empty rows without a consumer ended at 514 MiB.

**Cause.** Deletions were always admitted, but a queued deletion holds the key, a transaction id and a position, which is more than a small row.

**Fix.** Such deletions cannot both free memory and stay in the feed. Dropping them would lose changes within `--max-bytes`, so at a limit
they are refused once the backlog exceeds a reserve. The error names the feed; reading or deleting it frees the memory.
Deletions that free more than they queue are admitted as before.

**Test.** `full_memory_bounds_the_unread_deletions_of_small_rows` (simulator).

**Cost.** Without a consumer, deleting small rows does not end the refusal of writes.
