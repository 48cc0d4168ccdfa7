# A lost copy was never rebuilt under writes that its link carried easily

**Found by** a model tester of the core. An erased backup was not ready after 40 s, at 2 MB/s and a round trip of 70 ms, or at 20 ms under 30 MB/s of appends to one key.

**Causes.** The window of an image stream shrank whenever a round trip exceeded 50 ms, even without a queue. And the pass visited the rows that were appended to its current group, although the interleaved entries held them. Checkpoints, backups, exports and table scans did the same.

**Fix.** The target delay is at least 1.5 times the stream's shortest round trip. That counts up to a quarter of the failure timeout, because a stream that starts behind others measures their queue. From 10 ms on, the largest window grows to 4 MiB, twice that of replication. A pass that pauses in a group records the group's last sort key, and leaves the group there. A table scan keeps that key in its cursor; older cursors still work.

**Tests.** `backup_is_rebuilt_at_a_long_round_trip`, `backup_is_rebuilt_although_writes_fill_most_of_the_replication_window`, `image_ends_although_appends_outpace_its_pass` and `scan_ends_although_appends_outpace_it`.

**Cost.** Images may queue 75 ms instead of 50 ms on a saturated link.

## Inserts below a higher sort key

**Cause.** The pass still copied every row that was inserted ahead of it. A checkpoint advances by half of the inserted bytes plus its idle rate, so it never reached the end of such a group.

**Fix.** The pass skips a row whose version is newer than its start, because the interleaved entries hold the put. That also covers inserts under random keys.
An addition or an undo can give such a version to a row that no entry holds, so both set a bit in the record's header, and the pass copies marked rows.
An addition leaves a row unmarked if it was put after the start of the newest pass. Skipped rows are charged to the turn's budget. No stored format changes.

**Rejected.** A digest visits as many extra bytes as were inserted. For a stream that would double the bandwidth that the writes need.

**Tests.** `image_ends_although_inserts_below_a_higher_sort_key_outpace_its_pass`, `checkpoint_completes_during_ascending_inserts_below_a_higher_sort_key` and `stampede-state/tests/image.rs`.

**Cost.** A comparison for each write, and a second lookup for each skipped row. Throughput was not measured.

## Table scans

Such inserts also outpaced a table scan. It has no interleaved entries and must return an overwritten row, and no record tells when it was first inserted, so it cannot skip newer rows.

A scan promises no order. So when the next row of its group is newer than the scan, half of the page now comes from the group's end, in descending order. That direction passes each
ascending writer, whose later inserts are then above the cursor's end. The cursor keeps this end for each copy that it has used, so no row repeats after a failover, and stored cursors stay valid.
An ascending and a descending writer under one key could still prolong a scan, until it [skipped the ranges of recent inserts](../../decisions/feeds-in-timestamp-order.md#table-scans).

Tests: `scan_ends_although_inserts_below_a_higher_sort_key_outpace_it` and `outpaced_scan_returns_each_overwritten_row_once_across_changes_of_primary`, which failed before. Cost: one lookup for each page.
