# `export` failed through a server that had just restarted

**Found by** a model tester of the connectors, after about a third of the restarts in a cluster of five.

**Cause.** That server knows only the routes of its own partitions at first, and a missing route was a final error.

**Fix.** A capture fetches the routes again, for as long as the client's timeout.
**Test:** `capture_waits_for_routes_that_its_seed_does_not_know_yet`. **Cost:** none.
