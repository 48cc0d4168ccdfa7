# A reader starved writes with old priorities

**Found by** a model's review of each field of each request, and shown in the simulator. A principal that may only read a table made every write of a row time out.

**Cause.** A home accepted any `priority` that came with a matching `age_ms`. Overlapping locking reads that claimed to be a minute old kept passing the waiting writer. So did overlapping reservations of a
principal that may write some other table. [The earlier fix](reader-locked-rows-with-prepares.md) bounded only the priority of a direct `Prepare`.

**Fix.** A request that touches a table on which its principal has no writing action is at most 100 ms old at its arrival, or 1 s if the principal may write another table. It keeps that priority while it waits, so it is not starved either.
The scheduler of reservations applies the same bound.

A client repeats its `Schedule` every 100 ms, and the first fix bounded the age anew each time. A model tester saw 20 of 20 such checkouts starve in a queue of 2 s. The scheduler now keeps the priority
of a wait that is repeated for the same rows, and not that of a grant (`principal_that_only_reads_one_of_its_tables_does_not_starve_in_a_long_queue`).

**Rejected.** Refusing such reservations would leave an honest interactive transaction without them as soon as it reads a price.

**Cost.** Such a transaction loses its precedence over younger ones once its retries exceed the bound. It can still delay a write by that bound and one lease.

**Tests.** `old_locking_reads_starve_no_write` and `old_reservations_of_a_table_that_the_principal_only_reads_starve_no_write`. In both the write timed out before.
