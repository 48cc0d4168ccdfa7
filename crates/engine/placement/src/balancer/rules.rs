//! The rules that moves for load share, whether between servers or between workers.

use std::time::Duration;

use stampede_protocol::control::{WorkerLoad, WorkerReport};
use stampede_protocol::id::PartitionId;

/// A worker that is this busy gives up load once its transactions are this slow, although no request
/// queues yet. Busy time alone proves nothing, because a worker with little load spends it on small
/// batches. Latency alone may be that of a disk or the network.
pub const BUSY_FRACTION: f32 = 0.85;
const SLOW_COMMIT_LATENCY: Duration = Duration::from_millis(4);
/// A partition below this share of its worker's work is not worth a move.
const MIN_HOT_SHARE: f32 = 0.02;
/// Nor is one below this request rate: something else saturates its worker.
const MIN_HOT_RATE: f32 = 100.0;
/// The largest number of partitions that one worker gives up at once.
const MAX_HOT_PARTITION_COUNT: usize = 16;
/// After a move, the target may have at most this share of the source's former work.
const MAX_TARGET_SHARE: f32 = 0.8;

/// Returns whether a worker is busy, and its [`WorkerLoad::commit_latency`] high although no packets
/// queue in the network.
#[inline]
pub fn is_slow_under_load(
    busy_fraction: f32,
    commit_latency: Duration,
    network_delay: Duration,
) -> bool {
    busy_fraction >= BUSY_FRACTION
        && commit_latency >= SLOW_COMMIT_LATENCY
        && network_delay.is_zero()
}

/// Returns whether a worker shows signs of too much load.
pub(super) fn is_overloaded(load: &WorkerLoad) -> bool {
    load.is_saturated
        || is_slow_under_load(load.busy_fraction, load.commit_latency, load.network_delay)
}

/// Returns whether a partition with `request_rate` matters to a worker with `work_rate`.
pub fn is_hot(request_rate: f32, work_rate: f32) -> bool {
    request_rate > MIN_HOT_RATE.max(MIN_HOT_SHARE * work_rate)
}

/// Returns the partitions of `worker` that are worth moving, with their rates, hottest first.
pub(super) fn select_hot_partitions(worker: &WorkerReport) -> Vec<(PartitionId, f32)> {
    let rates =
        worker.partitions.iter().map(|(report, load)| (report.partition, load.request_rate));
    let is_movable = |&(id, rate): &(PartitionId, f32)| {
        id != PartitionId::SYSTEM && is_hot(rate, worker.load.work_rate)
    };
    let mut hot: Vec<_> = rates.filter(is_movable).collect();
    hot.sort_by(|(_, first), (_, second)| second.total_cmp(first));
    hot.truncate(MAX_HOT_PARTITION_COUNT);
    hot
}

/// Returns whether a move that raises its target to `target_rate` leaves it well below the source's
/// current rate. A partition that would saturate any worker therefore stays where it is.
pub(super) fn is_improvement(source_rate: f32, target_rate: f32) -> bool {
    target_rate < MAX_TARGET_SHARE * source_rate
}
