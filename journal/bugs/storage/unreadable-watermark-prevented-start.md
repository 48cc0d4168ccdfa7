# An unreadable watermark prevented every start

**Found by** a model tester of the fixes to the storage. One bad sector in `watermark` stopped a server whose log was intact, although wrong bytes there did not.

**Cause.** Every read error outside a segment was fatal, because a transient one must not discard the log.

**Fix.** The watermark holds no data: it only tells damage at the end of the log from a torn write. So the server logs an error and starts without it. It then treats a
damaged record in the last write as damage, since that write may have been durable. Whole writes that are missing at the end look like an older disk, which R5 and R6
cover. The next watermark overwrites the sector.

**Rejected.** Counting it as damage to all partitions: a transient error on each server after a power cut would discard every copy.

**Test.** `unreadable_watermark_loses_nothing_and_hides_no_damaged_record`. **Cost:** with an unreadable watermark, a torn write makes the server copy its partitions again.
