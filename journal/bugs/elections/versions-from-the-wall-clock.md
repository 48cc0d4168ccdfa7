# `restore` and `recover` took versions from the wall clock

A model that compared the manual's pages found this; no run had shown it. Both commands continued the log at the operator's Unix time in
microseconds. If the source had been recovered after the backup, a restore with a clock behind that recovery issued lower
versions than the source, or the same ones. A clock just ahead of the surviving log skipped almost nothing.

Each command now has a minimum skip, whatever the clock shows, and that exceeds the skips of the lesser commands.

| Command | Skips | Covers a lost log with |
|---|---|---|
| `recover --trust-disks` | 2^32 to 2^33, at random | 12 hours at 100,000 entries a second |
| `recover --accept-data-loss` | 2^39, plus a term that grows with the clock | 63 days, or 64 of the above |
| `restore` | 2^43, plus a term that grows with the clock | 2.8 years, or seven of the above |

Two commands that continue the same log share no information, so only a clock can order them. Restores and lossy recoveries keep the
clock for that. A first attempt made the lossy skip random, and `returning_servers` failed: of two rival lineages the one with the higher
indexes wins, and it must be the later one. So a restore whose clock is over 80 days behind can still stay below a lossy recovery of its source.

Tests: `every_clock_skips_the_lost_indexes` and `restore_with_a_late_clock_continues_above_a_lossy_recovery_of_its_source`.

Versions pass 2^53 after a chain of at least 400 restores. A restore also puts the log 100 to 200 days ahead of the clock. Until the clock
has caught up, only its low bits order rival lossy recoveries, and those wrap every 6.4 days.

## One wrong clock

A second restore of one backup, by a command whose clock was an hour behind, continued below the first. Both commands now take the median of their own clock and those of
the servers, so no single clock matters, whether it is behind or ahead. The maximum was rejected, because one server that is ahead would lift a restore above the next one.
The test is `restore_by_a_command_with_a_wrong_clock_continues_above_the_earlier_restore`. A server that does not answer delays the command by a second.

No fix is possible if most clocks are wrong. A second restore gets the same file and an equally empty cluster as the first, so only the clocks tell it that it is the second.

## The order of restores wrapped

A model developer found this by reading the code. The backup of a restored cluster is ahead of the clock, so the low 43 bits of the clock ordered its restores. Those wrap every 102 days, and a
second restore after that moment continued below the first. The age of the backup now gives the order, for 8.9 years, if the clock of the backup was at most 30 days ahead. That margin costs
2.6e12 more versions for each restore in a chain. The test is `restores_of_a_restored_cluster_are_ordered_for_eight_years`.

The first version clamped the age. A model tester showed that a backup with a wrong time then left its restores without any order. The age now wraps instead, so a wrong time only shifts that one moment
in 8.9 years (`restores_are_ordered_although_the_clock_of_the_backup_was_wrong`).

## A second restore after a recovery of the first

A model tester restored a backup, ran `recover --trust-disks`, and restored the backup into another cluster, whose versions were 6e9 lower. No fix is possible while `recover` reuses no version with any clock:

- `recover` cannot tell a cluster that is seconds old from one whose disks and clocks were rolled back by 12 hours. So it must skip 2^32 versions, or 2^39, in the second that it takes.
- The second restore has the same input whether or not the first cluster ran `recover`, and however often. So its first version would have to grow by 2^39 a second.
- That exhausts 64 bits in 388 days, and the 53 bits that JSON readers keep in five hours.

The other choice, a recovery that skips only up to the clock, is the bug at the top of this entry: it reuses versions within one cluster.

### The version clock

That argument holds, but the last choice is much narrower if it applies only to restored partitions, and only while the clock is ahead of the log. These options were compared on paper:

| Option | Result |
|---|---|
| Each version check also states a cluster id | Exact, but a program that stores a version as a number is not protected |
| A random tag in each version | 53 bits leave ten for it |
| Recoveries skip multiples of 2^43, and clusters differ in the remainder | Disjoint for only 102 days, and still unordered |
| **A restore starts a clock of one version per microsecond, and a recovery skips up to it (R38)** | Every restore and recovery continues above the earlier ones, with no change to the API |

A cluster that was never restored keeps its fixed skips, and so does a partition whose log is ahead of its version clock. A restore of a restored cluster starts 2^43 above that cluster's clock.

**Cost.** In a restored cluster a recovery now depends on the median clock. It reuses versions if commits were lost and that clock is so far behind that it points into them.
After 10^9 surviving and 10^6 lost entries, that is a window of one second, 17 minutes after the restore or the last recovery.

The size of a skip no longer shows a loss of data, so the barrier of a lossy recovery writes a record, from which feeds learn of it. Feed positions need a skip of 2^22, so
`recover --accept-data-loss` waits until 4.5 s after the last restore or recovery.

Tests: `versions_rise_through_any_sequence_of_restores_and_recoveries`, and `restore_continues_above_an_earlier_restore_that_was_recovered` on real processes.

## Two restores in one era

A feed position holds the first index of the last data loss without its low 22 bits (the era), and then the commit timestamp. A model tester restored one backup twice within 4.2 s, with one server's clock
100 s ahead in the first cluster. Both got the same era, so the second issued lower positions, which a consumer drops as repeats.

| Option, compared on paper | Result |
|---|---|
| A finer era | All 128 bits of a position are assigned, and a shorter window remains |
| Only the second command waits | It cannot know of the first |
| **Each command waits 2^22 µs plus twice the jitter, after it reads the clocks** | The era has ended before any of its positions is visible, also if the command is interrupted |

This adds 4.7 s to each restore and lossy recovery. It still needs a correct median clock, and does not order two commands that run concurrently.
The test is `consecutive_restores_and_lossy_recoveries_get_increasing_eras`.

## The admitted limits, examined for 0.3.0

**A recovery of a restored partition reused versions.** A scenario confirmed it: with all clocks behind, the version clock pointed into the lost indexes. The surviving copies show their last commit time, which no correct
clock precedes by over 6 s. Such clocks no longer count for the median, and if all are that far behind, the recovery takes its fixed skip. The test is
`recovery_of_a_promoted_partition_reuses_no_version_although_all_clocks_are_behind`.

What remains needs most clocks to be behind, but not behind the surviving copy, and that copy to be so old that the lost log has passed the version clock of that time. The command then has exactly the input of a correct
recovery at that earlier time, which must not skip further, [as shown above](#a-second-restore-after-a-recovery-of-the-first).

**Commands that share an era.** These were examined on paper. Within one era, positions are in the order of their commit times.

| Case | Result |
|---|---|
| A promotion just after a restore of the same source, or two concurrent restores | They are two clusters. With correct clocks, each change of one that follows a change of the other has a later time, and an era that is at least as high unless the commands overlapped. Overlapping commands share no information, so nothing can order them. The manual tells a consumer that moves between such clusters to forget its positions |
| Two concurrent lossy recoveries of one partition | If they share a server, one election wins. Otherwise they conflict (R22), and the recovery that resolves this starts 2^22 indexes above every copy that it sees, and waits for a later era than that of both commands |
| A wrong median | One clock cannot cause it. Most clocks that are behind the source's last commit are now ignored, if any other is left. Beyond that, no input tells a second command from the first |
| Equal guards of two receipts | Two commands must continue one log within 0.26 s, and draw the same one of 2^18 indexes. A wider jitter lengthens every restore by twice as much |
