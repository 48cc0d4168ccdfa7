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
    /// The servers that can take copies.
    targets: Vec<RepairTarget>,
}

/// A server that can take copies, as the predicted repairs fill it.
#[derive(Clone, Copy)]
struct RepairTarget {
    id: ServerId,
    /// An index into [`RunningServers::zones`].
    zone_index: usize,
    copy_count: usize,
    free_bytes: u64,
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
        let mut targets = Vec::new();
        for (zone_index, zone) in zones.values().enumerate() {
            for &(id, max_bytes) in zone.iter().filter(|&&(_, max_bytes)| max_bytes > 0) {
                let (server, partitions) = &servers[&id];
                let sizes =
                    partitions.iter().map(|id| snapshot.partitions[id.to_index()].load.byte_count);
                let is_full = server.workers.iter().any(|worker| worker.is_out_of_memory);
                let free_bytes = if is_full { 0 } else { max_bytes.saturating_sub(sizes.sum()) };
                targets.push(RepairTarget {
                    id,
                    zone_index,
                    copy_count: partitions.len(),
                    free_bytes,
                });
            }
        }
        Self { snapshot, servers, zones, data_bytes, targets }
    }

    /// `lost` is sorted.
    fn predict_loss(&self, scope: FailureScope, name: String, lost: &[ServerId]) -> Headroom {
        let is_lost = |id: &ServerId| lost.binary_search(id).is_ok();
        let mut affected = Vec::from_iter(lost.iter().flat_map(|id| &self.servers[id].1).copied());
        affected.sort_unstable();
        affected.dedup();
        let partition_count = self.snapshot.partitions.len().saturating_sub(1) as u16;
        let (mut busy_fractions, mut unavailable_partition_count) = (BTreeMap::new(), 0);
        let mut is_planner_lost = false;
        for &id in &affected {
            let partition = &self.snapshot.partitions[id.to_index()];
            let current = partition.report.iter().flat_map(|report| &report.current);
            let survivors = current.filter(|id| !is_lost(id)).filter_map(|id| self.servers.get(id));
            let is_stopped = survivors.clone().count() <= REPLICA_COUNT / 2;
            is_planner_lost |= is_stopped && id == PartitionId::SYSTEM;
            unavailable_partition_count += u32::from(is_stopped && id != PartitionId::SYSTEM);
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
        // The system partition counts only if it alone stops, as in the problems of a status.
        let unavailable_partition_count = unavailable_partition_count.max(is_planner_lost.into());
        let max_busy_fraction = busy_fractions.into_values().fold(0.0, f32::max);
        Headroom {
            scope,
            name,
            unavailable_partition_count,
            max_busy_fraction,
            can_carry_load: unavailable_partition_count == 0 && max_busy_fraction <= 1.0,
            can_repair: unavailable_partition_count == 0
                && self.can_store_copies(is_lost)
                && self.can_rebuild_copies(affected, is_lost),
        }
    }

    /// Returns whether each of the `affected` partitions finds one server with room for a whole copy. The
    /// planner fills the server with the fewest copies, and may reach the largest partition last.
    fn can_rebuild_copies(
        &self,
        mut affected: Vec<PartitionId>,
        is_lost: impl Fn(&ServerId) -> bool,
    ) -> bool {
        let get_size = |id: &PartitionId| self.snapshot.partitions[id.to_index()].load.byte_count;
        affected.sort_by_key(get_size);
        let total_bytes: u64 = affected.iter().map(get_size).sum();
        let mut targets = self.targets.clone();
        targets.retain(|target| !is_lost(&target.id));
        let zone_count = targets.chunk_by(|a, b| a.zone_index == b.zone_index).count();
        let zone_limit = compute_zone_limit(zone_count);
        // If any server could take all copies, the choice does not matter, and no search is needed.
        let is_any_sufficient = targets.iter().all(|target| target.free_bytes >= total_bytes);
        let zone_names = Vec::from_iter(self.zones.keys().copied());
        affected.iter().all(|id| {
            let report = self.snapshot.partitions[id.to_index()].report.iter();
            let members = report.flat_map(|report| &report.current).filter(|id| !is_lost(id));
            let survivors = Vec::from_iter(members.filter_map(|id| {
                let zone = self.servers.get(id)?.0.info.zone.as_str();
                Some((*id, zone_names.binary_search(&zone).ok()?))
            }));
            if survivors.len() >= REPLICA_COUNT {
                return true;
            }
            let byte_count = get_size(id);
            let mut permitted = targets.iter_mut().filter(|target| {
                let in_zone = survivors.iter().filter(|(_, index)| *index == target.zone_index);
                target.free_bytes >= byte_count
                    && in_zone.count() < zone_limit
                    && survivors.iter().all(|(id, _)| *id != target.id)
            });
            if is_any_sufficient {
                return permitted.next().is_some();
            }
            let Some(target) = permitted.min_by_key(|target| target.copy_count) else {
                return false;
            };
            target.copy_count += 1;
            target.free_bytes -= byte_count;
            true
        })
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
