# A table scan fails on a slow link (open)

**Found by** a model tester of the clients. At 500 kbit/s, `scan_table` failed with `timeout` after about half of 2,000 rows, in 4 of 4 runs. With `concurrency=1` it finished.

**Cause, from reading.** Eight pages of 128 KiB take 16 s, and an attempt has 5 s. One that waits behind another link's response is sent again, and the duplicates use up the partition's 20 s.

**No fix was tried.** A scan would have to adapt its concurrency or its pages, as a feed does. The failure is reported, and nothing is lost.

**Test.** `table_scan_finishes_over_slow_links` is an expected failure.
