# While primaries moved, a capture had no certified cut

**Found by** a model tester of captures. During a drain, a continuous backup fell 4 to 5 s behind. It then warned, and ended at a commit time, which can contradict the real-time order.

**Cause.** The servers certified their cuts, but no cut was in the lists of all partitions. A primary listed only those after its election, so no page covered the time between its predecessor's last page and the handover.
A `Commit` that a new primary repeated also had an unknown decider, which removed the recent cuts of every partition of the receiving worker.

**Fix.** The record of a partition's readers names the process of each recent primary, with a timestamp from its election. A primary lists a cut if all primaries since before that cut are its members.
A capture needs the cut in every partition, and so in the home of every commit. Its pages therefore omit the check of deciders, which only a read of some partitions needs.

**No capture takes an uncertified cut any more**, except from servers of 0.2.0. Instead it reports an overdue cut after 8 polls or 1.5 s. The servers then use their longest period, in which an output waits up to 134 ms for a notice, and eight relays instead of two.
If that fails too, a continuous backup or a standby keeps copying and warns, and an export or a single backup fails after 60 s.

**Tests.** `backups::certified_cuts`. One of those keeps the predecessor out of the cuts, and guards against a successor that lists too much.

**Cost.** While a capture asks for the longest period, strict reads of busy rows wait for cuts that are 268 ms apart, or take locks.
A cluster whose notices are later still, or that has no working relay, gets no new restorable time. Each primary adds about 18 bytes to the record, for 16 primaries at most.

**Limits.** A change of primary still spoils the cut that is open, and a strict read still needs a cut after the election of each of its primaries. Captures among more than a few servers were not measured.

## A regression before the finalization

A model tester failed one link in an upgraded cluster at version 1, and a promoted standby then lacked all 237 later orders. Relays and the record of primaries need version 2, but the fallback was gone at either version.
Below version 2 a partition now lists no cuts, so a capture behaves as in 0.2.0, and the fix of the order waits for `upgrade finalize`. Test: `capture_advances_beside_a_failed_link_before_an_upgrade_is_finalized`.

## A regression beside one slow link

The same tester delayed one direction of one link by 200 ms. Its ends chose different members, because it was slower than any wait, but not failed, and so had no relays. A promoted standby lacked the orders of 25 s.
At the longest period, a server with up to 128 peers now relays every notice through two of them. The sender may never have measured that link, so it cannot choose. That makes five times as many notices, at the lowest rate of cuts.
Test: `capture_gets_certified_cuts_beside_a_link_that_is_slower_than_any_wait`.

## A regression after the delay rose

A model tester of recovery raised the delay of all links to 45 ms. The age of a continuous backup then cycled up to 7 s, and that of a simulated standby up to 4 s.
The period follows the minimum round trip, which predates the rise. The capture asked for the longest period only until its next cut, and then waited for 8 polls again.

The request now lasts until the usual period works. For 268 ms of every 4.3 s, chosen by timestamp, all servers ignore it, and a common cut inside such a probe interval shows that the usual period suffices.
Two consecutive ones end the first request. That number doubles with each request, up to 16, because a slow link counts as failed at times, and its relays then pass a probe.
A server also sends the request to its peers, in a notice of cluster version 2. Without it, servers with no primary excluded the others as late after a probe, and never learned their period.
On real processes, probes at 45 ms still passed at times, probably because the estimate of queueing lengthened the usual period. So a server makes no probe while it measures a constant rise of a round trip.
The usual round trip was not tried as the period's base: servers do not measure every link, and it would change the cuts of clusters without a capture.

Tests: `backup_stays_current_beside_a_risen_delay` and `standby_stays_current_beside_a_risen_delay`. In them the age still reaches about 4 s once, while the capture detects the fault, and over 2 s once more beside the one slow link.
The longest period outlasts the fault by 5 to 70 s, and a stopped capture by 2 s. A restarted capture detects the fault anew.
`backup_stays_current_from_the_start_of_a_risen_delay` and `standby_stays_current_from_the_start_of_a_risen_delay` are the expected failures of that first peak, with 3.9 and 3.8 s. With 100 ms on all links it is 5 to 7 s, and with 150 ms about 10 s.
Those two figures include the time for which the test's own commits delay its polls. No fix was tried: a capture that asked sooner would slow down strict reads after each brief disturbance.

## The relays shared a zone

A model tester delayed the packets from one zone to another, and both relays of a target were behind the same delay. A promoted standby lacked the orders of 25 s, and now lacks 0.7 s.
A reachable target has up to eight relays, evenly spaced among the ids, and fewer above 32 peers, so that a server relays to at most 256. Test: `capture_gets_certified_cuts_beside_slow_links_between_two_of_three_zones`,
in which 7 of 19 periods gave a cut without the fix.

## Every route is slow

With 140 to 300 ms on all links from three of six servers to the other three, no cut was certified in 25 s. `capture_gets_certified_cuts_while_every_route_between_two_zones_is_slow` is the expected failure.
Cuts did return when all links, or all of one server, had such a delay, although that took up to 25 s. No fix was tried: every output waits for the notices of a cut, so a longer period would hold commits for over 134 ms.
