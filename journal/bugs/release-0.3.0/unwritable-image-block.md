# A server with one unwritable block under an image never exited

**Found by** a model tester of the disks. The server logged one warning, stopped acknowledging entries and kept running, so all of its partitions stayed degraded.

**Cause.** The write was repeated on the same blocks, so the cycle never ended and the log filled. The disk timeout counted only while batches waited, and a full log accepts none.

**Fix.** The timeout also applies to a write of an image that fails or does not return, whatever the log does meanwhile.

**Rejected.** Avoiding the blocks of a failed write. A device that fails as a whole for a few seconds would take all free blocks out of use.

**Test.** `failing_image_write_abandons_the_disk_without_a_backlog`.

**Cost.** Not measured. Such a server now gives up its disk after the timeout.
