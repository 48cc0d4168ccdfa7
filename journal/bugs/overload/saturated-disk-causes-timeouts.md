# A saturated disk caused timeouts

**Found by** a sweep of the scenarios: under many seeds, 1,000 to 4,400 requests of
`goodput_holds_when_overloaded_disks_could_delay_rounds_beyond_the_timeout` timed out instead of being refused.

**Cause.** The in-flight limit started only after a round had exceeded its target. At the start of an overload each round is several times as
long as the previous one, so by then the worker had admitted more than its disks complete within the timeout.

**Fix.** The limit starts at a third of the target, at the count that would reach the target. This restores f86b899, which was reverted because two
overloaded networks lost goodput with it. Those runs [varied for another reason](network-overload-collapse.md).

**Test.** `sudden_overload_of_the_disks_causes_refusals_instead_of_timeouts`.

**Cost.** With rounds of 20 to 60 ms, a sudden rise of the load queues until the limit has grown.
