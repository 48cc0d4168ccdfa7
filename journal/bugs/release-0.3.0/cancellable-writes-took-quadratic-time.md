# Writes of one row with a context or a signal took quadratic time

**Found by** a model tester of the clients. In Node, 12,451 of 15,000 concurrent updates of one row timed out, with 1 GB. In Go, a pause of 1 s reduced 6,000 updates a second to about 1,000 for good.

**Cause.** To [forward cancellations before a write](cancelled-write-kept-retrying.md), the library gave each write the ids of all running writes that conflicted with it.

**Fix.** The library only says whether there is a conflict. Node needs no list, because all abort listeners have run before the microtask that starts the write. Its listener comes from
`events.addAbortListener`, so an earlier one cannot stop it. Go must poll the contexts of its running writes. Above 1,024 of them, new writes share one scan, which first waits 200 ns for each running write.
So scans take a bounded fraction of the elapsed time.

**Cost.** Node 20.5 is required. In Go, a conflicting write scans all cancellable writes of its client, and waits about 2 ms beside 10,000 of them.
A scan also tests [their ancestors](parent-context-ended-before-its-child.md). With 1,000 goroutines on 50 rows and four nested contexts for each call, a model tester measured about 10,000 commits a second
instead of 22,300 with Go 1.19, and 18,400 instead of 29,300 with Go 1.26.3. No call failed. Sharing scans by the number of contexts instead of writes has not been tried.

**Tests.** `test_cancellable_writes_of_one_row_take_linear_memory`. `test_writes_of_one_row_with_nested_contexts_share_their_scans` is an expected failure: 1,000 writes poll a context about 600,000 times.
