//! The changes of one table in one partition that some feed has not acknowledged.
//!
//! Most rows are read before anything writes them again. So a change refers to its row in the table
//! instead of copying it, until an entry replaces that row (`journal/change-feed.md`).

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_protocol::feed::QueuedChange;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::Record;

use super::item::{ChangeRecord, QueueItem, QueuePoint, RowLocation, encode_group};
use crate::records::{delete_record, to_key};

/// The memory that a queued change occupies besides its key and row.
pub(super) const RECORD_OVERHEAD_BYTES: usize = 88;
/// The number of changes that one step drops or deletes.
const MAX_STEP_COUNT: usize = 512;
/// The number of changes whose cache misses overlap.
pub(super) const PREFETCHED_COUNT: usize = 128;
/// The sizes of the rows that changes refer to. The upper bound limits what one entry moves.
pub(super) const REFERENCED_ROW_BYTES: RangeInclusive<usize> = 128..=2048;
/// Only the first changes of an entry refer to their rows, which bounds the search for one.
const MAX_REFERENCE_COUNT: u8 = 8;

/// The changes that one step may drop from a feed, or delete from a queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StepLimit {
    change_count: usize,
    byte_count: u64,
}

impl Default for StepLimit {
    fn default() -> Self {
        Self { change_count: MAX_STEP_COUNT, byte_count: 1 << 20 }
    }
}

impl StepLimit {
    /// Makes room for twice a new change of `byte_count` bytes, so that steps outpace the writes.
    pub fn extend_for_change(&mut self, byte_count: u64) {
        self.change_count += 2;
        self.byte_count += 2 * byte_count;
    }

    /// Counts a change of `byte_count` bytes. Returns whether the step may go on.
    pub fn charge_change(&mut self, byte_count: u64) -> bool {
        self.change_count -= 1;
        self.byte_count = self.byte_count.saturating_sub(byte_count);
        self.change_count > 0 && self.byte_count > 0
    }
}

/// The two ends of the queue of `table`.
pub(super) struct Queue {
    pub table: SmallVec<[u8; 16]>,
    /// The last change that was deleted.
    deleted_sequence: u64,
    pub end: QueuePoint,
    /// The newest entry with a change, and how many more of its changes may refer to their rows.
    last_index: LogIndex,
    reference_budget: u8,
}

impl Queue {
    /// Finds the ends of the queue in `state`, on both sides of the cursor at `point`.
    pub fn load(state: &PartitionState, table: &str, point: QueuePoint) -> Self {
        let is_queued = |sequence| QueueItem::find(state, sequence).is_some();
        let min_sequence = QueuePoint::from_queue_id(point.get_queue_id()).sequence;
        let last =
            QueueItem::find(state, find_last(point.sequence, point.get_max_sequence(), is_queued));
        Self {
            table: table.as_bytes().into(),
            deleted_sequence: find_last(min_sequence, point.sequence, |number| !is_queued(number)),
            end: last.map_or(point, |item| item.point),
            last_index: 0,
            reference_budget: 0,
        }
    }

    /// Returns where the row of `change`, the next one of the entry `index`, is to be kept.
    #[inline]
    pub fn choose_location(&mut self, change: &QueuedChange, index: LogIndex) -> RowLocation {
        if std::mem::replace(&mut self.last_index, index) != index {
            self.reference_budget = MAX_REFERENCE_COUNT;
        }
        let is_reference = self.reference_budget > 0
            && change.row.is_some_and(|row| REFERENCED_ROW_BYTES.contains(&row.len()));
        self.reference_budget = self.reference_budget.saturating_sub(1);
        if is_reference { RowLocation::Table } else { RowLocation::Change }
    }

    /// Extends [`Self::end`] over `change`, which the caller must store. Returns its size.
    #[inline]
    pub fn append_change(&mut self, change: &QueuedChange) -> u64 {
        let key_bytes = change.group.len() + change.sort_key.len();
        let byte_count =
            (RECORD_OVERHEAD_BYTES + key_bytes + change.row.map_or(0, <[u8]>::len)) as u64;
        self.end.sequence = self.end.sequence.saturating_add(1);
        self.end.offset = self.end.offset.saturating_add(byte_count);
        byte_count
    }

    /// Returns the new record of the change that refers to the row `replaced`, if one does.
    pub fn move_row(&self, state: &PartitionState, replaced: Record) -> Option<ChangeRecord> {
        if replaced.value.len() < *REFERENCED_ROW_BYTES.start()
            || QueueItem::find(state, self.deleted_sequence.checked_add(1)?)?.index
                > replaced.version
        {
            return None;
        }
        let is_older = |sequence| {
            QueueItem::find(state, sequence).is_some_and(|item| item.index < replaced.version)
        };
        let sequence = find_last(self.deleted_sequence, self.end.sequence, is_older);
        (QueueItem::iterate_after(state, QueuePoint { sequence, offset: 0 })
            .take(MAX_REFERENCE_COUNT.into()))
        .take_while(|item| item.index == replaced.version)
        .find_map(|item| item.move_row(replaced))
    }

    /// Starts to load the hash slot of the next change.
    #[inline]
    pub fn prefetch_end(&self, state: &PartitionState) {
        let store = state.get_store(Space::Metadata);
        store.prefetch_bucket(store.hash_group(&encode_group(self.end.sequence.wrapping_add(1))));
    }

    /// Loads the first changes after `point` into the cache.
    pub fn prefetch_changes(&self, state: &PartitionState, point: QueuePoint) {
        let mut lookups = Lookups::new();
        for previous in (point.sequence..self.end.sequence).take(PREFETCHED_COUNT) {
            lookups.add(state.get_store(Space::Metadata), &encode_group(previous + 1));
        }
        while lookups.advance_lookups() {}
    }

    /// Adds the deletion of some changes up to `point` to the open entry, and their size to `work_bytes`.
    /// Returns whether none is left.
    pub fn delete_up_to(
        &mut self,
        primary: &mut PrimaryHandle,
        point: QueuePoint,
        mut limit: StepLimit,
        work_bytes: &mut usize,
    ) -> bool {
        while self.deleted_sequence < point.sequence {
            self.deleted_sequence += 1;
            let group = encode_group(self.deleted_sequence);
            let record = primary.get_state().get_store(Space::Metadata).get(to_key(&group));
            let byte_count = record.map_or(0, |record| record.value.len());
            // The record of a run of deletions goes with its last change.
            if record.is_some() {
                delete_record(primary, Space::Metadata, to_key(&group));
            }
            *work_bytes += RECORD_OVERHEAD_BYTES + byte_count;
            if !limit.charge_change(byte_count as u64) {
                break;
            }
        }
        self.deleted_sequence >= point.sequence
    }
}

/// Returns the highest number in `low + 1..=high` that satisfies `predicate`, or else `low`. Those that
/// do precede those that do not.
fn find_last(mut low: u64, mut high: u64, predicate: impl Fn(u64) -> bool) -> u64 {
    while low < high {
        let middle = low.midpoint(high) + 1;
        if predicate(middle) {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    low
}
