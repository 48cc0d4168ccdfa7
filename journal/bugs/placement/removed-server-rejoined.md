# A removed server rejoined

**Found** as a lead in a model's reading of the planner, and reproduced in the simulator. A server was drained, stopped and removed. When it started again, as after a reboot, it took 10 of 12 partitions' copies.

**Cause.** The planner treated every report from outside the server list as that of a new server.

**Fix.** A removed server returns as `drained` if it has loaded this cluster's data, or is a process that any planner has answered. `drain --cancel` admits it.
An empty server may still reuse the id. A server that the planner itself dropped, because another took its address, still rejoins.

**Tests.** `removed_server_that_restarts_is_drained_also_for_a_new_planner`, `removed_server_that_resumes_is_drained` and `removed_server_that_resumes_is_drained_also_for_a_new_planner`, which failed before, and `empty_server_with_the_id_of_a_removed_one_takes_copies`.
The first fix relied on the planner's memory of the process, and so missed one that started empty and was paused across a change of the planner.
A crashed server with memory durability was suspected too, but it keeps its cluster record: `removed_server_with_memory_durability_is_drained_after_a_crash` passed without a change.

**Cost.** One trailing field in a server's report.
