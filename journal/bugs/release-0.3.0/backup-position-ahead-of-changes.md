# A continuous backup lost commits when it restarted behind a slow output

**Found by** a model tester of backups. After a `SIGTERM` during a backlog or a large base, `restore` exited with 0 and lacked 1 to 9 acknowledged
orders from the middle of the history. With transactions across partitions it failed with "malformed frame body".

**Cause.** While a manifest is full, the capture pauses, but still handles the replies in flight. Their events stayed in its queue, and its position
already included them. The writer stored that position, and a process that resumed from it skipped those entries. The standby's loop drained the queue first.

**Fix.** The writer drains the queue before it takes the position. The capture also reports which log indexes its events cover, and each manifest lists them.
Readers, and the running backup, fail unless those ranges are contiguous and end at the stored positions. The list is a trailing field, so 0.2.0 still reads and continues such a chain.

**Chains of 0.2.0** can be checked, with false alarms but without misses. Only a manifest of at least 256 MiB can be ahead, so the reader looks for positions
in those that no record reaches. It refuses the later times unless `--accept-data-loss` is given. A writer does not continue a chain of 0.2.0 that ends with such a manifest, and takes a new base at once
if the chain has one. A model tester of this fix found that it did so silently, and it now logs an error.
The flag cannot restore a commit whose intent is lost.

| Attempt | Result |
|---|---|
| Require consecutive versions of the records | Wrong: elections and moves log entries without records. That is also the false alarm in a chain of 0.2.0 |
| Store the ranges as events, in a new format | Not built: a rollback to 0.2.0 could no longer read the chain |

**Tests.** `restarts_behind_a_slow_and_failing_output_lose_no_checkout` makes every manifest full. `missing_or_repeated_entries_and_a_wrong_position_are_damage` and
`entries_that_release_0_2_0_has_lost_after_a_full_manifest_are_reported` cover the readers.

**Cost.** A manifest is about twice as large. The first start after an upgrade takes one more base if the cluster is large.
