# A recovered standby never followed again

**Found by** model testers of standby clusters and of the operator's tools.

**Symptom.** After `recover --accept-data-loss` on a standby, the following process exited with "the partition lacks the cut". The status showed `following` with that cut, and `promote`
froze the cluster for good. If any partition was intact, `recover` itself failed on a standby, and on a fenced source.

**Cause.** Partitions answer at different instants, so the commands took the highest applied cut as a lower bound. A recovery breaks that bound. And `recover` first raises the key
floors of the intact partitions, which both roles refused.

**Fix.** The following process and a frozen promotion use only the intersection of the ranges. An inspection that finds none asks again, and trusts the applied cut only if every
partition has reached it. Without a cut, the status is `copying` and `promote` changes nothing. A fenced partition raises its floor. A standby acknowledges the request without effect, because
its promotion raises the floors.

**Test.** `standby_has_no_cut_after_its_lossy_recovery_until_it_follows_again`.

**Cost.** If the source is lost before the standby has caught up, the standby has no consistent state to promote.
