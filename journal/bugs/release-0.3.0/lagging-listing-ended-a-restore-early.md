# A listing that lagged ended a restore early

**Found by** a model tester of the operator's tools. From an S3 server whose listings lacked the newest objects, a restore had 5 of 10 stored orders, and printed no warning.

**Cause.** Only listings decided which chain and which manifest were the last.

**Fix.** Both are numbered consecutively, so a reader also asks for the successors of the last listed ones.

**Test.** `reads_find_the_manifests_that_a_listing_omits`.

**Cost.** One more `GET` for each search.
