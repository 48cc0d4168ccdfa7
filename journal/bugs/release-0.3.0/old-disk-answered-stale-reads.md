# A server on an old disk answered stale reads

**Found by** a model tester of disk faults.

**How it showed.** A server that started alone from an old data directory answered `stale` reads with the rows of that directory.

**Cause.** A follower that may be far behind answers a client that has tried elsewhere. That path skipped the test of whether the configuration names this process (R5).
The other path accepted an uncommitted configuration, as during a restart election.

**Fix.** A follower answers only if it has applied a committed configuration that names its process. It also stops once it knows that a recovery has left its copy out, or that the copy has diverged.

**Test.** `copy_from_an_old_disk_serves_no_stale_read_until_it_has_caught_up`.

**Cost.** A restarted server without a primary refuses `stale` reads even if its disk is current, since it cannot tell.
