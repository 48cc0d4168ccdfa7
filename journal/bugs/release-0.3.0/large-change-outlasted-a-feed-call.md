# A feed call waited 35 s for an unavailable partition

**Found by** a model tester of the clients. With a timeout of 1 s, a feed call took 35.6 s if the next change of an unavailable partition had 1 MB. The manual says 5 s.

**Cause.** A fetch gets 1 s more for each 32 KiB of its first change, and used that time to look for a primary too.

**Fix.** Only a request that was sent gets the additional time. Ending every fetch after 5 s without a partial response was rejected, because a proxy passes on only whole responses, and a large change would never arrive through it on a slow link.

**Test.** `fetch_of_a_large_change_does_not_wait_longer_for_an_unavailable_partition` fails without the fix.

**Cost.** None. A fetch that a server or a proxy has accepted and does not answer still waits for the longer time.
