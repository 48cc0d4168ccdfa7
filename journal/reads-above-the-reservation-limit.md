# An interactive transaction that read over 32 MiB of one partition starved

A model developer noted this while fixing the same for 8 MiB. A partition refuses a whole reservation whose results exceed 32 MiB, so every
retry was optimistic, and a single busy row failed it until its timeout.

The client now reserves what fits: the reads whose checks have failed in any attempt, then the rows that it writes, then the smallest.
Raising the server's limit was rejected, because it bounds the work of one request.

Test: `reads_above_the_reservation_limit_do_not_starve_beside_a_writer`, which failed before. Each contended row outside the reservation costs
one attempt. A transaction with over 32 MiB of rows that keep changing still fails at its timeout.
