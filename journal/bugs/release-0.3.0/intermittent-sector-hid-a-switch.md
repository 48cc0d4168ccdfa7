# A block that was unreadable at one start made every later start panic

**Found by** a model tester of the commit path. The block with the switch of a fetched image failed with `EIO` at one start, and was readable at the next. Every start then aborted with "the log has a gap".

**Cause.** A start takes switches only from the manifest and the open segments. The first start sealed the segment without the switch. Later starts found no damage, and replayed the entries after the image on the old base.

**Fix.** A replay counts a switch that is newer than its partition's base as damage, so the partition is copied again, as after the first start.

**Rejected.** Applying the switch late. The first start has freed the blocks of its image, whose file may hold a segment by now.

**Test.** `switch_that_an_earlier_start_could_not_read_is_reported`.

**Cost.** Not measured. The affected partition is copied again.
