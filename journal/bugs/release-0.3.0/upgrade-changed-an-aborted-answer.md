# An upgrade changed `aborted` into `expired`

**Found by** a model tester of upgrades. Ten of ten keys that the builds of directory formats 3 and 4 had reported as `aborted` were `expired` after the upgrade.

**Cause.** Those builds stored a cancellation without its answer. The new floor starts its history at the upgrade, so the answer was derived again from less knowledge.

**Fix.** The entry that creates the floor writes into each such cancellation the period for which the old build answers `aborted`: the retention, less any loss or short retention that it has recorded.
It is the field that later cancellations have, so no format changes. A partition that was restored or has accepted a loss is left out, because format 3 answered wrongly there.

**Test.** `reproductions/standby/upgrade_turns_aborted_into_expired.py`, which runs the old builds. No fixture of those formats holds a cancellation.

**Cost.** One pass over the rows of each partition, at its first start after those formats. A cluster that 0.1.0 or 0.2.0 has already upgraded is not changed.
