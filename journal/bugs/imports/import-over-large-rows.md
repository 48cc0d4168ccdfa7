# `import` could not replace large rows

**Found by** a model tester of the connectors: each run stopped with `limit_exceeded` after writing some rows.

**Cause.** A batch was bounded by its new rows, but the rows that it replaces count toward the 32 MiB that a transaction may examine.

**Fix.** The loader halves a batch that exceeds a limit, and keeps its order.
**Test:** `loader_replaces_more_rows_than_one_transaction_may_examine`. **Cost:** none for other batches.
