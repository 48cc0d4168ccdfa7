# `recover` missed running servers

**Found by** a model tester of the operator's tools.

**How it showed.** With a former member first in `--cluster`, the command continued from that server's old copy. A running server that was also listed
later discarded 100 orders. In another case the command recovered partitions that had three current copies.

**Cause.** It inspected only the servers in one routing table. It also treated a failed inspection as a missing copy.

**Fix.** It connects to every given address, and to every address in any table that it gets. It fails if a server stops answering during the inspection, and lists
the given addresses that never answered. Before it forces an election, it tells the servers each other's addresses. A new lineage is also above those of all routes.

**Test.** `recovery_uses_a_server_that_the_first_address_does_not_know`, which failed before.

**Cost.** The command refuses addresses of two different clusters.
