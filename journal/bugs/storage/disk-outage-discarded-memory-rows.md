# A disk outage discarded the rows of memory durability

**Found by** a model tester of the core. The disks of three servers stalled for longer than `--disk-timeout-ms`. All three exited by themselves, and none of 100 rows was left.

**Cause.** With memory durability a server still writes its cluster record, once a minute. If that write timed out, the server abandoned its disk as with disk durability, and so dropped its final checkpoint too.

**Fix.** Such a server never abandons its disk. It logs an error, keeps serving and retries the write.

**Test.** `disk_stall_beyond_the_disk_timeout_discards_no_rows`.

**Cost.** A server with a dead disk no longer exits by itself. A write error fails `/readyz`, but a stall is only logged.
