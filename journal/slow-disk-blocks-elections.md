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

A model tester of the log measured failovers of 1.1 to 2.5 s in 14 of 16 kills, and at most 0.9 s with syncs of 100 ms. The pauses grow in steps of about two syncs, which
suggests repeated elections. It is open, and no fix was tried (`slow_disk_delays_failover.py`).
