//! Chooses the partitions that leave overloaded workers, and their targets.
//!
//! Hot partitions go first. One that is too hot for any other worker stays, and the cold ones leave
//! instead, so it ends up with its worker to itself.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::control::{WorkerLoad, WorkerReport};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_transport::compute_default_owner;

use super::rules::{BUSY_FRACTION, is_hot, is_improvement, select_hot_partitions};
use crate::cluster::{Cluster, Server};
use crate::members::Members;
use crate::moves::PlannedMove;

/// A handover is preferred to a migration if it leaves its target below this share of the source's
/// rate. The margin is wide because the rate of a saturated worker understates its demand.
const MAX_HANDOVER_SHARE: f32 = 0.55;
/// A copy starts once the overload has lasted as long as the copy takes at this many bytes per second.
const ASSUMED_COPY_RATE: f64 = 500e6;
/// An overload has lasted about this long when it is first reported.
const DETECTION_DELAY: Duration = Duration::from_millis(200);
/// A partition moves during its cooldown only if its worker has been saturated for this long since.
const SECOND_MOVE_DELAY: Duration = Duration::from_secs(1);
/// A cold partition moves while the target stays below this share of what the source keeps.
const MAX_COLD_TARGET_SHARE: f32 = 0.95;
/// Cold partitions move only if the overload lasts this long, since each move gains little.
const COLD_MOVE_DELAY: Duration = Duration::from_millis(300);
/// Together they must also make up this share of the worker's rate.
const MIN_COLD_SHARE: f32 = 0.1;
/// The largest number of cold partitions that one worker gives up at once.
const MAX_COLD_MOVE_COUNT: usize = 64;

/// Load that moves between two servers.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub partition: PartitionId,
    pub source: ServerId,
    pub step: PlannedMove,
    target_worker_index: usize,
    request_rate: f32,
}

/// A worker that might take a partition.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    server: &'a Server,
    worker_index: usize,
    /// Its work rate once the planned load has arrived.
    work_rate: f32,
}

/// The moves of one decision.
pub(super) struct Plan<'a> {
    cluster: &'a Cluster,
    /// The request rates that workers are about to receive, by server and worker index.
    added_rates: BTreeMap<(ServerId, usize), f32>,
    pub transfers: Vec<Transfer>,
}

impl<'a> Plan<'a> {
    pub fn new(cluster: &'a Cluster, earlier_transfers: &[Transfer]) -> Self {
        let mut plan = Self { cluster, added_rates: BTreeMap::new(), transfers: Vec::new() };
        earlier_transfers.iter().for_each(|transfer| plan.add_rate(transfer));
        plan
    }

    /// Plans the moves away from `workers` of `source`, which has been overloaded for `duration`.
    pub fn add_source(&mut self, source: ServerId, workers: &[WorkerReport], duration: Duration) {
        if self.cluster.record.is_balancing_paused {
            return;
        }
        for worker in workers {
            let leaving = worker.partitions.iter().filter(|(report, _)| {
                let partition = self.cluster.partitions.get(report.partition.to_index());
                let active_move =
                    partition.and_then(|partition| partition.placement.active_move.as_ref());
                active_move.is_some_and(|step| step.is_moving_primary() && step.target != source)
            });
            let leaving_rate: f32 = leaving.map(|(_, load)| load.request_rate).sum();
            let remaining_rate = worker.load.work_rate - leaving_rate;
            let previous_count = self.transfers.len();
            self.move_hot_partitions(source, worker, remaining_rate, duration);
            if self.transfers.len() == previous_count
                && leaving_rate == 0.0
                && duration >= COLD_MOVE_DELAY
            {
                self.move_cold_partitions(source, worker);
            }
        }
    }

    fn move_hot_partitions(
        &mut self,
        source: ServerId,
        worker: &WorkerReport,
        mut remaining_rate: f32,
        duration: Duration,
    ) {
        let (cluster, now) = (self.cluster, self.cluster.now);
        let mut hot_partitions = select_hot_partitions(worker);
        hot_partitions.retain(|&(id, _)| self.is_movable(id, source));
        hot_partitions.sort_by_key(|&(id, _)| now < cluster.get_partition(id).cooldown_until);
        for (id, rate) in hot_partitions {
            let members = Members::new(cluster, id);
            let may_move_again = worker.load.is_saturated
                && !members.partition.has_new_primary(SECOND_MOVE_DELAY, now);
            if now < members.partition.cooldown_until && !may_move_again {
                continue;
            }
            let backup = self.find_idlest_worker(members.iterate_role_candidates());
            let is_backup_sufficient = backup.is_some_and(|backup| {
                backup.work_rate + rate <= MAX_HANDOVER_SHARE * worker.load.work_rate
            });
            let copy_duration_s = members.partition.load.byte_count as f64 / ASSUMED_COPY_RATE;
            let mut target = backup;
            if !is_backup_sufficient
                && copy_duration_s <= (duration + DETECTION_DELAY).as_secs_f64()
            {
                let others = cluster.servers.values();
                let others = others.filter(|server| members.can_add_server(server));
                let is_worth_copy = |other: &Candidate| {
                    backup.is_none_or(|backup| other.work_rate + rate / 2.0 < backup.work_rate)
                };
                target = self.find_idlest_worker(others).filter(is_worth_copy).or(backup);
            }
            if let Some(target) =
                target.filter(|target| is_improvement(remaining_rate, target.work_rate, rate))
            {
                remaining_rate -= rate;
                self.add_transfer(id, source, target, rate);
            }
        }
    }

    /// Plans handovers only, since a copy would cost more than a cold partition does.
    fn move_cold_partitions(&mut self, source: ServerId, worker: &WorkerReport) {
        let (cluster, mut remaining_rate) = (self.cluster, worker.load.work_rate);
        let rates =
            worker.partitions.iter().map(|(report, load)| (report.partition, load.request_rate));
        let is_candidate = |&(id, rate): &(PartitionId, f32)| {
            rate > 0.0
                && !is_hot(rate, worker.load.work_rate)
                && self.is_movable(id, source)
                && !cluster.get_partition(id).placement.is_manual
                && cluster.get_partition(id).cooldown_until <= cluster.now
        };
        let mut cold_partitions: Vec<_> = rates.filter(is_candidate).collect();
        if cold_partitions.iter().map(|(_, rate)| rate).sum::<f32>()
            < MIN_COLD_SHARE * remaining_rate
        {
            return;
        }
        cold_partitions.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let max_count = self.transfers.len() + MAX_COLD_MOVE_COUNT;
        for (id, rate) in cold_partitions {
            let backups = Members::new(cluster, id).iterate_role_candidates();
            let owners = backups.filter_map(|server| {
                self.create_candidate(server, find_owner(cluster, server, id)?.0)
            });
            // The first move needs a wider margin, so that noise in the rates starts none.
            let has_started = remaining_rate < worker.load.work_rate;
            if let Some(target) = select_idlest(owners)
                && (has_started || is_improvement(remaining_rate, target.work_rate, rate))
                && target.work_rate + rate <= MAX_COLD_TARGET_SHARE * (remaining_rate - rate)
                && self.transfers.len() < max_count
            {
                remaining_rate -= rate;
                self.add_transfer(id, source, target, rate);
            }
        }
    }

    fn is_movable(&self, id: PartitionId, source: ServerId) -> bool {
        let partition = self.cluster.partitions.get(id.to_index());
        partition.filter(|_| id != PartitionId::SYSTEM).is_some_and(|partition| {
            partition.placement.active_move.is_none()
                && !partition.placement.is_pinned
                && partition.route.primary == Some(source)
                && partition.get_report(self.cluster.now).is_some()
        })
    }

    /// Any worker will do for a hot partition, because its server spreads those.
    fn find_idlest_worker(
        &self,
        servers: impl Iterator<Item = &'a Server>,
    ) -> Option<Candidate<'a>> {
        select_idlest(servers.filter(|server| !server.is_saturated()).flat_map(|server| {
            (0..server.workers.len()).filter_map(move |index| self.create_candidate(server, index))
        }))
    }

    fn create_candidate(&self, server: &'a Server, worker_index: usize) -> Option<Candidate<'a>> {
        let load = server.workers.get(worker_index).filter(|load| !load.is_saturated)?;
        let added_rate = self.added_rates.get(&(server.info.id, worker_index)).unwrap_or(&0.0);
        Some(Candidate { server, worker_index, work_rate: load.work_rate + added_rate })
    }

    fn add_transfer(
        &mut self,
        id: PartitionId,
        source: ServerId,
        target: Candidate,
        request_rate: f32,
    ) {
        let members = Members::new(self.cluster, id);
        let is_member = members.partition.route.replicas.contains(&target.server.info.id);
        let removed = members.choose_removed_member(target.server).filter(|_| !is_member);
        let step = PlannedMove { reason: MoveReason::Load, removed, target: target.server.info.id };
        let transfer = Transfer {
            partition: id,
            source,
            step,
            target_worker_index: target.worker_index,
            request_rate,
        };
        self.add_rate(&transfer);
        self.transfers.push(transfer);
    }

    fn add_rate(&mut self, transfer: &Transfer) {
        let worker = (transfer.step.target, transfer.target_worker_index);
        *self.added_rates.entry(worker).or_default() += transfer.request_rate;
    }
}

fn select_idlest<'a>(candidates: impl Iterator<Item = Candidate<'a>>) -> Option<Candidate<'a>> {
    candidates.min_by(|first, second| first.work_rate.total_cmp(&second.work_rate))
}

/// Returns the index and the load of the worker of `server` that owns `id` by default.
fn find_owner<'a>(
    cluster: &Cluster,
    server: &'a Server,
    id: PartitionId,
) -> Option<(usize, &'a WorkerLoad)> {
    let (partition_count, worker_count) =
        (cluster.partitions.len() as u16 - 1, server.info.worker_count);
    let index = usize::from(compute_default_owner(id, partition_count, worker_count));
    let is_complete = server.workers.len() == usize::from(worker_count);
    Some((index, server.workers.get(index).filter(|_| is_complete)?))
}

/// Returns whether giving the role of `id` to `target` would move load to a busier worker.
pub(crate) fn would_add_load(
    cluster: &Cluster,
    id: PartitionId,
    source: &Server,
    target: &Server,
) -> bool {
    let [source, target] = [source, target].map(|server| find_owner(cluster, server, id));
    source.zip(target).is_some_and(|((_, source), (_, target))| {
        target.busy_fraction >= BUSY_FRACTION / 2.0 && target.work_rate > source.work_rate
    })
}
