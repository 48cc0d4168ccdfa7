//! Finds the intent or the queued `Prepare` of an attempt in a partition.

use stampede_base::{HashIndex, KeyHash};
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{PartitionId, ServerId, TransactionId};
use stampede_protocol::time::Timestamp;
use stampede_state::IntentHeader;

use super::intent::InstalledIntent;
use crate::PartitionService;
use crate::concurrency::WaiterId;
use crate::messenger::Address;
use crate::slots::{Slot, Slots};

/// A `Prepare` that waits for locks or for a turn with budget.
pub(super) struct QueuedPrepare {
    pub home_server: Option<ServerId>,
    pub reservation: Option<u64>,
    pub transaction_id: Option<TransactionId>,
    pub max_result_bytes: u32,
    pub operations: Box<[u8]>,
    /// When to tell the home again that it waits.
    pub notice_deadline: Timestamp,
    pub waiter: Option<WaiterId>,
    /// The fetch that it has requested when a condition was false (R76).
    pub fetch: Option<stampede_base::FetchTicket>,
}

impl QueuedPrepare {
    pub fn get_home(&self, header: &IntentHeader) -> Address {
        Address { partition: header.home, server: self.home_server, attempt: header.attempt }
    }
}

pub(super) enum Stage {
    Queued(QueuedPrepare),
    Installed(InstalledIntent),
}

/// What one partition holds of one attempt.
pub(super) struct Entry {
    pub header: IntentHeader,
    pub stage: Stage,
}

/// The entries of one worker. They count toward the load of their partition.
#[derive(Default)]
pub(crate) struct EntryTable {
    pub(super) slots: Slots<Entry>,
    /// The slots, by [`hash_entry`].
    pub index: HashIndex<Slot>,
}

impl EntryTable {
    #[inline(always)]
    pub fn find_slot(&self, partition: PartitionId, home: Address) -> Option<Slot> {
        self.index.find_value(hash_entry(partition, home.partition, home.attempt), |slot| {
            self.slots.get_item(partition, slot).is_some_and(|Entry { header, .. }| {
                header.home == home.partition && header.attempt == home.attempt
            })
        })
    }

    /// Returns the intent in `slot`, which is in use.
    #[inline]
    pub fn get_intent(&self, slot: Slot) -> Option<&InstalledIntent> {
        match &self.slots[slot].stage {
            Stage::Installed(intent) => Some(intent),
            Stage::Queued(_) => None,
        }
    }

    /// Starts to load the entry with `hash`, and returns its probable slot.
    #[inline]
    pub fn prefetch_entry(&self, hash: KeyHash) -> Option<Slot> {
        self.index
            .predict_value(hash)
            .inspect(|&slot| self.slots.prefetch_slot(slot, size_of::<Entry>()))
    }

    /// Starts to load the room for an entry with `hash`, which follows `skipped_count` other new ones.
    #[inline]
    pub fn prefetch_insert(&self, hash: KeyHash, skipped_count: usize) {
        self.index.prefetch_bucket(hash);
        self.slots.prefetch_free_slot(skipped_count);
    }

    #[inline(always)]
    pub(super) fn insert_entry(&mut self, service: &mut PartitionService, entry: Entry) {
        match &entry.stage {
            Stage::Queued(queued) => service.load.add_request(queued.operations.len()),
            Stage::Installed(intent) => {
                service.load.intent_work_bytes += intent.get_pending_work_bytes()
            }
        }
        let hash = hash_entry(service.partition, entry.header.home, entry.header.attempt);
        let slot = self.slots.insert_item(service.partition, entry);
        self.index.insert_value(hash, slot);
    }

    /// Replaces the queued `Prepare` in `slot` by `intent`.
    pub fn install_intent(
        &mut self,
        service: &mut PartitionService,
        slot: Slot,
        intent: InstalledIntent,
    ) {
        self.discharge_entry(service, slot);
        service.load.intent_work_bytes += intent.get_pending_work_bytes();
        self.slots[slot].stage = Stage::Installed(intent);
    }

    #[inline]
    pub fn remove_entry(&mut self, service: &mut PartitionService, slot: Slot) {
        self.discharge_entry(service, slot);
        let header = &self.slots[slot].header;
        let hash = hash_entry(service.partition, header.home, header.attempt);
        self.index.remove_value(hash, slot);
        self.slots.remove_item(slot);
    }

    #[inline]
    fn discharge_entry(&self, service: &mut PartitionService, slot: Slot) {
        match &self.slots[slot].stage {
            Stage::Queued(queued) => service.load.remove_request(queued.operations.len()),
            Stage::Installed(intent) => {
                service.load.intent_work_bytes -= intent.get_pending_work_bytes()
            }
        }
    }
}

/// Hashes what identifies an entry.
#[inline(always)]
pub(crate) fn hash_entry(partition: PartitionId, home: PartitionId, attempt: AttemptId) -> KeyHash {
    KeyHash::from_key((u32::from(partition.0) << 16 | u32::from(home.0), attempt))
}
