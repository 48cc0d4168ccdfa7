# Process tests that failed on another machine

Date: 2027-01-06. Area: testing and measuring. Status: current.

The causes of tests that failed on another machine.

## Problem

Two tests failed on a machine with many cores, after they had always passed on 2 and on 8. One got a 503 from
`/readyz` on a cluster that had been ready. In the other, `bench hot-rows --sell-out` did not exit within 30 s. The
log had lost its message, but the depth of the backtrace identified the timeout, and the duration of the suite, 30.09 s,
showed that it was the test's first command.

## Wrong guesses

| Guess | Result |
|---|---|
| Interactive checkouts starve on a slow disk | True from about 100 ms per sync: a reservation of 200 ms ends before its holder can commit, and 174 checkouts ran into their timeout. At 50 ms all commit. But the first command is one-shot. Not fixed |
| Escrow waits deadlock at the sell-out | Several thousand simulated sales with pauses and bursts, and about 9,000 real ones, all ended |
| The exit waits for the probe thread; a lost wake-up in the client | Neither, by reading the code |

## The cause

It took random `SIGSTOP`s of all processes during the start, and delays in `connect`. One start in about 1,000 to
4,000 then hung with a healthy cluster, and one server that never became ready. Its routing table named no primary for
six partitions, although it followed that primary.

A follower caches its view of a route when a configuration commits. If it suspects the primary at that instant, it
caches "no primary", and the planner's next update corrects that. But the first planner builds its table from its own
cache, which already held the winners of the first elections, and gave it the version of the cluster's plan. Every
server had that version, so those routes were never sent. The first table now has a later version. The logs of
the original failure are gone, so that it had this cause is an inference: no other hang was found.

The simulator injects no fault during `init`, and its audit never asked for readiness. It does now, and `/readyz` gives
its reason, which would have named the partition at once.

## The tests

With one test per core, 3 of 3 runs of the suite passed on a lightly loaded machine, and 4 of 10 under heavy load. Each failure
assumed that the machine does not stall: that a primary stays, that nothing is shed, or that a one-second window holds
a commit. The first two assumptions are gone. For the last, at most four tests now run servers at once, and the four that
move hundreds of megabytes run alone. That takes the suite from about 15 s to about 50 s on 20 cores.

To find the next ones, a preloaded library put each thread to sleep for up to 0.9 s in one of 600 to 1,200 socket calls,
once beside a saturated disk. Eight more tests failed in six runs. Most took the planner's answer during an election
for a final one, and now repeat their command on that answer only. A `bench` test repeats a run whose window holds no
commit, and requires the audit of every run. `bench` and `demo` repeat a move that the planner has given up.

`paused_balancer_and_pinned_partitions_stay` failed under 2 of 300 seeds. It offered 990 reads a second to a worker
that serves about 995, so the worker was not saturated while the balancer was paused, and the test proved nothing there.

`backup_and_restore_keep_whole_transactions_…` failed under 1 of 80 seed offsets, on its own precondition that a commit precedes
the backup. It waited 20 ms for one, and with 2 ms of jitter per hop the first took 21.6 ms. It now waits for that commit.
