//! The partitions that one worker owns, their timers, and which of them this turn has touched.

use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use rand::Rng;
use stampede_protocol::id::PartitionId;
use stampede_protocol::routing::{ClusterInfo, Route};
use stampede_protocol::time::Timestamp;
use stampede_store::prefetch::prefetch_value;

use super::coverage_marks::Mark;
use super::{LocalEvent, OwnerTable, Partition};
use crate::Environment;
use stampede_transaction::Engine;

/// How many partitions a pass over the table prefetches ahead.
const PREFETCH_DISTANCE: usize = 24;
/// The size of a typical entry that a timer logs.
const TIMER_ENTRY_BYTES: usize = 128;
/// `recover` waits for longer than this before it leaves a silent server out.
const MIN_PAUSE: Duration = Duration::from_secs(4);
/// The time after such a pause in which a worker connects to its peers again.
const VOTING_DELAY: Duration = Duration::from_millis(400);

/// The partitions of one worker. Both vectors are indexed by [`PartitionId::to_index`].
#[derive(Default)]
pub struct PartitionTable {
    slots: Vec<Option<Box<Partition>>>,
    /// Scanning this array when a timer is due costs less than keeping a heap in order.
    deadlines: Vec<Timestamp>,
    /// Not after any element of `deadlines`.
    earliest_deadline: Timestamp,
    /// The partitions to flush at the end of the turn.
    dirty: Vec<PartitionId>,
    flushing: Vec<PartitionId>,
    /// The dirty partitions that [`Self::flush_unsent_partitions`] has skipped.
    postponed: Vec<PartitionId>,
    /// The sum of the partitions' `in_flight_count`.
    in_flight_count: usize,
}

impl PartitionTable {
    /// Makes the server part of `cluster`, with no copy of any partition, unless it has a cluster.
    pub fn join_cluster(&mut self, cluster: ClusterInfo, environment: &mut Environment) {
        if environment.view.cluster.is_some() {
            return;
        }
        environment.view.cluster = Some(cluster);
        environment.events.broadcast_event(|| LocalEvent::Cluster(cluster));
        let owners = OwnerTable::new(cluster.partition_count, environment.view.info.worker_count);
        for id in PartitionId::iterate_all(cluster.partition_count) {
            let is_owned = owners.get_owner(id) == Some(environment.turn.worker_index);
            let slot = is_owned.then(|| Box::new(Partition::new(id, environment)));
            self.deadlines.push(slot.as_ref().map_or(Timestamp::NEVER, |p| p.get_deadline()));
            self.slots.push(slot);
        }
        self.earliest_deadline = environment.turn.now;
        environment.view.routing.routes = vec![Route::default(); self.slots.len()];
        environment.outbox.owners = owners;
    }

    /// Returns the partition if this worker owns it.
    #[inline]
    pub fn get(&self, id: PartitionId) -> Option<&Partition> {
        self.slots.get(id.to_index())?.as_deref()
    }

    /// Starts to load the headers of those of `ids` that this worker owns. In a loop without other
    /// branches, the misses on the table itself overlap too.
    #[inline]
    pub(super) fn prefetch_headers(&self, ids: impl Iterator<Item = PartitionId>) {
        ids.filter_map(|id| self.get(id)).for_each(Partition::prefetch_header);
    }

    /// Returns the partition if this worker owns it, and has it flushed at the end of the turn.
    #[inline]
    pub fn get_and_mark_dirty(&mut self, id: PartitionId) -> Option<&mut Partition> {
        let partition = self.slots.get_mut(id.to_index())?.as_deref_mut()?;
        if !std::mem::replace(&mut partition.is_dirty, true) {
            self.dirty.push(id);
        }
        Some(partition)
    }

    /// Calls `update` on the partition, and has it flushed if `update` returns true. That call may
    /// release held outputs, but changes no timer otherwise. Returns whether this worker owns it.
    #[inline(always)]
    pub(super) fn update_partition(
        &mut self,
        id: PartitionId,
        update: impl FnOnce(&mut Partition) -> bool,
    ) -> bool {
        let Some(Some(partition)) = self.slots.get_mut(id.to_index()) else { return false };
        // The planner reacts to commits, and parked frames to any message from a primary.
        if update(partition) || id == PartitionId::SYSTEM || partition.has_parked_frames() {
            if !std::mem::replace(&mut partition.is_dirty, true) {
                self.dirty.push(id);
            }
        } else if partition.in_flight_count > 0 {
            partition.update_in_flight_count(&mut self.in_flight_count);
        }
        true
    }

    /// Returns the partition for work that needs no flush and changes no timer.
    #[inline]
    pub(super) fn get_without_flush(&mut self, id: PartitionId) -> Option<&mut Partition> {
        self.slots.get_mut(id.to_index())?.as_deref_mut()
    }

    /// Returns the number of partitions of the cluster, the system partition included.
    pub fn count_slots(&self) -> usize {
        self.slots.len()
    }

    /// Returns the index of the owned partition that follows `skipped_count` others from `start_index`
    /// on, or [`Self::count_slots`].
    pub fn skip_owned_partitions(&self, start_index: usize, skipped_count: usize) -> usize {
        let mut owned =
            (start_index..self.slots.len()).filter(|&index| self.slots[index].is_some());
        owned.nth(skipped_count).unwrap_or(self.slots.len())
    }

    /// Iterates over the partitions that this worker owns.
    pub fn iterate(&self) -> impl Iterator<Item = &Partition> {
        self.iterate_range(0..self.slots.len())
    }

    /// Iterates over the owned partitions with `indexes`.
    pub fn iterate_range(&self, indexes: Range<usize>) -> impl Iterator<Item = &Partition> {
        self.slots[indexes].chunks(PREFETCH_DISTANCE).flat_map(|slots| {
            for partition in slots.iter().flatten() {
                partition.prefetch_header();
                prefetch_value(partition.replica.get_state());
            }
            slots.iter().flatten().map(Box::as_ref)
        })
    }

    /// Iterates over the owned partitions with `indexes`, for work that needs no flush and changes no timer.
    pub fn iterate_without_flush(
        &mut self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = &mut Partition> {
        self.slots[indexes].chunks_mut(PREFETCH_DISTANCE).flat_map(|slots| {
            for partition in slots.iter().flatten() {
                partition.prefetch_header();
                prefetch_value(partition.replica.get_state());
                prefetch_value(&partition.meter);
            }
            slots.iter().flatten().for_each(|partition| partition.prefetch_roles());
            slots.iter_mut().flatten().map(Box::as_mut)
        })
    }

    /// Iterates over the ids of the partitions that this worker owns.
    pub fn iterate_ids(&self) -> impl Iterator<Item = PartitionId> {
        let owned = self.slots.iter().enumerate().filter(|(_, slot)| slot.is_some());
        owned.map(|(index, _)| PartitionId::from_index(index))
    }

    /// Calls `update` on each partition that this worker owns, and has them all flushed.
    pub fn update_all(&mut self, mut update: impl FnMut(&mut Partition)) {
        for index in 0..self.slots.len() {
            self.get_and_mark_dirty(PartitionId::from_index(index)).map(&mut update);
        }
    }

    /// Gives a partition to another worker of this server. Returns false if it cannot move now.
    pub fn move_to_worker(
        &mut self,
        id: PartitionId,
        worker_index: u16,
        environment: &mut Environment,
        engine: &mut Engine,
    ) -> bool {
        let is_other_worker = worker_index != environment.turn.worker_index
            && worker_index < environment.view.info.worker_count;
        let slot = self.slots.get_mut(id.to_index());
        // A partition between two workers would be missing from the final checkpoint.
        let is_allowed = is_other_worker && !environment.turn.is_stopping;
        let is_movable = |partition: &mut Box<Partition>| is_allowed && partition.is_movable();
        let Some(mut partition) = slot.and_then(|slot| slot.take_if(is_movable)) else {
            return false;
        };
        environment.turn.record_mark(Mark::PartitionMovedBetweenWorkers);
        partition.detach_from_worker(environment, engine);
        self.in_flight_count -= std::mem::take(&mut partition.in_flight_count) as usize;
        self.deadlines[id.to_index()] = Timestamp::NEVER;
        let move_count = environment.outbox.owners.get_move_count(id) + 1;
        environment.outbox.owners.set_owner(id, worker_index, move_count);
        let event = LocalEvent::Adopt(partition, move_count, environment.turn.commit_clock);
        environment.events.send_event(worker_index, event);
        true
    }

    /// A fault point: moves a random partition to a random worker.
    #[inline]
    pub(super) fn inject_move(&mut self, environment: &mut Environment, engine: &mut Engine) {
        if environment.turn.is_fault_injected(Mark::RandomMoveBetweenWorkers)
            && !self.slots.is_empty()
        {
            let id =
                PartitionId::from_index(environment.turn.rng.random_range(0..self.slots.len()));
            let worker_index =
                environment.turn.rng.random_range(0..environment.view.info.worker_count);
            self.move_to_worker(id, worker_index, environment, engine);
        }
    }

    /// Takes over a partition from another worker.
    pub(super) fn adopt_partition(
        &mut self,
        mut partition: Box<Partition>,
        move_count: u32,
        environment: &mut Environment,
    ) {
        let (id, worker_index) = (partition.replica.get_partition(), environment.turn.worker_index);
        environment.outbox.owners.set_owner(id, worker_index, move_count);
        environment.events.broadcast_event(|| LocalEvent::Owner(id, worker_index, move_count));
        partition.replica.attach_to_worker(&mut environment.borrow_context());
        partition.is_dirty = true;
        self.slots[id.to_index()] = Some(partition);
        self.dirty.push(id);
    }

    /// Handles the `pause` between the starts of two turns, before any input of the second.
    ///
    /// An operator may have recovered a partition without its two paused members. They would still be a
    /// quorum, so they first give the other servers time to fence them (R19).
    #[inline]
    pub(super) fn handle_pause(&mut self, pause: Duration, environment: &mut Environment) {
        if pause < MIN_PAUSE {
            return;
        }
        for id in (0..self.slots.len()).map(PartitionId::from_index) {
            // A worker without a copy has no timer, and may only have been idle.
            if self.get(id).is_some_and(|partition| partition.replica.has_copy())
                && let Some(partition) = self.get_and_mark_dirty(id)
            {
                environment.view.voting_resumes_at = environment.turn.now + VOTING_DELAY;
                partition.replica.resign_after_pause(pause, &mut environment.borrow_context());
            }
        }
    }

    pub(super) fn handle_peer_change(&mut self, environment: &mut Environment) {
        for index in 0..self.slots.len() {
            let id = PartitionId::from_index(index);
            if self.get(id).is_some_and(|partition| partition.replica.has_copy())
                && let Some(partition) = self.get_and_mark_dirty(id)
            {
                partition.replica.handle_peer_change(&mut environment.borrow_context());
            }
        }
    }

    pub(super) fn handle_timeouts(&mut self, environment: &mut Environment, engine: &mut Engine) {
        if environment.turn.start_time < self.earliest_deadline {
            return;
        }
        self.earliest_deadline = Timestamp::NEVER;
        let mut due_ids = Vec::new();
        for (index, &deadline) in self.deadlines.iter().enumerate() {
            if deadline > environment.turn.start_time {
                self.earliest_deadline = self.earliest_deadline.min(deadline);
            } else {
                due_ids.push(PartitionId::from_index(index));
            }
        }
        for ids in due_ids.chunks(PREFETCH_DISTANCE) {
            self.prefetch_timeouts(ids, environment.turn.now, engine);
            for &id in ids {
                if let Some(partition) = self.get_and_mark_dirty(id) {
                    partition.handle_timeout(environment, engine);
                }
            }
            self.flush(environment, engine);
        }
    }

    /// Loads what the timers of the partitions `ids` access, one level of pointers in each pass.
    fn prefetch_timeouts(&self, ids: &[PartitionId], now: Timestamp, engine: &Engine) {
        self.prefetch_headers(ids.iter().copied());
        let mut due_services = ArrayVec::<_, PREFETCH_DISTANCE>::new();
        for partition in ids.iter().filter_map(|&id| self.get(id)) {
            partition.prefetch_roles();
            if partition.service.get_deadline() <= now {
                partition.prefetch_service();
                partition.replica.get_state().prefetch_stores();
                partition.replica.prefetch_primary(1, Some(TIMER_ENTRY_BYTES));
                due_services.push(partition);
            }
        }
        for partition in ids.iter().filter_map(|&id| self.get(id)) {
            if partition.replica.get_deadline() <= now {
                partition.replica.prefetch_primary(2, Some(0));
            }
        }
        let services = due_services.iter().filter_map(|partition| {
            Some((partition.service.get_transactions()?, partition.replica.get_state()))
        });
        engine.prefetch_sweeps(services, now);
    }

    /// Flushes each partition that this turn has touched.
    pub(super) fn flush(&mut self, environment: &mut Environment, engine: &mut Engine) {
        self.dirty.append(&mut self.postponed);
        self.flush_dirty(false, environment, engine);
    }

    /// Like [`Self::flush`], but skips a primary that has sent a round in this turn. It is likely to
    /// get more work, which can share one more round.
    pub(super) fn flush_unsent_partitions(
        &mut self,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        self.flush_dirty(true, environment, engine);
    }

    #[inline(never)]
    fn flush_dirty(
        &mut self,
        skips_sent: bool,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        while let Some(job) = engine.poll_job() {
            if let Some(partition) = self.get_and_mark_dirty(job.partition) {
                partition.run_job(job, environment, engine);
            }
        }
        std::mem::swap(&mut self.dirty, &mut self.flushing);
        for id in self.flushing.drain(..) {
            let Some(partition) = &mut self.slots[id.to_index()] else { continue };
            if skips_sent && partition.replica.has_sent_round_since(environment.turn.start_time) {
                self.postponed.push(id);
                continue;
            }
            partition.is_dirty = partition.flush(environment, engine);
            if partition.is_dirty {
                self.dirty.push(id);
            }
            partition.update_in_flight_count(&mut self.in_flight_count);
            let deadline = partition.get_deadline();
            self.deadlines[id.to_index()] = deadline;
            self.earliest_deadline = self.earliest_deadline.min(deadline);
        }
    }

    pub(super) fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub(super) fn get_dirty_count(&self) -> usize {
        self.dirty.len()
    }

    pub(super) fn get_deadline(&self, now: Timestamp) -> Timestamp {
        if self.dirty.is_empty() { self.earliest_deadline } else { now }
    }
}
