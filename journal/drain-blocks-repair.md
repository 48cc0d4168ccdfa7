# A drain blocked a repair

**Found by** the random runs: 2 of 40,000 seeds.

**How it showed.** With every fault repaired, a partition stayed at two copies beside a running server that held none.

**Cause.** That server was draining, because the request to cancel its drain had been lost, and another had been lost for good. The planner
refuses a drain that leaves fewer than three servers, but went on honoring one that had come to do so. The server's tombstone played no part.

**Fix.** A draining server takes a lost copy if every other running server is a member already. The drain goes on once a server joins.

**Test.** `migration::draining_target`, which timed out before.

**Cost.** A drained server can show as draining again.
