//! The state of a partition as its primary reports it to the planner.

use smallvec::SmallVec;
use stampede_protocol::id::ServerId;
use stampede_protocol::replication::ImageProgress;
use stampede_protocol::routing::Route;

use super::Primary;
use super::progress::Progress;
use crate::{LocalCopy, View};

/// The state of a partition as its primary sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrimaryReport {
    /// The primary and the servers of the newest configuration.
    pub route: Route,
    /// The servers of the members that are responsive and caught up, the primary included unless its
    /// disk is behind. It is empty while the primary is stalled.
    pub current_members: SmallVec<[ServerId; 4]>,
    /// The servers of the configuration that are responsive but still catching up or rejoining.
    pub joining_members: SmallVec<[ServerId; 4]>,
    /// Whether the configuration is committed and not joint, and no handover is in progress.
    pub is_settled: bool,
    /// The replacement that this primary was asked for, until its final configuration is logged. A handover
    /// that awaits a comparison counts as one whose learner catches up.
    pub replacement: Option<ReplacementReport>,
    /// Why the last replacement or requested handover was given up.
    pub failure: Option<String>,
    /// Whether the last comparison found different copies, and could rebuild none.
    pub has_different_copies: bool,
    /// The memory that the replicated state occupies.
    pub byte_count: u64,
}

/// A replacement in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacementReport {
    /// The server that loses its copy.
    pub removed: ServerId,
    /// The server that gets one.
    pub added: ServerId,
    /// The current step.
    pub stage: ReplacementStage,
}

/// The steps of a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementStage {
    /// The learner fetches an image.
    Copying(ImageProgress),
    /// The learner follows the log.
    CatchingUp,
    /// The configuration is joint.
    Joint,
}

impl PrimaryReport {
    pub(crate) fn new(primary: &Primary, copy: &LocalCopy, view: View<'_>) -> Self {
        let Primary { tracker, membership, handover, .. } = primary;
        let configuration = copy.log.expect_configuration();
        let own_server = view.turn.member.server;
        let is_disk_behind =
            primary.stall_detector.is_disk_behind(tracker.durable_index, view.turn);
        let current_members: SmallVec<_> = (tracker.iterate_current_members(&copy.log, view))
            .map(|member| member.server)
            .filter(|&server| !(primary.is_stalled || is_disk_behind && server == own_server))
            .collect();
        // A stalled primary cannot commit a replacement, so it reports no live member as lost.
        let responsive = tracker.followers.iter().filter(|follower| {
            follower.is_responsive(view)
                || primary.is_stalled && !view.peers.is_suspected(follower.server)
        });
        let joining_members = responsive
            .map(|follower| follower.server)
            .chain(is_disk_behind.then_some(own_server))
            .filter(|server| configuration.has_server(*server) && !current_members.contains(server))
            .collect();
        let replacement = membership.replacement.map(|replacement| {
            let added = replacement.added;
            let learner =
                tracker.find_server(added).filter(|learner| learner.get_member().is_some());
            let stage = match learner.map(Progress::get_image) {
                _ if configuration.has_server(added) => ReplacementStage::Joint,
                Some(None) => ReplacementStage::CatchingUp,
                image => ReplacementStage::Copying(image.flatten().unwrap_or_default()),
            };
            ReplacementReport { removed: replacement.removed, added, stage }
        });
        let replacement = replacement.or_else(|| {
            let (removed, added) = (view.turn.member.server, primary.handover_check?.target);
            Some(ReplacementReport { removed, added, stage: ReplacementStage::CatchingUp })
        });
        Self {
            route: copy.create_route(Some(view.turn.member.server), view),
            current_members,
            joining_members,
            is_settled: copy.log.get_settled_configuration().is_some() && handover.is_none(),
            replacement,
            failure: membership.failure.clone(),
            has_different_copies: copy.comparator.has_no_majority(),
            byte_count: copy.state.get_byte_count(),
        }
    }
}
