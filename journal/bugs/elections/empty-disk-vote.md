# An empty disk's vote elected stale copies

**Found by** model testers of storage and of histories.

**How it showed.** One server restarted with an old data directory and another with an empty one. A partition resumed without 100
acknowledged commits. In another case three former members elected a second primary while the current members served, and 236 of the 708
inserts that were acknowledged meanwhile were lost.

**Cause.** A restart election (R6) accepted one voter without state. A commit or a configuration is on two of three disks, so one old and one
empty disk could hide it.

**Fix.** Every voter of a restart election needs state. A server without it counts like one that is down, and the partition waits for
`recover --trust-disks`. The rule does not depend on whether the empty server has kept its id.

The random runs then found a power cut that blocked a partition although no disk was lost: a new server had become a member before it had learned
that it was none. A primary now sends a no-state learner its notice of removal before any image.

**Why no weaker rule is safe.** The first plan was to resume where the two remaining disks show each other to be current. They never do. Take any
disks A and B after a power cut in which C was lost. Now let only B lose power at that instant, and take a snapshot of A. A and C commit. Then C loses
its disk, and A returns to the snapshot. All three servers hold the same bytes in both histories, so any rule that resumes in the first loses a commit in
the second. Comparing the logs only shortens the interval in which the snapshot must fall, and for an idle partition it is unbounded. Only the
operator knows whether a disk was replaced by an older copy. Two old disks remain undetectable, by the same argument.

**Tests.** `restarts::old_and_empty_disks` has the three cases, and each failed without its fix. The tests, random runs and audit faults that expected a
partition to resume beside a lost disk now run `recover --trust-disks`, and still require every commit.

**Cost.** A partition needs the operator if one copy is lost or damaged, even by one bit, and another of its servers restarts before that copy is
rebuilt. With memory durability a crash is such a loss. Without `--id`,
an emptied directory already needed the operator, because it got a new id.

**An upgrade during a move.** A model tester stopped c14ded4 gracefully while copies moved, and 2 to 15 of 1,024 partitions then needed `recover --trust-disks`. Nothing was lost. Earlier releases
send no such notice, so their learner is still no-state in the joint configuration. Counting it was rejected: a disk does not record which process wrote it, so it equals that of a member which
acknowledged later commits, was emptied, and copied a deposed primary. Pause balancing and let the moves end before this upgrade.
