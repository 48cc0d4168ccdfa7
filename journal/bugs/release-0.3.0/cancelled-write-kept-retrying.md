# A cancelled write kept retrying, and overwrote a later write

**Found by** a model tester of the clients. With one frozen server, a write that a Node signal or a Go context had ended with `outcome_unknown`
overwrote the same client's next acknowledged write in 65 to 73 of 86 rows. Without a key, its error also had no transaction id.

**Cause.** The binding answered a cancellation by dropping the future, and told the machine nothing. The request stayed in the executor, which
resent it and retried it under new ids. Only a request that the executor itself ends joins the abandoned writes, and only the executor has the id.
A cancelled Python task, a cancelled Java future and a dropped Rust future had the same fault.

**Fix.** Each call has a `Cancellation`, whose id is in the session of its requests. The machine fails those as at their deadline, and does so before it
admits the next write. The `Call` then reports what the machine has answered. The packages only forward the event, and dropping a future cancels its call.
Python and Java cancel before the application's next statement runs: a task is dropped by another thread, and a future runs its newest dependent action first.

| Option | Result |
|---|---|
| Cancel by the token of the request | Tokens are reused, and an interactive call has a new one for each step. Not built |
| In Python, cancel where the task gets its `CancelledError` | That is one iteration of the loop late, and a model tester saw 10% of the directly following writes overwritten. The awaited future now forwards `cancel` |
| Keep a set of all cancelled calls in the machine | Nothing tells the machine when a call is over. It keeps them for one turn, and each later request of the call repeats the cancellation |

**Cost.** One allocation for each call, and one pass over the request table for each batch of cancellations. The next write of the same rows waits for a status query, as after a timeout.

**Nested tasks.** Python 3.11's `wait_for`, and a `TaskGroup` in every version, run the call in a task of their own, and cancel it only in the next iteration of the loop. A model tester's following write was sent
by then. So a write that conflicts with a running one of its loop first yields for eight iterations. Additions do not conflict with each other, so checkouts do not yield.

| Option | Why not |
|---|---|
| Send it only after the running write has ended | One unavailable partition would block the writes of healthy rows, and a hot row would take one write for each round trip |
| Yield while `all_tasks()` shows new cancellations | It visits every task for each such write, and never ends under steady cancellations |

In a busy loop the later write could end within those iterations, and the cancelled task then saw no conflict: a model tester lost 27 of 120 writes through five `TaskGroup`s. So a write counts as running for ten iterations
after its start, even if it has ended. That costs one callback in each such iteration (`test_write_that_starts_after_its_nested_cancellation_overwrites_no_ended_write`).

**Go and Node.** A model tester of the clients saw 1 to 4% of the writes that follow a cancellation overwritten. A goroutine forwards the end of its context only when it wakes, and Node runs the application's earlier
abort listeners first. Neither offers an earlier hook. So the library says whether a new write conflicts with a cancellable running one, and the package [forwards the earlier cancellations](cancellable-writes-took-quadratic-time.md) before it starts that.
A Go write also tests its own context once it is listed, because that may have ended just before. This costs a write with a context or a signal one more message to the library.

Node 20 aborts a signal of `AbortSignal.any` only after the listeners of its source, so a model tester still saw 3% overwritten. A write with conflicts therefore starts from a microtask, after all listeners.

**Rust.** `JoinHandle::abort` only asks the runtime to drop the future, and the task may even start its write afterwards. Without awaiting the handle, the conformance test fails in both modes. The client cannot observe the request, so the manual says to await the handle.

**Limit.** A task that is cancelled through more levels, or after other awaits of its parent, is still running when the next write starts. Python's, Java's and Rust's own cancellations discard the result, so only a key of the caller can settle such a call.

**Tests.** `cancelled_write_has_its_id_and_cannot_overwrite_a_later_write` and `random_cancellations_hide_no_commit_and_overwrite_no_write_through_faults` in the simulator,
and `test_cancelled_write_cannot_follow_a_later_write` and `test_write_directly_after_a_cancellation_is_not_overwritten` in all five languages, `test_write_that_directly_follows_a_cancellation_is_not_overwritten` and
`test_write_is_not_overwritten_by_a_cancelled_task_that_waits_for_other_tasks`.
