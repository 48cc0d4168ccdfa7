# A feed could not keep up with a hot partition beside an outage or a long link

**Found by** a model tester of the clients. Beside an unavailable partition, `feed read` delivered at most 327,000 of 2.4 million changes of a healthy one.
With a round trip of 40 ms, 15,000 changes a second were too many.

**Cause.** A page held at most 512 changes of one partition. Every batch also polled the failed partitions, and waited for their timeouts.

**Fix.** A page holds up to 8,192 changes. After failed requests have delayed a batch, fetches run without polls for four times as long.

**Tests.** `page_of_small_changes_fills_its_size`, which failed before. `polls_of_an_unavailable_partition_leave_most_time_to_fetches` tests the new accounting, and so has no run without it.

**Cost.** A full page lengthens its turn. During an outage, a partition with a backlog delays the polls of the others up to fivefold.
