# After a lossy recovery, a feed repeated surviving changes at new positions

**Found by** a model tester of copies. In each of nine recoveries, 5 to 24 orders that a consumer had processed arrived again with a higher position, so it
could not skip them.

**Cause.** A position starts with the era of the partition's last data loss. The surviving copies held a decision and a pending intent, which the lost
copies had applied and delivered. The participant committed it after the recovery, in the new era.

**Fix.** A lossy recovery that finds intents records the previous data loss index, and their changes keep that era, in a backup's late commits too. If the lost
log had applied such an intent, the position is the same. Otherwise the lost log delivered nothing above its vote, so no consumer skips it. While such an
intent is pending, a page ends at its vote in its own era. That also keeps the later changes of the old era from passing it.

The record is written only from cluster version 2. A primary of 0.2.0 would deliver those later changes first, and the consumer would then skip the intent's.

From reading, one corner remains. A home that decides such an intent only after the recovery gives it a later time than changes of the new era, although it
sorts before them. Those concern other rows.

**Test.** `intent_that_survives_a_lossy_recovery_keeps_its_position` runs two recoveries. It failed before the fix.

**Cost.** One small record for each such recovery.
