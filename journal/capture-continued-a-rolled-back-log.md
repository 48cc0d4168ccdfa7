# A backup and a standby mixed two histories after their source returned to disk snapshots

**Found by** a model tester of the operator's tools. All servers were put back on snapshots of their disks. The backup and the standby kept the 100 undone orders,
lacked about 110 of 400 later ones, and reported nothing.

**Cause.** A reader's position was an index. The old disks repeat indexes and epochs with other entries, and a primary served any index that it had.

**Fix.** While a partition has readers, the record of their leases lists the first index and a new timestamp of each of its last 16 primaries. A page names the primary that
logged the reader's position, and the one that logged its own end. The reader stores the latter, and copies the partition again if the former differs.
The name is XORed into the stored recovery index, which was only compared, so manifests and standbys keep their formats. It needs cluster version 2.

A position has no name while it comes from another copy's stream, or between an image and its first page. A rollback within those moments is not noticed in that partition.

| Attempt | Result |
|---|---|
| Compare the epoch | Wrong: the old disks elect the same epochs again |
| Read the last entry again, and compare a checksum | Not built: a checkpoint may have replaced that entry, so each restart of the cluster would cause a gap |
| Refuse a position whose entries are later than the reader's clock | Not built: one stored clock hides the rollback once any partition has raised it |

**Test.** `capture_does_not_continue_a_log_that_old_disks_have_replaced`.

**Cost.** One small entry for each change of primary while a reader has a lease. A reader that misses 16 of those in a partition copies it again.
