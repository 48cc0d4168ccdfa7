# A feed consumer that kept up lost changes

**Found by** a model tester of the clients. An idle `feed read --follow` of one of 64 segments lost 81 of 14,400 changes of a hot row, without a fault.

**Cause.** The minute for which a backlog may exceed its share restarted only if a receipt left no excess. The reader pauses for up to a second
before it sends its receipts, and more than the share arrived in each pause.

**Fix.** The minute also restarts once the consumer has acknowledged as much as the backlog held at its start. Sending receipts before
the pause would not have helped a consumer that takes a second for each page.

**Test.** `consumer_that_is_always_one_page_behind_loses_nothing` failed after 59 s before.

**Cost.** A consumer that lags by under a minute can keep an excess of up to 64 MiB in a partition without end.
