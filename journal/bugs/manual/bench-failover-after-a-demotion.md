# `bench failover` gave up after a demotion

**Found by** one failure of `failover_settles_the_commits_in_flight` on an overloaded host: "failover needs primaries on three servers".

**Cause.** The scenario waited 10 s for each of three servers to have a primary, but a server that stalls is demoted for 60 s. Pauses of 60 ms
of one server during the bulk load gave the same error. That the original failure had this cause is an inference.

**Fix.** After 3 s the scenario migrates one partition to a server that has none. A demotion leaves such a primary in place. With the same pauses the run then passed.
`demo` and the scenarios that migrate made a similar assumption, and failed at once if each server without a copy showed as `down`. They now wait for it, up to 60 s. That change has no test of its own.

**Test.** `failover_moves_a_primary_to_a_server_that_has_none`. The command failed before with its numbers of servers and partitions.

**Cost.** After such a move the burst has only one partition on that server, so fewer commits may be in flight.
