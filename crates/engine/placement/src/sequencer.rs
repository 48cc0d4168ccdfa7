//! Describes the servers to the [`SequencerPlanner`], and takes those of its steps that concern the planner's state.

use stampede_protocol::admin::sequencer::SequencerSnapshot;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::ServerId;
use stampede_protocol::sequencer::{SequencerConfiguration, Tick};
use stampede_sequencer::{
    PlannerInput, PlannerStep, SequencerPlanner, ServerCondition, ServerState,
};

use crate::cluster::{Cluster, Server};
use crate::record::ServerMode;

/// What the planner's worker does for the sequencer.
pub enum SequencerAction {
    /// Starts a fetch that exceeds this tick.
    Fetch(Tick),
    /// Publishes this configuration once the planner's changed records are committed.
    Commit(SequencerConfiguration),
}

/// What the planner knows of the sequencer.
#[derive(Default)]
pub(crate) struct Sequencer {
    pub planner: SequencerPlanner,
    /// The configuration of the planner's server at the last step.
    pub configuration: SequencerConfiguration,
    /// Whether a tick has passed, or the cluster version has risen, since the last step.
    pub is_step_due: bool,
}

/// Takes the next step, and passes each server whose report it awaits to `request_report`.
pub(crate) fn plan_step(
    cluster: &mut Cluster,
    request_report: impl FnMut(ServerId),
) -> Option<SequencerAction> {
    let mut sequencer = std::mem::take(&mut cluster.sequencer);
    let listed = cluster.servers.values().filter(|server| server.mode != ServerMode::Absent);
    let servers = Vec::from_iter(listed.map(|server| describe_server(server, cluster)));
    let (version, now) = (cluster.record.cluster_version, cluster.now);
    let input =
        PlannerInput { configuration: &sequencer.configuration, servers: &servers, version, now };
    let step = sequencer.planner.plan_step(&input);
    cluster.sequencer = Sequencer { is_step_due: false, ..sequencer };
    match step? {
        PlannerStep::Fetch(carried) => return Some(SequencerAction::Fetch(carried)),
        PlannerStep::Commit(configuration) => {
            // Only the index of the entry matters.
            cluster.update_record(|_| ());
            return Some(SequencerAction::Commit(configuration));
        }
        PlannerStep::RequestReports(servers) => servers.into_iter().for_each(request_report),
        PlannerStep::CompleteUpgrade => cluster.raise_cluster_version(ClusterVersion::FOURTH),
    }
    None
}

/// Returns whether server `id` is a member. Before its first step, a new planner assumes that of every server.
pub(crate) fn may_be_member(cluster: &Cluster, id: ServerId) -> bool {
    let configuration = &cluster.sequencer.configuration;
    configuration.has_server(id)
        || (configuration.members.is_empty()
            && cluster.record.cluster_version >= ClusterVersion::FOURTH)
}

/// Returns the members, unless the cluster has no sequencer.
pub(crate) fn take_snapshot(cluster: &Cluster) -> Option<SequencerSnapshot> {
    let is_active = |id| {
        cluster
            .servers
            .get(&id)
            .is_some_and(|server| !server.is_down(cluster.now) && server.sequencer.is_active)
    };
    (cluster.record.cluster_version >= ClusterVersion::THIRD)
        .then(|| SequencerSnapshot::new(&cluster.sequencer.configuration, is_active))
}

fn describe_server<'a>(
    server: &'a Server,
    &Cluster { now, repair_delay, .. }: &Cluster,
) -> ServerState<'a> {
    let condition = match () {
        _ if server.is_down(now) && server.is_lost(now, repair_delay) => ServerCondition::Lost,
        _ if server.is_down(now) || server.is_stopping() => ServerCondition::Missing,
        _ if server.mode == ServerMode::Draining => ServerCondition::Draining,
        _ if !server.can_take_role(now) || !server.accepts_connections() => {
            ServerCondition::Avoided
        }
        _ => ServerCondition::Healthy,
    };
    ServerState {
        id: server.info.id,
        zone: &server.info.zone,
        condition,
        incarnation: server.incarnation,
        version: server.versions.unwrap_or_default().active,
        status: server.sequencer,
    }
}
