//! The planner's view of the cluster, for a status.

use std::collections::BTreeMap;

use stampede_protocol::admin::snapshot::{
    AWAITED_RESTORE_MOVE_ID, BLOCKED_REPAIR_MOVE_ID, ClusterSnapshot, PartitionSnapshot,
    ServerSnapshot, find_passive_role,
};
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::control::PartitionReport;
use stampede_protocol::id::ServerId;

use crate::cluster::{Cluster, Partition, REPORT_TIMEOUT};
use crate::members::Members;
use crate::moves::MoveDriver;
use crate::record::ServerMode;

/// The number of waiting repairs, and of waiting drain moves, that one snapshot examines. Each reads all servers.
const MAX_EXAMINED_REPAIR_COUNT: usize = 64;

pub(crate) fn take_snapshot(
    cluster: &Cluster,
    moves: &MoveDriver,
    planner: ServerId,
) -> ClusterSnapshot {
    let mut snapshot = ClusterSnapshot {
        planner: Some(planner),
        is_balancing_paused: cluster.record.is_balancing_paused,
        migrations: moves.describe_moves(cluster),
        blocked_drains: find_blocked_drains(cluster),
        sequencer: crate::sequencer::take_snapshot(cluster),
        ..ClusterSnapshot::default()
    };
    for server in cluster.servers.values().filter(|server| server.mode != ServerMode::Absent) {
        let info = server.info.clone();
        let state = match server.get_state(cluster.now, &snapshot.migrations) {
            ServerState::Drained if crate::sequencer::may_be_member(cluster, info.id) => {
                ServerState::Draining
            }
            state => state,
        };
        let mut workers = Vec::new();
        if !server.is_down(cluster.now) {
            workers.clone_from(&server.workers);
            snapshot.activity.merge_activity(&server.activity);
            snapshot.failover_counts.insert(info.id, server.failover_count);
            snapshot.clock_errors.extend(server.clock_errors.map(|errors| (info.id, errors)));
            snapshot.record_suspicions(info.id, &server.suspected_servers);
            snapshot.diagnostics.insert(info.id, server.diagnostics.clone());
            snapshot.demoted_servers.extend(server.slowness.is_demoted.then_some(info.id));
            snapshot.hot_rows.extend_from_slice(&server.hot_rows);
            snapshot.in_doubt_rows.extend_from_slice(&server.in_doubt_rows);
        } else if cluster.now - server.load_advanced_at < REPORT_TIMEOUT {
            snapshot
                .loading_servers
                .extend(server.load_progress.map(|progress| (info.id, progress)));
        }
        snapshot
            .capacities
            .extend(server.capacity.or(server.logged_capacity).map(|capacity| (info.id, capacity)));
        snapshot.servers.push(ServerSnapshot { info, state, workers });
    }
    let is_from_running_server = |report: &&PartitionReport| {
        let primary = report.route.primary.and_then(|id| cluster.servers.get(&id));
        primary.is_some_and(|server| !server.is_down(cluster.now))
    };
    let describe_partition = |partition: &Partition| PartitionSnapshot {
        route: partition.route.clone(),
        is_pinned: partition.placement.is_pinned,
        report: partition.get_report(cluster.now).filter(is_from_running_server).cloned(),
        load: partition.load,
    };
    snapshot.partitions = cluster.partitions.iter().map(describe_partition).collect();
    add_blocked_repairs(cluster, &mut snapshot.partitions);
    for (partition, known) in cluster.partitions.iter().zip(&mut snapshot.partitions) {
        known.record_split(partition.describe_split(cluster.now));
    }
    snapshot
}

fn add_blocked_repairs(cluster: &Cluster, snapshots: &mut [PartitionSnapshot]) {
    let waiting = cluster.partitions.iter().zip(snapshots).filter_map(|(partition, snapshot)| {
        let members = Members { cluster, partition };
        let lost = members.find_lost_member().filter(|_| partition.placement.active_move.is_none());
        Some((members, lost?, snapshot.report.as_mut()?))
    });
    for (members, lost, report) in waiting.take(MAX_EXAMINED_REPAIR_COUNT) {
        if let Some(cause) = members.describe_blocked_repair(lost)
            && !members.is_repair_pending()
            && !matches!(report.failure, Some((AWAITED_RESTORE_MOVE_ID, _)))
        {
            let role_id = report
                .failure
                .take()
                .map(|(id, _)| id)
                .filter(|&id| find_passive_role(id).is_some());
            report.failure = Some((role_id.unwrap_or(BLOCKED_REPAIR_MOVE_ID), cause.to_owned()));
        }
    }
}

fn find_blocked_drains(cluster: &Cluster) -> BTreeMap<ServerId, String> {
    let idle =
        cluster.partitions.iter().filter(|partition| partition.placement.active_move.is_none());
    let waiting = idle.filter_map(|partition| {
        let members = Members { cluster, partition };
        Some((members, members.find_draining_member()?))
    });
    (waiting.take(MAX_EXAMINED_REPAIR_COUNT))
        .filter_map(|(members, id)| Some((id, members.describe_blocked_repair(id)?.to_owned())))
        .collect()
}
