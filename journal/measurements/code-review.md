# Code review

Date: 2027-01-06. Area: testing and measuring. Status: current.

What checks by models that wrote none of the code found.

A model that wrote none of the code read replication, migration, the worker, the transaction layer, the
write-ahead log, the server's threads and sockets, the client's retry and key logic, backup and restore, and the
store's `unsafe` code, against R1 to R15. It read the planner, the HTTP layer and the benchmarks only in part.
It found no way to lose an acknowledged commit in a correctly configured cluster. That is a reading, not a proof.

## Bugs

Each of the first three failed in its test before the fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A condition on a version failed although the row had not changed | A `get` or `scan` after a write at a participant returned the index of the intent. The row got the index of the later commit entry | Such a row stores the version that was reported | `versions` in the simulator |
| A transaction timed out after a failover, with every partition healthy | A resend keeps its priority and each primary numbers its attempts from 1, so the old and the new `Prepare` had one rank. The new waiter replaced the old one, and the abort of the old attempt removed it | The rank includes the epoch | `queued_prepares_from_before_and_after_a_failover_are_distinct_waiters` |
| A server exited after a pause longer than `--disk-timeout-ms` | The monotonic clock runs while a process is stopped, so the sync in progress looked stalled. It depends on which thread wakes first: 2 of 8 runs failed | Only the time that the supervisor has observed counts | `pause_during_a_sync_is_not_a_stalled_disk` |
| Servers with different `--durability` formed a cluster | Nothing compared them, so a copy in memory counted as a copy on disk | The handshake and `init` refuse the mismatch | `server_with_another_durability_is_refused_and_keeps_its_data` |
| A full disk stopped deletes too | Only a complete checkpoint cycle frees space, and it needs space | See below | `disk_limit_refuses_growth_but_serves_reads_and_deletes` |

For the version, two other designs were rejected. A version for a whole entry would move the version of a shared
escrow row backward. A version in each mutation would change the log format for a rare case.

After these fixes, the 170,000 new simulator seeds from 200,000 on passed. Their longest failover took 888 ms.

## The disk limit

The first design only refused growth, once the free space plus the log was below the usual peak of the log: five
times the data. Its process test passed. Then three servers ran on three 512 MiB file systems, were filled with
200 KB rows until they refused, and had those rows overwritten by eight clients.

| Design | Data at the refusal | Peak use | Result |
|---|---|---|---|
| Refuse growth | 104 MB | 512 MiB | the disks filled, and the servers exited |
| Also start cycles early, and write twice the logged bytes, while growth is refused | 100 MB | 351 MiB | no error; but a log that was below the limit for its data still outgrew a `--disk-limit` of 320 MB |
| Do that whenever another cycle would barely fit, and without pacing | 93 MB | 287 MiB | no error |

Each row is one run. The wrong assumption was that a worker logs no more during a checkpoint than the checkpoint's
size. A turn writes at most 128 KiB of checkpoint, however much it logs, and an idle worker writes at 16 MiB/s while
a busy one fills the log. Raising the pace always would lengthen turns, so it rises only when space is low.

Servers that share a file system each count all of its free space, and need a `--disk-limit` each. With memory
durability there is no disk limit, so a final checkpoint can fail for lack of space; the exit status then says so.

## Flaky tests

| Failure | Cause | Fix |
|---|---|---|
| `Address already in use` at the start of a cluster | Nothing reserved a port between its choice and the server's `bind`, or while the server was down. A concurrent `fork` can also keep the listening probe open | A UDP socket with the same number locks each port, and the probe does not listen |
| A write committed although both backups were paused | `kill` returns before `SIGSTOP` has stopped the threads | `pause` waits with `waitid` |
| A status was `aborted` instead of `expired` after a forced recovery | The test took its id after the recovery, in a client generation that has lost nothing | It takes the id before the failure |

## The time of `.ci/run`

From a fresh clone on two cores of a shared machine, with Chromium installed, one run each:

| Dev profile | CPU time of the test build | Whole run |
|---|---|---|
| `opt-level = 2`, `panic = "abort"` | | 19 min 43 s |
| Without `panic = "abort"`, which made Cargo build many crates twice | 24 min | 18 min 11 s |
| `opt-level = 1`, no debug information | 16 min | |
| Only the hot crates optimized | 11 min | 9 min 34 s |

The runs are of different commits, and the machine's load varied. The binary now aborts on a panic
through a hook, in every profile.

## Known and left

These follow from the code, and were not reproduced.

- After `recover --accept-data-loss`, log indexes are used again, so a version read from a lost commit can match
  a later write.

## Second review

A model that wrote none of them read the changes that added the io_uring syncs, batched apply, the inbox, relays and
proxies, resumable restore, limits at backups and the fixed-width rounds. It again found no way to lose an acknowledged
commit. `RWF_DSYNC` makes only its own write durable, which suffices because every earlier write was synced; an
`EAGAIN` or a short write is repeated by the disk thread, and any other error starts a new segment.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An interrupted restore into an emptied cluster could not be continued, and was reported as already restored | The partitions that it had not reached kept the fingerprint of an earlier restore of the same file | The stream id also numbers the restores | `interrupted_restore_is_completed_by_the_same_backup_only` |
| Without TLS, a proxy connected a client to whatever listened at a peer's address | It copied bytes before the target had answered | It first checks the target's `HelloReply` | `proxy_refuses_when_another_service_has_the_address_of_the_peer` |
| Leveling could index an empty list of workers | A server without a report has the worker count of a client's plan, which may be 0 | A checked lookup | None; found by reading |

The first two tests failed before their fixes. The simulator does not run the ring. Its unit tests make the kernel refuse
submissions, by a disabled ring, and replace the results of real writes by errors and short counts.

### Changed tests

| Change | Verdict |
|---|---|
| `slow_server_is_suspected_later_until_it_is_fast_again` gets a pong | As strict. The harness dropped a ping that a real server answers, and the upper bound has since tightened with the code |
| `paused_balancer_and_pinned_partitions_stay` offers more load | Stricter: it now asserts the saturation |
| Random runs wait for memory notices to expire | As strict. The wait precedes the timed fault, whose limit is unchanged |
| Random runs pause the workload if a shrunken log delays recovery | Was weaker: any cause was excused, and the wait grew from 30 s to 45 s. It now needs three overruns of the log, and has 30 s in all. Recovery under load is still not required of such a run |
| Random runs fail several links; the audit requires readiness; the log's power-cut test interleaves ring and maintenance | Stricter |
| Pipelined large reads get four attempts and a failure timeout of 10 s | Was weaker: it excused a closed connection and a lost primary. It must now pass at once, and no primary may be lost |
| A write without a quorum is refused eventually, not at the second attempt | Weaker on time only. The simulator's `failover` asserts the refusal of the next write |
| `migrate`, `recover` and `/readyz` are repeated on the answer that an election gives | Weaker on time only. Any other answer fails, and the simulator runs moves and drains without retries |
| The pipelined client resends `overloaded`; filling a server allows 14 timeouts | As strict on the results: the exact count and the refusal are still asserted |
| `bench` tests repeat a run without a commit in its window, and one runs for 2 s | Weaker on time only. Every run must pass its audit |
| `bench` and `demo` repeat a move that the planner gave up | Was weaker, because it hid that. `bench migration` now reports `abandoned_move_count` |
| The read while both backups are paused has the timeout of 1 s alone | As strict. Only the reads before and after it have more time |
| Four tests run at once, and commands may take 90 s | These detect hangs, and never asserted speed |

## Following the manual

Four hosts in network namespaces followed the deployment, upgrade, resize, rotation, backup and recovery steps with TLS, under
a writer, on two cores. The unit passed `systemd-analyze verify`, and its command line ran as its user; systemd itself did not run.

| Found | Fix |
|---|---|
| `drain --remove` right after the stop was refused as "still running". The test had hidden that with a retry loop | The command waits until the planner has noticed |
| No step created the user or installed the binary | Added |
| A server that was added later had no valid certificate for HTTP, and the authority's key is gone | The manual uses a wildcard |
| A rolling restart while a fourth server was down stopped half of the partitions, although `/readyz` had answered 200 | The manual requires a healthy cluster first |
| `SIGTERM` left the partial file of a backup | It is handled like `SIGINT` |

Miri was not available. The store's tests pass under AddressSanitizer (`RUSTFLAGS=-Zsanitizer=address` on nightly) as they
are, with freed blocks poisoned, and with every block taken from the global allocator, which checks its bounds. The last two
were temporary edits of `heap.rs`. None of them checks aliasing or uninitialized reads.
