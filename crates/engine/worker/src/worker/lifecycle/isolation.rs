//! Whether a server reaches any peer, and the planner.

use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::routing::Route;

use crate::Environment;

/// The number of servers, besides the system partition's, that a server without copies probes.
const SAMPLED_PEER_COUNT: usize = 3;

/// Returns whether the worker suspects every peer that it watches or samples.
pub(super) fn is_isolated(environment: &Environment) -> bool {
    let Environment { peers, turn, .. } = environment;
    let sampled = list_sampled_peers(environment);
    if !sampled.is_empty() {
        return sampled.into_iter().all(|server| peers.is_suspected(server));
    }
    peers.iterate_suspected(turn.now).next().is_some()
        && peers.iterate_responsive(turn.now).next().is_none()
}

/// Returns the number of partitions whose servers the worker all suspects, if no planner can count them. Worker 0
/// probes the servers of the system partition while its reports are unanswered.
pub(crate) fn count_lost_partitions(environment: &Environment) -> u64 {
    let Environment { view, peers, turn, .. } = environment;
    let count_running =
        |route: &Route| route.replicas.iter().filter(|&&id| !peers.is_suspected(id)).count();
    let system_route = view.routing.get_route(PartitionId::SYSTEM);
    let is_planner_lost =
        system_route.is_some_and(|route| 2 * count_running(route) < route.replicas.len());
    if turn.worker_index != 0 || !is_planner_lost || is_isolated(environment) {
        return 0;
    }
    let is_lost = |route: &&Route| !route.replicas.is_empty() && count_running(route) == 0;
    view.routing.routes.iter().filter(is_lost).count() as u64
}

/// Pings a few peers if the worker shares no partition with any. Call it for each report.
pub(crate) fn probe_sampled_peers(environment: &mut Environment) {
    for server in list_sampled_peers(environment) {
        environment.peers.probe_peer(server, environment.turn.now);
    }
}

/// The result is empty except on a worker 0 that watches no peer.
fn list_sampled_peers(Environment { view, peers, turn, .. }: &Environment) -> Vec<ServerId> {
    let mut watched = peers.iterate_responsive(turn.now).chain(peers.iterate_suspected(turn.now));
    if turn.worker_index != 0 || watched.next().is_some() {
        return Vec::new();
    }
    let (servers, own_id) = (&view.routing.servers, turn.member.server);
    let following = servers.range(own_id..).chain(servers.range(..own_id)).map(|(id, _)| id);
    let route = view.routing.get_route(PartitionId::SYSTEM);
    let replicas = route.into_iter().flat_map(|route| &route.replicas);
    let sampled = following.take(SAMPLED_PEER_COUNT + 1).chain(replicas);
    sampled.copied().filter(|&server| server != own_id).collect()
}
