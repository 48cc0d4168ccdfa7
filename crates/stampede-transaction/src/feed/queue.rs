//! The changes of one table in one partition that some feed has not acknowledged.
//!
//! Each is a metadata record whose group holds its sequence number, and whose value is its
//! [`QueuePoint::offset`] followed by the change. The numbers are consecutive, so the queue needs no
//! ordered group, in which appending and deleting cost twice as much (`journal/change-feed.md`).

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_protocol::feed::{CHANGE_GROUP_PREFIX, ChangePosition, QueuedChange};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::operation::validate_row;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;

use crate::records::{delete_record, to_key};

/// The memory that a queued change occupies besides its encoding.
const RECORD_OVERHEAD_BYTES: u64 = 56;
const OFFSET_BYTES: usize = size_of::<u64>();
/// The number of changes that one call reads or deletes.
pub(super) const MAX_STEP_COUNT: usize = 512;
/// The bits of a sequence number above these hold the id of its queue.
const QUEUE_ID_SHIFT: u32 = 56;

/// The end of one change.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct QueuePoint {
    /// The id of the queue, and the number of the change within it, from 1.
    pub sequence: u64,
    /// The total size of the change and all earlier ones.
    pub offset: u64,
}

impl QueuePoint {
    /// Returns the point before the first change of the queue `queue_id`.
    pub fn from_queue_id(queue_id: u8) -> Self {
        Self { sequence: u64::from(queue_id) << QUEUE_ID_SHIFT, offset: 0 }
    }

    pub fn get_queue_id(self) -> u8 {
        (self.sequence >> QUEUE_ID_SHIFT) as u8
    }
}

/// One change in a queue.
pub(super) struct QueueItem<'a> {
    pub point: QueuePoint,
    index: LogIndex,
    /// The encoded [`QueuedChange`].
    pub change: &'a [u8],
}

impl QueueItem<'_> {
    pub fn get_position(&self) -> ChangePosition {
        ChangePosition { index: self.index, sequence: self.point.sequence }
    }
}

/// The encoding of one change, outside the state from which it was read.
#[derive(Clone, Default)]
pub(crate) struct ChangeRecord {
    group: [u8; 16],
    value: Vec<u8>,
}

impl ChangeRecord {
    pub fn to_mutation(&self) -> Mutation<'_> {
        let Self { group, value } = self;
        Mutation { space: Space::Metadata, group, sort_key: &[], value: Some(value) }
    }

    /// Frees the memory of a large change.
    pub fn clear_value(&mut self) {
        self.value.clear();
        self.value.shrink_to(1 << 10);
    }
}

/// The two ends of the queue of `table`.
pub(super) struct Queue {
    pub table: SmallVec<[u8; 16]>,
    /// The last change that was deleted.
    deleted_sequence: u64,
    pub end: QueuePoint,
}

impl Queue {
    /// Finds the ends of the queue in `state`, on both sides of the cursor at `point`.
    pub fn load(state: &PartitionState, table: &str, point: QueuePoint) -> Self {
        let is_queued = |sequence| find_item(state, sequence).is_some();
        let min_sequence = QueuePoint::from_queue_id(point.get_queue_id()).sequence;
        let max_sequence = min_sequence | ((1 << QUEUE_ID_SHIFT) - 1);
        let last = find_item(state, find_last(point.sequence, max_sequence, is_queued));
        Self {
            table: table.as_bytes().into(),
            deleted_sequence: find_last(min_sequence, point.sequence, |number| !is_queued(number)),
            end: last.map_or(point, |item| item.point),
        }
    }

    /// Encodes `change` into `record`, which the caller must store. Returns the size of the change.
    #[inline]
    pub fn append_change(&mut self, change: &QueuedChange, record: &mut ChangeRecord) -> u64 {
        record.value.resize(OFFSET_BYTES, 0);
        encode(&mut record.value, change);
        let byte_count = RECORD_OVERHEAD_BYTES + record.value.len() as u64;
        self.end.sequence = self.end.sequence.saturating_add(1);
        self.end.offset = self.end.offset.saturating_add(byte_count);
        record.value[..OFFSET_BYTES].copy_from_slice(&self.end.offset.to_le_bytes());
        record.group = encode_group(self.end.sequence);
        byte_count
    }

    /// Adds the deletion of some changes up to `point` to the open entry. Returns whether none is left.
    pub fn delete_up_to(&mut self, primary: &mut PrimaryHandle, point: QueuePoint) -> bool {
        for previous in (self.deleted_sequence..point.sequence).take(MAX_STEP_COUNT) {
            self.deleted_sequence = previous + 1;
            delete_record(primary, Space::Metadata, to_key(&encode_group(self.deleted_sequence)));
        }
        self.deleted_sequence >= point.sequence
    }
}

pub(super) fn find_item(state: &PartitionState, sequence: u64) -> Option<QueueItem<'_>> {
    let record = state.get_store(Space::Metadata).get(to_key(&encode_group(sequence)))?;
    let (&offset, change) = record.value.split_first_chunk()?;
    let point = QueuePoint { sequence, offset: u64::from_le_bytes(offset) };
    Some(QueueItem { point, index: record.version, change })
}

pub(super) fn iterate_after(
    state: &PartitionState,
    point: QueuePoint,
) -> impl Iterator<Item = QueueItem<'_>> {
    (point.sequence..u64::MAX).map_while(|previous| find_item(state, previous + 1))
}

/// Returns whether `value`, from an untrusted source, is that of a queued change.
pub(super) fn is_valid_value(value: &[u8]) -> bool {
    let change = value.get(OFFSET_BYTES..).and_then(|bytes| decode::<QueuedChange>(bytes).ok());
    change.is_some_and(|change| change.row.is_none_or(|row| validate_row(row).is_ok()))
}

fn encode_group(sequence: u64) -> [u8; 16] {
    (u128::from(sequence) << 64 | u128::from(u64::from_le_bytes(*CHANGE_GROUP_PREFIX)))
        .to_le_bytes()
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
