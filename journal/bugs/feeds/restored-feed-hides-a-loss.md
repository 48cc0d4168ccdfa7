# A cursor from before a restore acknowledged new losses

**Found by** a model tester of the clients. A restored feed dropped 12 of 80 changes, and its consumer saw a `lost_count` of 0.

**Cause.** A receipt holds the partition's count of dropped changes. A restore resets that count, so an old receipt covered new drops.

**Fix.** The receipt adds the index of the last restore or forced recovery, and one outside the current range acknowledges no loss.

**Test.** `receipt_from_the_source_acknowledges_no_loss_of_the_restored_feed`, which failed before.

**Cost.** A loss whose page was unacknowledged during a `recover` is reported again. No format changed.
