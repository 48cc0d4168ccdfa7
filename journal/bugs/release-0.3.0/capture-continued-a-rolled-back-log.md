# A backup and a standby mixed two histories after their source returned to disk snapshots

**Found by** a model tester of the operator's tools. All servers were put back on snapshots of their disks. The backup and the standby kept the 100 undone orders,
lacked about 110 of 400 later ones, and reported nothing.

**Cause.** A reader's position was an index. The old disks repeat indexes and epochs with other entries, and a primary served any index that it had.

**Fix.** While a partition has readers, the record of their leases lists the first index and a new timestamp of each of its last 16 primaries. A page names the primary that
logged the reader's position, and the one that logged its own end. The reader stores the latter, and copies the partition again if the former differs.
The name is XORed into the stored recovery index, which was only compared, so manifests and standbys keep their formats. It needs cluster version 2.

That first fix left three windows. A model tester of anomalies found the first two, and reading the capture found the third:

| Window | Fix |
|---|---|
| Between an image and its first page, the position had no name | The record is replicated state, so the capture reads the name from the image. If no lease existed yet, the first page creates the record, and the capture waits until the stream of the image has delivered it. A stream of some tables holds the record without the readers' ids |
| Entries from another copy's stream had no name | The capture reads the records in that stream, and each must also give the name of the index at which the stream began. A page counts only if no stream has advanced since its request |
| One partition answered after the rollback with a position that was still valid, while another had not answered yet. The cut then held half of an undone transaction | No cut lies between the last page of a primary and the first one of its successor, until every partition has resolved a later timestamp |

| Attempt | Result |
|---|---|
| Compare the epoch | Wrong: the old disks elect the same epochs again |
| Read the last entry again, and compare a checksum | Not built: a checkpoint may have replaced that entry, so each restart of the cluster would cause a gap |
| Refuse a position whose entries are later than the reader's clock | Not built: one stored clock hides the rollback once any partition has raised it |

**Test.** `capture_does_not_continue_a_log_that_old_disks_have_replaced`, and the scenarios in `backups/rollbacks.rs`.

**Cost.** One small entry for each change of primary while a reader has a lease. A reader that misses 16 of those in a partition copies it again.
The first reader of a partition needs a second page before its first cut, and a change of primary delays the cuts by up to one poll. If the stream of an image
fails before it has delivered the record, the partition is copied again.
