# The PostgreSQL example never passed a reported loss

**Found by** a model tester of the clients. After the feed had dropped changes, every run failed, and later orders never arrived.

**Cause.** The example raised before it had acknowledged the page with the `lost_count`, so that page returned at every start.

**Fix.** It records the loss in `feed_losses`, in the transaction of the page, and continues. It reports the loss, and exits with 1, until the operator has scanned the orders and deleted those rows.

**Cost.** A page that is delivered again records its loss again.

**Test.** `test_consumer_passes_a_loss_and_reports_it_until_it_is_deleted`.
