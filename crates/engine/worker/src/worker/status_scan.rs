//! Computes the metrics and the readiness of a worker over several turns.

use stampede_protocol::time::Timestamp;

use super::lifecycle::PartitionReadiness;
use super::partition_scan::PartitionScan;
use super::{NotReady, Worker, WorkerMetrics};

/// The partial results of [`Worker::get_metrics`] and [`Worker::check_readiness`].
pub struct StatusScan {
    position: PartitionScan,
    metrics: WorkerMetrics,
    readiness: PartitionReadiness,
}

impl StatusScan {
    /// Returns when the scan began.
    pub fn get_start_time(&self) -> Timestamp {
        self.position.start_time
    }
}

impl Worker {
    /// Returns a scan that has visited no partition.
    pub fn start_status_scan(&self) -> StatusScan {
        StatusScan {
            position: PartitionScan::new(self.environment.turn.now),
            metrics: WorkerMetrics::default(),
            readiness: PartitionReadiness::default(),
        }
    }

    /// Does one turn's share of `scan`. Returns the metrics and the readiness once it is complete.
    pub fn advance_status_scan(
        &self,
        scan: &mut StatusScan,
    ) -> Option<(WorkerMetrics, Result<(), NotReady>)> {
        let indexes = scan.position.take_step(&self.partitions, &self.environment.turn);
        self.add_partition_metrics(indexes.clone(), &mut scan.metrics);
        self.check_partitions(indexes, &mut scan.readiness);
        scan.position.is_complete(&self.partitions).then(|| {
            let metrics = self.add_worker_metrics(std::mem::take(&mut scan.metrics));
            (metrics, self.conclude_readiness(scan.readiness))
        })
    }
}
