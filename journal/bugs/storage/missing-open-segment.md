# A missing segment went unnoticed without the watermark

**Found by** a model tester of storage. With the open segment and the watermark both removed, a server reported no damage, and its old
rows took part in a restart election.

**Cause.** A missing file counted as empty, and so as a segment that was never written.

**Fix.** An open segment has its full length before the manifest lists it. One that is missing or shorter therefore counts as a loss of unknown
records, which the manifest keeps.

**Test.** `missing_or_truncated_open_segment_is_reported_without_the_watermark`.

**Cost.** Losing an open segment that was still unused also makes the server copy all of its partitions.

**Remains.** Zeroed writes after the last intact watermark leave the same bytes as a power cut, so only the other copies can cover them.
