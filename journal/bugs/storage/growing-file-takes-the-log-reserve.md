# A growing file took the log's reserve

**Found by** a model tester of the log. Another program kept the file systems full, and all servers crashed 40 times. Their logs shrank from 224 MiB to under 100, and they did not start.

**Cause.** Each start began a new segment, so a few used up the reserve. The log then truncated its segments, and the other program took that space.

**Fix.** With less than a segment free, a start continues the last segment if that is intact. It first zeroes the rest of the file, because a group that it has dropped has the same marker, and
saves the watermark, which replaces the manifest as the proof of the last group. Other starts and the format are unchanged.

**Measured.** The tester's script failed 2 of 4 runs before, and 0 of 6 after. With each crash at most 100 ms after the start, it failed with 1 and with 16 partitions before, and passed with both after (one run each).

**Tests.** `restarts_leave_no_space_to_a_growing_file`, the other tests of `reopening`, and `no_durable_batch_is_lost_in_reopened_segments`.

**Cost.** A start on a full file system reads and writes up to 32 MiB more.

**Open.** Checkpoints that crashes interrupt still fill the reserve, and their compaction returns space that the other program takes. That took 200 crashes with one partition of 42 MB, and 150 with two.
A fix needs several fragments in one allocated file, which changes the format and was not tried. The expected failure is `crashes_during_one_checkpoint_leave_no_space_to_a_growing_file`.
