# An image continued across a promotion

**Found by** a model tester of standby clusters.

**Symptom.** A backup, or a second standby, that started on a standby lacked 35 to 45 of 100 rows after the promotion. It reported "complete" and "no commit is lost".

**Cause.** A standby refused to serve its log, but served image streams, which then follow the log. Its entries have the versions of its source, and the capture dropped
those at or below the standby's own index as repeats. After the promotion, the capture asked whether the barrier lay before the *last* index of the stream. The stream had
passed the barrier by then, so the answer was always yes.

**Fix.** The capture compares the barrier with the *first* index of the image, and otherwise copies the partition again. That covers a restore and both kinds of recovery,
and works with servers of 0.2.0. File backups, continuous backups, exports and standbys share this code. A feed is read from the servers' own queues, and uses no capture.
A standby's replica now also refuses a client's image, as the manual said.

**Attempt that failed.** The refusal alone is not enough: a stream can start before the cluster becomes a standby, or on a follower that has not applied that entry yet.

**Test.** `image_from_before_a_promotion_is_replaced` and `standby_serves_no_image_until_its_promotion`.

**Cost.** An image that is under way during `recover --trust-disks` is copied again, even if it was right.
