//! Predicts whether a cluster could carry its present load and data after losing a server or a zone.

use std::collections::BTreeMap;

use super::layout::{compute_default_owner, compute_zone_limit};
use super::snapshot::{ClusterSnapshot, ServerSnapshot};
use super::status::{FailureScope, Headroom, ServerState};
use super::{MAX_DATA_SHARE, TYPICAL_FOLLOWER_SHARE};
use crate::id::{PartitionId, ServerId};
use crate::limits::REPLICA_COUNT;

/// The running servers of a snapshot.
struct RunningServers<'a> {
    snapshot: &'a ClusterSnapshot,
    /// Each with the partitions of which it has a current copy.
    servers: BTreeMap<ServerId, (&'a ServerSnapshot, Vec<PartitionId>)>,
    /// The ids of the servers of each zone, with the bytes that a repair may fill them to.
    zones: BTreeMap<&'a str, Vec<(ServerId, u64)>>,
    /// The size of one copy of all partitions.
    data_bytes: u64,
}

/// Returns the worst loss of one server and, with several zones, that of one zone. Without the planner the
/// capacities are unknown, and the result is empty.
pub(super) fn predict_headroom(snapshot: &ClusterSnapshot) -> Vec<Headroom> {
    let running = RunningServers::new(snapshot);
    let server_losses = (running.servers.keys())
        .map(|&id| running.predict_loss(FailureScope::Server, id.to_string(), &[id]));
    let zones = running.zones.iter().filter(|_| running.zones.len() > 1);
    let zone_losses = zones.map(|(&zone, servers)| {
        let ids = Vec::from_iter(servers.iter().map(|&(id, _)| id));
        running.predict_loss(FailureScope::Zone, zone.to_owned(), &ids)
    });
    let worst_losses = select_worst_loss(server_losses).into_iter();
    worst_losses
        .chain(select_worst_loss(zone_losses))
        .filter(|_| snapshot.planner.is_some())
        .collect()
}

fn select_worst_loss(losses: impl Iterator<Item = Headroom>) -> Option<Headroom> {
    losses.max_by_key(|loss| {
        let busy_permille = (loss.max_busy_fraction * 1000.0) as u32;
        (loss.unavailable_partition_count, !loss.can_carry_load, !loss.can_repair, busy_permille)
    })
}

impl<'a> RunningServers<'a> {
    fn new(snapshot: &'a ClusterSnapshot) -> Self {
        let sizes = snapshot.partitions.iter().map(|partition| partition.load.byte_count);
        let data_bytes = sizes.sum::<u64>().max(1);
        let (mut servers, mut zones) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for server in snapshot.servers.iter().filter(|server| server.state != ServerState::Down) {
            let id = server.info.id;
            let capacity = snapshot.capacities.get(&id).filter(|_| server.state == ServerState::Up);
            let max_bytes =
                capacity.map_or(0, |&(bytes, _)| (MAX_DATA_SHARE * bytes as f64) as u64);
            zones
                .entry(server.info.zone.as_str())
                .or_default()
                .push((id, max_bytes.min(data_bytes)));
            servers.insert(id, (server, Vec::new()));
        }
        for (index, partition) in snapshot.partitions.iter().enumerate() {
            for &id in partition.report.iter().flat_map(|report| &report.current) {
                servers.entry(id).and_modify(|(_, ids)| ids.push(PartitionId::from_index(index)));
            }
        }
        Self { snapshot, servers, zones, data_bytes }
    }

    /// `lost` is sorted.
    fn predict_loss(&self, scope: FailureScope, name: String, lost: &[ServerId]) -> Headroom {
        let is_lost = |id: &ServerId| lost.binary_search(id).is_ok();
        let mut affected = Vec::from_iter(lost.iter().flat_map(|id| &self.servers[id].1).copied());
        affected.sort_unstable();
        affected.dedup();
        let partition_count = self.snapshot.partitions.len().saturating_sub(1) as u16;
        let (mut busy_fractions, mut unavailable_partition_count) = (BTreeMap::new(), 0);
        for id in affected {
            let partition = &self.snapshot.partitions[id.to_index()];
            let current = partition.report.iter().flat_map(|report| &report.current);
            let survivors = current.filter(|id| !is_lost(id)).filter_map(|id| self.servers.get(id));
            let survivor_count = survivors.clone().count();
            unavailable_partition_count += u32::from(survivor_count <= REPLICA_COUNT / 2);
            let Some(primary) = partition.route.primary.filter(is_lost) else { continue };
            let added_fraction = (1.0 - TYPICAL_FOLLOWER_SHARE)
                * partition.load.request_rate
                * compute_request_cost(self.servers[&primary].0);
            // The balancer gives the role to the idler follower if the other one is overloaded.
            let successors = survivors.filter_map(|(server, _)| {
                let index = compute_default_owner(id, partition_count, server.info.worker_count);
                let worker = (server.info.id, index);
                let present_fraction = server.workers.get(usize::from(index))?.busy_fraction;
                Some((worker, *busy_fractions.get(&worker).unwrap_or(&present_fraction)))
            });
            if let Some((worker, fraction)) = successors.min_by(|a, b| f32::total_cmp(&a.1, &b.1)) {
                busy_fractions.insert(worker, fraction + added_fraction);
            }
        }
        let max_busy_fraction = busy_fractions.into_values().fold(0.0, f32::max);
        Headroom {
            scope,
            name,
            unavailable_partition_count,
            max_busy_fraction,
            can_carry_load: unavailable_partition_count == 0 && max_busy_fraction <= 1.0,
            can_repair: unavailable_partition_count == 0 && self.can_store_copies(is_lost),
        }
    }

    /// Returns whether the servers that remain have room for all copies, within the zone rule.
    fn can_store_copies(&self, is_lost: impl Fn(&ServerId) -> bool) -> bool {
        let zone_sizes = self.zones.values().map(|servers| {
            servers.iter().filter(|(id, _)| !is_lost(id)).map(|(_, bytes)| bytes).sum::<u64>()
        });
        let zone_sizes = Vec::from_iter(zone_sizes.filter(|&bytes| bytes > 0));
        let max_zone_bytes = compute_zone_limit(zone_sizes.len()) as u64 * self.data_bytes;
        zone_sizes.iter().map(|&bytes| bytes.min(max_zone_bytes)).sum::<u64>()
            >= REPLICA_COUNT as u64 * self.data_bytes
    }
}

/// Returns the busy seconds of `server` per request. Larger batches lower that, so it is an upper bound
/// for a higher load.
fn compute_request_cost(server: &ServerSnapshot) -> f32 {
    let busy_fraction: f32 = server.workers.iter().map(|worker| worker.busy_fraction).sum();
    busy_fraction / server.workers.iter().map(|worker| worker.work_rate).sum::<f32>().max(1.0)
}
