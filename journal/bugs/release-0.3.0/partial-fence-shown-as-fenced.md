# A partial fence was shown as complete

**Found by** a model tester of standby clusters.

**Symptom.** After a `fence` that two unreachable servers had made fail, `standby status` and `status` called the source fenced. 26 of 100 later writes committed.

**Cause.** Both took the role of the cluster from any one fenced partition.

**Fix.** `standby status` shows `partly_fenced`. `status` shows the role only if every partition reports it, and otherwise lists a critical problem.

**Test.** `status_reports_a_partial_fence`.

**Cost.** A fenced cluster with an unavailable partition also gets that problem, because nothing confirms the fence of that partition.
