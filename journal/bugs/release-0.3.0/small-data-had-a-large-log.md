# Under overload the pool reached 30 times the data

**Found by** the script of [an earlier bug](../storage/overload-fills-the-disk.md), which failed again: 30 MB of rows, and 600 clients whose updates each log 500 KB.

**Cause.** A cycle ended for about every 310 MiB of log. The peak came in the first cycle. It started at the minimum interval of 256 MiB, and its pace allowed
the same minimum again as growth. The images, which also hold uncommitted entries, and the spare files took the rest.

**Fix.** The minimum applies only to the start of a cycle. The growth during it is four times the data, and at least 60% of the size at which it started.

**Measured** on a saturated machine: peaks of 672 to 800 MiB in five runs before, and 640 to 672 MiB in three after. The script's bound of 814 MiB was not exceeded there before the fix either.

**Test.** `growth_during_a_cycle_follows_the_data_below_the_minimum_interval`.

**Cost.** With under 64 MiB of data, a cycle writes its images within up to 40% less log.

## Checkpoints fell behind their pace

The script still reached 864 and 896 MiB in two later runs.

**Cause.** A turn wrote at most 320 KiB of checkpoints, or one large row, and none while 1 MiB of them was unsynced. Under this overload it logs tens of megabytes, so the cycle ended far beyond its planned growth.
A fixed multiple of that budget had been tried, in runs that did not show the bug, and gave no clear gain.

**Fix.** A worker that is behind its pace may write as much as it has logged since its last parts, up to 16 MiB.

**Measured** on a saturated machine: 608, 672 and 736 MiB. Larger writes of the images' chunks gave 704 and 736 MiB, and were not kept. The rest is planned: 256 MiB before a cycle, 153 MiB during it, the unsynced backlog,
the images and the spare files.

**Test.** `checkpoints_keep_their_pace_while_each_turn_logs_megabytes`. With 12 MiB of data it peaks at 116 MiB, and at 320 MiB without the fix.

**Cost.** While a cycle is behind, a turn that has logged over 256 KiB takes longer by as many bytes of checkpoints.
