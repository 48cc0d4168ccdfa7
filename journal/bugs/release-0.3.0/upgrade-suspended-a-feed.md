# The upgrade suspended the feeds of a cluster that 0.1.0 had ever restored

**Found by** a model tester of upgrades. After the upgrade, reads failed with `feed_suspended`, although nothing had been lost, and the old program has no `feed resume`.

**Cause.** A cursor is suspended if its record is older than the partition's last restore. Release 0.1.0 continued its feeds after a restore, and rewrote a cursor
only when a change of that partition was acknowledged.

**Fix.** A cursor in the format of 0.1.0 ignores a restore that has left no restore time, which every later release writes. A lossy recovery still suspends it.

**Test.** `cursor_of_release_0_1_0_is_suspended_only_by_a_data_loss_of_a_later_release`, and the tester's script, which failed before the fix.

**Cost.** None. Until such a cursor is written again, a switchover still suspends its feed.
