//! Spreads hot partitions over the workers of one server, which needs no planner and no copy.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::control::WorkerReport;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::rules::{is_improvement, is_overloaded, select_hot_partitions};

/// A partition stays on its new worker for at least this long.
const COOLDOWN: Duration = Duration::from_secs(5);

/// The move of a partition between two workers.
#[derive(Debug, PartialEq)]
pub struct WorkerMove {
    /// The partition that moves.
    pub partition: PartitionId,
    /// The worker that owns it.
    pub source_index: u16,
    /// The worker that receives it.
    pub target_index: u16,
}

/// The partitions that have moved recently.
#[derive(Default)]
pub struct Spreader {
    moved_at: BTreeMap<PartitionId, Timestamp>,
}

impl Spreader {
    /// Plans moves from the overloaded `workers` to the others. It adjusts the reports to the
    /// expected result, so that the planner does not move the same load again.
    pub fn plan_moves(&mut self, workers: &mut [WorkerReport], now: Timestamp) -> Vec<WorkerMove> {
        self.moved_at.retain(|_, moved_at| now - *moved_at < COOLDOWN);
        let overloaded: Vec<_> = workers.iter().map(|worker| is_overloaded(&worker.load)).collect();
        let mut moves = Vec::new();
        for source in (0..workers.len()).filter(|&index| overloaded[index]) {
            for (partition, rate) in select_hot_partitions(&workers[source]) {
                let get_rate = |index: usize| workers[index].load.work_rate;
                let targets = (0..workers.len()).filter(|&index| !overloaded[index]);
                let target = targets.min_by(|&a, &b| get_rate(a).total_cmp(&get_rate(b)));
                if let Some(target) = target
                    && is_improvement(get_rate(source), get_rate(target) + rate)
                    && !self.moved_at.contains_key(&partition)
                {
                    self.moved_at.insert(partition, now);
                    workers[source].load.is_saturated = false;
                    workers[source].load.commit_latency = Duration::ZERO;
                    workers[source].load.work_rate -= rate;
                    workers[target].load.work_rate += rate;
                    let (source_index, target_index) =
                        (workers[source].worker_index, workers[target].worker_index);
                    moves.push(WorkerMove { partition, source_index, target_index });
                }
            }
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::control::{PartitionLoad, PartitionReport, WorkerLoad};

    use super::*;

    fn create_worker(worker_index: u16, rates: &[f32]) -> WorkerReport {
        let create_partition = |(index, &request_rate): (usize, &f32)| {
            let report =
                PartitionReport { partition: PartitionId(index as u16), ..Default::default() };
            (report, PartitionLoad { request_rate, ..PartitionLoad::default() })
        };
        let work_rate = rates.iter().sum();
        WorkerReport {
            worker_index,
            load: WorkerLoad {
                is_saturated: work_rate >= 10000.0,
                work_rate,
                ..Default::default()
            },
            partitions: rates.iter().enumerate().map(create_partition).collect(),
            ..WorkerReport::default()
        }
    }

    #[test]
    fn hot_partitions_go_to_distinct_idle_workers_once_per_cooldown() {
        let create_workers = || {
            [
                create_worker(0, &[4000.0, 3000.0, 3000.0]),
                create_worker(1, &[]),
                create_worker(2, &[]),
            ]
        };
        let (mut spreader, mut workers) = (Spreader::default(), create_workers());
        let moves = spreader.plan_moves(&mut workers, Timestamp(0));
        let targets: Vec<_> =
            moves.iter().map(|step| (step.partition.0, step.target_index)).collect();
        assert_eq!(targets, [(0, 1), (1, 2)]);
        assert!(!workers[0].load.is_saturated);
        let moves = spreader.plan_moves(&mut create_workers(), Timestamp(1));
        assert!(moves.iter().all(|step| step.partition == PartitionId(2)));
    }

    #[test]
    fn partition_that_saturates_any_worker_stays() {
        let mut workers = [create_worker(0, &[10000.0]), create_worker(1, &[])];
        assert_eq!(Spreader::default().plan_moves(&mut workers, Timestamp(0)), []);
        assert!(workers[0].load.is_saturated);
    }
}
