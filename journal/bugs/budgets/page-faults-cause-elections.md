# Requests near the limits cause elections

**Found by** `requests_at_every_limit_stop_no_server_and_no_sale`. With an optimized server and the default failure timeout, 4 of 9 runs of 20 s had elections, on a virtual machine
with 32 cores and a load average of about 60. Before [the change of the failure detector](../elections/failover-during-an-overload.md), 4 of 7 had. **[Heartbeats](../../decisions/liveness.md) have since raised the tolerated turn to 600 ms.** The test keeps its longer timeout for unoptimized servers, which failed 3 of 5 runs without it.

**Cause.** Mostly not the wait for a CPU. In six instrumented runs, 29 turns used 150 to 546 ms of CPU time, and only 4 waited that long. In a profile of the busiest 200 ms periods, two thirds or more of the samples
were the kernel clearing new pages. The first touch of 32 MiB took 2 to 127 ms on that machine, probably because the hypervisor supplies the memory only then. A worker answers no ping meanwhile.

**Tried.** Without huge pages in the allocator (`MIMALLOC_ALLOW_THP=0`), 2 of 14 runs had elections, and turns still used up to 278 ms. That is no fix, and its cost in speed was not measured.

**Test.** The expected failure `large_requests_cause_no_election_when_page_faults_are_slow`.

[Bounding a turn's requests by their CPU time](../elections/failover-during-an-overload.md#turns-exceeded-the-failure-timeout) does not help, because one request suffices. In the test, the long turn is the reading of one entry from a peer.
A real worker reads 1 MiB of a peer in a turn, and that bound in the simulator would only hide the bug. A fix must split one execution over turns, or answer pings from another thread. Neither was tried.
