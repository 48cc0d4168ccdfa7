# Moves that one failed link blocked

**Found by** a model tester of placement.

**Symptom.** Repairs and moves never started if the planner could not reach their primary, and never ended if their target could not reach the copying backup.

**Cause.** Reports took relays, but the planner's messages did not. The primary chose the source of an image by its own links.

**Fix.** The planner also sends a message for an unreachable server through a replica. Its arrival tells that server to keep relaying its reports. A target that cannot reach the named source copies from the primary.

**Test.** `planner_commands_a_primary_behind_a_failed_link` and `target_that_cannot_reach_a_backup_copies_from_the_primary`.

**Cost.** A message for a dead server takes up to five more hops before it is dropped.
