# Scans and exports omitted a row whose lifetime was being renewed

**Found by** a model tester of the connectors. Multi-partition transactions renewed carts just before their expiry time, and 3 of 53
scans and 16 of 53 exports lacked such a cart.

**Cause.** A row lives while a prepared transaction locks it. A scan and a snapshot compared only the stored expiry time with the clock.

**Fix.** Both use `compute_ttl_ms`, which gives a locked overdue row 1 ms. A scan asks the lock table, as the sweep does. A snapshot
remembers the rows of the intents that it discards. A backup always held the row. After a restore it expires, which is right, because the
renewal is not part of the cut. My first version collected the keys of all intents for each page, which is unbounded work.

**Test.** `scan_and_export_have_a_row_whose_renewal_is_prepared_at_its_expiry_time` (simulator).

**Cost.** A scan also returns an overdue row while a reservation holds it.
