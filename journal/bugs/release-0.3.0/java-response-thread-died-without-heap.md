# One `OutOfMemoryError` stopped all responses of a Java client

**Found by** a model tester of the clients. After a scan on a full heap, ten later writes committed, and their futures never ended.

**Cause.** The response thread had no handler, and the batch that it could not copy to the heap was lost.

**Fix.** A batch stays in native memory until each of its responses is dispatched. A short response waits for memory. A long one that does not fit fails its own call:
a read as retryable, and a commit as `outcome_unknown` with its id. For that, results and rows are now the last member of a response.

**Cost.** Two more native calls for each batch. While not even 32 KiB can be allocated, the client's responses wait.

**Test.** `test_commit_whose_results_exceed_the_heap_reports_its_id`.
