//! The order in which members with equal logs campaign, so that the votes do not split.

use stampede_protocol::membership::{Configuration, Member};

use crate::View;
use crate::log::ReplicatedLog;

/// The sort key of candidates with equal logs. The first one is preferred.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct CandidateOrder {
    is_outsider: bool,
    is_stopping: bool,
    /// A slow follower delays the rounds that need it. A slow primary also delays every other message.
    is_slow: bool,
    /// The position of its server in the configuration.
    index: Option<usize>,
}

impl CandidateOrder {
    pub fn new(candidate: Member, is_slow: bool, log: &ReplicatedLog, view: View<'_>) -> Self {
        let is_stopping = if candidate == view.turn.member {
            view.turn.is_stopping
        } else {
            view.peers.is_stopping(candidate.server)
        };
        let is_member = log.get_configuration().is_some_and(|known| known.has_member(candidate));
        let index = log.iterate_servers().position(|server| server == candidate.server);
        Self { is_outsider: !is_member, is_stopping, is_slow, index }
    }

    /// Returns the key of this server process.
    pub fn from_own_member(log: &ReplicatedLog, view: View<'_>) -> Self {
        Self::new(view.turn.member, view.peers.is_worker_slow(view.turn.now), log, view)
    }
}

/// Returns the number of responsive servers that should campaign before this one.
pub fn compute_rank(log: &ReplicatedLog, view: View<'_>) -> u32 {
    let order = CandidateOrder::from_own_member(log, view);
    let members = log.get_configuration().into_iter().flat_map(Configuration::iterate_members);
    let is_earlier = |&member: &Member| {
        member != view.turn.member
            && view.peers.is_live(member)
            && !view.peers.is_unreachable(member.server)
            && CandidateOrder::new(member, false, log, view) < order
    };
    members.filter(is_earlier).count() as u32
}
