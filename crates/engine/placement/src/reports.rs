//! Folds the servers' reports into the model.

use std::time::Duration;

use stampede_protocol::admin::snapshot::{describe_split, keep_hottest_rows};
use stampede_protocol::control::{PartitionLoad, PartitionReport, ServerReport};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::time::Timestamp;

use crate::cluster::{BASE_WEIGHT, Cluster, REPORT_TIMEOUT, Server};
use crate::record::{Move, ServerMode};

/// A resigned primary's report stays valid this long, so that a handover is not shown as an outage.
const RESIGNATION_GRACE: Duration = Duration::from_millis(300);
/// A server that a peer suspects is down unless it reports within this time.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// A new server takes no copy until every server, and so every client, can learn its address.
const JOIN_DELAY: Duration = Duration::from_secs(1);
/// The servers' totals follow a partition's size once it has changed by this much plus 3%. The error
/// adds up over the thousands of copies of a server.
const MIN_WEIGHT_CHANGE: i64 = 256;
/// A new primary understates its request rate for this long.
const RATE_SETTLING_DURATION: Duration = Duration::from_millis(100);

pub(crate) fn record_resignations(
    cluster: &mut Cluster,
    sender: ServerId,
    resigned: &[PartitionId],
) {
    for id in resigned {
        if let Some(partition) = cluster.partitions.get_mut(id.to_index())
            && partition.route.primary == Some(sender)
            && let Some((_, void_at)) = &mut partition.report
        {
            *void_at = (*void_at).min(cluster.now + RESIGNATION_GRACE);
        }
    }
}

/// Gives a suspected server a short time to report, so that a failure shows in the status soon.
/// Returns whether to ask it for a report.
pub(crate) fn record_suspicion(cluster: &mut Cluster, id: ServerId) -> bool {
    let deadline = cluster.now + PROBE_TIMEOUT;
    let Some(server) = cluster.servers.get_mut(&id).filter(|server| server.down_at > deadline)
    else {
        return false;
    };
    server.down_at = deadline;
    true
}

/// Returns whether the server list has changed.
pub(crate) fn record_server(cluster: &mut Cluster, report: &ServerReport) -> bool {
    let (id, now) = (report.info.id, cluster.now);
    let is_removed = cluster.is_removed_by_operator(id);
    let server = cluster.get_server_mut(id);
    // An empty server may reuse the id of a removed one.
    let is_returning = report.has_joined_before || server.incarnation == Some(report.incarnation);
    // Servers that keep their data may merely have exchanged addresses.
    let is_successor = server.incarnation != Some(report.incarnation)
        && server.totals.replica_count == 0
        && cluster.record_takeover(&report.info);
    cluster.log_capacity(report);
    let server = cluster.get_server_mut(id);
    record_process(server, report, now);
    let mut mode = server.mode;
    if is_removed && is_returning {
        tracing::warn!(server = %id, "a removed server runs; it stays drained until `drain --cancel`");
        mode = ServerMode::Draining;
    } else if mode == ServerMode::Absent {
        tracing::info!(server = %id, address = report.info.address, "server joined");
        server.avoided_until = if is_successor { now } else { now + JOIN_DELAY };
        mode = ServerMode::Active;
    } else if server.info == report.info {
        return is_successor;
    }
    cluster.set_server(report.info.clone(), mode);
    true
}

fn record_process(server: &mut Server, report: &ServerReport, now: Timestamp) {
    if server.incarnation != Some(report.incarnation) || server.is_down(now) {
        server.up_since = now;
    }
    server.incarnation = Some(report.incarnation);
    server.versions = Some(report.versions);
    server.sequencer = report.sequencer;
    server.release = Some(report.release.clone());
    server.successor = None;
    server.load_progress = None;
    server.reported_at = now;
    server.down_at = now + REPORT_TIMEOUT;
    server.uptime = report.uptime;
    server.redundancy = report.redundancy;
    server.capacity = Some(report.capacity);
    server.activity.clone_from(&report.activity);
    server.failover_count = report.failover_count;
    server.clock_errors = report.clock_errors;
    server.diagnostics.clone_from(&report.diagnostics);
    let workers = || report.workers.iter();
    server.workers = workers().map(|worker| worker.load).collect();
    server.suspected_servers = report.collect_suspected_servers();
    server.update_relief_target();
    server.hot_rows = workers().flat_map(|worker| worker.hot_rows.clone()).collect();
    keep_hottest_rows(&mut server.hot_rows);
    server.in_doubt_rows = workers().flat_map(|worker| worker.in_doubt_rows.clone()).collect();
}

/// Records the `load` of `id`, whose primary is the worker `worker_index` of a server with `follower_share`.
pub(crate) fn record_partition_load(
    cluster: &mut Cluster,
    id: PartitionId,
    mut load: PartitionLoad,
    worker_index: u16,
    follower_share: f32,
) {
    let Some(partition) = cluster.partitions.get_mut(id.to_index()) else { return };
    if partition.has_new_primary(RATE_SETTLING_DURATION, cluster.now) {
        load.request_rate = load.request_rate.max(partition.load.request_rate);
    } else {
        partition.follower_share = follower_share;
    }
    if !partition.placement.active_move.as_ref().is_some_and(Move::is_moving_primary) {
        partition.worker_index = worker_index;
    }
    partition.load = load;
    let weight = BASE_WEIGHT + load.byte_count as i64;
    if (weight - partition.weight).abs() > (partition.weight - BASE_WEIGHT) / 32 + MIN_WEIGHT_CHANGE
    {
        cluster.update_partition(id, |partition| partition.weight = weight);
    }
}

pub(crate) fn record_partition(cluster: &mut Cluster, report: &PartitionReport) {
    let id = report.partition;
    let Some(partition) = cluster.partitions.get_mut(id.to_index()) else { return };
    if report.route.version <= partition.route.version
        && let Some(known) = partition.get_report(cluster.now)
        && let Some(description) = describe_split(known, report)
    {
        let was_split = partition.describe_split(cluster.now).is_some();
        partition.record_split(description, cluster.now);
        if let Some(groups) = partition.describe_split(cluster.now).filter(|_| !was_split) {
            tracing::error!(partition = %id, groups, "a partition has two primaries");
        }
    }
    let known_time = partition.report.as_ref().map(|(known, _)| known.reported_at);
    if (report.route.version, Some(report.reported_at)) < (partition.route.version, known_time) {
        return;
    }
    partition.report = Some((report.clone(), cluster.now + REPORT_TIMEOUT));
    partition.reported_at = cluster.now;
    partition.degraded_since = (report.current.len() < REPLICA_COUNT)
        .then(|| partition.degraded_since.unwrap_or(cluster.now));
    if partition.route.primary.is_some() && partition.route.primary != report.route.primary {
        partition.primary_changed_at = Some(cluster.now);
    }
    if partition.route != report.route {
        cluster.update_partition(id, |partition| partition.route = report.route.clone());
    }
}
