//! Chooses the members: five, or three among fewer servers, and no majority in one zone if the zones allow that (R71).

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::sequencer::{
    ConfigurationNumber, SequencerConfiguration, SequencerStatus, Tick,
};

const MEMBER_COUNT: usize = 5;
const SMALL_MEMBER_COUNT: usize = 3;

/// How well a server suits the sequencer, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ServerCondition {
    /// It runs normally.
    #[default]
    Healthy,
    /// It runs, but is slow, new or cannot be dialed. It stays a member, but is the last to become one.
    Avoided,
    /// An operator drains it.
    Draining,
    /// It is stopping, or has stopped recently and may return.
    Missing,
    /// It has been down for the repair delay, or was replaced.
    Lost,
}

/// What the planner knows of a server.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerState<'a> {
    /// Its id.
    pub id: ServerId,
    /// Its failure domain.
    pub zone: &'a str,
    /// How well it suits the sequencer.
    pub condition: ServerCondition,
    /// Its process, once that has reported. The following fields are from that report.
    pub incarnation: Option<Incarnation>,
    /// The cluster version that it writes.
    pub version: ClusterVersion,
    /// Its part in the sequencer.
    pub status: SequencerStatus,
}

impl ServerState<'_> {
    pub(crate) fn is_running(&self) -> bool {
        self.condition < ServerCondition::Missing
    }
}

/// Returns the configuration with which `init` creates a cluster of `servers`.
pub fn create_first_configuration(servers: &[ServerState<'_>]) -> SequencerConfiguration {
    let number = ConfigurationNumber::default().compute_successor(1);
    SequencerConfiguration {
        number,
        ..create_founding_configuration(servers, Tick(0)).unwrap_or_default()
    }
}

/// Returns a configuration whose running members are active at once, at `first_tick`, if those are a majority (R85).
pub(crate) fn create_founding_configuration(
    servers: &[ServerState<'_>],
    first_tick: Tick,
) -> Option<SequencerConfiguration> {
    let is_founder = |server: &&ServerState| server.is_running() && server.incarnation.is_some();
    let (mut candidates, others): (Vec<_>, Vec<_>) = servers.iter().partition(is_founder);
    let founder_count = candidates.len();
    candidates.extend(others.into_iter().take(SMALL_MEMBER_COUNT.saturating_sub(founder_count)));
    let members =
        select_members(candidates, &[]).filter(|_| founder_count > SMALL_MEMBER_COUNT / 2)?;
    let founders = servers.iter().filter(is_founder).filter(|server| members.contains(&server.id));
    let founders = founders.filter_map(|server| server.incarnation).collect();
    Some(SequencerConfiguration {
        members,
        founders,
        first_tick,
        ..SequencerConfiguration::default()
    })
}

/// Returns the members that should follow `members`, if they differ.
///
/// One missing member may be restarting, and stays until it is lost. Two leave no margin, and are replaced at once
/// if enough other servers run.
pub(crate) fn plan_members(
    servers: &[ServerState<'_>],
    members: &[ServerId],
) -> Option<Vec<ServerId>> {
    let is_member = |server: &ServerState| members.contains(&server.id);
    let running_count =
        servers.iter().filter(|server| is_member(server) && server.is_running()).count();
    let is_suitable = |server: &ServerState| {
        server.condition < ServerCondition::Draining && server.incarnation.is_some()
    };
    let keeps_missing = running_count + 1 >= members.len()
        || servers.iter().filter(|server| is_suitable(server)).count() < members.len();
    let is_candidate = |server: &&ServerState| match server.condition {
        ServerCondition::Missing => is_member(server) && keeps_missing,
        ServerCondition::Draining | ServerCondition::Lost => false,
        _ => is_member(server) || is_suitable(server),
    };
    let candidates = Vec::from_iter(servers.iter().filter(is_candidate));
    // A server that has not reported to this planner, or that is restarting, still counts toward the size.
    let is_counted = |server: &&ServerState| {
        !matches!(server.condition, ServerCondition::Draining | ServerCondition::Lost)
    };
    if candidates.len() < MEMBER_COUNT && servers.iter().filter(is_counted).count() >= MEMBER_COUNT
    {
        return None;
    }
    select_members(candidates, members).filter(|next| next != members)
}

/// Returns the best of `candidates`, sorted by id. It prefers the present `members`, unless that gives a zone a majority.
fn select_members(
    mut candidates: Vec<&ServerState<'_>>,
    members: &[ServerId],
) -> Option<Vec<ServerId>> {
    let member_count =
        [MEMBER_COUNT, SMALL_MEMBER_COUNT].into_iter().find(|&count| candidates.len() >= count)?;
    let mut selected: Vec<&ServerState> = Vec::new();
    while selected.len() < member_count {
        let compute_rank = |server: &ServerState| {
            let zone_count = selected.iter().filter(|other| other.zone == server.zone).count();
            let excess_count = (zone_count + 1).saturating_sub(member_count / 2);
            // The planner starts on the lowest ids, and has enough work.
            let order = std::cmp::Reverse(server.id);
            (excess_count, !members.contains(&server.id), server.condition, zone_count, order)
        };
        let best_index =
            (0..candidates.len()).min_by_key(|&index| compute_rank(candidates[index]))?;
        selected.push(candidates.swap_remove(best_index));
    }
    let mut ids = Vec::from_iter(selected.iter().map(|server| server.id));
    ids.sort_unstable();
    Some(ids)
}
