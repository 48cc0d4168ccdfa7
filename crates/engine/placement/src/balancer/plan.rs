//! Chooses the partitions that leave overloaded workers, and their targets.
//!
//! A worker hands hot partitions over first, and copies them only once no handover helps. One that is too
//! hot for any other worker stays, and the cold ones leave instead, so it ends up with its worker to itself.

use std::time::Duration;

use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::control::WorkerReport;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use super::load_model::{LoadModel, WorkerId, find_owner_index};
use super::rules::{BUSY_FRACTION, is_hot, is_improvement, select_hot_partitions};
use crate::cluster::{Cluster, Partition, Server};
use crate::members::Members;
use crate::moves::PlannedMove;

/// A partition moves during its cooldown only if its worker has been saturated for this long since.
const SECOND_MOVE_DELAY: Duration = Duration::from_secs(1);
/// After the first move, others follow while each target stays below this share of the source's rate.
const MAX_LEVELING_SHARE: f32 = 0.95;
/// A copy takes this long whatever its size: a new link, an image and two changes of the members.
const MIN_COPY_DURATION: Duration = Duration::from_millis(50);
/// Cold partitions move only if the overload lasts this long, since each move gains little.
const COLD_MOVE_DELAY: Duration = Duration::from_millis(300);
/// Together they must also make up this share of the worker's rate.
const MIN_COLD_SHARE: f32 = 0.1;
/// The largest number of cold partitions that one worker gives up at once.
const MAX_COLD_MOVE_COUNT: usize = 64;

/// A primary that moves between two servers.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub partition: PartitionId,
    pub step: PlannedMove,
    pub target_worker_index: u16,
}

/// An overloaded worker.
#[derive(Clone, Copy)]
struct Source<'a> {
    id: WorkerId,
    report: &'a WorkerReport,
    /// The number of transfers that were planned before its own.
    first_transfer_index: usize,
}

/// The moves of one decision.
pub(super) struct Plan<'a> {
    cluster: &'a Cluster,
    model: LoadModel<'a>,
    /// The bytes per second that a copy is expected to reach.
    copy_rate: f64,
    /// A server whose last report is earlier is no target.
    min_report_time: Timestamp,
    pub transfers: Vec<Transfer>,
}

impl<'a> Plan<'a> {
    pub fn new(cluster: &'a Cluster, copy_rate: f64, min_report_time: Timestamp) -> Self {
        let model = LoadModel::new(cluster);
        Self { cluster, model, copy_rate, min_report_time, transfers: Vec::new() }
    }

    /// Plans the moves away from the worker of `report` on `server`, which has been overloaded for
    /// `duration`.
    pub fn relieve_worker(&mut self, server: ServerId, report: &WorkerReport, duration: Duration) {
        let first_transfer_index = self.transfers.len();
        let source = Source { id: (server, report.worker_index), report, first_transfer_index };
        self.hand_over_hot_partitions(source);
        // The next report shows whether the moves that have started suffice.
        let is_leaving = |partition: &Partition| {
            partition.route.primary != Some(server)
                || (partition.placement.active_move.as_ref())
                    .is_some_and(|step| step.reason == MoveReason::Load)
        };
        let mut partitions = (report.partitions.iter())
            .filter_map(|(state, _)| self.cluster.partitions.get(state.partition.to_index()));
        if self.has_transfer(source) || partitions.any(is_leaving) {
            return;
        }
        self.copy_hot_partitions(source, duration);
        if !self.has_transfer(source) && duration >= COLD_MOVE_DELAY {
            self.hand_over_cold_partitions(source);
        }
    }

    fn hand_over_hot_partitions(&mut self, source: Source) {
        for id in self.list_hot_partitions(source, |_| false) {
            let followers = Members::new(self.cluster, id).iterate_role_candidates();
            self.try_transfer(id, source, iterate_workers(followers));
        }
    }

    /// Starts the copies that together take no longer than the overload has lasted. So a burst costs at
    /// most its own `duration` in copying.
    fn copy_hot_partitions(&mut self, source: Source, duration: Duration) {
        let Some(duration) = duration.checked_sub(MIN_COPY_DURATION) else { return };
        let mut budget_bytes = (duration.as_secs_f64() * self.copy_rate) as u64;
        for id in self.list_hot_partitions(source, |partition| partition.was_handed_over_for_load) {
            let members = Members::new(self.cluster, id);
            let servers = self.cluster.servers.values();
            let others = servers
                .filter(|server| members.can_add_server(server) && !server.slowness.is_slow());
            if let Some(remaining_bytes) =
                budget_bytes.checked_sub(members.partition.load.byte_count)
                && self.try_transfer(id, source, iterate_workers(others))
            {
                budget_bytes = remaining_bytes;
            }
        }
    }

    /// Plans no copy, since that would cost more than a cold partition does.
    fn hand_over_cold_partitions(&mut self, source: Source) {
        let (cluster, WorkerReport { partitions, load, .. }) = (self.cluster, source.report);
        let rates = partitions.iter().map(|(report, load)| (report.partition, load.request_rate));
        let is_candidate = |&(id, rate): &(PartitionId, f32)| {
            rate > 0.0
                && !is_hot(rate, load.work_rate)
                && self.is_movable(id, source)
                && !cluster.get_partition(id).placement.is_manual
                && cluster.get_partition(id).cooldown_until <= cluster.now
        };
        let mut cold_partitions: Vec<_> = rates.filter(is_candidate).collect();
        let cold_rate: f32 = cold_partitions.iter().map(|(_, rate)| rate).sum();
        if cold_rate < MIN_COLD_SHARE * load.work_rate {
            return;
        }
        cold_partitions.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        for (id, _) in cold_partitions {
            if self.transfers.len() == source.first_transfer_index + MAX_COLD_MOVE_COUNT {
                break;
            }
            let followers = Members::new(cluster, id).iterate_role_candidates();
            let owners = followers.map(|server| (server, find_owner_index(cluster, server, id)));
            self.try_transfer(id, source, owners);
        }
    }

    /// Returns the hot partitions that may leave `source`, the hottest first, and those that have just
    /// moved last. The cooldown does not apply to one that satisfies `is_exempt`.
    fn list_hot_partitions(
        &self,
        source: Source,
        is_exempt: impl Fn(&Partition) -> bool,
    ) -> Vec<PartitionId> {
        let (cluster, now) = (self.cluster, self.cluster.now);
        let is_ready = |partition: &Partition| {
            partition.cooldown_until <= now
                || is_exempt(partition)
                || source.report.load.is_saturated
                    && !partition.has_new_primary(SECOND_MOVE_DELAY, now)
        };
        let ids = select_hot_partitions(source.report).into_iter().map(|(id, _)| id);
        let mut ids: Vec<_> = ids
            .filter(|&id| self.is_movable(id, source) && is_ready(cluster.get_partition(id)))
            .collect();
        ids.sort_by_key(|&id| now < cluster.get_partition(id).cooldown_until);
        ids
    }

    fn is_movable(&self, id: PartitionId, source: Source) -> bool {
        let partition = self.cluster.partitions.get(id.to_index());
        partition.filter(|_| id != PartitionId::SYSTEM).is_some_and(|partition| {
            partition.placement.active_move.is_none()
                && !partition.placement.is_pinned
                && partition.route.primary == Some(source.id.0)
                && partition.get_report(self.cluster.now).is_some()
        })
    }

    fn has_transfer(&self, source: Source) -> bool {
        self.transfers.len() > source.first_transfer_index
    }

    /// Moves `id` to the idlest of `workers`, if that lowers the higher of the two rates. Returns whether
    /// it did.
    fn try_transfer(
        &mut self,
        id: PartitionId,
        source: Source,
        workers: impl Iterator<Item = (&'a Server, u16)>,
    ) -> bool {
        let workers = workers.filter(|(server, _)| server.reported_at >= self.min_report_time);
        let candidates = workers.filter_map(|(server, index)| {
            server.workers.get(usize::from(index)).filter(|load| !load.is_saturated)?;
            Some((server, index, self.model.predict_rate((server.info.id, index), id)))
        });
        let Some((server, target_worker_index, target_rate)) =
            candidates.min_by(|(.., first), (.., second)| first.total_cmp(second))
        else {
            return false;
        };
        let source_rate = self.model.get_rate(source.id);
        // The first move needs a wider margin, so that noise in the rates starts none.
        let is_leveling =
            self.has_transfer(source) && target_rate < MAX_LEVELING_SHARE * source_rate;
        if !is_leveling && !is_improvement(source_rate, target_rate) {
            return false;
        }
        let step = Members::new(self.cluster, id).plan_primary_move(server, MoveReason::Load);
        self.model.apply_move(id, source.id, step, target_worker_index);
        self.transfers.push(Transfer { partition: id, step, target_worker_index });
        true
    }
}

/// Any worker will do for a hot partition, because its server spreads those.
fn iterate_workers<'a>(
    servers: impl Iterator<Item = &'a Server>,
) -> impl Iterator<Item = (&'a Server, u16)> {
    servers
        .filter(|server| !server.is_saturated())
        .flat_map(|server| (0..server.info.worker_count).map(move |index| (server, index)))
}

/// Returns whether giving the role of `id` to `target` would move load to a busier worker.
pub(crate) fn would_add_load(
    cluster: &Cluster,
    id: PartitionId,
    source: &Server,
    target: &Server,
) -> bool {
    let [source, target] = [source, target].map(|server| {
        let is_complete = server.workers.len() == usize::from(server.info.worker_count);
        let index = find_owner_index(cluster, server, id);
        server.workers.get(usize::from(index)).filter(|_| is_complete)
    });
    source.zip(target).is_some_and(|(source, target)| {
        target.busy_fraction >= BUSY_FRACTION / 2.0 && target.work_rate > source.work_rate
    })
}
