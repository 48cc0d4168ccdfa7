//! Recent results of long rollbacks. All reads of a hot row at one cut would otherwise undo the same changes,
//! in a time that grows with the product of the read rate and the write rate.

use std::cell::RefCell;

use stampede_protocol::id::PartitionId;
use stampede_protocol::time::CommitTimestamp;
use stampede_store::{GroupHash, Key};

use crate::history::RowAt;

const SLOT_COUNT: usize = 128;
/// A longer row is not cached, which bounds the memory.
const MAX_ROW_BYTES: usize = 4 << 10;

/// Identifies a row at a timestamp.
#[derive(Clone, Copy)]
pub(super) struct RowVersionId<'a> {
    pub partition: PartitionId,
    pub key: Key<'a>,
    /// The hash of the key's group.
    pub hash: GroupHash,
    pub timestamp: CommitTimestamp,
}

struct CachedRow {
    timestamp: CommitTimestamp,
    partition: PartitionId,
    group: Box<[u8]>,
    sort_key: Box<[u8]>,
    row: RowAt,
}

/// A direct-mapped cache, indexed by the hash of the group.
pub(super) struct RollbackCache(RefCell<[Option<Box<CachedRow>>; SLOT_COUNT]>);

impl Default for RollbackCache {
    fn default() -> Self {
        Self(RefCell::new([const { None }; _]))
    }
}

impl RollbackCache {
    #[inline]
    pub fn find_row(&self, id: RowVersionId) -> Option<RowAt> {
        let slots = self.0.borrow();
        let cached = slots[to_slot_index(id.hash)].as_deref()?;
        let key = Key { group: &cached.group, sort_key: &cached.sort_key };
        ((cached.timestamp, cached.partition, key) == (id.timestamp, id.partition, id.key))
            .then(|| cached.row.clone())
    }

    /// Caches `row`, unless it is the current one, which any later change outdates.
    pub fn insert_row(&self, id: RowVersionId, row: &RowAt) {
        let RowVersionId { partition, key, hash, timestamp } = id;
        if matches!(row, RowAt::Past(value) if value.len() <= MAX_ROW_BYTES) {
            let (group, sort_key, row) = (key.group.into(), key.sort_key.into(), row.clone());
            let cached = CachedRow { timestamp, partition, group, sort_key, row };
            self.0.borrow_mut()[to_slot_index(hash)] = Some(Box::new(cached));
        }
    }

    /// Evicts the row that a change at `timestamp` to the group with `hash` may belong to.
    #[inline]
    pub fn invalidate_row(&mut self, hash: GroupHash, timestamp: CommitTimestamp) {
        self.0.get_mut()[to_slot_index(hash)].take_if(|cached| timestamp <= cached.timestamp);
    }
}

#[inline]
fn to_slot_index(hash: GroupHash) -> usize {
    hash.to_bits() as usize % SLOT_COUNT
}
