# A removed server rejoined

**Found** as a lead in a model's reading of the planner, and reproduced in the simulator. A server was drained, stopped and removed. When it started again, as after a reboot, it took 10 of 12 partitions' copies.

**Cause.** The planner treated every report from outside the server list as that of a new server.

**Fix.** A removed server returns as `drained` if it has loaded this cluster's data, or is the process that the planner last heard from. `drain --cancel` admits it.
An empty server may still reuse the id. A server that the planner itself dropped, because another took its address, still rejoins.

**Tests.** `removed_server_that_restarts_is_drained_also_for_a_new_planner` and `removed_server_that_resumes_is_drained`, which failed before, and `empty_server_with_the_id_of_a_removed_one_takes_copies`.

**Cost.** One trailing field in a server's report. Two cases still count as an empty server: a crashed one with memory durability, and a process that started empty and was paused across both its removal and a change of the planner.
