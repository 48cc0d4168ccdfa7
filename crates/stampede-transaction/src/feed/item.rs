//! The record of one queued change.
//!
//! It is a metadata record whose group holds its sequence number, and whose value is an [`ItemHeader`]
//! followed by the [`QueuedChange`]. The numbers are consecutive, so a queue needs no ordered group, in
//! which appending and deleting cost twice as much (`journal/change-feed.md`).

use std::borrow::Cow;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stampede_base::prefetch::Lookups;
use stampede_protocol::encoding::read_slice;
use stampede_protocol::feed::{CHANGE_GROUP_PREFIX, ChangePosition, QueuedChange};
use stampede_protocol::frame::{decode_next, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::validate_row;
use stampede_protocol::transaction::StoredRow;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_elements;
use stampede_store::{Key, Record};

use super::deletions::{MAX_RUN_LENGTH, is_valid_run, iterate_run};
use super::queue::REFERENCED_ROW_BYTES;
use crate::records::{decode_record, to_key};

/// The bits of a sequence number above these hold the id of its queue.
const QUEUE_ID_SHIFT: u32 = 56;
/// What a page adds to a stored change: its position, and the length of a row that it refers to.
const MAX_PAGE_OVERHEAD_BYTES: usize = 24;

/// The end of one change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Returns the highest sequence number of the queue.
    pub fn get_max_sequence(self) -> u64 {
        self.sequence | ((1 << QUEUE_ID_SHIFT) - 1)
    }
}

/// Where the row of a change is.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RowLocation {
    /// In the change, if it has one.
    Change,
    /// In its table, where no later entry has written it.
    Table,
    /// In the change, to which a later entry has moved it. The change is that of the entry with this index.
    Moved(LogIndex),
    /// In the change, which a restore has queued. Its position has this sequence number from the source
    /// cluster, whose queue also held changes that the backup lacks.
    Restored(u64),
    /// Nowhere: the change is a deletion, and its record also holds [earlier ones](super::deletions).
    DeletionRun,
}

/// Its encoding is part of the disk format.
#[derive(Serialize, Deserialize)]
struct ItemHeader {
    /// See [`QueuePoint::offset`].
    offset: u64,
    location: RowLocation,
}

/// One change in a queue.
pub(super) struct QueueItem<'a> {
    pub point: QueuePoint,
    /// The entry that applied the change.
    pub index: LogIndex,
    location: RowLocation,
    /// The encoded [`QueuedChange`].
    change: Cow<'a, [u8]>,
}

impl<'a> QueueItem<'a> {
    pub fn find(state: &'a PartitionState, sequence: u64) -> Option<Self> {
        let (distance, record) = (0..MAX_RUN_LENGTH).find_map(|distance| {
            let group = encode_group(sequence.checked_add(distance as u64)?);
            Some((distance, state.get_store(Space::Metadata).get(to_key(&group))?))
        })?;
        let mut change = record.value;
        let ItemHeader { offset, location } = decode_next(&mut change).ok()?;
        let (offset, change) = if location == RowLocation::DeletionRun {
            let last = (offset, decode_next(&mut change).ok()?);
            let ((offset, deletion), mut bytes) =
                (iterate_run(last, change).nth(distance)?, Vec::new());
            encode(&mut bytes, &deletion);
            (offset, bytes.into())
        } else {
            (distance == 0).then_some((offset, change.into()))?
        };
        let index = if let RowLocation::Moved(index) = location { index } else { record.version };
        Some(Self { point: QueuePoint { sequence, offset }, index, location, change })
    }

    pub fn iterate_after(
        state: &'a PartitionState,
        point: QueuePoint,
    ) -> impl Iterator<Item = Self> {
        (point.sequence..u64::MAX).map_while(|previous| Self::find(state, previous + 1))
    }

    pub fn get_position(&self) -> ChangePosition {
        let sequence = match self.location {
            RowLocation::Restored(sequence) => sequence,
            _ => self.point.sequence,
        };
        ChangePosition { index: self.index, sequence }
    }

    /// Returns the bounds of what [`Self::write_change`] appends, without loading the row.
    pub fn estimate_page_bytes(&self) -> RangeInclusive<usize> {
        let row_bytes =
            if self.location == RowLocation::Table { *REFERENCED_ROW_BYTES.end() } else { 0 };
        self.change.len()..=self.change.len() + row_bytes + MAX_PAGE_OVERHEAD_BYTES
    }

    /// Appends the position and the change, with its row, to `page`.
    pub fn write_change(&self, state: &PartitionState, page: &mut Vec<u8>) {
        encode(page, &self.get_position());
        let Some(change @ QueuedChange { group, sort_key, .. }) = self.decode_reference() else {
            return page.extend_from_slice(&self.change);
        };
        let record = state.get_store(Space::Rows).get(Key { group, sort_key });
        let row = record.and_then(|record| self.read_referenced_row(record));
        encode(page, &QueuedChange { row, ..change });
    }

    /// Returns the change with the row of `record` in it, if it refers to that record.
    pub fn move_row(&self, record: Record) -> Option<ChangeRecord> {
        let change @ QueuedChange { group, sort_key, .. } = self.decode_reference()?;
        (record.key == Key { group, sort_key }).then(|| {
            let (row, mut moved) = (self.read_referenced_row(record), ChangeRecord::default());
            moved.set_change(
                self.point,
                RowLocation::Moved(self.index),
                &QueuedChange { row, ..change },
            );
            moved
        })
    }

    /// Adds the lookup of the row that the change refers to, if any, to `lookups`.
    pub fn prefetch_row(&self, state: &'a PartitionState, lookups: &mut Lookups<'a>) {
        // The group is the first field of a change.
        if self.location == RowLocation::Table
            && let Some(group) = read_slice(&mut &self.change[..])
        {
            let rows = state.get_store(Space::Rows);
            lookups.add_hash(rows, rows.hash_group(group), true);
        }
    }

    fn decode_reference(&self) -> Option<QueuedChange<'_>> {
        (self.location == RowLocation::Table).then(|| decode_record(&self.change))
    }

    fn read_referenced_row<'r>(&self, record: Record<'r>) -> Option<&'r [u8]> {
        Some(StoredRow::decode(record.value).ok()?.row).filter(|_| record.version == self.index)
    }
}

/// The encoding of one change, outside the state from which it was read.
#[derive(Default)]
pub(crate) struct ChangeRecord {
    group: [u8; 16],
    pub(super) value: Vec<u8>,
}

impl ChangeRecord {
    #[inline]
    pub(super) fn set_change(
        &mut self,
        point: QueuePoint,
        location: RowLocation,
        change: &QueuedChange,
    ) {
        self.group = encode_group(point.sequence);
        self.value.clear();
        let row = change.row.filter(|_| location != RowLocation::Table);
        let change = QueuedChange { row, ..*change };
        encode(&mut self.value, &(ItemHeader { offset: point.offset, location }, change));
    }

    pub fn to_mutation(&self) -> Mutation<'_> {
        let Self { group, value } = self;
        Mutation { space: Space::Metadata, group, sort_key: &[], value: Some(value) }
    }

    /// Starts to load the room for a change that refers to its row.
    #[inline]
    pub(super) fn prefetch_buffer(&self) {
        prefetch_elements(&self.value, 0, 96);
    }

    /// Frees the memory of a large change.
    pub(super) fn clear_value(&mut self) {
        self.value.clear();
        self.value.shrink_to(1 << 10);
    }
}

/// Returns the positions and the row keys of the changes that the log record `record` appends, if it does.
pub(crate) fn decode_new_changes(
    record: VersionedMutation<'_>,
) -> Option<impl Iterator<Item = (ChangePosition, Key<'_>)>> {
    let Mutation { space: Space::Metadata, group, value: Some(mut value), .. } = record.mutation
    else {
        return None;
    };
    let last_sequence =
        u64::from_le_bytes(group.strip_prefix(CHANGE_GROUP_PREFIX)?.try_into().ok()?);
    let (ItemHeader { offset, location }, last) = decode_next(&mut value).ok()?;
    let changes = iterate_run((offset, last), value).zip((0..=last_sequence).rev()).map(
        move |((_, QueuedChange { group, sort_key, .. }), sequence)| {
            (ChangePosition { index: record.version, sequence }, Key { group, sort_key })
        },
    );
    (!matches!(location, RowLocation::Moved(_))).then_some(changes)
}

/// Returns whether `value`, from an untrusted source, is that of a queued change.
pub(super) fn is_valid_value(mut value: &[u8]) -> bool {
    decode_next::<(ItemHeader, QueuedChange)>(&mut value).is_ok_and(|(header, change)| {
        let is_run = header.location == RowLocation::DeletionRun;
        change.row.is_none_or(|row| validate_row(row).is_ok())
            && if is_run { is_valid_run(value) } else { value.is_empty() }
    })
}

pub(super) fn encode_group(sequence: u64) -> [u8; 16] {
    (u128::from(sequence) << 64 | u128::from(u64::from_le_bytes(*CHANGE_GROUP_PREFIX)))
        .to_le_bytes()
}
