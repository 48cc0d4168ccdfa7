# A slow disk blocked every election that needed it

**Found by** a model tester of storage.

**How it showed.** With syncs of 600 ms on one server, none of 65 partitions elected a primary in the 60 s after a power cut. A failover
that needed that server's vote never ended either, and `recover` said that the partitions could elect a primary by themselves.

**Cause.** A vote leaves once it is durable. The candidate gave up after at most 600 ms and ignored later votes, and each new epoch made the slow
server sync another vote.

**Fix.** A candidate that has timed out still counts the votes of its epoch while it asks for pre-votes. A replica whose vote is unsynced
neither campaigns nor grants a pre-vote, so no election that needs it can void that vote. An election that does not need it goes on. The
repetition of a forced election continues it in its epoch. No timeout changed: one that grows would delay the election after every other fault.

At first a forced election could also be won by overdue votes. A test showed that `--accept-data-loss` could then take effect long after
the command had ended.

**Tests.** `restarts::slow_disk` has a power cut, a failover and `--trust-disks`, with syncs of 0.7 and 3 s on each member. All three failed before.

**Cost.** One message within the server for each vote.

## Syncs of 150 ms on a survivor

A model tester of the log measured failovers of 1.1 to 2.5 s in 14 of 16 kills, and at most 0.9 s with syncs of 100 ms.
Another saw a partition without a primary for about 6 s after a power cut. The simulator showed both.

| Cause | Fix |
|---|---|
| The answer to a pre-vote, also the candidate's own, waited for unsynced entries. That took up to two syncs, in which the other survivor began a second election | It waits only for the epoch and the vote |
| A candidate that left the next election to a preferred one discarded its overdue election. After a power cut, both need the slow voter, so that repeated | It still counts the overdue votes |
| A pre-vote that arrived just after the slow vote had left was granted, and deposed the winner | The voter refuses for a round trip and a campaign interval. A candidate that it may have elected gets no unasked vote |

The longest pause of 12 partitions in 40 simulated seeds, as median and maximum, before the refusal of the last row was added:

| Fault | Sync | Before | After |
|---|---|---|---|
| Kill | 150 ms | 1.10, 1.37 s | 0.50, 0.60 s |
| Pause | 150 ms | 0.81, 1.40 s | 0.80, 0.80 s |
| Power cut of all | 300 ms | 1.88, 3.99 s | 1.27, 1.29 s |

**Tests**, which all failed before: `commits_resume_in_time_after_a_restart_beside_slow_syncs`, `commits_resume_in_time_after_a_pause_beside_slow_syncs` and
`candidates_that_wait_for_a_slow_voter_do_not_cancel_each_other`.

**Cost.** A candidate's second election in a row takes one more round trip.

**A first version** let no answer to a pre-vote wait. That also changed the first election after `init`, and so the random draws of every scenario. Two without a failover then failed,
each at one of six offsets: `busy_worker_allows_for_the_network_delay_in_its_limit`, as it does without the change, and
`baskets_on_a_slow_network_recover_from_a_slow_server_within_a_second`, with a p99 of 237 ms 1.6 s after the disturbance. That spike was not traced, and the final version does not remove its cause.

**What remains.** In `slow_disk_delays_failover.py`, 7 of 8 kills took over a second before, and 3 of 32 now, at most 1.2 s, with a debug build on a busy machine. In the two with logs, each partition had one
election, within 0.4 s, and writes then waited 0.6 to 0.9 s for replication. That wait was not traced. Two members can also still split the votes of a restart election, which costs two syncs.
