# A diverged copy became the majority, or the primary

**Found by** a model tester, who made one follower [diverge](links-without-checksums.md). A memory error can do the same.

**How it showed.** A repair copied that follower, and the next comparison overwrote the primary, the last correct copy. `migrate` made such a follower the primary, and the next
transaction spread its value. A model tester also noticed that `status` showed nothing when all three copies differed.

**Cause.** A comparison counted a copy and its image as two votes. A handover compared nothing, and a move [only if it copied another member](../../decisions/moves-copy-the-replaced-member.md).

## Fix

- A copy that came as an image is a **duplicate** until a comparison finds all three equal. Two equal copies outvote the third only if neither is a duplicate. That covers repairs, moves,
  emptied servers and followers that fell behind the log. The mark is on disk, and a duplicate asks for a comparison within seconds. It needs cluster version 2.
- A move, and every handover that the planner requests, waits for a new comparison while all three members answer. A diverged copy is rebuilt first.
  A handover for load [now compares afterward](../../decisions/compare-after-a-handover-for-load.md).
- Without a majority nothing is discarded, those moves and handovers fail, and `status` has a critical problem. New images then come from the primary, so an operator can replace the followers.

| Rejected | Why |
|---|---|
| Compare the two remaining copies before a repair | A difference would leave two copies for good, and images outside repairs would stay unchecked |
| Record each copy's source, so that it votes against the others | The source may itself be a duplicate of one of them |
| Wait for a third member that copies an image | `move_finishes_while_the_third_member_copies_an_image` took 7 s. A move of the replaced member's own copy goes on without a comparison then |

The first handover waited for any member that answered. A model tester of the fix showed that it then never ended beside a follower that cannot keep up. One that stays behind for the stall timeout
now counts as missing, unless a difference is known (`handover_finishes_beside_a_follower_that_cannot_keep_up`).

**What remains.** A failover, a graceful stop, and a move or handover beside a missing member compare nothing, because two copies cannot show which is right. After a restart of all three copies,
`status` lacks a known difference until the next comparison, unless one is a duplicate.

**Tests.** `scenarios::comparison`: `repaired_copy_and_its_source_outvote_no_copy_even_after_a_restart`, `repaired_copy_asks_for_a_comparison_and_then_votes`,
`planned_handover_makes_no_diverged_copy_the_primary`, `move_leaves_no_diverged_copy` and `three_different_copies_are_reported_and_kept`.

**Cost.** A move or planned handover takes one more pass over the partition on each member, at 256 MB/s or more, and a move waits for a member that lags until that needs an image. In 0.1.0 that was about half of a move's time;
it was not measured again. Each image is followed by a paced comparison. A copy that diverges before that one needs an operator.

## Two scenarios failed afterward

`commits_resume_in_time_when_outbound_links_fail_while_a_primary_moves` paused for 1.03 s, because the joint configuration now starts after the links are cut. The primary lost its quorum and campaigned,
and the only member that could win yielded to it. A candidate that suspects a quorum now ranks last.

`deferred_commits_are_applied_after_a_failed_handover` held all appends and then requested the handover, whose comparison needs them. It now requests it first, and delays the digests.
