# Servers with new addresses never found each other

**Found by** a model tester of storage.

**How it showed.** Nine servers restarted on new ports, with correct seeds. After 40 s, 6 of 33 partitions had no primary, and `recover` advised
`--accept-data-loss`.

**Cause.** Only the planner published addresses, and its election needed them unless a seed held the system partition.

**Fix.** While the planner is silent, a server that sees another one move offers itself as a source. The other then asks it once a second for the addresses of
the servers that it suspects. Every server contacts the seeds, so they know all addresses.

**Test.** `cluster_resumes_at_new_addresses_through_a_seed_without_the_system_partition`, which timed out before.

**Cost.** Two small messages for each server and second, only without a planner.

**A second restart.** A model tester of recovery restarted the system partition's servers again before they had met, and the cluster stayed down: an offer is made
once, and was only in the receiver's memory. Now a server without a source asks a random peer that it does not suspect, until it has a planner's table.
`cluster_resumes_after_a_second_restart_at_new_addresses` timed out before. `recover` still shares addresses only when it forces a partition.
