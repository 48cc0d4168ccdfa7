# A rerun of an intent turned a shared addition into a write

**Found by** model testers of copies and of holds, without any fault in the source:

| Trigger | Result |
|---|---|
| Additions take a row above 128 KiB | An export held half of a transaction, and 203 of 888 changes of a feed had another transaction's row |
| An addition to a row above 4 KiB, and a scan of its key | 12 of 30 promotions held parts of transactions |
| An addition to a row above 4 KiB is in flight at the time of a restore | The row got a version that named another value in the source, and the feed repeated changes with rows that never existed |

**Cause.** An intent that updates a row above 4 KiB holds its operations. They run again at the commit, on a new primary, and when a cut is
settled. The commit logs an after-image, which may include later additions, so only the rerun tells a feed or a cut that the change is an addition.
The locks keep everything that decides this unchanged, with these exceptions:

- The length of the row. Other additions moved it across the limit for sharing, and the rerun then took a write lock.
- A promotion ran the operations on an excerpt without the rows of their scans. The scan then reached the row of the addition, which makes it a write.
- A cut encoded the recognized addition as an after-image again, so it got the source's version and entered the feed as a put.
- From reading: a cut gave the rows of a dropped intent new versions before it ran later intents, whose `first_of` may test a version.

**Fix.** The length of a row counts only at the admission. A promotion runs the operations on the whole state of the standby. A cut encodes
every addition as deltas, and drops intents last. No format changes, so this also settles the backups and standbys of 0.2.0 correctly.

An intent that was admitted with a write lock only because of the length now reruns as an addition. That is safe: it was alone on the row, so
both forms yield the same value, and new additions to such a row still need the write lock.

Logging the mode of each row in the intent would also work, but changes the format, and leaves the stored intents of 0.2.0 wrong.

**Tests.** `holds::serial_replay` runs random baskets with delayed `Commit`s and moving primaries, on rows whose length crosses 1,792 bytes,
2 KiB, 4 KiB and 128 KiB in both directions. It compares the feed, a backup and a promotion's excerpt at every commit, and the feed of a restore,
with a serial replay. Each of the first three causes has a mutation that fails it. The fourth has no test. After the fix, 150 seeds of each size passed.

**Cost.** A row above 4 KiB whose addition is in flight at a cut gets a new version in the restored cluster, as smaller rows do.
