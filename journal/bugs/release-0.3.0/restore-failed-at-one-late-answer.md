# A restore failed at one late answer

**Found by** `interrupted_restore_is_completed_by_the_same_backup_only`, once, on a machine with three times more runnable threads than cores. A partition did not answer `restore` within 5 s.

**Cause.** The parts of an image had timeouts of 30 s and more, but the inspections, the closing and the last steps had the default of an interactive request. A restore sends several of those to
every partition while its own images load the servers, and any one timeout ended it. Nothing was lost, and the command could be repeated. Which request failed in that run is unknown.

**Fix.** The command waits for each request as long as a table scan waits for a partition, which is 20 s.

**Test.** `restore_outlasts_a_stall_beyond_the_default_timeout`.

**Cost.** `restore` reports an unreachable cluster or partition after 20 s instead of 5.
