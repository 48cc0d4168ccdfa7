//! Finds the intent or the queued `Prepare` of an attempt in a partition.

use hashbrown::HashTable;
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

/// The entries of one worker. Queued ones count toward the load of their partition.
#[derive(Default)]
pub(super) struct EntryTable {
    pub slots: Slots<Entry>,
    /// The slots, each with the low bits of its hash.
    index: HashTable<(u32, Slot)>,
}

impl EntryTable {
    #[inline]
    pub fn find_slot(&self, partition: PartitionId, home: Address) -> Option<Slot> {
        let hash = hash_attempt(partition, home.partition, home.attempt);
        let is_match = |&(other_hash, slot): &(u32, Slot)| {
            other_hash == hash
                && self.slots.get_item(partition, slot).is_some_and(|Entry { header, .. }| {
                    header.home == home.partition && header.attempt == home.attempt
                })
        };
        self.index.find(widen_hash(hash), is_match).map(|&(_, slot)| slot)
    }

    /// Starts to load the entry that [`Self::find_slot`] will read.
    #[inline]
    pub fn prefetch_entry(&self, partition: PartitionId, home: Address) {
        let hash = hash_attempt(partition, home.partition, home.attempt);
        if let Some(&(_, slot)) = self.index.find(widen_hash(hash), |&(other, _)| other == hash) {
            self.slots.prefetch_slot(slot, size_of::<Entry>());
        }
    }

    #[inline(always)]
    pub fn insert_entry(&mut self, service: &mut PartitionService, entry: Entry) {
        if let Stage::Queued(queued) = &entry.stage {
            service.load.add_request(queued.operations.len());
        }
        let hash = hash_attempt(service.partition, entry.header.home, entry.header.attempt);
        let slot = self.slots.insert_item(service.partition, entry);
        self.index.insert_unique(widen_hash(hash), (hash, slot), |&(hash, _)| widen_hash(hash));
    }

    /// Replaces the queued `Prepare` in `slot` by `intent`.
    pub fn install_intent(
        &mut self,
        service: &mut PartitionService,
        slot: Slot,
        intent: InstalledIntent,
    ) {
        self.discharge_entry(service, slot);
        self.slots[slot].stage = Stage::Installed(intent);
    }

    #[inline]
    pub fn remove_entry(&mut self, service: &mut PartitionService, slot: Slot) {
        self.discharge_entry(service, slot);
        let header = &self.slots[slot].header;
        let hash = hash_attempt(service.partition, header.home, header.attempt);
        let indexed = self.index.find_entry(widen_hash(hash), |&(_, other)| other == slot);
        indexed.expect("an entry is in the index").remove();
        self.slots.remove_item(slot);
    }

    #[inline]
    fn discharge_entry(&self, service: &mut PartitionService, slot: Slot) {
        if let Stage::Queued(queued) = &self.slots[slot].stage {
            service.load.remove_request(queued.operations.len());
        }
    }
}

#[inline]
fn hash_attempt(partition: PartitionId, home: PartitionId, attempt: AttemptId) -> u32 {
    /// 2^64 divided by the golden ratio.
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let partitions = u64::from(partition.0) << 16 | u64::from(home.0);
    (attempt
        .number
        .wrapping_add((partitions ^ attempt.issuer).wrapping_mul(MULTIPLIER))
        .wrapping_mul(MULTIPLIER)
        >> 32) as u32
}

/// The table uses both the lowest and the highest bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
