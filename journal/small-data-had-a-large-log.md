# Under overload the pool reached 30 times the data

**Found by** the script of [an earlier bug](overload-fills-the-disk.md), which failed again: 30 MB of rows, and 600 clients whose updates each log 500 KB.

**Cause.** Checkpoints did not stop this time: a cycle ended for about every 310 MiB of log. The peak came in the first cycle. It started at the minimum interval of 256 MiB, and its pace allowed
the same minimum again as growth. The images, which also hold uncommitted entries, and the spare files took the rest.

**Fix.** The minimum applies only to the start of a cycle. The growth during it is four times the data, and at least 60% of the size at which it started.

**Measured** on a saturated machine: peaks of 672 to 800 MiB in five runs before, and 640 to 672 MiB in three after. The script's bound of 814 MiB was not exceeded there before the fix either.

**A wrong guess.** The budget of a turn and the window of unsynced chunks were suspected. Eight times as much for a worker that is behind gave peaks of 640 to 736 MiB, and left the log per cycle unchanged.

**Test.** `growth_during_a_cycle_follows_the_data_below_the_minimum_interval`.

**Cost.** With under 64 MiB of data, a cycle writes its images within up to 40% less log.
