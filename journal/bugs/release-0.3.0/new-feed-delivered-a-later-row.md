# A feed that was created under load delivered the rows of later commits

**Found by** a model tester who recorded histories, without any fault. After each `feed create` on busy stock, about four of the first changes had
the row and the version of a later transaction.

**Cause.** The cursor of a new feed started at the end of the queue, which is in the order of application. A pending addition with a lower
timestamp was queued after additions that had passed it. Its row can only be computed by undoing those, and they preceded the cursor.

**Fix.** If a row of the feed's tables has changed since a pending intent that may write it, the new cursor counts every position up to the partition's
highest applied timestamp as acknowledged. The commits that it skips were in flight during the creation, and precede a commit from before it in the serial
order. A scan that starts after the creation waits for them. The cursor already had that field, so no format changes.

Making the creation wait for those intents was rejected: one unavailable home would block it without end.

**Test.** `new_feed_starts_after_the_additions_that_have_passed_a_pending_one`, which failed before the fix.

**Cost.** A creation inspects the pending intents once more.
