# A failed or cancelled UUID key expired within its stated retention

**Found by** a model tester of the core. On servers that keep keys for 2 s, UUID keys that stated 1 hour were `expired` after 6 s, instead of `aborted`. Nothing committed twice.

**Causes.** The status of a failed key ignored its row once the servers' retention had passed. A query raised a stated retention to the default, which stands for the servers' retention.

**Fix.** The row of a request counts for as long as it exists, because it was inserted above the floor. A query passes its retention as a request does.

**Test.** `failed_or_cancelled_uuid_is_aborted_for_its_stated_retention`.

**Cost.** None.
