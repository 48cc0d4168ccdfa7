# A primary that its own handover deposed did not vote

**Found by** the scenario `move_finishes_at_a_high_write_rate_when_syncs_are_slow`, in which a write took 482 ms after unrelated changes. The limit is 400 ms.

**Cause.** After it announces a successor, the primary votes once its held outputs have left. With slow syncs it repeated a round meanwhile. The members had entered the next epoch,
and their rejections overtook the acknowledgements that waited for their disks. The primary stepped down without voting. The successor requests no vote before it has
that one, so the partition had no primary until a backup's timer started another election.

**Fix.** A rejection from the announced epoch makes the primary vote for its successor. The vote passes the usual checks, and nothing else changes.

**Test.** `primary_votes_for_its_successor_when_a_rejection_deposes_it`, which failed before.

**What remains.** The scenario passes at 99 of the seed offsets 0 to 100. The slowest write takes 481 ms at offset 3, and 406 ms at offset 23.
At offset 3 the successor wins the first election, 88 ms after the announcement, but writes already queue for admission: one for 242 ms. Offset 23 was not traced.
