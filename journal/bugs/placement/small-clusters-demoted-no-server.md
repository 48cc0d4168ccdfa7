# Small clusters demoted no server

**Found by** a model's check of the promises. In a cluster of three or four, a server that stalled or had late pongs kept its primaries. Among five to nine servers, one
demotion prevented any other for up to 1,000 s, also after its server had recovered or failed.

**Cause.** The limit was a fifth of the servers, rounded down, and a median needed four delays.

**Fix.** The limit is at least one, and three delays suffice. At the limit, a demotion ends in favor of another once its server has not been slow for a sixth of its duration.
The new test found a third cause: a worker's delay is the minimum over its peers, so the outdated samples of a failed peer hid it. They no longer count while two peers respond.

**Tests**, which all failed before: `server_that_rarely_runs_is_demoted_in_a_cluster_of_three_or_four`, `server_with_late_pongs_is_demoted_in_a_cluster_of_three_or_four` and
`demotion_of_a_recovered_or_failed_server_prevents_no_other`. `large_results_wait_for_the_stalled_worker_of_their_connection` stalls one of three servers, and now pins its partition.

**Cost.** After a demotion among three servers, the other two have half as many primaries again.

**A failed attempt.** Moving the copies too, as larger clusters do. When the network of four servers was overloaded, the busiest one looked slow, and without its copies
the goodput fell to 71% of the capacity (`goodput_holds_when_the_network_is_overloaded`). Below five servers it now keeps them.

**Another.** Reporting rare stalls too. On a machine with a load average of 85 on 32 cores, that demoted one of three equal server processes in 2 of 2 sales of 25 s. Below five servers, only stalls that fill most of the time now count.
Then none of three sales had a demotion, and a server that was stopped for 40 ms in every 43 was demoted each time. Test: `rare_stalls_demote_no_server_of_three`.

## An overloaded network demoted a server

**Found by** two scenarios that failed after unrelated changes: `goodput_holds_when_the_network_is_overloaded` and `goodput_holds_when_one_server_drains_a_sudden_load_slowly`.

**Cause.** An overload fills one server's link first, so its pongs are the latest. A server was demoted in 20 of 31 runs, and the goodput of three primaries was about 1,650 a second instead of 1,950.

**Fix.** Below five servers, late pongs do not count while every server reports a network delay. That held at each of those demotions, and at none of a server that was slow by itself. The same runs now commit 1,784 to 2,032 a second.

**Cost.** A small cluster whose packets always queue demotes only for heavy stalls.

**A failed attempt.** Ending a demotion once the delay had moved to another server came too late, and left runs at 1,612 a second.

## Jitter prevents a demotion (open)

**Found by** a model tester of placement. On links of 2 ms with 1 ms of jitter, one of three servers gained a one-way delay of 15 ms and kept its primaries.

**Cause.** That jitter gives every server a network delay of 3 to 4 ms, which the rule above takes for an overload. The simulated overload gives about the same.

**Test.** `small_network_delay_at_every_server_prevents_no_demotion`, an expected failure.

| Failed attempt: an overload also needs | Result |
|---|---|
| A network delay of 5 ms at every server | The overload mostly stays below that, and a goodput scenario failed at one more of 12 seed offsets |
| A ping delay plus network delay of 5 ms at two servers | Jitter comes too close: real processes kept the slow server in 1 of 6 runs |
| A ping delay of 5 ms at two servers | Real processes demoted it in 6 of 6 runs. But the simulated overload demoted a healthy server at 2 of 7 seed offsets, against none before |
