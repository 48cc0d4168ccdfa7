//! The start and the end of a worker: replay, readiness, and the graceful stop.

pub(super) mod isolation;
mod readiness;
mod shutdown;

use rustc_hash::FxHashMap;
use stampede_base::{DiskBatch, LogPressure, Record};
use stampede_protocol::cluster_version::UnsupportedVersion;
use stampede_protocol::frame::FrameError;
use stampede_protocol::id::PartitionId;
use stampede_store::prefetch::prefetch_all;

pub use self::readiness::NotReady;
pub(super) use self::readiness::PartitionReadiness;
pub(super) use self::shutdown::ShutdownProgress;
use super::Worker;
use super::test_version::is_test_frame;
use crate::replication::{CheckpointStep, ReplicaReplay};

/// The records of one partition after which a replay applies their entries.
const MAX_REPLAY_RUN_LENGTH: usize = 128;
/// How many records ahead a replay prefetches, and how much of each.
const REPLAY_PREFETCH_DISTANCE: usize = 8;
const REPLAY_PREFETCH_BYTES: usize = 512;

/// The saved state cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// A record does not decode.
    #[error("invalid record: {0}")]
    InvalidRecord(#[from] FrameError),
    /// The log has records, but the cluster record is missing or does not match them.
    #[error("the log has a record for partition {0}, which the cluster record does not cover")]
    UnknownPartition(PartitionId),
    /// The cluster record has a version that this release does not support.
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
}

/// The state of a replay.
#[derive(Default)]
pub struct Replay {
    replicas: FxHashMap<PartitionId, ReplicaReplay>,
    /// The number of calls of [`Worker::replay`] so far.
    segment_count: u64,
}

impl Worker {
    /// Loads `records` of the images of partitions that this worker owns. They precede [`Self::replay`].
    pub fn load_image_records<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> Result<(), ReplayError> {
        let replay = self.replay.as_mut().expect("replay precedes the first turn");
        for Record { partition: id, body } in records {
            let partition =
                self.partitions.get_without_flush(id).ok_or(ReplayError::UnknownPartition(id))?;
            replay.replicas.entry(id).or_default().replay_record(
                body,
                &mut partition.replica,
                &mut self.environment.borrow_context(),
            )?;
        }
        Ok(())
    }

    /// Loads this worker's share of `records`. Before its first turn, every worker is given every
    /// record of the log, in order. The earliest records of any partition may be missing.
    ///
    /// The records of one call are replayed partition by partition, so that they share their cache
    /// misses. A whole segment is therefore much faster than its batches one by one.
    pub fn replay<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> Result<(), ReplayError> {
        let mut records = self.collect_own_records(records)?;
        records.sort_by_key(|record| record.partition);
        let replay = self.replay.as_mut().expect("replay precedes the first turn");
        let runs = records.chunk_by(|first, second| first.partition == second.partition);
        let mut later_records = records.iter().skip(REPLAY_PREFETCH_DISTANCE);
        for run in runs.flat_map(|run| run.chunks(MAX_REPLAY_RUN_LENGTH)) {
            let id = run[0].partition;
            let partition = self.partitions.get_without_flush(id).expect("the record is owned");
            self.background
                .checkpoints
                .first_replayed_segments
                .entry(id)
                .or_insert(replay.segment_count);
            let replica_replay = replay.replicas.entry(id).or_default();
            for record in run {
                if let Some(Record { body, .. }) = later_records.next() {
                    prefetch_all(&body[..body.len().min(REPLAY_PREFETCH_BYTES)]);
                }
                replica_replay.replay_record(
                    record.body,
                    &mut partition.replica,
                    &mut self.environment.borrow_context(),
                )?;
            }
            ReplicaReplay::apply_entries(
                &mut partition.replica,
                &mut self.environment.borrow_context(),
            );
        }
        replay.segment_count += 1;
        // No turn frees the copies that tombstones and images have replaced.
        self.environment.replication.discarded_stores.clear();
        Ok(())
    }

    fn collect_own_records<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> Result<Vec<Record<'a>>, ReplayError> {
        let mut own_records = Vec::new();
        let version = self.environment.get_written_version();
        for record in records.filter(|record| !is_test_frame(version, record.body)) {
            if self.environment.replication.ceiling.replay_record(record.body) {
                continue;
            }
            if record.partition == PartitionId::SYSTEM {
                ReplicaReplay::replay_system_record(
                    record.body,
                    &mut self.environment.borrow_context(),
                )?;
            }
            if self.partitions.get(record.partition).is_some() {
                own_records.push(record);
            } else if self.environment.outbox.owners.get_owner(record.partition).is_none() {
                return Err(ReplayError::UnknownPartition(record.partition));
            }
        }
        Ok(own_records)
    }

    /// Passes an image of every replica to `consume`. The worker must run no turn afterward.
    pub fn write_final_checkpoint(&mut self, mut consume: impl FnMut(DiskBatch)) {
        let environment = &mut self.environment;
        let partition_total = environment.view.routing.routes.len();
        self.partitions.update_all(|partition| {
            partition.replica.stop_activity(&mut environment.borrow_context())
        });
        environment.replication.disk.enable();
        environment.turn.pressure.log = LogPressure::default();
        let report = &mut environment.replication.disk.report;
        report.segment_number += 1;
        report.cycle_start_segment = report.segment_number;
        self.partitions.update_all(|partition| {
            while partition
                .replica
                .get_local_copy_mut()
                .write_checkpoint_part(&mut environment.borrow_context())
                != CheckpointStep::Complete
            {
                let batch = &environment.replication.disk.batch;
                if !batch.image_events.is_empty() {
                    environment.replication.disk.take_batch(partition_total).map(&mut consume);
                }
            }
        });
        environment.replication.disk.take_batch(partition_total).map(consume);
    }

    pub(super) fn finish_replay(&mut self) {
        let environment = &mut self.environment;
        self.partitions.update_all(|partition| {
            ReplicaReplay::finish_replay(&mut partition.replica, &mut environment.borrow_context())
        });
    }
}
