# One failed link fired the alert for unavailable partitions

**Found by** a model tester of the operator's tools.

**How it showed.** With three servers, 12 partitions and no packets between servers 1 and 2, `sum(stampede_partitions{state="unavailable"})` was 9 in all
8 samples over 40 s, which meets the condition of `StampedePartitionsUnavailable`. At each sample a transaction over all partitions committed, and the status
had no unavailable partition.

**Cause.** The metric counts each copy that does not hear its primary, although that primary commits with its other backup.

**Fix.** Such a copy keeps asking for pre-votes. Each answer now says whether the voter has a responsive primary, and the copy does not count while one of its last two campaigns had such an answer.

**Rejected.** Using only the planner's count while a planner answers was considered, and not implemented. A new planner counts 0 until it is warm, so a server
would have to know that the planner's count is valid, and the alert would depend on the scrape of one server. Either could hide a partition that is unavailable,
which is worse than a false alert during a real network fault. `stampede status` distinguishes the two cases.

**Test.** `one_failed_link_leaves_the_unavailable_metric_at_zero`, which failed before. It reads the workers' counts from which the server computes the metric.
