# The blocking Python client stood still between calls

**Found by** model testers of the clients and of the connectors. `scan_table` failed on a healthy cluster if the loop body took 20 s for one page, and
idle connections never closed.

**Cause.** The client's runtime ran only in a thread that waited for a request. Prefetches were frozen while their timeouts passed, and the scan's retry
period had passed with them.

**Fix.** A thread runs the runtime from 10 ms after a call, and yields it to the next caller, so a busy client still needs no context switch. A scan
also retries for at least 10 s after its first failure, which covers a process that was stopped.

**Tests.** `test_blocking_client_runs_its_timers_between_calls` failed before the fix. `first_failure_is_retried_after_a_pause_of_any_length` covers the scan.

**Cost.** One thread for each blocking client. Python 3.12 and later issue a `DeprecationWarning` when a process with threads forks.
