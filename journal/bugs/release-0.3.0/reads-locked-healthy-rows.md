# Reads locked healthy rows

**Found by** a model tester of commits. A `snapshot` read of a healthy row and of an unavailable partition made the writes of that row wait for 1.1 s. The known issues had two related rows:
among up to eight servers a late commit made reads take locks, and so did a `version` condition.

**Cause.** After its timeout, 50 ms in a small cluster, a read of any level ran again with locks. It prepared all partitions at once, and kept those locks for the isolation delay.

**Fix.**

| Case | Now |
|---|---|
| A read is late | It waits without locks in a cluster of any size, and resends its request. The participant ignores a copy of a share that still waits; before, 700 ms left seven shares |
| A partition is silent for a second | It counts as unresponsive. A strict read prepares it first, and any other read fails with `unavailable`, which the client retries |
| A participant is congested, closed or full | It returns the error that a `Prepare` would get. Reads behind a stalled intent may fill only the stalled part of its queue |
| A `snapshot` or `stale` read of one partition meets a write lock | It waits at a timestamp. In the lock queue it had held back the writers of its other rows |
| A `snapshot` read has a `version` condition | It is tested at the snapshot. That includes every change that was applied before the probe, so an equal version is the row that the client saw |

No message has changed. A participant of 0.2.0 still sends a late read to the locks.

**Tests.** `reads::write_delays`, and `reads_among_three_servers_that_wait_for_a_late_commit_take_no_locks`.

**Cost.** A `snapshot` read fails while every commit of its rows takes over a second, where locks let it through.

**What failed.** In a small cluster, the late reads that take locks are what starts the refusals of a lock-bound overload. With the short timeout only on a saturated worker,
`overload_of_contended_transactions_is_refused_within_three_seconds` failed. Keeping it also while the worker defers transactions passed that test, but the reads then alternated between both ways:
one second of the long overload had 3,385 commits, and the median of the triple load reached 579 ms. A strict read therefore keeps it while any participant has queued a `Prepare` in the last second.
That alone left one second at 2,336 commits. The shares of reads that had taken locks were still evaluated, so under that pressure a share at a cut keeps the short timeout too.

**Open.** A large `snapshot` read takes locks (`large_snapshot_read_delays_no_write`), because only `Prepare`s announce their results and wait for the budgets of memory and work. So does one that scans an overdue row,
or whose passes keep failing. No fix was tried for those. In a small cluster, late strict reads still take locks beside such contention
(`late_strict_read_among_three_servers_delays_no_addition_beside_lock_contention`).

**A lead that was no bug.** While syncs take over 250 ms, each new ceiling supersedes the last before that is durable. A read then waits for a sync, as it would anyway, and the next fast sync ends that
(`snapshot_reads_continue_beside_syncs_that_outlast_the_ceiling`).
