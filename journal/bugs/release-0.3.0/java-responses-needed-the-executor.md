# Java lost responses to a full executor, and deadlocked on a busy one

**Found by** a model tester of the clients. With a bounded queue, about half of 2,000 commits failed with `RejectedExecutionException`. Functions that joined a read deadlocked a fixed pool.
With the default options, a cache loader that joined a read deadlocked every client of the JVM. Some functions also ran on the caller's thread.

**Cause.** Each response was completed on the executor that ran the functions. A fork-join pool adds a thread for a `join`, but not for a monitor.

**Fix.** Futures complete on `ElasticExecutor`, which wakes one more worker for as long as tasks are queued. The application's executor only starts functions.
If it rejects one, or has not started it by the attempt's timeout, the attempt is aborted with a transient error, so the shared `Call` decides what is reported.

| Option | Result |
|---|---|
| Complete on the response thread | A callback that blocks stops every response. Not built |
| Use the executor, and fall back after a delay | Each `join` on a full pool would take that delay, and callbacks would change threads only under load. Not built |
| A cached thread pool alone | A thread for each response of a burst. Not built |

**Cost.** Callbacks no longer run on the executor of `withExecutor`, unless the application passes it to `thenApplyAsync`. Each blocked callback occupies a thread, without a limit. The throughput was not measured again.

**Tests.** `test_every_call_ends_with_its_outcome_on_a_small_executor`, `test_functions_may_hold_a_lock_across_a_read`.
