# A table scan failed on a slow link

**Found by** a model tester of the clients. At 500 kbit/s, `scan_table` failed with `timeout` after about half of 2,000 rows, in 4 of 4 runs. With `concurrency=1` it finished. One error advised `stampede recover`.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| Eight pages of 128 KiB take 16 s, and an attempt has 5 s. One that waited behind another link's response was sent again, and the duplicates used up the partition's 20 s | A scan starts with one request. A page within 250 ms plus a quarter of `timeout` adds one, and a slower one halves them | `table_scan_requests_one_page_at_a_time_over_slow_links` |
| A gap of 120 ms between two packets makes a link suspected, so its page was requested again through a proxy | A download does not change its path to the same primary while a response on its link is incomplete | `table_scan_finishes_although_its_links_are_suspected_between_packets` |
| The advice followed whenever another replica was responsive | It is omitted while a response of the primary is incomplete | `incomplete_response_of_the_primary_gives_no_advice_to_recover` |

Both of the first two are needed. The table shows how many scans finished on real processes.

| Fix | 500 kbit/s | 250 kbit/s |
|---|---|---|
| Only the concurrency | 4 of 4 | 2 of 4 |
| Only the path | 0 of 4 | Not run |
| Both | 4 of 4, in 34 to 38 s | 4 of 4, in 70 s |

**Cost.** A scan needs three more pages in sequence to reach eight requests, so up to 0.75 s plus their round trips. `table_scan_reaches_its_concurrency_on_a_fast_link` guards that.
Until then, an unavailable partition also delays the rows of the others. If only the path to a primary fails within a response, a page of a scan or a feed waits for the `connection_timeout` of 2 s, where it took a proxy after about 0.4 s.

**Open.** A link that is silent for longer than the suspicion before the first byte of a response still gets duplicates, and their delay closes its connections. `table_scan_finishes_over_slow_links` is an expected failure
with packets of 32 KiB at 20 kB/s, which are 1.6 s apart. With 8 KiB it fails too, and with 4 KiB it passes. A request that was sent before its link became slow can also still time out.
