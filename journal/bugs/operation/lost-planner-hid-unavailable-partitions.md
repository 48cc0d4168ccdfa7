# Without the planner, no metric showed an unavailable partition

Date: 2027-01-10. Area: operation. Rule: none. Status: current.

When the three servers of the system partition failed, their 43 of 256 partitions were in no metric and no critical alert fired; the other servers now count them.

**Cause.** Only a partition's running copies and the planner counted it. Copysets overlap in one server, so no other partition lost its quorum.

**Fix.** A server whose reports are unanswered already probes the system partition's servers. While it suspects most of them, and is not isolated itself, it counts the partitions whose servers it all suspects.
With Prometheus beside nine real servers, `StampedePartitionsUnavailable` then fires. The sum over the servers was 264, because each of six counts all 44.

**Limit.** Without a planner, a second lost copyset is counted only by a server that watches or probes all three of its members. The alert fires anyway.

**Test.** `each_server_counts_the_partitions_that_are_lost_with_the_planner`.
