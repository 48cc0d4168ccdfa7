# Stalled clients that used a server as a proxy held its memory

**Found by** a model tester of access control. 4,000 of them took a server with a limit of 256 MiB to 960 MiB, and all inserts failed.

**Cause.** The budget of the workers' connections does not cover forwarded ones, and nothing ended a blocked copy.

**Fix.** At most 512 forwarded writes may be blocked, and at most 128 for over a second. The connection of any further one is closed. An idle connection keeps buffers of 2 KiB in place of 64 KiB.

**Cost.** While those slots are taken, a forwarded client whose socket fills up is closed too, and resends.

**Test.** `blocked_connections_are_closed_only_beyond_the_budget`.
