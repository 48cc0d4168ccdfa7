# Beside one failed link, no cut was certified

**Found by** a model tester of captures. With the packets between two servers dropped, `export` and `backup` took 12.5 s, used an uncertified cut, and printed no warning.

**Cause.** Each end of the link sealed without the other, so the servers never chose the same members (R30). The warning went to a logger that these two commands did not install.

**Fix.** From cluster version 2 on, a server also sends its notices for an unreachable server through two others. A notice states a fact about its creator, so its path does not matter for safety.
A server that has missed three cuts is probed, because a worker may share no partition with it. Both commands print the warning.

**Tests.** `cuts_stay_certified_beside_a_failed_link`. A tester's export beside a cut link now takes 3 s.

**Cost.** While cuts run beside an unreachable server, each notice is sent twice more. Beside a failed link, an output that waits for a cut waits for two hops.

**Limits.** If both relays lack a link to the target, a capture waits until its cut is [overdue](moving-primaries-prevented-cuts.md).
