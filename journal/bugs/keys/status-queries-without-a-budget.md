# Status queries by id had no budget

A model tester of the limits sent 12.7 million queries for ids of distinct clients, and a server with a limit of 128 MiB grew to 641 MiB.
Each query logs an outcome, but only writes were compared with the reserve for outcomes. Two other requests bypassed it too: a read that carries an
id, which also stores its results if they are below 256 bytes, and the resend of an id from another history.

At a limit, a request without writes now records nothing new once the outcomes have grown by 96 MiB. That leaves 32 MiB to queries after writes are
refused, and 32 MiB to the deletes that end the limit. Answering `aborted` without a record would let the delayed request commit, and closing
its whole generation instead would refuse those deletes.

Tests: `status_queries_by_id_have_a_budget_at_the_memory_limit`, `small_replies_of_reads_with_ids_have_a_budget_at_the_memory_limit` and
`ids_of_another_history_have_a_budget_at_the_memory_limit`. Beyond the reserve, an id that never reached its home stays unknown until
older outcomes expire or the limit ends.

## A failover granted the reserve again

The size from which the growth counts was known only to the primary, as a model's reading of the code found. It is now logged when a limit is reached and when it ends,
which costs two small entries per partition. Test: `outcome_reserve_is_renewed_by_the_end_of_the_limit_and_not_by_a_failover`, which failed before.
The 4 MiB for keys still start again with each primary, but every such key also takes from this reserve.
