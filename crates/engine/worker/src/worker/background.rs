//! Bulk work, paced so that it adds little to any one turn: images, checkpoints, freeing and compaction.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use stampede_base::MemoryShare;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::PartitionTable;
use super::checkpoints::CheckpointQueue;
use super::compaction::CompactionPass;
use super::log_eviction::enforce_log_budget;
use crate::Environment;
use crate::replication::FetchAdmission;

/// The image parts that a worker sends in one turn.
const CHUNKS_PER_TURN: u64 = 2;
/// A worker whose requests wait this long has few, long turns, and only a migration will relieve
/// it. It sends more parts in each, as far as the streams' windows allow.
const BACKLOG_DELAY: Duration = Duration::from_millis(5);
const BACKLOGGED_CHUNKS_PER_TURN: u64 = 16;
/// A turn hashes at most this multiple of the chunks that it may send.
const HASHED_CHUNK_FACTOR: u64 = 2;
/// A chunk has a whole record, so a smaller budget would allow one record a turn, whatever the chunk count.
const MIN_CHUNK_WORK_BYTES: usize = 100;
/// The records that a worker frees in one turn.
const FREED_RECORDS_PER_TURN: usize = 1024;
/// The bounds of the pause after the second and each further fetch in a row for which the disk had no space.
const MIN_FETCH_BACKOFF: Duration = Duration::from_millis(100);
const MAX_FETCH_BACKOFF: Duration = Duration::from_secs(10);

/// The queues of a worker's bulk work.
pub struct BackgroundWork {
    running_fetches: Vec<PartitionId>,
    fetch_reservation: MemoryShare,
    /// No fetch starts before this time. The primaries repeat their requests, so it needs no timer.
    next_fetch_at: Timestamp,
    /// The pause after the next fetch for which the disk has no space.
    fetch_backoff: Duration,
    pub(super) checkpoints: CheckpointQueue,
    pub(super) compaction_pass: Option<CompactionPass>,
}

impl BackgroundWork {
    pub fn new(reserved_fetch_bytes: Arc<AtomicU64>, now: Timestamp) -> Self {
        Self {
            running_fetches: Vec::new(),
            fetch_reservation: MemoryShare::new(reserved_fetch_bytes),
            next_fetch_at: now,
            fetch_backoff: Duration::ZERO,
            checkpoints: CheckpointQueue::default(),
            compaction_pass: None,
        }
    }

    pub fn add_running_fetch(&mut self, id: PartitionId) {
        if !self.running_fetches.contains(&id) {
            self.running_fetches.push(id);
        }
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
        let checkpoint_deadline = self.checkpoints.run_turn(partitions, environment);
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
        if has_images || has_stores || self.compaction_pass.is_some() {
            environment.turn.now
        } else {
            environment.view.cluster.map_or(Timestamp::NEVER, |_| {
                environment
                    .replication
                    .comparisons
                    .get_deadline()
                    .min(uptime_deadline)
                    .min(checkpoint_deadline)
            })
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
            if environment.turn.pressure.log.exclusive_image.is_some() {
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
            && environment.turn.pressure.log.exclusive_image.is_none()
            && let Some(&id) = environment.replication.queued_fetches.front()
        {
            let running_bytes = estimate_image_bytes(&self.running_fetches, partitions);
            let discarded = environment.replication.discarded_stores.iter();
            let discarded_bytes: u64 = discarded.map(|store| store.get_byte_count() as u64).sum();
            let pending_bytes = running_bytes + discarded_bytes;
            let reserved_bytes = (self.fetch_reservation)
                .replace_bytes(running_bytes + estimate_image_bytes([&id], partitions));
            match partitions.get_without_flush(id).map(|partition| {
                partition.replica.start_fetch(
                    pending_bytes,
                    reserved_bytes,
                    &mut environment.borrow_context(),
                )
            }) {
                Some(FetchAdmission::Started) => self.running_fetches.push(id),
                Some(FetchAdmission::Deferred) => break,
                Some(FetchAdmission::Dropped) | None => {}
            }
            environment.replication.queued_fetches.pop_front();
        }
        // The memory of an unloaded copy stays reserved for its image.
        let unloaded_id = environment.replication.queued_fetches.front().filter(|&&id| {
            partitions
                .get(id)
                .is_some_and(|partition| partition.replica.get_local_copy().is_unloaded())
        });
        let byte_count =
            estimate_image_bytes(self.running_fetches.iter().chain(unloaded_id), partitions);
        self.fetch_reservation.set_bytes(byte_count);
    }
}

/// Returns the expected memory of the images that the partitions `ids` fetch.
fn estimate_image_bytes<'a>(
    ids: impl IntoIterator<Item = &'a PartitionId>,
    partitions: &PartitionTable,
) -> u64 {
    let fetching = ids.into_iter().filter_map(|&id| partitions.get(id));
    fetching.map(|partition| partition.replica.get_local_copy().estimate_fetch_bytes()).sum()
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
    let mut byte_budget = chunk_count as usize * get_chunk_work_bytes(environment);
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

/// Returns what one chunk adds to the budget of a turn.
fn get_chunk_work_bytes(environment: &Environment) -> usize {
    environment.turn.settings.image_chunk_bytes.max(MIN_CHUNK_WORK_BYTES)
}

fn get_chunks_per_turn(environment: &Environment) -> u64 {
    let is_backlogged = environment.turn.load.queue_delay >= BACKLOG_DELAY;
    if is_backlogged { BACKLOGGED_CHUNKS_PER_TURN } else { CHUNKS_PER_TURN }
}

/// Returns whether the turn's budget, and not the receivers, stopped the streams.
fn send_images(partitions: &mut PartitionTable, environment: &mut Environment) -> bool {
    let chunk_count = get_chunks_per_turn(environment);
    let mut byte_budget = chunk_count * get_chunk_work_bytes(environment) as u64;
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
