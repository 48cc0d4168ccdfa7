//! Plans where the partitions of a sale's keys go, as a pure function of the status.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::TYPICAL_FOLLOWER_SHARE;
use super::layout::{compute_default_owner, compute_zone_limit};
use super::status::{ClusterStatus, PartitionState, ServerState};
use crate::id::{PartitionId, ServerId};

/// A handover must leave its target below this share of the source's load, which excludes cycles.
const MAX_HANDOVER_SHARE: f32 = 0.99;
/// A copy must gain more, because it costs more.
const MAX_COPY_SHARE: f32 = 0.8;

/// One move of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SpreadMove {
    /// The partition that moves.
    pub partition: PartitionId,
    /// Its present primary.
    pub from: ServerId,
    /// Its new primary.
    pub to: ServerId,
    /// Whether that server needs a copy first.
    pub is_copy: bool,
}

/// The planned members of one partition, as indexes into [`ClusterStatus::servers`], the primary first.
struct Placement {
    id: PartitionId,
    weight: f32,
    members: Vec<usize>,
    is_movable: bool,
}

/// The expected load of each worker, by server index and worker index.
struct WorkerLoads<'a> {
    status: &'a ClusterStatus,
    loads: Vec<Vec<f32>>,
}

/// Returns the moves that level the workers, if each partition takes a load in proportion to its value in
/// `weights`. It prefers handovers to copies. Pinned partitions, and those that are not healthy, stay.
pub fn plan_spread(
    status: &ClusterStatus,
    weights: &BTreeMap<PartitionId, f32>,
) -> Vec<SpreadMove> {
    let loads = status.servers.iter().map(|server| vec![0.0; server.worker_count.max(1).into()]);
    let mut workers = WorkerLoads { status, loads: loads.collect() };
    let mut placements: Vec<_> =
        weights.iter().filter_map(|(&id, &weight)| Placement::new(status, id, weight)).collect();
    placements.sort_by(|first, second| second.weight.total_cmp(&first.weight));
    placements.iter().for_each(|placement| workers.add_load(placement, 1.0));
    placements.retain(|placement| placement.is_movable);
    workers.plan_handovers(&mut placements);
    workers.plan_copies(&mut placements);
    workers.plan_handovers(&mut placements);
    let moves = placements.iter().filter_map(|Placement { id, members, .. }| {
        let (present, to) = (&status.partitions[usize::from(id.0)], status.servers[members[0]].id);
        let from = present.primary.filter(|&from| from != to)?;
        Some(SpreadMove { partition: *id, from, to, is_copy: !present.replicas.contains(&to) })
    });
    moves.collect()
}

impl Placement {
    fn new(status: &ClusterStatus, id: PartitionId, weight: f32) -> Option<Self> {
        let partition = status.partitions.get(usize::from(id.0))?;
        let primary = partition.primary?;
        let followers = partition.replicas.iter().copied().filter(|&server| server != primary);
        let find_index = |id| status.servers.binary_search_by_key(&id, |server| server.id).ok();
        let members =
            [primary].into_iter().chain(followers).map(find_index).collect::<Option<_>>()?;
        let is_movable = !partition.is_pinned && partition.state == PartitionState::Healthy;
        Some(Self { id, weight, members, is_movable })
    }
}

impl WorkerLoads<'_> {
    fn plan_handovers(&mut self, placements: &mut [Placement]) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for placement in placements.iter_mut().filter(|placement| placement.is_movable) {
                let added_load = (1.0 - TYPICAL_FOLLOWER_SHARE) * placement.weight;
                let followers = placement.members[1..].iter().copied();
                if let Some(target) =
                    self.choose_target(placement, followers, added_load, MAX_HANDOVER_SHARE)
                {
                    self.move_primary(placement, target, target);
                    has_moved = true;
                }
            }
        }
    }

    fn plan_copies(&mut self, placements: &mut [Placement]) {
        let servers = &self.status.servers;
        let zone_limit = compute_zone_limit(
            BTreeSet::from_iter(servers.iter().map(|server| &server.zone)).len(),
        );
        // Reversed, so that the heaviest partition of the busiest worker is the last maximum.
        let mut remaining = Vec::from_iter(placements.iter_mut().rev());
        while let Some((index, _)) = (remaining.iter())
            .map(|placement| self.get_load(placement.members[0], placement.id))
            .enumerate()
            .max_by(|(_, first), (_, second)| first.total_cmp(second))
        {
            let placement = remaining.remove(index);
            let others = (0..servers.len()).filter(|index| {
                !placement.members.contains(index) && !servers[*index].is_out_of_memory
            });
            if let Some(target) =
                self.choose_target(placement, others, placement.weight, MAX_COPY_SHARE)
            {
                // The planner replaces the primary, unless the zone of the target is full.
                let mut same_zone = placement.members.clone();
                same_zone.retain(|&member| servers[member].zone == servers[target].zone);
                let removable =
                    if same_zone.len() < zone_limit { &placement.members } else { &same_zone };
                self.move_primary(placement, removable[0], target);
                placement.is_movable = false;
            }
        }
    }

    /// Returns the idlest of `candidates`, if `added_load` leaves it below `max_share` of the primary's load.
    fn choose_target(
        &self,
        placement: &Placement,
        candidates: impl Iterator<Item = usize>,
        added_load: f32,
        max_share: f32,
    ) -> Option<usize> {
        let get_load = |index: usize| self.get_load(index, placement.id);
        candidates
            .filter(|&index| self.status.servers[index].state == ServerState::Up)
            .min_by(|&first, &second| get_load(first).total_cmp(&get_load(second)))
            .filter(|&index| {
                get_load(index) + added_load < max_share * get_load(placement.members[0])
            })
    }

    fn move_primary(&mut self, placement: &mut Placement, removed: usize, target: usize) {
        self.add_load(placement, -1.0);
        placement.members.retain(|&member| member != removed);
        placement.members.insert(0, target);
        self.add_load(placement, 1.0);
    }

    fn add_load(&mut self, placement: &Placement, sign: f32) {
        for (position, &server_index) in placement.members.iter().enumerate() {
            let share = if position == 0 { 1.0 } else { TYPICAL_FOLLOWER_SHARE };
            let worker_index = self.find_owner(server_index, placement.id);
            self.loads[server_index][worker_index] += sign * share * placement.weight;
        }
    }

    fn get_load(&self, server_index: usize, id: PartitionId) -> f32 {
        self.loads[server_index][self.find_owner(server_index, id)]
    }

    fn find_owner(&self, server_index: usize, id: PartitionId) -> usize {
        let worker_count = self.status.servers[server_index].worker_count;
        compute_default_owner(id, self.status.partitions.len() as u16, worker_count).into()
    }
}
