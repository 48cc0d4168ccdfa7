# The metrics hid two kinds of unavailable partition

**Found by** a model tester of the operator's tools. After an interrupted restore, and after some partitions had lost all copies,
`status` showed them as unavailable, but `partitions{state="unavailable"}` was 0 on every server, and no example alert fired.

**Cause.** The metric counted only running copies without a primary.

**Fix.** A primary that awaits its restore counts as unavailable. The planner's server reports the number of partitions for which no primary reports to it,
if that exceeds the number of its own copies without one. The alert rules are unchanged.

**Tests.** `restore_refuses_only_feeds_that_the_backup_lacks` reads the metric during an interrupted restore, and `planner_counts_a_partition_without_a_running_copy` checks the planner's count.

**Cost and limit.** `StampedePartitionsUnavailable` also fires during a restore that takes over 15 s. If the system partition has no running copy either,
there is no planner, and only `ready` shows partitions without one.
That is what the manual states: running copies and the planner count a partition without a primary. `ready` is 0 on each remaining server
(`no_server_is_ready_without_a_running_copy_of_the_system_partition`), which meets `StampedeNotReady`, and the stopped servers meet `StampedeServerDown`.
