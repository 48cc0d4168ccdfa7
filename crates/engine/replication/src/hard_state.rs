//! The state that elections depend on, and that is durable before anyone learns of it (R3).

use serde::{Deserialize, Serialize};
use stampede_mutation::is_mutated;
use stampede_protocol::id::{Epoch, LogPosition};
use stampede_protocol::membership::Member;
use stampede_protocol::replication::{ElectionKind, VoteRequest};

/// The epoch and the vote of a replica. Its encoding is part of the on-disk format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C)]
pub struct HardState {
    /// The highest epoch that the replica has seen.
    pub epoch: Epoch,
    /// The candidate that got the replica's vote in `epoch`.
    pub vote: Option<Member>,
    /// Whether the replica may have forgotten a vote or an entry that it acknowledged (R5).
    pub is_no_state: bool,
}

impl Default for HardState {
    fn default() -> Self {
        Self { epoch: Epoch::default(), vote: None, is_no_state: true }
    }
}

impl HardState {
    /// Returns whether a replica whose log ends at `last` may grant `request` of `candidate`.
    pub fn can_vote(&self, candidate: Member, request: &VoteRequest, last: LogPosition) -> bool {
        request.epoch == self.epoch
            && (self.vote.is_none_or(|vote| vote == candidate)
                || is_mutated("recovery-votes-not-exclusive")
                    && matches!(request.kind, ElectionKind::Restart(_)))
            && request.last >= last
    }
}
