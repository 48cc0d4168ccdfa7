# A brief clock step made the continuous backup delete its history, or keep it for a year

**Found by** a model tester of clocks. With a clock that one server and the backup shared, 30 days ahead for 3 s, chains were deleted that were seconds old.
With only a server's clock a year ahead for 2 s, no chain was deleted again, and bases came half as often.

**Cause.** The retention compared commit timestamps with the wall clock, and the interval of the bases was in commit time. One wrong clock moves all later commit timestamps, which then advance at half speed.

**Fix.** A chain's age is monotonic time since its completion. A start estimates it from the stored cuts and the wall clock, and takes the lower value.
A chain is deleted only when both that age and the commit timestamps allow it, and a base is due when either does.
If the cluster and this machine share a wrong time server, a restart has no correct clock. So a stored chain that lasts over twice the base interval adds nothing to the ages, and a step deletes early by at most that much.

**Test.** `no_single_clock_makes_a_chain_older_and_a_future_chain_ages` and `step_of_all_clocks_makes_no_chain_older` cover the ages, and the tester's three scripts their use.

**Cost.** A chain is kept longer by the duration of one base. While commit timestamps advance at half speed, it is kept for twice the retention.
