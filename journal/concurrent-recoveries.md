# An earlier recovery discarded the commits of a later one

**Found by** a model's reading of the manual, which only warned of it. The simulator reproduced it.

**How it showed.** `recover --accept-data-loss` ran twice, with no disk in common. When a server of the first run returned, the commits since the second
were lost in half of the cases.

**Cause.** Both runs started a lineage of the same generation, and its random bits decided. The returning copy deposed the primary and won the
restart election.

**Fix.** No replica votes for a log of a concurrent lineage. The later recovery has skipped to higher log indexes. If it has a primary, that one moves
to the next generation by an ordinary election, and the returning server copies it. Otherwise the partition waits for `recover`, whose plan prefers the
higher indexes. Indexes come from the commands' clocks, which only replace a random choice here: nothing else orders two recoveries that share no server.

A model tester also saw two lineages serve side by side although their servers were connected, because each had its own planner. A server whose planner
was recovered now sends that planner's route on every new connection.

**Tests.** `forced_elections::returning_servers`, with and without a power cut. Both lost the commit before, and a third case ended with two planners.

**What remains.** A lineage of a higher generation always wins, since it cannot be told from a recovery that was meant to replace this one. Servers that
were left out and still have a quorum serve until they hear of the recovery, since nothing distinguishes it from the failure of their third member.

**A false alarm.** One of 40,000 random runs reported two committed entries at one index. One was the old lineage's. The other was the survivor's last
entry, which the new lineage had committed, and which a follower held before the barrier. The invariant now skips a replica in that state.

**Still open.** A model tester of the fix showed that the later command may find two copies of a partition. It then trusts them and starts no lineage, so the
earlier recovery has the higher generation and wins: 10 of 16 partitions lost a later commit (`reproductions/recovery/earlier_recovery_discards_later_commits.py`).
