# Replication: where the implementation departs from textbook Raft

Date: 2027-01-06. Area: replication and placement. Status: current.

Where the implementation departs from textbook Raft.

Each entry is a problem met while designing the state machine, and the option taken.

**Acknowledgements after a sync.** The first sketch kept a durable index per replica and a queue of
`(batch, index)` pairs. Truncating and re-adding an entry between two syncs made that queue acknowledge
an entry that a crash could still remove. Instead the acknowledgement is encoded at once and the frame
waits for its disk batch. A late frame is then the same as network delay, which the protocol already
tolerates. The primary and a candidate send themselves the same frames, so their own copy and vote need
no separate path, and a primary with a stalled disk commits through its two backups.

**Undo.** A deposed primary undoes everything above its commit index when it steps down, not only what
is later truncated. It is then an ordinary follower, and truncation needs no undo at all.

**Appends below the commit index are rejected**, where Raft skips them. After a forced recovery a
follower's committed prefix can diverge from the new primary's log, and skipping would hide that. The
rejection carries the follower's last and committed positions; the primary continues from whichever
its log holds, or else orders an image. A third case, a divergent tail that straddles the primary's log
base, is handled by the follower: the order names the base, and a follower that holds it declines.

**Images from a primary.** A primary's stores hold uncommitted writes. The first design held each chunk
until its index committed. That deadlocks whenever the receiver is needed for the quorum: the barrier
needs a follower, the follower needs an image, and the image waits for the barrier. We foresaw it for a
forced recovery only, which declares its log committed and appends a second barrier. The simulator found
it in 6 of its first 300 seeds, after restart elections and with a lagging backup. Now the pass reads the
stores as they are and ends with the primary's undo records, newest first, so the image is exact at the
commit index and never waits. Checkpoints, backups and repair still share one source and one receiver.

**Removal notices.** A notice is ignored if the replica's log has passed its position. Every
configuration after that position that names the replica is such a case, so this is stricter than R4
requires, and a replica that was wrongly kept asks again.

**A no-state winner.** A no-state learner can hold the longest log, and then refuses every other
candidate of a restart election. It may therefore win, and its barrier names it: it has just shown that
its log is as complete as those of both voters with state.

**Every server has a replica of every partition**, most without a copy. A tombstone is a replica whose
log base is the position of its removal, and an absent replica is a no-state one at position zero. So
voting has no special cases.

**Back-pressure is limited to one second.** A backup with a slow disk answers pings and keeps
acknowledging, slowly. Unlimited back-pressure would hold the partition to that disk's speed.

**A stream's lag counted uncommitted entries** (found by the simulator in 2 of 14,000 seeds). A source
gives up a stream whose receiver is half of `max_log_bytes` behind. On a primary with a long uncommitted
suffix every new stream began that far behind, and the suffix could not commit without the receiver. The
lag now ends at the commit index.

**A parked frame kept a dead process alive** (1 of 3,000 seeds). A commit message from a server's old
incarnation was parked during an election. Releasing it counted as input from that incarnation, so the
primary on the same server looked dead, so the frame was parked again, forever, and every client request
with it. Frames that a worker sends to itself no longer feed the failure detector.

**A broken link between two primaries** (the scripted one-way loss test). Both kept a quorum through the
third server, so nobody was elected, and every transaction between them timed out. A server asked its own
replica to relay, which knew no better. It now asks another server's replica, and an answer to a suspected
server takes the same detour. In an ordinary failover that costs at most one hop.

**A lost request for an image cost five seconds.** A server that restarts without its cluster file may be
told to copy from a peer whose address it learns a moment later. The receiver now gives up a stream that
has not begun after 600 ms. It does not repeat the request under the same stream id, because parts of two
passes could then be mixed.

**A learner without a timer** (2 of 120,000 seeds). A tombstone needs no timer, so its timeout switched the
timer off when the primary went silent, but it still named that primary. If its image then finished, it held
a copy, never campaigned, never asked whether it was a member, and so kept the copy forever. It now forgets
the primary together with the timer.
