# The advice after a loss lost more changes

**Found by** a model tester of the clients, who scanned and then passed `--accept-lost-changes`, as the error said. 20 orders were in neither output.

**Cause.** The backlog drops changes during the scan too, and the flag acknowledged every loss silently.

**Fix.** The command reports each loss on standard error before it acknowledges it. The error and the manual say to resume first and to scan afterward.

**Test.** `accepted_loss_is_reported` (real processes).

**Cost.** None.
