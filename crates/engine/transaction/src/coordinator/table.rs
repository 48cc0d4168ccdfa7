//! The attempts of all homes of one worker, from their start until their decision is acknowledged.

use stampede_base::{HashIndex, KeyHash};
use stampede_mutation::is_mutated;
use stampede_protocol::commit::{AttemptId, CommitMessage};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::transaction::Execute;

use super::decision::PendingDecision;
use super::early::EarlyMessages;
use super::plan::SpareBuffers;
use super::result_budget::ResultBudget;
use super::task::{Phase, Progress, Task};
use super::voter::Vote;
use super::window::PrepareWindow;
use crate::PartitionService;
use crate::concurrency::LockManager;
use crate::context::Context;
use crate::messenger::Address;
use crate::slots::{Slot, Slots};

const MAX_ATTEMPT_COUNT: u32 = 1 << 20;
/// The memory for the messages of direct attempts that have not started.
const MAX_EARLY_BYTES: usize = 16 << 20;
/// The prefix of a slot that holds a decision.
const DECISION_BYTES: usize = size_of::<u64>() + size_of::<PendingDecision>();

#[expect(clippy::large_enum_variant, reason = "a box would cost each commit a cache miss")]
#[repr(u8)] // The tag comes first, so a prefix of the slot holds a whole decision.
pub(super) enum Attempt {
    Early(EarlyMessages),
    Running(Task),
    Decided(PendingDecision),
}

impl Attempt {
    #[inline]
    fn get_id(&self) -> AttemptId {
        match self {
            Self::Early(early) => early.attempt,
            Self::Running(task) => task.votes.attempt,
            Self::Decided(pending) => pending.decision.attempt,
        }
    }
}

#[derive(Default)]
pub(crate) struct AttemptTable {
    pub(super) slots: Slots<Attempt>,
    /// The tasks that have a transaction id, by that id.
    running_ids: HashIndex<Slot>,
    /// The slots, by [`hash_attempt`].
    pub index: HashIndex<Slot>,
    /// The sum of [`EarlyMessages::byte_count`].
    early_bytes: usize,
    /// The tasks that [are not blocked](Task::is_blocked).
    active_task_count: usize,
    pub(super) window: PrepareWindow,
    pub(super) result_budget: ResultBudget,
    pub(super) spare_buffers: SpareBuffers,
}

impl AttemptTable {
    #[inline]
    pub fn get_active_task_count(&self) -> usize {
        self.active_task_count
    }

    /// Returns the slot of the next task, unless the table is full.
    #[inline]
    pub fn get_next_slot(&self) -> Option<Slot> {
        Some(self.slots.get_next_slot()).filter(|slot| slot.0 < MAX_ATTEMPT_COUNT)
    }

    /// Returns the slot of `attempt` of `home`, unless it has ended.
    #[inline]
    pub fn find_attempt(&self, home: PartitionId, attempt: AttemptId) -> Option<Slot> {
        let is_match = |slot| {
            self.slots.get_item(home, slot).is_some_and(|other| {
                other.get_id() == attempt
                    || is_mutated("vote-of-another-attempt")
                        && other.get_id().issuer == attempt.issuer
            })
        };
        self.index.find_value(hash_attempt(home, attempt), is_match)
    }

    /// Starts to load the task with `hash`, and returns its probable slot.
    #[inline]
    pub fn prefetch_task(&self, hash: KeyHash) -> Option<Slot> {
        let slot = self.index.predict_value(hash);
        slot.inspect(|&slot| self.slots.prefetch_slot(slot, size_of::<Attempt>()))
    }

    /// Starts to load the decision with `hash`.
    #[inline]
    pub fn prefetch_decision(&self, hash: KeyHash) {
        if let Some(slot) = self.index.predict_value(hash) {
            self.slots.prefetch_slot(slot, DECISION_BYTES);
        }
    }

    /// Starts to load the room for the task of `execute`, which follows `skipped_count` other new ones.
    #[inline]
    pub fn prefetch_insert(&self, home: PartitionId, execute: &Execute, skipped_count: usize) {
        self.slots.prefetch_free_slot(skipped_count);
        self.spare_buffers.prefetch_buffer(skipped_count, execute.operations.len());
        execute.id.inspect(|id| self.running_ids.prefetch_bucket(KeyHash::from_key(id)));
        execute.attempt.inspect(|&id| self.index.prefetch_bucket(hash_attempt(home, id)));
    }

    /// Starts to load the voters of the task in `slot`, if they are too many to be part of it.
    #[inline]
    pub fn prefetch_voters(&self, slot: Slot) {
        if let Attempt::Running(task) = &self.slots[slot] {
            task.votes.prefetch_voters();
        }
    }

    /// Returns the home's operations and the id of the task in `slot`, if it lacks no more votes than
    /// `count_votes` returns.
    #[inline]
    pub fn find_deciding_task(
        &self,
        slot: Slot,
        count_votes: impl FnOnce() -> usize,
    ) -> Option<(&[u8], Option<&TransactionId>)> {
        let Attempt::Running(task) = &self.slots[slot] else { return None };
        let awaited_count = task.votes.count_voters(Vote::Awaited);
        (awaited_count == 1 || awaited_count == count_votes()).then(|| {
            let id = task.identity.id.as_ref();
            id.inspect(|id| self.running_ids.prefetch_bucket(KeyHash::from_key(id)));
            (task.plan.get_home_operations(), id)
        })
    }

    /// Frees the memory that a burst has left.
    pub fn release_memory(&mut self) {
        self.running_ids.release_memory();
        self.index.release_memory();
    }

    /// Returns the slot of the task with the transaction id `id`.
    #[inline]
    pub fn find_task(&self, id: TransactionId) -> Option<Slot> {
        self.running_ids.find_value(KeyHash::from_key(id), |slot| {
            matches!(&self.slots[slot], Attempt::Running(task) if task.identity.id == Some(id))
        })
    }

    #[inline(always)]
    pub(super) fn insert_task(&mut self, service: &mut PartitionService, task: Task) -> Slot {
        let (id, attempt) = (task.identity.id, task.votes.attempt);
        service.load.add_request(task.plan.get_request_length());
        self.active_task_count += 1;
        let slot = self.slots.insert_item(service.partition, Attempt::Running(task));
        self.index.insert_value(hash_attempt(service.partition, attempt), slot);
        id.inspect(|id| self.running_ids.insert_value(KeyHash::from_key(id), slot));
        slot
    }

    pub(super) fn insert_recovered_decision(
        &mut self,
        home: PartitionId,
        pending: PendingDecision,
    ) {
        let attempt = pending.decision.attempt;
        let slot = self.slots.insert_item(home, Attempt::Decided(pending));
        self.index.insert_value(hash_attempt(home, attempt), slot);
    }

    /// Keeps `message` for the `Execute` of its attempt, which has not started. Returns whether the kept
    /// messages are within their memory bound.
    pub fn insert_early_message(
        &mut self,
        context: &Context,
        sender: Address,
        message: &CommitMessage,
    ) -> bool {
        let home = context.service.partition;
        let slot = self.find_attempt(home, sender.attempt).unwrap_or_else(|| {
            let deadline = context.now + context.policies.timeouts.get_retry_interval();
            let early = EarlyMessages::new(sender.attempt, deadline);
            let slot = self.slots.insert_item(home, Attempt::Early(early));
            self.index.insert_value(hash_attempt(home, sender.attempt), slot);
            slot
        });
        if let Attempt::Early(early) = &mut self.slots[slot] {
            self.early_bytes += early.push_message(sender, message);
        }
        self.early_bytes <= MAX_EARLY_BYTES
    }

    /// Removes the messages that were kept for `attempt` of `home`.
    #[inline]
    pub(super) fn take_early_messages(
        &mut self,
        home: PartitionId,
        attempt: AttemptId,
    ) -> Option<EarlyMessages> {
        if self.early_bytes == 0 {
            return None;
        }
        let slot = self.find_attempt(home, attempt)?;
        let Attempt::Early(early) = &mut self.slots[slot] else { return None };
        let early = std::mem::replace(early, EarlyMessages::new(attempt, early.deadline));
        self.early_bytes -= early.byte_count;
        self.index.remove_value(hash_attempt(home, attempt), slot);
        self.slots.remove_item(slot);
        Some(early)
    }

    /// Lets the task in `slot`, if there is one, take `step`, and records what becomes of it.
    #[inline(always)]
    pub(super) fn advance_task(
        &mut self,
        context: &mut Context,
        slot: Slot,
        step: impl FnOnce(&mut Task, &mut Context) -> Progress,
    ) {
        self.advance_task_with_budget(context, slot, |task, context, _| step(task, context));
    }

    /// Like [`Self::advance_task`], for a `step` that may ask for room for results.
    #[inline(always)]
    pub(super) fn advance_task_with_budget(
        &mut self,
        context: &mut Context,
        slot: Slot,
        step: impl FnOnce(&mut Task, &mut Context, &mut ResultBudget) -> Progress,
    ) {
        let Attempt::Running(task) = &mut self.slots[slot] else { return };
        self.active_task_count -= usize::from(!task.is_blocked);
        self.window.prepare_count -= task.count_window_prepares();
        let attempt = task.votes.attempt;
        let granted_bytes = task.count_granted_bytes();
        let progress = step(task, context, &mut self.result_budget);
        self.result_budget.granted_bytes += task.count_granted_bytes();
        self.result_budget.granted_bytes -= granted_bytes;
        if task.votes.attempt != attempt {
            let home = context.service.partition;
            self.index.remove_value(hash_attempt(home, attempt), slot);
            self.index.insert_value(hash_attempt(home, task.votes.attempt), slot);
        }
        self.window.prepare_count += task.count_window_prepares();
        self.active_task_count += usize::from(!task.is_blocked);
        if task.trace.is_sampled() {
            task.update_trace(context, &progress);
        }
        match progress {
            Progress::Running => {}
            Progress::Ended => self.remove_attempt(context.locks, context.service, slot),
            Progress::Decided(pending) => {
                self.unregister_task(context.locks, context.service, slot);
                self.slots[slot] = Attempt::Decided(pending);
            }
        }
    }

    #[inline]
    pub fn remove_attempt(
        &mut self,
        locks: &mut LockManager,
        service: &mut PartitionService,
        slot: Slot,
    ) {
        self.unregister_task(locks, service, slot);
        self.index.remove_value(hash_attempt(service.partition, self.slots[slot].get_id()), slot);
        self.slots.remove_item(slot);
    }

    #[inline]
    fn unregister_task(
        &mut self,
        locks: &mut LockManager,
        service: &mut PartitionService,
        slot: Slot,
    ) {
        let Attempt::Running(task) = &mut self.slots[slot] else { return };
        locks.remove_waiter(&mut task.waiter);
        if task.phase == Phase::Deferred {
            self.window.deferred_jobs.remove_job(task.start_time, slot);
            self.result_budget.remove_task(task);
        }
        self.result_budget.granted_bytes -= task.count_granted_bytes();
        service.load.remove_request(task.plan.get_request_length());
        self.active_task_count -= usize::from(!task.is_blocked);
        self.window.prepare_count -= task.count_window_prepares();
        self.spare_buffers.recycle_plan(&mut task.plan);
        task.identity.id.inspect(|id| self.running_ids.remove_value(KeyHash::from_key(id), slot));
    }
}

/// Hashes what identifies an attempt.
#[inline(always)]
pub(crate) fn hash_attempt(home: PartitionId, attempt: AttemptId) -> KeyHash {
    if is_mutated("vote-of-another-attempt") {
        return KeyHash::from_key((home, attempt.issuer));
    }
    KeyHash::from_key((home, attempt))
}
