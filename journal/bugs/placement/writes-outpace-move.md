# A move gave up when writes outpaced it

**Found by** a model tester's comparison of the manual with the requirement that a written partition must finish moving.
A sweep of open-loop write rates, links and sync times then separated two cases.

## Targets that can sustain the writes

These moves gave up after three copies, although the same load ran well once the idle partition had moved.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Every copy came from the same backup, whose link to the target could be the only slow one | The copies take each caught-up backup and then the primary in turn. So do those of a rejoining member | `move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_backups` |
| An image had at most 16 unsynced parts, or 1 MiB, and a follower has 4 MiB. With syncs of up to 50 ms, 30 MB/s was too much | The changes in a stream have a follower's allowance, apart from the 16 parts of the pass | `move_finishes_at_a_high_write_rate_when_syncs_are_slow` |

**Cost.** A third copy loads the primary. A stream can have 4 MiB more unsynced on its target, but only of writes that the target must take as a follower anyway.

## Targets that cannot

Such a move still rolls back, by design. A copy must receive every write, so above the target's rate a move can finish only by refusing
writes. That does not end at the cutover: the refusals last as long as the load, or else the target falls behind again, after a current copy was deleted for it.
The requirements ask for moves that do not pause checkout, and for three copies.

Four processes, a partition of 20 MB, open-loop writes of 13 MB/s, and links of 16 Mbit/s in both directions. One run each, on a busy machine:

| Slow links of the target | Result | Slowest write |
|---|---|---|
| To the backups, before the fix | Gave up after 18.5 s | 0.13 s |
| To the backups | Moved in 13.0 s | 0.15 s |
| To all members | Gave up after 18.6 s, with the reason. Healthy, and no write failed | 0.09 s |
| To all members, from the end of an idle move on | The target lost the primary role, and the partition was `degraded` 25 s later | 0.64 s |

The last row is the best that a throttle could reach.

**A failed attempt.** In 7f8e366, the writes of an operator's move waited for a third of the bytes that the target received. With one closed-loop writer the move finished.
A model tester used open-loop writes: 6 of 7 moves refused writes for 15 s and still failed, up to 802 writes had unknown outcomes, and two runs left two current copies.
It was undone. Refusing the excess at once would avoid that queue, but not the last row, and was not built.

An operator's move [now refuses the excess](../../decisions/moves-copy-the-replaced-member.md#a-target-that-is-slower-than-the-writes).
`automatic_move_to_a_target_that_cannot_sustain_the_writes_rolls_back_and_delays_none` asserts the last two rows.
