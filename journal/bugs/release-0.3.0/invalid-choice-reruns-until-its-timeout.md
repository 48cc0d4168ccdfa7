# An invalid interactive transaction reruns until its timeout (open)

Status: superseded by [conditions that cannot hold](../../decisions/conditions-that-cannot-hold.md).

**Found by** a model tester of recorded histories. A labelled `first_of` had a false condition, and then one on a field that the same transaction had set to `$commit_time`. `execute` reports `invalid_request`.
`transact` ran about 6,000 attempts, and failed with `conflict`. Nothing is committed.

**Cause, from reading.** The server evaluates every condition of an alternative, whereas the client's diagnosis stops at the first false one. It finds no error, and concludes that the rows have changed.

**No fix was tried.** The client could evaluate all conditions of such an alternative.

**Test.** `reproductions/recovery/condition_on_placeholder_reruns_until_timeout.py` is an expected failure.
