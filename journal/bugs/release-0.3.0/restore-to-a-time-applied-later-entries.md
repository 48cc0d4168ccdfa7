# A restore to a time applied later entries that had no timestamp

**Found by** a model tester of backups, twice. A feed that was deleted 50 ms after `--until` was gone with its backlog. A hold with 18 s left at that time had 1.1 s, and expired at once.

**Cause.** A cut ends a partition's log at the first entry with a higher timestamp. Only commits logged one. In a partition without a later commit, the cut therefore
took all requests of feeds and all readings of the expiry clock up to the end of the manifest.

**Fix.** Those entries now end with a timestamp: the requests and the retention of feeds, the sweeps of rows and keys, a handover, a new lease, and the commands that raise key floors.
An intent that logs the clock adds its vote. The record is the existing reading of the clock, which 0.2.0 applies identically. Entries that servers of 0.2.0 have logged stay undated.
Still undated is the deletion of old outcomes, after which an id is `expired`, which is never wrong.

| Attempt | Result |
|---|---|
| End the log after the last entry at or below the cut | Wrong: it drops the earlier undated entries, such as the creation of a feed |
| A timestamp with each reading of the clock | Wrong: the clock is also logged within a commit's entry, and a second, higher timestamp there hides the commit from its own cut |

**Tests.** `cut_has_the_feeds_and_the_backlog_of_its_time`, `cut_has_the_lifetimes_of_its_time`.

**Cost.** Nine bytes in each such entry.
