//! A worker's share of a checkpoint cycle, at the pace that the log sets. See
//! `journal/decisions/images-outside-the-log.md`.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::PartitionTable;
use crate::replication::CheckpointStep;
use crate::{Environment, Replica};

/// What a checkpoint costs besides its rows, in the same unit.
const PARTITION_WORK_BYTES: u64 = 256;
/// A turn writes one part, and this share of the work by which the worker is behind its pace, up to a limit.
const CATCH_UP_DIVISOR: u64 = 16;
const MAX_CATCH_UP_BYTES: u64 = 256 << 10;
/// A turn that is behind may also write as much as the worker has logged since its last parts, up to this.
/// Otherwise turns that log megabytes would outrun the pace.
const MAX_MATCHED_BYTES: u64 = 16 << 20;
/// How often a worker returns to its checkpoints while they are on pace or blocked.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The pause after a checkpoint for which the disk had no space.
const SPACE_BACKOFF: Duration = Duration::from_millis(100);

/// A replica that may owe a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DueCheckpoint {
    /// The oldest segment that the replica needs.
    first_segment: u64,
    partition: PartitionId,
    /// The estimated work that remains.
    remaining_bytes: u64,
}

#[derive(Default)]
pub struct CheckpointQueue {
    /// The oldest is first, and writes its image unless it is blocked.
    due: VecDeque<DueCheckpoint>,
    /// The replicas whose complete images wait for the chunk with this sequence number.
    syncing: VecDeque<(u64, PartitionId)>,
    /// The segment in which the replay found the first record of each replica. By this order, a cycle
    /// that a restart has interrupted frees space before it repeats any checkpoint.
    pub first_replayed_segments: FxHashMap<PartitionId, u64>,
    /// The estimated work of the cycle, and how much of it is done.
    total_bytes: u64,
    completed_bytes: u64,
    /// The size of the worker's log records when it could last write parts.
    matched_log_bytes: u64,
    start_time: Timestamp,
    paused_until: Timestamp,
}

impl CheckpointQueue {
    pub fn start_cycle(&mut self, partitions: &PartitionTable, now: Timestamp) {
        self.due = partitions
            .iterate()
            .map(|partition| self.describe_checkpoint(&partition.replica))
            .collect();
        self.due.make_contiguous().sort_unstable();
        self.total_bytes = self.due.iter().map(|due| due.remaining_bytes).sum();
        (self.completed_bytes, self.start_time) = (0, now);
    }

    /// Adds `replica`, which has moved to this worker.
    pub fn add_replica(&mut self, replica: &Replica) {
        let checkpoint = self.describe_checkpoint(replica);
        self.total_bytes += checkpoint.remaining_bytes;
        self.due.push_back(checkpoint);
    }

    /// Does one turn's share of the work. Returns when more is due.
    #[inline]
    pub fn run_turn(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) -> Timestamp {
        if self.due.is_empty() && self.syncing.is_empty() {
            return Timestamp::NEVER;
        }
        self.switch_durable_images(partitions, environment);
        let is_behind = self.write_parts(partitions, environment);
        environment.turn.now + if is_behind { Duration::ZERO } else { POLL_INTERVAL }
    }

    fn describe_checkpoint(&self, replica: &Replica) -> DueCheckpoint {
        let partition = replica.get_partition();
        let replayed_segment =
            self.first_replayed_segments.get(&partition).copied().unwrap_or_default();
        DueCheckpoint {
            first_segment: replica.get_local_copy().get_checkpoint_segment().max(replayed_segment),
            partition,
            remaining_bytes: replica.get_state().get_byte_count() + PARTITION_WORK_BYTES,
        }
    }

    /// A chunk of a cancelled image is never reported, so the end of all syncs counts for it.
    fn switch_durable_images(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) {
        let disk = &environment.replication.disk;
        let must_visit_all = environment.turn.pressure.log.exclusive_image.is_some()
            || disk.count_unsynced_image_bytes() == 0;
        let max_sequence = if must_visit_all { u64::MAX } else { disk.report.chunk_sequence };
        self.syncing.retain(|&(sequence, partition)| {
            if sequence > max_sequence
                || has_checkpoint(partition, partitions)
                    && matches!(
                        take_step(partition, partitions, environment),
                        CheckpointStep::Syncing(_)
                    )
            {
                return true;
            }
            // Unless it has switched, the replica starts over.
            self.due.push_back(DueCheckpoint { first_segment: 0, partition, remaining_bytes: 0 });
            false
        });
    }

    /// Returns the work by which the worker is behind the log's pace or its own lowest speed.
    fn compute_lag_bytes(&self, environment: &Environment) -> u64 {
        let turn = &environment.turn;
        let paced_bytes = f64::from(turn.pressure.log.due_cycle_fraction) * self.total_bytes as f64;
        let timed_bytes = (turn.now - self.start_time).as_secs_f64()
            * turn.settings.checkpoint_bytes_per_s as f64;
        let due_bytes = paced_bytes.max(timed_bytes) as u64;
        // The estimate may have been too low.
        if due_bytes >= self.total_bytes {
            u64::MAX
        } else {
            due_bytes.saturating_sub(self.completed_bytes)
        }
    }

    /// Returns whether the turn's budget, and neither the pace nor the disk, has stopped the checkpoints.
    fn write_parts(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) -> bool {
        let (now, settings) = (environment.turn.now, &environment.turn.settings);
        let max_blocked_count = settings.max_concurrent_images;
        let catch_up_bytes =
            (self.compute_lag_bytes(environment) / CATCH_UP_DIVISOR).min(MAX_CATCH_UP_BYTES);
        let logged_bytes = environment.replication.disk.count_logged_bytes() as u64;
        let matched_bytes = (logged_bytes - self.matched_log_bytes).min(MAX_MATCHED_BYTES);
        let mut byte_budget = settings.image_chunk_bytes as u64 + catch_up_bytes.max(matched_bytes);
        let can_write = now >= self.paused_until
            && environment.replication.disk.count_unsynced_image_bytes()
                < settings.image_window_bytes;
        if can_write {
            self.matched_log_bytes = logged_bytes;
        }
        let mut index = 0;
        while index < max_blocked_count
            && let Some(&DueCheckpoint { partition, .. }) = self.due.get(index)
        {
            let must_cancel = !environment.turn.pressure.log.has_image_space(partition)
                && has_checkpoint(partition, partitions);
            if !(must_cancel
                || can_write && byte_budget > 0 && self.compute_lag_bytes(environment) > 0)
            {
                index += 1;
                continue;
            }
            let start_bytes = environment.replication.disk.get_image_bytes();
            match take_step(partition, partitions, environment) {
                CheckpointStep::Written { skip_work_bytes } => {
                    let written_bytes =
                        environment.replication.disk.get_image_bytes() - start_bytes;
                    byte_budget = byte_budget.saturating_sub(
                        PARTITION_WORK_BYTES.max(written_bytes + skip_work_bytes as u64),
                    );
                    let counted_bytes = written_bytes.min(self.due[index].remaining_bytes);
                    self.due[index].remaining_bytes -= counted_bytes;
                    self.completed_bytes += counted_bytes;
                }
                CheckpointStep::Repeated => {}
                CheckpointStep::Blocked => index += 1,
                CheckpointStep::OutOfSpace => {
                    // The checkpoints of partitions that have shrunk may free the space.
                    let postponed = self.due.remove(index);
                    self.due.extend(postponed);
                    self.paused_until = now + SPACE_BACKOFF;
                    return false;
                }
                step @ (CheckpointStep::Syncing(_) | CheckpointStep::Complete) => {
                    if let CheckpointStep::Syncing(sequence) = step {
                        self.syncing.push_back((sequence, partition));
                    }
                    self.completed_bytes +=
                        self.due.remove(index).map_or(0, |due| due.remaining_bytes);
                }
            }
        }
        byte_budget == 0
    }
}

fn take_step(
    id: PartitionId,
    partitions: &mut PartitionTable,
    environment: &mut Environment,
) -> CheckpointStep {
    partitions.get_without_flush(id).map_or(CheckpointStep::Complete, |partition| {
        partition
            .replica
            .get_local_copy_mut()
            .write_checkpoint_part(&mut environment.borrow_context())
    })
}

fn has_checkpoint(id: PartitionId, partitions: &PartitionTable) -> bool {
    partitions.get(id).is_some_and(|partition| partition.replica.get_local_copy().has_checkpoint())
}
