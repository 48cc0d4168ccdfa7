# Refusals outlasted an overload

**Found by** random simulations: in 3 of 170,000, a probe was [refused up to a second](../../decisions/overload.md#shedding-outlasts-slow-links) after all faults had ended.

**Cause.** A worker refused on arrival for 750 ms after its last refusal, even if its queue had long been empty. A burst then met a queue of 64
requests, and its refusals started another 750 ms.

**Fix.** Refusals on arrival end once the queue has been empty for 20 ms. The lower in-flight limit and the queue delay of 200 ms still last 750 ms, so a
quiet connection keeps its latency if the overload continues.

**Test.** `burst_after_an_overload_is_not_refused` recreates the slow links of the one traced seed. It failed for five of five seeds without the fix. The
original seeds replay only on their own commits, and were not run again.

**Cost.** An overload that resumes may queue for 200 ms before it is refused on arrival.
