# Table scans and feed calls ignored the client's timeout

**Found by** a model tester of the clients.

**How it showed.** With `timeout=1` and no server, `read_feed`, `resume_feed` and `scan_table` failed after about 20 s.

**Cause.** They waited a constant 20 s for each partition, and a resumption waited for every partition before it reported the first error.

**Fix.** A timeout that the user sets replaces the constant, and no request outlasts what remains of it, except while a large response arrives. A resumption ends at the first error.

**A failed attempt.** Applying the default of 5 s too made `orders_commit_once_and_reach_feeds_and_scans_through_faults` fail: a scan's error is final, and programs that had survived an outage of 20 s no longer would. So the default stays 20 s.

**A regression of this fix.** A model tester read a backlog over 6 Mbit/s with a timeout of 1 s. The pages grew until each fetch was cut off, and the feed stalled for good.
A shortened timeout now ends no response that is arriving (`feed_backlog_arrives_over_a_link_on_which_a_page_outlasts_the_timeout`).
With a backlog in many partitions, responses still waited behind each other and were cut off. So a batch that fetches a backlog keeps its own timeouts, and such a call can take 5 s
(`feed_backlog_of_many_partitions_arrives_although_its_responses_outlast_the_timeout`).

**Test.** `scans_and_feed_calls_end_within_the_timeout_of_their_client`. The former code waited 20 s by its constant, as the tester's script showed.

**Cost.** A program that sets a short timeout now gets a retryable error from a scan during a failover that outlasts it.
