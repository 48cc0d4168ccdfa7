# The smallest server blocked inserts

**Found by** a model tester of placement.

**Symptom.** A cluster that was a tenth full refused inserts, because its smallest server kept its copies at its limit, or received more than it could hold.

**Cause.** The relief required a target with fewer bytes, not with more room. The planner also ignored up to 64 KiB of each copy, which is 256 MiB for 4,096 partitions.

**Fix.** The relief compares the used shares of the capacities, and the planner ignores up to 256 bytes. Without a margin of 3% in that comparison, the only large partition moved between equal servers.

**Test.** `full_server_gives_copies_to_larger_servers_that_hold_as_many_bytes` and `small_partitions_count_toward_the_capacity_of_a_new_server`.

`status` now also says when a lack of space blocks a repair (`status_names_the_lack_of_space_that_blocks_a_repair`). The cause travels in an existing field of the snapshot, which released clients decode.

**Balancing refilled the server.** In the simulator, a server at 105% of its capacity went from 24 copies to 2, and back to 20. The planner moved copies
for as long as the last report said that the server was full, and that report is up to a second old. Each report now allows only the moves that bring the
server to 85% of its capacity (`full_server_gives_away_no_copies_that_balancing_returns`, which failed before).

**A zone's repair that stops part of the way.** With 12 simulated servers in three zones, the loss of a zone left 88 of 128 partitions repaired when each server
had the capacity for 160% of the mean data, and `status` named the lack of space. With 190% the repair resumed and finished
(`repair_of_a_zone_stops_only_for_lack_of_space_and_resumes_with_more`). That fits the [runs on 64 machines](../../measurements/cluster-runs.md#faults-and-migration), but does not prove their cause.
