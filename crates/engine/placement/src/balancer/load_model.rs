//! Predicts the work rate of each worker from the rates and the intended placement of the partitions.
//!
//! A worker's own report lags behind every move, and does not say which of its followers cause its load.

use rustc_hash::FxHashMap;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_transport::compute_default_owner;

use crate::cluster::{Cluster, Server};
use crate::moves::PlannedMove;

/// A server and the index of one of its workers.
pub(crate) type WorkerId = (ServerId, u16);

/// The work rates once the active and the planned moves have ended.
pub(crate) struct LoadModel<'a> {
    cluster: &'a Cluster,
    rates: FxHashMap<WorkerId, f32>,
}

impl<'a> LoadModel<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let mut model = Self { cluster, rates: FxHashMap::default() };
        for (index, partition) in cluster.partitions.iter().enumerate() {
            if partition.load.request_rate == 0.0 {
                continue;
            }
            let active_move = partition.placement.active_move.as_ref();
            let next_primary = active_move.filter(|step| step.is_moving_primary());
            let primary = next_primary.map(|step| step.target).or(partition.route.primary);
            for server in partition.placement.compute_intended_replicas(&partition.route) {
                if primary == Some(server) {
                    model.add_rate((server, partition.worker_index), partition.load.request_rate);
                } else {
                    let owner = model.find_owner(server, PartitionId::from_index(index));
                    model.add_rate(owner, partition.compute_follower_rate());
                }
            }
        }
        model
    }

    pub fn get_rate(&self, worker: WorkerId) -> f32 {
        self.rates.get(&worker).copied().unwrap_or(0.0)
    }

    /// Returns the worker of `server` that owns `id` by default.
    pub fn find_owner(&self, server: ServerId, id: PartitionId) -> WorkerId {
        (server, find_owner_index(self.cluster, &self.cluster.servers[&server], id))
    }

    /// Returns the rate of `worker`, which is not the primary of `id`, if it took that role.
    pub fn predict_rate(&self, worker: WorkerId, id: PartitionId) -> f32 {
        let partition = self.cluster.get_partition(id);
        let is_follower =
            partition.route.replicas.contains(&worker.0) && worker == self.find_owner(worker.0, id);
        let present_rate = if is_follower { partition.compute_follower_rate() } else { 0.0 };
        self.get_rate(worker) - present_rate + partition.load.request_rate
    }

    /// Moves the primary of `id` from `source` to the worker `worker_index` of the target of `step`.
    pub fn apply_move(
        &mut self,
        id: PartitionId,
        source: WorkerId,
        step: PlannedMove,
        worker_index: u16,
    ) {
        let partition = self.cluster.get_partition(id);
        let (rate, follower_rate) =
            (partition.load.request_rate, partition.compute_follower_rate());
        self.add_rate(source, -rate);
        self.add_rate(self.find_owner(source.0, id), follower_rate);
        self.add_rate(self.find_owner(step.removed.unwrap_or(step.target), id), -follower_rate);
        self.add_rate((step.target, worker_index), rate);
    }

    fn add_rate(&mut self, worker: WorkerId, rate: f32) {
        *self.rates.entry(worker).or_default() += rate;
    }
}

/// Returns the index of the worker of `server` that owns `id` by default.
pub(super) fn find_owner_index(cluster: &Cluster, server: &Server, id: PartitionId) -> u16 {
    compute_default_owner(id, cluster.partitions.len() as u16 - 1, server.info.worker_count)
}
