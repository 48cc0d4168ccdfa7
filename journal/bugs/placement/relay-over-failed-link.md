# A relay sent over a failed link without end

**Found by** the random runs: 1 of 40,000 seeds.

**How it showed.** After one server had lost its links to two peers, a write to two partitions timed out.

**Cause.** A participant could not reach its home's primary, and its stale route named a dead backup. So it sent through a server without a copy,
which was cut off from that primary too. Only the creator of a message has a timeout, and only a copy watches the members, so the relay never
suspected its next hop.

**Fix.** A relay without a copy probes the servers of the route, and so turns to a backup after the failure timeout.

**Test.** `relay_that_is_cut_off_from_the_primary_turns_to_a_backup`, which failed before.

**Cost.** Pings from a server while it relays, within the existing limit on probes.
