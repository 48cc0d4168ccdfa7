# A row expired up to 1 ms early

**Found by** a model tester of the core: without any fault, up to 14 of 200 rows with a `ttl_ms` of 20 lived less than that, at least 19.66 ms.

**Cause.** The lifetime was added to the partition's clock, which is rounded down to milliseconds.

**Fix.** It starts at the next millisecond. Table scans and exports leave the current one out of `ttl_ms`, which so never exceeds the requested value.
The retention of idempotency keys is unchanged, because the covered period is derived from their expiry times.

**Test.** `row_written_late_in_a_millisecond_does_not_expire_early` (simulator).

**Cost.** A row lives up to 1 ms longer than its `ttl_ms`.
