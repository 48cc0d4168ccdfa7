//! The server's cached routing table and client generation.

use std::ops::Range;

use std::collections::BTreeSet;

use stampede_mutation::is_mutated;
use stampede_protocol::control::{AgentMessage, TableUpdate, TableVersion};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::routing::Route;

use super::AgentContext;
use super::reporter::send_to_agent;
use crate::Environment;

/// Applies `update` to one worker. Only an update that `is_newer` replaces or removes an address.
pub(super) fn apply_update(environment: &mut Environment, update: &TableUpdate, is_newer: bool) {
    environment.view.client_generation =
        environment.view.client_generation.max(update.client_generation);
    let (routing, own_id) = (&mut environment.view.routing, environment.turn.member.server);
    for info in update.servers.iter().filter(|info| info.id != own_id) {
        if is_newer || !routing.servers.contains_key(&info.id) {
            routing.servers.insert(info.id, info.clone());
        }
    }
    for id in update.removed_servers.iter().filter(|&&id| is_newer && id != own_id) {
        routing.servers.remove(id);
    }
    for (partition, route) in &update.routes {
        environment.view.update_route(*partition, route, environment.turn.now);
    }
}

/// Fences each copy whose cached route has a higher lineage, and so deposes its primary (R19).
pub(super) fn fence_superseded_primaries(context: &mut AgentContext<'_>) {
    fence_primaries_in_range(context, 0..context.partitions.count_slots());
}

/// Like [`fence_superseded_primaries`], for the partitions with `indexes`.
pub(super) fn fence_primaries_in_range(context: &mut AgentContext<'_>, indexes: Range<usize>) {
    let AgentContext { environment, partitions, .. } = context;
    let replicas = partitions.iterate_range(indexes).map(|partition| &partition.replica);
    let superseded: Vec<_> = (replicas.filter(|replica| replica.has_copy()))
        .filter_map(|replica| {
            let id = replica.get_partition();
            let route = environment.view.routing.get_route(id)?;
            let is_higher = route.version.epoch.get_lineage() > replica.get_epoch().get_lineage()
                && !is_mutated("route-does-not-fence");
            is_higher.then(|| (id, route.clone()))
        })
        .collect();
    for (id, route) in superseded {
        if let Some(partition) = partitions.get_and_mark_dirty(id) {
            partition.replica.observe_route(&route, &mut environment.borrow_context());
        }
    }
}

/// Returns whether the partition of `route` has accepted a loss of data.
fn is_recovered(route: &Route) -> bool {
    route.version.epoch.get_lineage().get_generation() > 0
}

/// Returns whether `update` can fence a copy.
pub(super) fn has_recovered_route(update: &TableUpdate) -> bool {
    update.routes.iter().any(|(_, route)| is_recovered(route))
}

/// Tells the newly connected `peer` the routes of the planner and of the recovered partitions, if any.
/// A peer that was left out may still have a planner of its own, and would then never ask (R19).
pub(super) fn announce_recovered_planner(peer: ServerId, environment: &mut Environment) {
    if environment.view.routing.routes.iter().any(is_recovered) {
        let update = describe_table(environment, TableVersion::INITIAL, TableVersion::INITIAL);
        send_to_agent(environment, peer, AgentMessage::PeerTable(Box::new(update)));
    }
}

/// Answers a peer that cannot reach the planner: with the whole table if the peer has none, else
/// with the locations of the planner and of the recovered partitions.
pub(super) fn describe_table(
    environment: &Environment,
    own_version: TableVersion,
    peer_version: TableVersion,
) -> TableUpdate {
    if peer_version != TableVersion::default() {
        return describe_routes(environment, |id, route| {
            id == PartitionId::SYSTEM || is_recovered(route)
        });
    }
    let servers = environment.view.routing.servers.values().cloned().collect();
    TableUpdate { version: own_version, servers, ..describe_routes(environment, |_, _| true) }
}

/// Returns an update without a version, with the routes that `is_selected` accepts and their servers.
pub(super) fn describe_routes(
    environment: &Environment,
    is_selected: impl Fn(PartitionId, &Route) -> bool,
) -> TableUpdate {
    let routing = &environment.view.routing;
    let routes: Vec<_> = (routing.routes.iter().enumerate())
        .map(|(index, route)| (PartitionId::from_index(index), route.clone()))
        .filter(|(id, route)| is_selected(*id, route))
        .collect();
    let replicas = BTreeSet::from_iter(routes.iter().flat_map(|(_, route)| &route.replicas));
    let servers = replicas.into_iter().filter_map(|id| routing.servers.get(id).cloned()).collect();
    let client_generation = environment.view.client_generation;
    TableUpdate { servers, routes, client_generation, ..TableUpdate::default() }
}
