# A new planner forgot dead and replaced servers

**Found by** a model tester of placement.

**Symptom.** After a planner failover, the replacement of a machine stopped with partitions at two copies, and the old id stayed. For 3.5 s a long-dead server was `up`, so a drain that left two servers was accepted.

**Cause.** Both facts were only in the planner's memory, and a dead server sends no report from which to learn them again.

**Fix.** The planner logs an `Outage` record when a server goes down, returns or is replaced. Earlier builds skip a record that they cannot decode, so the directory format is unchanged.

**Test.** `next_planner_knows_that_a_server_was_replaced` and `new_planner_knows_that_a_server_is_down`.
