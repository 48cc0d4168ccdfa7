# A feed's reader starved a hot partition

**Found by** a model tester of the feed fixes. With changes in all partitions, a consumer that had kept up before
[pages were bounded](feed-page-size.md) lost 15,000 of the 25,500 changes of one key.

**Cause.** A fetch that left a backlog was not requeued while 64 others were queued, which one batch of polls achieves. And each fetch got an
equal part of the page, although most needed little of it. So the hot partition delivered 32 KiB in each round.

**Fix.** The 64 largest remaining backlogs are requeued, and a page fetches them together with the 64 newly polled ones. Its bytes are divided
by max-min fairness. On a fast link it grows to 8 MiB, which is the former 64 KiB for each of 128 partitions.

**Tests.** `largest_backlog_is_fetched_with_every_page` and `large_backlog_gets_the_page_bytes_that_small_ones_do_not_need`.

**Cost.** A client holds up to 8 MiB of encoded changes. The HTTP gateway stays at 2 MiB, because its consumers share a memory budget.
