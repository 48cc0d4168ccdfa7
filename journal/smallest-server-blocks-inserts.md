# The smallest server blocked inserts

**Found by** a model tester of placement.

**Symptom.** A cluster that was a tenth full refused inserts, because its smallest server kept its copies at its limit, or received more than it could hold.

**Cause.** The relief required a target with fewer bytes, not with more room. The planner also ignored up to 64 KiB of each copy, which is 256 MiB for 4,096 partitions.

**Fix.** The relief compares the used shares of the capacities, and the planner ignores up to 256 bytes. Without a margin of 3% in that comparison, the only large partition moved between equal servers.

**Test.** `full_server_gives_copies_to_larger_servers_that_hold_as_many_bytes` and `small_partitions_count_toward_the_capacity_of_a_new_server`.

`status` now also says when a lack of space blocks a repair (`status_names_the_lack_of_space_that_blocks_a_repair`). The cause travels in an existing field of the snapshot, which released clients decode.
