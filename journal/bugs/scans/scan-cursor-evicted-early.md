# A new scan cursor was invalid after one move

**Found by** a model tester of the connectors, after 32 copies of one partition had served scans.

**Cause.** A partition keeps 32 hash orders, and evicted them by the time of their first use. The oldest one could be that of a running scan.

**Fix.** It evicts the least recently used order.

**Test.** `cursor_of_a_copy_that_served_an_early_scan_survives_a_move` (simulator).

**Cost.** One log entry for the first page after each change of primary.
