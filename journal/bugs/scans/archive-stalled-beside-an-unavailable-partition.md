# One unavailable partition stopped `archive --interval` for all

**Found by** a model tester of the operator's tools, as a lead. With two of six servers down, no pass archived a row, so the memory of the available partitions kept growing.

**Cause.** The samples for `--unchanged-for` and the scan each failed as a whole, and the rows that had been read were discarded.

**Fix.** With `--interval`, a sample omits unavailable partitions, whose rows then count as changed. A pass asks all primaries at once and scans those that answer.
It also skips the rest of a partition that fails during the scan, as one does whose rows an undecided transaction has locked. Without `--interval`, the command fails as before.

**Test.** `periodic_archive_moves_the_rows_of_the_available_partitions`, which failed before.

**Cost.** One more request per partition and pass. During an outage a pass waits 5 s for each sample, and each locked partition occupies one of the scan's requests for 20 s.
