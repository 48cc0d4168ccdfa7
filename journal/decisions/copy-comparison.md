# Comparing the copies of a partition

Date: 2027-01-08. Area: replication and placement. Status: current.

Copies compare a digest of their records at one log index, without a pause.

## Problem

A repeated forced recovery once left a copy that lacked acknowledged rows, and the cluster called it
healthy. Logs are compared by position, never by content, so the same holds for a defect in applying
entries or for a memory error. The check has to read the real records, at one log index on all three
copies, without a pause and without a cost for ordinary writes.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Why not |
|---|---|
| A running checksum of the log | It proves that the copies received the same entries, not that they hold the same records |
| A sum of record hashes that every write maintains | Two hashes per write and copy for good, and it misses a record that changes in memory and is not written again |
| Stop applying, and hash everything | A primary cannot stop |
| Hash an image stream | An image is exact only after a receiver has applied it, which takes a fourth copy |
| Skip the records whose version is above the index | It still needs their before-images, and it trusts the versions that it should check |
| **A paced pass, with writes compensated while it runs** | |

The digest is a sum, because each copy has its own hash seed and so its own order. While a pass runs, a
write to a key ahead of the cursor adds the old record's hash and subtracts the new one's. The terms
cancel, and the result is the digest of the state at the start. Outside a pass a write tests one pointer.

The index is named in a message, not by a log entry. So an idle cluster writes nothing to disk, and a
replay starts no pass. A follower that has already applied the index cancels the comparison.

## Rebuilding

The first idea was to keep the diverged copy until its image is complete. It could then still win an
election or serve a backup, and a restart would forget that it had diverged. Replacing it by a tombstone
at its last log position is durable, keeps its vote by log comparison, and needs no new protocol. The
price is that the partition has two copies until the image ends.

If all three digests differ, nothing is discarded: there is no evidence of which copy is right.

A rebuilt copy would hide a defect from the simulator's final comparison of the copies. So the audit also
fails any run in which the servers report a divergence that the test did not inject. Random runs compare
every 0.1 to 13 s.
