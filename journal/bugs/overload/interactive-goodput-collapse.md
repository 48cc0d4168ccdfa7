# The goodput of interactive checkouts collapsed under a backlog

A model tester of the core ran interactive checkouts of 2 among 50 rows on 16 partitions, and paused all servers for 3 s. Of 1,500
checkouts a second, 450 to 880 committed from then on.

## Causes

Grants did expire while their `Reserve`s queued, but as a symptom. Requests without a grant filled the queues of the rows.
A granted transaction waited behind the older ones, and kept its other row idle meanwhile.

| Source | Fix, in the client |
|---|---|
| One checkout in 16 had both rows in one partition, and skipped the scheduler. Any backlog then lowered the goodput, without a fault | Rows of several partition keys are scheduled. Those of one partition still skip an unreachable scheduler |
| A `Schedule` that timed out was followed by `Reserve`s. So a stall of 100 ms moved the scheduler's whole queue to the rows | A waiter that has received `conflict` repeats the request for half of its remaining time. With under 50 ms left, it fails with `conflict` |
| It did so even if the partitions of its rows were unreachable too | It waits for them, and schedules again |
| After an outage, the backlog resumed before the scheduler answered | A transaction that has waited for its partitions waits as long again for the scheduler, up to half of its remaining time |

`LeaseExtension` also took a pause for a slow replication round, so for the next 10 s each deadlock or unused grant lasted 2 s.
A worker now omits its own pauses of 200 ms or more from the latency. No lease became longer.

## Results

Commits in one second, in the simulator's `hot_rows::recovery`. The rows carry about 950, and the tests require 800.

| Test | Before | After |
|---|--:|---|
| `checkouts_within_one_partition_do_not_block_scheduled_ones` | 633 | passes with 7 of 7 seeds |
| `queued_transactions_wait_for_a_briefly_stalled_scheduler` | 190 | passes with 7 of 7 seeds |
| `interactive_goodput_returns_after_a_pause_of_all_servers` | 79 | passes with 24 of 24 seeds |

The tester's script gave no verdict, because the overloaded machine did not carry its rate before the pause. These are means of one run
each, side by side, pause included. The build lacked the rules for the last 50 ms, for a resumed backlog and for `LeaseExtension`.

| Offered | Checkouts/s before | After | Wait of a `Reserve` before | After |
|--:|--:|--:|--:|--:|
| 600 | 264 | 487 | 148 ms | 14 ms |
| 1,500 | 202 | 459 | 259 ms | 32 ms |

## Costs

A contended transaction with several keys in one partition takes one more round trip, and 200 ms if its scheduler falls silent.
One that is queued when its scheduler fails for good loses half of its remaining time instead of 200 ms.

## Failed attempts

A grant that lasts 4 s, and waiters that give up with 500 ms left, changed nothing after a pause.

The first three fixes left 5 of 12 seeds with a low goodput for seconds after a pause of 2 s. Adding only the fourth left 3, and adding
only that of `LeaseExtension` left 5, for a shorter time. With both, no checkout failed in any of the 12.

## What remains

Transactions on a single partition key still skip the scheduler. With 40% of them, the simulated goodput stayed level under overload.

## A tester's results

The script of the collapse passed in one run on real processes. At twice its rate, a pause of all servers still lowered the goodput for 9 s, in one run.

That was [the load of repeated requests](../release-0.3.0/schedule-requests-sustained-a-backlog.md), and the same page covers the longer delay behind a frozen client.
