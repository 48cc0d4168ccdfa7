# A row with the maximum lifetime made the export of a backup impossible to import

**Found by** a model tester of copies. A row with a `ttl_ms` of 100 years was exported from a continuous backup with 4 s more, and `import` refused the file.

**Cause.** A backup counts lifetimes from the partition's last logged clock, which may be up to a minute older than the write. That errs on the
safe side, because no row may expire early, but the result was not limited.

**Fix.** The remaining lifetime in an export or a scan is at most the limit of `ttl_ms`. No write can have asked for more, so no row expires early.

**Test.** `lifetime_stays_within_the_limit_although_the_logged_clock_precedes_the_write` in `stampede-snapshot`, and the tester's script, which failed before the fix.

**Cost.** None.
