# Two fast clocks among five were a majority

**Found by** a model tester of the upgrade, in the unreleased rule R70 ([agreed time](agreed-time.md)). Two of five clocks were 120 ms ahead, and one correct server restarted.
Commit times then led by 119 ms for good, and `export --as-of` omitted 20 to 53 acknowledged orders. It also happened in 3 of 18 creations of such a cluster.

**Cause.** A worker sampled only the servers with which it shares partitions. While one of those was down, the fast clocks were most of its samples. Afterward it saw a tie, which keeps the old time.
A new process accepted its clock as soon as one peer had the same.

## Fix

- A worker whose clock any sample excludes pings all servers, in each keepalive interval.
- A step needs most servers of the cluster. A silent one counts against it.
- A new process takes a peer's agreed time even if that peer's host has the same clock as its own. If no peer has one, it waits for most servers, for up to 2 s.

**Failed attempts.** The first version ignored, after its timeout, the servers whose only pong was slow, and the seeded test found a majority of fast clocks among the rest. Such servers now count as unknown.
The second ignored silent servers after 2 s of a step, and after 200 ms of a start. A model tester of clocks cut two fast servers off for 6 s, or restarted them 50 ms from the others, and commit times led by the whole error.
The third also made two of four servers wait for 2 s, which failed `forced_recovery_adds_only_the_outage`. Half of the servers are no minority, and wait only for a failure timeout.
In the fourth, two survivors of a disaster chose the slower of their clocks, and the dead servers then outvoted its correction, which another tester showed. Until most servers have answered, those that started together
now ignore the silent ones after 2 s (`survivors_that_have_chosen_a_slow_clock_follow_its_correction`).

**Tests.** The three scenarios `two_fast_clocks_among_five_are_no_majority_*` and `minority_of_wrong_clocks_is_never_followed` fail without the fix.

**Cost.** While a clock is wrong, each worker that has seen it sends two pings a second to every server. On 30 idle servers, a tester counted 15,300 TCP segments a second instead of 4,400.
Two clocks that are each 8 ms off in opposite directions cause that too. When all of four or more servers start together, they serve one round trip later, or up to 2.5 s
if clocks disagree or most servers are still down. While half of the servers are down, the others follow no step of their clocks, and `status` reports that.

## Open: a minority that runs alone

If all servers have stopped, and only two with equally fast clocks run for over 2 s, the cluster follows them (`two_fast_clocks_that_run_alone_after_a_restart_of_all_are_not_followed`, an expected failure).
No rule avoids that and lets the survivors of a disaster serve. Two such servers see the same messages, disks and clocks if their clocks are right, the outage was longer, and the other three are destroyed.
