//! Bulk work, paced so that it adds little to any one turn: images, checkpoints, freeing and compaction.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::PartitionTable;
use super::checkpoint_pace::CheckpointPace;
use super::compaction::CompactionPass;
use super::log_eviction::enforce_log_budget;
use crate::replication::{CheckpointStep, FetchAdmission};
use crate::{Environment, Replica};

/// The image parts that a worker sends in one turn.
const CHUNKS_PER_TURN: u64 = 2;
/// A worker whose requests wait this long has few, long turns, and only a migration will relieve
/// it. It sends more parts in each, as far as the streams' windows allow.
const BACKLOG_DELAY: Duration = Duration::from_millis(5);
const BACKLOGGED_CHUNKS_PER_TURN: u64 = 16;
/// A turn hashes at most this multiple of the chunks that it may send.
const HASHED_CHUNK_FACTOR: u64 = 2;
/// The records that a worker frees in one turn.
const FREED_RECORDS_PER_TURN: usize = 1024;
/// How often a worker returns to a stream or a checkpoint that no message wakes.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The bounds of the pause after the second and each further fetch in a row for which the disk had no space.
const MIN_FETCH_BACKOFF: Duration = Duration::from_millis(100);
const MAX_FETCH_BACKOFF: Duration = Duration::from_secs(10);

/// The queues of a worker's bulk work.
pub struct BackgroundWork {
    running_fetches: Vec<PartitionId>,
    /// No fetch starts before this time. The primaries repeat their requests, so it needs no timer.
    next_fetch_at: Timestamp,
    /// The pause after the next fetch for which the disk has no space.
    fetch_backoff: Duration,
    /// The replicas that may owe a checkpoint, ordered by the oldest segment that each needs. The
    /// first few write theirs.
    checkpoints: VecDeque<(u64, PartitionId)>,
    /// The segment in which the replay found the first record of each replica. By this order, a cycle
    /// that a restart has interrupted frees space before it repeats any checkpoint.
    pub first_replayed_segments: FxHashMap<PartitionId, u64>,
    checkpoint_pace: CheckpointPace,
    /// The logged bytes that earlier turns have accounted for.
    paced_bytes: usize,
    pub(super) compaction_pass: Option<CompactionPass>,
}

impl BackgroundWork {
    pub fn new(now: Timestamp) -> Self {
        Self {
            running_fetches: Vec::new(),
            next_fetch_at: now,
            fetch_backoff: Duration::ZERO,
            checkpoints: VecDeque::new(),
            first_replayed_segments: FxHashMap::default(),
            checkpoint_pace: CheckpointPace::new(now),
            paced_bytes: 0,
            compaction_pass: None,
        }
    }

    pub fn add_running_fetch(&mut self, id: PartitionId) {
        if !self.running_fetches.contains(&id) {
            self.running_fetches.push(id);
        }
    }

    pub fn start_checkpoint_cycle(&mut self, partitions: &PartitionTable) {
        self.checkpoints.clear();
        for partition in partitions.iterate_ids().filter_map(|id| partitions.get(id)) {
            self.queue_checkpoint(&partition.replica);
        }
    }

    pub fn queue_checkpoint(&mut self, replica: &Replica) {
        let id = replica.get_partition();
        let replayed_segment = self.first_replayed_segments.get(&id).copied().unwrap_or_default();
        let element = (replica.get_local_copy().get_checkpoint_segment().max(replayed_segment), id);
        let index = self.checkpoints.partition_point(|other| *other <= element);
        self.checkpoints.insert(index, element);
    }

    /// Does one turn's share of the work. Returns when more is due.
    pub fn run_turn(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) -> Timestamp {
        self.run_fetches(partitions, environment);
        enforce_log_budget(partitions, environment);
        let has_images = send_images(partitions, environment);
        let has_checkpoints = self.write_checkpoints(partitions, environment);
        self.paced_bytes = environment.replication.disk.count_logged_bytes();
        if environment.replication.comparisons.get_deadline() <= environment.turn.now {
            compare_copies(partitions, environment);
        }
        self.compaction_pass.take_if(|pass| pass.run_step(partitions, environment));
        let stores = &mut environment.replication.discarded_stores;
        // A queued fetch may wait for the last store, so another turn follows that one too.
        let has_waiting_fetch =
            !stores.is_empty() && !environment.replication.queued_fetches.is_empty();
        while stores.pop_if(|store| has_waiting_fetch && store.is_empty()).is_some() {}
        stores.pop_if(|store| store.release_records(FREED_RECORDS_PER_TURN));
        let has_stores = has_waiting_fetch || !stores.is_empty();
        let uptime_deadline = environment.replication.disk.write_due_uptime(&environment.turn);
        if has_images || has_checkpoints || has_stores || self.compaction_pass.is_some() {
            environment.turn.now
        } else if self.checkpoints.is_empty() {
            environment.view.cluster.map_or(Timestamp::NEVER, |_| {
                environment.replication.comparisons.get_deadline().min(uptime_deadline)
            })
        } else {
            environment.turn.now + POLL_INTERVAL
        }
    }

    fn run_fetches(&mut self, partitions: &mut PartitionTable, environment: &mut Environment) {
        let running_count = self.running_fetches.len();
        self.running_fetches.retain(|&id| {
            partitions.get_without_flush(id).is_some_and(|p| {
                p.replica.get_local_copy_mut().check_fetch(&mut environment.borrow_context())
            })
        });
        if self.running_fetches.len() < running_count {
            if environment.turn.pressure.log.is_space_exhausted {
                self.next_fetch_at = environment.turn.now + self.fetch_backoff;
                self.fetch_backoff =
                    (2 * self.fetch_backoff).clamp(MIN_FETCH_BACKOFF, MAX_FETCH_BACKOFF);
            } else {
                self.fetch_backoff = Duration::ZERO;
            }
        }
        while self.running_fetches.len() < environment.turn.settings.max_concurrent_images
            && self.next_fetch_at <= environment.turn.now
            && !environment.turn.pressure.log.is_space_exhausted
            && let Some(&id) = environment.replication.queued_fetches.front()
        {
            let running = self.running_fetches.iter().filter_map(|&id| partitions.get(id));
            let discarded = environment.replication.discarded_stores.iter();
            let pending_bytes = running
                .map(|partition| partition.replica.get_local_copy().estimate_fetch_bytes())
                .chain(discarded.map(|store| store.get_byte_count() as u64))
                .sum();
            match partitions.get_without_flush(id).map(|partition| {
                partition.replica.start_fetch(pending_bytes, &mut environment.borrow_context())
            }) {
                Some(FetchAdmission::Started) => self.running_fetches.push(id),
                Some(FetchAdmission::Deferred) => break,
                Some(FetchAdmission::Dropped) | None => {}
            }
            environment.replication.queued_fetches.pop_front();
        }
    }

    /// Returns whether the turn's budget, and not the pace, stopped the checkpoints.
    fn write_checkpoints(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) -> bool {
        if self.checkpoints.is_empty() {
            return false;
        }
        let disk = &environment.replication.disk;
        let start_bytes = disk.batch.records.len();
        let logged_bytes = disk.count_logged_bytes() - self.paced_bytes;
        let unsynced_count = disk.batch.sequence - disk.report.sequence;
        let byte_budget =
            self.checkpoint_pace.compute_budget(logged_bytes, unsynced_count, &environment.turn);
        let image_bytes = self.write_checkpoint_parts(byte_budget, partitions, environment);
        let batch = &mut environment.replication.disk.batch;
        let repeated_bytes = batch.records.len() - start_bytes - image_bytes;
        batch.checkpoint_bytes += image_bytes;
        self.checkpoint_pace.record_bytes(image_bytes, repeated_bytes, &environment.turn)
    }

    /// Writes about `byte_budget` bytes, not counting repeated entries, and returns their number.
    fn write_checkpoint_parts(
        &mut self,
        mut byte_budget: usize,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) -> usize {
        let (mut image_bytes, mut blocked_count) = (0, 0);
        while image_bytes < byte_budget
            && blocked_count < environment.turn.settings.max_concurrent_images
            && let Some(&(_, id)) = self.checkpoints.get(blocked_count)
        {
            let start_bytes = environment.replication.disk.batch.records.len();
            let partition = partitions.get_without_flush(id);
            match partition.map(|partition| {
                partition
                    .replica
                    .get_local_copy_mut()
                    .write_checkpoint_part(&mut environment.borrow_context())
            }) {
                Some(CheckpointStep::Written { skip_work_bytes }) => {
                    byte_budget = byte_budget.saturating_sub(skip_work_bytes);
                    image_bytes += environment.replication.disk.batch.records.len() - start_bytes;
                }
                Some(CheckpointStep::Repeated) => {}
                Some(CheckpointStep::Blocked) => blocked_count += 1,
                Some(CheckpointStep::Complete) | None => {
                    self.checkpoints.remove(blocked_count);
                }
            }
        }
        image_bytes
    }
}

/// Starts the comparisons that are due, and hashes one step of records for the oldest ones.
fn compare_copies(partitions: &mut PartitionTable, environment: &mut Environment) {
    let Environment {
        turn: stampede_base::Turn { now, settings, .. },
        view: stampede_transport::ClusterView { routing, .. },
        replication,
        ..
    } = environment;
    if routing.routes.is_empty() {
        return;
    }
    replication.comparisons.advance_cycle(*now, settings.comparison_period, routing.routes.len());
    while let Some(id) = environment.replication.comparisons.pop_requested() {
        if let Some(partition) = partitions.get_and_mark_dirty(id) {
            partition.replica.start_comparison(&mut environment.borrow_context());
        }
    }
    let due_count = environment.replication.comparisons.count_due_chunks(environment.turn.now);
    let chunk_count = due_count.min(HASHED_CHUNK_FACTOR * get_chunks_per_turn(environment));
    let mut byte_budget = chunk_count as usize * environment.turn.settings.image_chunk_bytes;
    for id in environment.replication.comparisons.take_due(environment.turn.now) {
        if let Some(partition) = partitions.get_and_mark_dirty(id)
            && partition
                .replica
                .advance_comparison(&mut byte_budget, &mut environment.borrow_context())
        {
            environment.replication.comparisons.add_active(id);
        }
    }
}

fn get_chunks_per_turn(environment: &Environment) -> u64 {
    let is_backlogged = environment.turn.pressure.queue_delay >= BACKLOG_DELAY;
    if is_backlogged { BACKLOGGED_CHUNKS_PER_TURN } else { CHUNKS_PER_TURN }
}

/// Returns whether the turn's budget, and not the receivers, stopped the streams.
fn send_images(partitions: &mut PartitionTable, environment: &mut Environment) -> bool {
    let chunk_count = get_chunks_per_turn(environment);
    let mut byte_budget = chunk_count * environment.turn.settings.image_chunk_bytes as u64;
    while let Some(id) =
        environment.replication.ready_image_sources.pop_front_if(|_| byte_budget > 0)
    {
        if let Some(partition) = partitions.get_without_flush(id) {
            partition
                .replica
                .get_local_copy_mut()
                .send_image_parts(&mut byte_budget, &mut environment.borrow_context());
        }
    }
    byte_budget == 0
}
