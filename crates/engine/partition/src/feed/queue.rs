//! The changes of one table in one partition that some feed has not acknowledged.

use crate::history::decode_stored_row;
use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_replication::PrimaryHandle;
use stampede_state::{PartitionState, encode_change_group};
use stampede_store::{Key, Record};

use crate::feed::record::{QueuePoint, QueueRecord};

/// What a change adds to a backlog besides its key and row. It also exceeds what a page adds.
const CHANGE_OVERHEAD_BYTES: usize = 88;
/// The number of records whose cache misses overlap.
pub(super) const PREFETCHED_COUNT: usize = 128;
/// A change holds a longer row itself, which bounds what an entry that replaces rows must copy.
pub(super) const MAX_REFERENCED_ROW_BYTES: usize = 2048;

/// The records that one step may process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StepLimit {
    record_count: usize,
    byte_count: u64,
}

/// That of dropping records from a feed, or deleting them from a queue.
impl Default for StepLimit {
    fn default() -> Self {
        Self { record_count: 512, byte_count: 1 << 20 }
    }
}

impl StepLimit {
    /// That of indexing or acknowledging records in one request, which logs none of them.
    pub const REQUEST: Self = Self { record_count: 16 << 10, byte_count: 4 << 20 };

    /// Makes room for twice a new record of `byte_count` bytes, so that steps outpace the writes.
    pub fn extend_for_record(&mut self, byte_count: u64) {
        self.record_count += 2;
        self.byte_count += 2 * byte_count;
    }

    /// Counts a record of `byte_count` bytes. Returns whether the step may go on.
    pub fn charge_record(&mut self, byte_count: u64) -> bool {
        self.record_count = self.record_count.saturating_sub(1);
        self.byte_count = self.byte_count.saturating_sub(byte_count);
        self.record_count > 0 && self.byte_count > 0
    }
}

/// The two ends of the queue of `table`.
pub(super) struct Queue {
    pub table: SmallVec<[u8; 32]>,
    /// The last record that was deleted.
    deleted_sequence: u64,
    pub end: QueuePoint,
    /// The entry of the first record, or the maximum if there is none.
    pub first_index: LogIndex,
}

impl Queue {
    /// Finds the ends of the queue in `state`, on both sides of the cursor at `point`.
    pub fn load(state: &PartitionState, table: &str, point: QueuePoint) -> Self {
        let is_queued = |sequence| QueueRecord::find(state, sequence).is_some();
        let min_sequence = QueuePoint::from_queue_id(point.get_queue_id()).sequence;
        let last_sequence = find_last(point.sequence, point.get_max_sequence(), is_queued);
        let deleted_sequence = find_last(min_sequence, point.sequence, |number| !is_queued(number));
        let end = QueueRecord::find(state, last_sequence).map_or(point, |record| record.point);
        let mut queue =
            Self { table: table.as_bytes().into(), deleted_sequence, end, first_index: 0 };
        queue.update_first_index(state);
        queue
    }

    /// Returns the row of `record`, of this table, if a queued change may refer to it.
    #[inline]
    pub fn find_referenced_row<'a>(&self, record: Record<'a>) -> Option<&'a [u8]> {
        let row = (record.version >= self.first_index).then(|| decode_stored_row(record.value).row);
        row.filter(|row| row.len() <= MAX_REFERENCED_ROW_BYTES)
    }

    /// Adds the deletion of some records up to `point` to the open entry, and their size to `work_bytes`.
    /// Returns whether none is left.
    pub fn delete_up_to(
        &mut self,
        primary: &mut PrimaryHandle,
        point: QueuePoint,
        mut limit: StepLimit,
        work_bytes: &mut usize,
    ) -> bool {
        let first_sequence = self.deleted_sequence.saturating_add(1);
        while self.deleted_sequence < point.sequence {
            self.deleted_sequence += 1;
            // In format 5, only the last change of a run of deletions has a record.
            let record = primary.get_state().find_change(self.deleted_sequence);
            let byte_count = record.map_or(0, |record| record.value.len());
            *work_bytes += CHANGE_OVERHEAD_BYTES + byte_count;
            if !limit.charge_record(byte_count as u64) || self.deleted_sequence == point.sequence {
                primary
                    .open_entry()
                    .trim_changes(first_sequence..self.deleted_sequence.saturating_add(1));
                self.update_first_index(primary.get_state());
                break;
            }
        }
        self.deleted_sequence >= point.sequence
    }

    fn update_first_index(&mut self, state: &PartitionState) {
        let start = QueuePoint { sequence: self.deleted_sequence, offset: 0 };
        let first = QueueRecord::iterate_between(state, start, self.end).next();
        self.first_index = first.map_or(LogIndex::MAX, |record| record.index);
    }
}

/// Returns the size of a change of the row `key`, which has `row_bytes`.
#[inline]
pub(super) fn count_change_bytes(key: Key, row_bytes: usize) -> usize {
    CHANGE_OVERHEAD_BYTES + key.group.len() + key.sort_key.len() + row_bytes
}

/// Loads the first records after `point`, up to `end`, into the cache.
pub(super) fn prefetch_records(state: &PartitionState, point: QueuePoint, end: QueuePoint) {
    let last_sequence = end.sequence.min(point.sequence.saturating_add(PREFETCHED_COUNT as u64));
    let sequences = point.sequence.saturating_add(1)..last_sequence.saturating_add(1);
    if sequences.is_empty() || state.prefetch_changes(sequences.clone()) {
        return;
    }
    let mut lookups = Lookups::new();
    for sequence in sequences {
        lookups.add(state.get_store(Space::Metadata), &encode_change_group(sequence));
    }
    while lookups.advance_lookups() {}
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
