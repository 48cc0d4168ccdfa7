# Intents of large rows outrun replication

**Found by** a model tester of the core.

**Symptom.** 1,000 transactions with adds to the same 40 rows of 100 KB took up to 987 MiB, and reads of the partition failed for up to
17 s after the last timeout.

**Cause.** The intent of a large row holds only its operations, so admission saw no congestion. Each commit then logged all after-images.

**Fix.** Such a commit waits for the server's budget of uncommitted entries, like any large write. A partition whose intents have 128 MiB
of work left rejects further large ones with `overloaded`.

**Test.** `commits_of_intents_on_large_rows_wait_for_replication`.

**Regression.** A model tester of the commit protocol killed a home's quorum while 1,000 of its transactions checked a row of 500 KB in
another partition. That partition then refused unrelated large writes on an idle cluster, because the intents in doubt filled the 128 MiB.
The sum now leaves out read-only and stalled intents. The cost is that a partition can hold more than 128 MiB of work when a home returns;
those commits still wait for the budget. Test: `in_doubt_intents_on_a_large_row_refuse_no_unrelated_write`.
