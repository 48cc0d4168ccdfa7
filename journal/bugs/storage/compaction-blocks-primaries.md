# A compaction blocks the primaries

**Found by** a model tester of the storage. The full disk of one server stalled, or its syncs took 50 ms, while it compacted its log. Writes to its primaries
paused for 1.5 to 2 s, although both other copies could commit.

**Cause.** It is a regression of [the fix for interrupted checkpoints](interrupted-checkpoints-fill-the-log.md), since which a log that reclaims space gives its primaries
no credit. A primary handed its role over only once its disk had lacked a committed entry for 1 s, and without credit it may have no such entry.

**Fix.** A log that has stalled for 500 ms without credit sets `LogPressure::is_blocked`. A primary with a waiting transaction then starts the ordinary handover, if both
followers are current. The log itself is unchanged.

**Rejected.** Credit for a compaction that makes no progress: on a slow disk, the entries would again take the space that the cycle needs. A handover of every primary:
if two servers are blocked, no election ends, so partitions without writes would stop serving reads.

**Tests.** `commits_continue_while_one_log_is_blocked`, `blocked_logs_of_a_quorum_serve_reads_and_commit_a_waiting_write_once`,
`crashes_during_the_handovers_of_blocked_logs_lose_no_commit` and `log_is_blocked_only_while_it_stalls_in_a_compaction`.
The tester's script measured pauses of at most 0.4 s with the stall, and 0.2 s with slow syncs.

**Cost.** While the logs of two members are blocked, a partition with a waiting write has no primary, so its reads wait too.
