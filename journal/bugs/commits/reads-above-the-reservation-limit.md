# An interactive transaction that read over 32 MiB of one partition starved

A model developer noted this while fixing the same for 8 MiB. A partition refuses a whole reservation whose results exceed 32 MiB, so every
retry was optimistic, and a single busy row failed it until its timeout.

The client now reserves what fits: the reads whose checks have failed in any attempt, then the rows that it writes, then the smallest.
Raising the server's limit was rejected, because it bounds the work of one request.

Test: `reads_above_the_reservation_limit_do_not_starve_beside_a_writer`, which failed before.

## Over 32 MiB of changing rows

Such a transaction retried until its timeout, and then reported `conflict`, because each failed commit names only one outdated read.

The client now compares the versions that consecutive attempts have read, and prefers the reads that changed most often. Once those that have changed
twice exceed the limit in one partition, it fails at once, with a message that names the limit. One change is not enough, since a single bulk update would then fail a
transaction whose retry commits.

Tests: `large_transactions::changing_reads` (3 attempts instead of 24). Cost: a transaction that would have committed once the writers paused now needs a resend.

The first version failed with `limit_exceeded`. A model tester showed that this was recorded under the idempotency key, so a resend failed on an idle cluster too.
The code is `conflict` again, which leaves the key open.
