# A drain blocked a repair

**Found by** the random runs: 2 of 40,000 seeds.

**How it showed.** With every fault repaired, a partition stayed at two copies beside a running server that held none.

**Cause.** That server was draining, because the request to cancel its drain had been lost, and another had been lost for good. The planner
refuses a drain that leaves fewer than three servers, but went on honoring one that had come to do so. The server's tombstone played no part.

**Fix.** A draining server takes a lost copy if every other running server is a member already. The drain goes on once a server joins.

**Test.** `migration::draining_target`, which timed out before.

**Cost.** A drained server can show as draining again.

## A full server blocked it too

A model tester of the operator's tools kept 16 partitions at two copies beside an empty drained server, by adding one at its memory limit. The rule asked whether an active server
exists outside the partition. It now asks whether one has the capacity, the links and the zone for the copy. One that is only busy, new or stopping is still waited for.
The test is `full_server_does_not_block_a_repair_on_a_drained_server`, which failed before.
