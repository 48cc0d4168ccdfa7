# Moves that one failed link blocked

**Found by** a model tester of placement.

**Symptom.** Repairs and moves never started if the planner could not reach their primary, and never ended if their target could not reach the copying backup.

**Cause.** Reports took relays, but the planner's messages did not. The primary chose the source of an image by its own links.

**Fix.** The planner also sends a message for an unreachable server through a replica. Its arrival tells that server to keep relaying its reports. A target that cannot reach the named source copies from the primary.

**Test.** `planner_commands_a_primary_behind_a_failed_link` and `target_that_cannot_reach_a_backup_copies_from_the_primary`.

**Cost.** A message for a dead server takes up to five more hops before it is dropped.

## A drain without a link to its only target

**Found by** a model tester of consistency. With three zones of two servers, the drain of a server that could not reach its zone peer never ended.

**Cause.** The primary replicates to the target, and the planner repeated each failed move under the same primary. It cannot know the link beforehand, because
servers without a common partition do not watch each other.

**Fix.** Once a move has failed under a draining primary, that server hands each of its roles to a follower before the copy.

**Test.** `drain_finishes_without_a_link_to_the_only_target`, which failed before.

**Cost.** One more handover for each remaining primary of such a server. If the failed link joins the only target and a primary that stays, the move is still repeated until the link returns, and so is a repair
(`drain_finishes_without_a_link_from_a_remaining_primary_to_the_only_target`, an expected failure).

**Tried.** In that test, a handover to the third member lets the drain finish, but leaves two members without a link. When the third member was then killed, the partition committed nothing for the remaining 60 s.
While the drain waits, the partition survives the loss of any one server, so the planner does not make that handover. An operator can, with `migrate`. A repair would gain a copy by it, but that was not built:
the planner does not know why a move has failed, and returns the role to the preferred primary.

## A blocked drain showed no reason

The same kind of drain also waits if its zone has no room. `status` now reports that, as it does for a repair (`status_names_the_lack_of_space_that_blocks_a_drain`, which failed before).
