//! Moves copies off a server that is far fuller than the others, before it has to refuse inserts.
//!
//! Evenness gives every server the same weight, because the load follows the copies. It stops at the cluster's
//! *fill limit*, a share of each server's capacity, and relief starts a little above that.

use stampede_protocol::admin::MAX_DATA_SHARE;
use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::id::ServerId;

use crate::cluster::{BASE_WEIGHT, Cluster, Server};
use crate::members::Members;
use crate::moves::PlannedMove;

/// The fill limit of a cluster with ample room.
const MIN_FILL_LIMIT: f64 = 0.7;
/// The fill limit is this far above the share of the whole cluster, and relief starts this far above the limit.
const SHARE_MARGIN: f64 = 0.05;
/// The target of a full server's copy must then use at most this part of the share of its capacity that
/// the source used. A smaller difference is within the error of the sizes.
const MAX_RELIEF_SHARE_RATIO: f64 = 0.97;

/// Returns the share of its capacity up to which a server receives copies that need not move.
pub(crate) fn compute_fill_limit(cluster: &Cluster) -> f64 {
    let (mut data_bytes, mut capacity_bytes) = (0.0, 1.0);
    for server in cluster.servers.values().filter(|server| server.is_usable(cluster.now)) {
        data_bytes += server.count_intended_bytes() as f64;
        capacity_bytes += server.capacity.map_or(0.0, |(max_bytes, _)| max_bytes as f64);
    }
    (data_bytes / capacity_bytes + SHARE_MARGIN).clamp(MIN_FILL_LIMIT, MAX_DATA_SHARE)
}

fn exceeds_limit(server: &Server, limit: f64) -> bool {
    server.capacity.is_some() && server.compute_data_share(0) > limit + SHARE_MARGIN
}

/// Returns whether `server` should give copies away.
pub(crate) fn needs_relief(cluster: &Cluster, server: &Server) -> bool {
    server.is_above_relief_target() || exceeds_limit(server, cluster.fill_limit)
}

/// Moves the copy of a member that needs relief and satisfies `is_eligible`.
pub(crate) fn plan_relief(
    members: Members,
    is_eligible: impl Fn(&Server) -> bool,
) -> Option<PlannedMove> {
    let (cluster, byte_count) = (members.cluster, members.partition.weight - BASE_WEIGHT);
    let sources = || {
        members
            .iterate_movable()
            .filter(|member| byte_count > 0 && needs_relief(cluster, member) && is_eligible(member))
    };
    let plan_move = |source: &Server, target: ServerId| {
        let is_improvement = cluster.servers[&target].compute_data_share(byte_count)
            < MAX_RELIEF_SHARE_RATIO * source.compute_data_share(0);
        is_improvement.then_some(PlannedMove {
            reason: MoveReason::Memory,
            removed: Some(source.info.id),
            target,
        })
    };
    sources().find_map(|source| plan_move(source, members.choose_target(source.info.id)?)).or_else(
        || {
            // A refused insert is worse than a zone with two copies.
            let is_urgent = |source: &&Server| {
                source.is_above_relief_target() || exceeds_limit(source, MAX_DATA_SHARE)
            };
            sources()
                .filter(is_urgent)
                .find_map(|source| plan_move(source, members.choose_urgent_target(source.info.id)?))
        },
    )
}
