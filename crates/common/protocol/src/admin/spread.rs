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

/// The worker index that one server is to use for each of some partitions.
pub type WorkerAssignment = BTreeMap<PartitionId, u16>;

/// The planned members of one partition, as indexes into [`ClusterStatus::servers`], the primary first.
struct Placement {
    id: PartitionId,
    weight: f32,
    members: Vec<usize>,
    is_movable: bool,
}

/// The expected mean load of each server's workers, by server index.
struct WorkerLoads<'a> {
    status: &'a ClusterStatus,
    loads: Vec<f32>,
}

/// Returns the moves that level the servers' load per worker, if each partition takes a load in proportion to its
/// value in `weights`. It prefers handovers to copies. Pinned partitions, and those that are not healthy, stay.
pub fn plan_spread(
    status: &ClusterStatus,
    weights: &BTreeMap<PartitionId, f32>,
) -> Vec<SpreadMove> {
    let mut workers = WorkerLoads { status, loads: vec![0.0; status.servers.len()] };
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

/// Returns the workers that level the primaries of the partitions in `weights` within each server. The
/// followers use the primary's worker index, to which its replication traffic arrives.
pub fn plan_workers(
    status: &ClusterStatus,
    weights: &BTreeMap<PartitionId, f32>,
) -> BTreeMap<ServerId, WorkerAssignment> {
    let partition_count = status.partitions.len() as u16;
    let get_worker_count = |index: usize| status.servers[index].worker_count.max(1);
    let get_default_owner =
        |id, index: usize| compute_default_owner(id, partition_count, get_worker_count(index));
    let mut placements: Vec<_> =
        weights.iter().filter_map(|(&id, &weight)| Placement::new(status, id, weight)).collect();
    placements.sort_by(|first, second| {
        (first.members[0].cmp(&second.members[0])).then(second.weight.total_cmp(&first.weight))
    });
    let mut assignments = BTreeMap::<_, WorkerAssignment>::new();
    for group in placements.chunk_by(|first, second| first.members[0] == second.members[0]) {
        let primary = group[0].members[0];
        let mut owners =
            Vec::from_iter(group.iter().map(|placement| get_default_owner(placement.id, primary)));
        level_workers(group, &mut owners, get_worker_count(primary));
        for (Placement { id, members, .. }, owner) in group.iter().zip(owners) {
            for &member in members {
                let is_alike = get_worker_count(member) == get_worker_count(primary);
                let worker_index = if is_alike { owner } else { get_default_owner(*id, member) };
                assignments.entry(status.servers[member].id).or_default().insert(*id, worker_index);
            }
        }
    }
    assignments
}

/// Changes the `owners` of `placements` only where that gains, because each change costs requests a hop.
fn level_workers(placements: &[Placement], owners: &mut [u16], worker_count: u16) {
    let mut loads = vec![0.0_f32; worker_count.into()];
    for (placement, &owner) in placements.iter().zip(&*owners) {
        loads[usize::from(owner)] += placement.weight;
    }
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for (Placement { weight, .. }, owner) in placements.iter().zip(&mut *owners) {
            let source = usize::from(*owner);
            let idlest = (0..loads.len()).min_by(|&a, &b| loads[a].total_cmp(&loads[b]));
            if let Some(target) = idlest
                && loads[target] + weight < MAX_HANDOVER_SHARE * loads[source]
            {
                loads[source] -= weight;
                loads[target] += weight;
                (*owner, has_moved) = (target as u16, true);
            }
        }
    }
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
            .map(|placement| self.loads[placement.members[0]])
            .enumerate()
            .max_by(|(_, first), (_, second)| first.total_cmp(second))
        {
            let placement = remaining.remove(index);
            // The partition can have a worker of its server almost to itself.
            if placement.weight >= MAX_COPY_SHARE * self.loads[placement.members[0]] {
                continue;
            }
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
        let compute_load = |index| self.loads[index] + added_load / self.count_workers(index);
        candidates
            .filter(|&index| self.status.servers[index].state == ServerState::Up)
            .min_by(|&first, &second| compute_load(first).total_cmp(&compute_load(second)))
            .filter(|&index| compute_load(index) < max_share * self.loads[placement.members[0]])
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
            self.loads[server_index] +=
                sign * share * placement.weight / self.count_workers(server_index);
        }
    }

    fn count_workers(&self, server_index: usize) -> f32 {
        self.status.servers[server_index].worker_count.max(1).into()
    }
}
