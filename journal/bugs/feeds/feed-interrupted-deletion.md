# An interrupted deletion left a readable feed without its backlog

**Found by** a model tester of the connectors: `feed read` exited with 0 after 0 of 400,000 changes.

**Cause.** The first step of a deletion moved the cursor to the end of its queues, and logged it as an ordinary cursor.

**Fix.** That step logs the feed as deleted, which makes it unreadable. The partition's timer finishes the deletion.

**Test.** `feed_is_unreadable_after_the_first_step_of_its_deletion_and_then_frees_its_memory` (simulator).

**Cost.** None.
