# The backups and exports of a replaced source passed for current

**Found by** a model tester of the operator's tools. After a switchover, the continuous backup of the old source stored a fresh cut every second, and raised no alert. Its exports succeeded with none of
the 20 orders that the promoted cluster had committed.

**Cause.** A fenced partition serves its log for the standby, and its resolved timestamp follows the clock.

**Fix.** Once its fence is claimed, a partition serves its log only to a reader that fills a standby. The following process of another standby exits when that standby has applied the claim.

**Rejected.** If all readers were refused, another standby would not learn of the claim, and could be promoted after the source has stopped. The successor could also not catch up after an interrupted `promote`.

**Test.** `claimed_source_refuses_exports_and_ends_the_following_of_another_standby`.

**Cost.** A continuous backup can lack the last half second before the fence. To back up the old source, run `unfence --force` first.
