# Reads of over 8 MiB in one partition starved beside a writer

A model tester of transactions scanned three pages in an interactive transaction, which failed after 200 attempts. Its `Reserve`
exceeded the limit on results and reserved nothing, so every attempt ran unprotected.

Such a `Reserve` still answers `limit_exceeded`, but now reserves its rows, up to 32 MiB. The client then reads them page by page,
which needed no change.

Test: `reads_above_the_result_limit_do_not_starve_beside_a_writer`. The worker briefly buffers results that it does not send.
