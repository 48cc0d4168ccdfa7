# A full standby never caught up

**Found by** a model tester of standby clusters.

**Symptom.** While one partition of the source was unavailable, overwrites of 1.3 MB of rows filled a standby of 256 MiB. It never followed again.

**Cause.** A deadlock. Only a new cut frees the staged records, a cut needs further records, and a full server refuses them.

**Fix.** After that refusal, the following process makes each partition apply the common cut. A partition whose staged records exceed its other data then drops them, except for the
late commits of that cut, and is copied again. The standby stays promotable at the old cut throughout. With room for twice the data, which the manual requires, one of the two always fits.

**Rejected.** Admitting the partition that the cut waits for. Its backlog has no bound either, and the others need their further records too.

**Test.** `standby_that_a_stalled_cut_has_filled_copies_again`.

**Cost.** While the outage lasts, or if the standby is too small, it can copy those partitions every 10 s.
