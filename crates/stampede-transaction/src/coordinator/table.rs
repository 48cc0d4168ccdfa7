//! The attempts of all homes of one worker, from their start until their decision is acknowledged.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};
use stampede_protocol::commit::{AttemptId, CommitBody};
use stampede_protocol::id::{PartitionId, TransactionId};

use super::attempt_id::{SLOT_BITS, get_slot};
use super::decision::PendingDecision;
use super::early::EarlyMessages;
use super::task::{Progress, Task};
use super::window::PrepareWindow;
use crate::PartitionService;
use crate::concurrency::LockManager;
use crate::context::Context;
use crate::messenger::Address;
use crate::slots::{Slot, Slots};

/// The memory for the messages of direct attempts that have not started.
const MAX_EARLY_BYTES: usize = 16 << 20;

#[expect(clippy::large_enum_variant, reason = "a decision takes over the slot of its task")]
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
pub(super) struct AttemptTable {
    pub slots: Slots<Attempt>,
    /// The tasks that have a transaction id, each with the hash of that id.
    running_ids: HashTable<(u64, Slot)>,
    /// The attempts whose numbers name no slot of this worker: direct ones, and recovered decisions.
    indexed_slots: FxHashMap<(PartitionId, AttemptId), Slot>,
    /// The sum of [`EarlyMessages::byte_count`].
    early_bytes: usize,
    /// The tasks that [are not blocked](Task::is_blocked).
    active_task_count: usize,
    pub window: PrepareWindow,
}

impl AttemptTable {
    #[inline]
    pub fn get_active_task_count(&self) -> usize {
        self.active_task_count
    }

    /// Returns the slot of the next task, unless the table is full.
    #[inline]
    pub fn get_next_slot(&self) -> Option<Slot> {
        Some(self.slots.get_next_slot()).filter(|slot| slot.0 < 1 << SLOT_BITS)
    }

    /// Returns the slot of `attempt` of `home`, unless it has ended.
    #[inline]
    pub fn find_attempt(&self, home: PartitionId, attempt: AttemptId) -> Option<Slot> {
        let slot = get_slot(attempt);
        if !attempt.is_direct()
            && self.slots.get_item(home, slot).is_some_and(|other| other.get_id() == attempt)
        {
            return Some(slot);
        }
        self.indexed_slots.get(&(home, attempt)).copied()
    }

    /// Returns what is probably `attempt` of `home`, without reading it.
    #[inline]
    pub fn predict_attempt(&self, home: PartitionId, attempt: AttemptId) -> Option<&Attempt> {
        let slot = if attempt.is_direct() {
            *self.indexed_slots.get(&(home, attempt))?
        } else {
            get_slot(attempt)
        };
        self.slots.get_item(home, slot)
    }

    /// Returns the slot of the task with the transaction id `id`.
    #[inline]
    pub fn find_task(&self, id: TransactionId) -> Option<Slot> {
        let hash = hash_id(id);
        let is_match = |&(other_hash, slot): &(u64, Slot)| {
            other_hash == hash
                && matches!(&self.slots[slot], Attempt::Running(task) if task.identity.id == Some(id))
        };
        self.running_ids.find(hash, is_match).map(|&(_, slot)| slot)
    }

    #[inline(always)]
    pub fn insert_task(&mut self, service: &mut PartitionService, task: Task) -> Slot {
        let (id, attempt) = (task.identity.id, task.votes.attempt);
        service.load.add_request(task.plan.get_request_length());
        self.active_task_count += 1;
        let slot = self.slots.insert_item(service.partition, Attempt::Running(task));
        if attempt.is_direct() {
            self.indexed_slots.insert((service.partition, attempt), slot);
        }
        if let Some(hash) = id.map(hash_id) {
            self.running_ids.insert_unique(hash, (hash, slot), |&(hash, _)| hash);
        }
        slot
    }

    pub fn insert_recovered_decision(&mut self, home: PartitionId, pending: PendingDecision) {
        let attempt = pending.decision.attempt;
        self.indexed_slots
            .insert((home, attempt), self.slots.insert_item(home, Attempt::Decided(pending)));
    }

    /// Keeps `body` for the `Execute` of its attempt, which has not started. Returns whether the kept
    /// messages are within their memory bound.
    pub fn insert_early_message(
        &mut self,
        context: &Context,
        sender: Address,
        body: &CommitBody,
    ) -> bool {
        let home = context.service.partition;
        let slot = *self.indexed_slots.entry((home, sender.attempt)).or_insert_with(|| {
            let deadline = context.now + context.policies.timeouts.get_retry_interval();
            self.slots
                .insert_item(home, Attempt::Early(EarlyMessages::new(sender.attempt, deadline)))
        });
        if let Attempt::Early(early) = &mut self.slots[slot] {
            self.early_bytes += early.push_message(sender, body);
        }
        self.early_bytes <= MAX_EARLY_BYTES
    }

    /// Removes the messages that were kept for `attempt` of `home`.
    #[inline]
    pub fn take_early_messages(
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
        self.indexed_slots.remove(&(home, attempt));
        self.slots.remove_item(slot);
        Some(early)
    }

    /// Lets the task in `slot`, if there is one, take `step`, and records what becomes of it.
    #[inline(always)]
    pub fn advance_task(
        &mut self,
        context: &mut Context,
        slot: Slot,
        step: impl FnOnce(&mut Task, &mut Context) -> Progress,
    ) {
        let Attempt::Running(task) = &mut self.slots[slot] else { return };
        self.active_task_count -= usize::from(!task.is_blocked);
        self.window.prepare_count -= task.votes.count_prepares();
        let attempt = task.votes.attempt;
        let progress = step(task, context);
        if task.votes.attempt.number != attempt.number {
            self.indexed_slots.remove(&(context.service.partition, attempt));
        }
        self.window.prepare_count += task.votes.count_prepares();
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
        if !self.indexed_slots.is_empty() {
            self.indexed_slots.remove(&(service.partition, self.slots[slot].get_id()));
        }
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
        service.load.remove_request(task.plan.get_request_length());
        self.active_task_count -= usize::from(!task.is_blocked);
        self.window.prepare_count -= task.votes.count_prepares();
        if let Some(id) = task.identity.id {
            let entry = self.running_ids.find_entry(hash_id(id), |&(_, other)| other == slot);
            entry.expect("a task with an id is in the index").remove();
        }
    }
}

#[inline]
fn hash_id(id: TransactionId) -> u64 {
    FxBuildHasher.hash_one(id)
}
