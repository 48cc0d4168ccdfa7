# A failed start of `local` lost the rows of memory durability

**Found by** a model tester of the operator's tools, from reading.

**Symptom.** `local` reopened a directory, failed, and the cluster never became ready again. Two triggers were reproduced: a failed write of
`layout.json`, and a missing `layout.json`, with which it tries to create a cluster. A server that cannot be spawned took the same path.

**Cause.** Every error of `LocalCluster::launch` dropped the cluster, which kills the servers. They had consumed their checkpoints by then.

**Fix.** Every error after the first spawn stops the servers gracefully. The warning about a cluster that is not ready no longer panics on a
closed standard error, which would have killed them too; that has no test.

**Test.** `failed_write_of_the_layout_loses_no_rows` and `start_without_the_layout_loses_no_rows`.

**Cost.** A failed start takes as long as a graceful stop.
