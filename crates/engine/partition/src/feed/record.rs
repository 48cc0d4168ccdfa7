//! The records of a queue. Their encoding is part of the disk format.
//!
//! Each is a metadata record whose group holds its sequence number. The numbers are consecutive, so a
//! queue needs no ordered group, in which appending and deleting cost twice as much
//! (`journal/decisions/change-feed.md`). A record has consecutive changes of one transaction: a
//! [`RecordHeader`], the
//! transaction's id, and the [`StoredChange`]s.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use stampede_migration::feed::{self as old_feed, OldChange};
use stampede_protocol::encoding::{read_byte, read_slice, read_varint, write_slice, write_varint};
use stampede_protocol::feed::{ChangeKind, ChangePosition, QueuedChange};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_protocol::operation::validate_row;
use stampede_state::{PartitionState, QUEUE_ID_SHIFT};
use stampede_store::Key;
use zerocopy::little_endian::{U32, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::feed::queue::count_change_bytes;

/// Follows the first varint of a record. Lower values are those of [earlier formats](old_feed).
const FORMAT_TAG: u8 = 5;

/// The end of one record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct QueuePoint {
    /// The id of the queue, and the number of the record within it, from 1.
    pub sequence: u64,
    /// The total size of the changes of this record and all earlier ones.
    pub offset: u64,
}

impl QueuePoint {
    /// Returns the point before the first record of the queue `queue_id`.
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

/// Follows the [`QueuePoint::offset`] of the previous record, a varint.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct RecordHeader {
    format_tag: u8,
    pub change_count: u8,
    /// What the changes add to a backlog.
    pub byte_count: U32,
    /// The position of the first change. Those of the others are consecutive.
    position: U128,
}

impl RecordHeader {
    pub fn new(position: u128) -> Self {
        Self { format_tag: FORMAT_TAG, position: position.into(), ..Self::default() }
    }
}

/// One change. The row after it is `row`, or the `previous_row` of the next write that is no addition, or
/// the row in its table, in each case without the additions in between.
#[derive(Clone, Copy)]
pub(super) struct StoredChange<'a> {
    /// The group is empty if it is that of the previous change in the record.
    pub key: Key<'a>,
    pub kind: ChangeKind,
    /// The new version of the row, if it is not that of the record.
    pub version: Option<LogIndex>,
    /// The encoded [`Term`](stampede_state::Term)s of an addition.
    pub terms: Option<&'a [u8]>,
    /// The row as the change has left it in its table.
    pub row: Option<&'a [u8]>,
    pub previous_row: Option<&'a [u8]>,
}

impl<'a> StoredChange<'a> {
    /// The low bits of the first byte are an index into this. Each other bit says that a field is present.
    const KINDS: [ChangeKind; 3] = [ChangeKind::Write, ChangeKind::Delete, ChangeKind::Expire];
    const VERSION_FLAG: u8 = 4;
    const SLICE_FLAGS: [u8; 3] = [8, 16, 32];

    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        let (start, mut tag) = (output.len(), self.kind as u8);
        output.push(0);
        write_slice(output, self.key.group);
        write_slice(output, self.key.sort_key);
        if let Some(version) = self.version {
            tag |= Self::VERSION_FLAG;
            write_varint(output, version);
        }
        for (flag, bytes) in
            Self::SLICE_FLAGS.into_iter().zip([self.terms, self.row, self.previous_row])
        {
            if let Some(bytes) = bytes {
                tag |= flag;
                write_slice(output, bytes);
            }
        }
        output[start] = tag;
    }

    /// Like [`Self::read`], with the whole key. `group` is that of the previous change, and is updated.
    #[inline(always)]
    pub fn read_with_group(input: &mut &'a [u8], group: &mut &'a [u8]) -> Option<Self> {
        let change = Self::read(input)?;
        *group = if change.key.group.is_empty() { group } else { change.key.group };
        Some(Self { key: Key { group, ..change.key }, ..change })
    }

    /// Removes the first change from `input`. Returns `None` at the end or if it is malformed.
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let tag = read_byte(input)?;
        let kind = *Self::KINDS.get(usize::from(tag % Self::VERSION_FLAG))?;
        let key = Key { group: read_slice(input)?, sort_key: read_slice(input)? };
        let version = if tag & Self::VERSION_FLAG == 0 { None } else { Some(read_varint(input)?) };
        let mut read_field =
            |flag| if tag & flag == 0 { Some(None) } else { read_slice(input).map(Some) };
        let [terms_flag, row_flag, previous_row_flag] = Self::SLICE_FLAGS;
        let (terms, row) = (read_field(terms_flag)?, read_field(row_flag)?);
        Some(Self { key, kind, version, terms, row, previous_row: read_field(previous_row_flag)? })
    }
}

/// One record of a queue.
pub(super) struct QueueRecord<'a> {
    pub point: QueuePoint,
    /// The entry that applied the changes.
    pub index: LogIndex,
    pub position: ChangePosition,
    pub change_count: u8,
    /// The encoded `Option<TransactionId>`, and the [`StoredChange`]s.
    pub body: Cow<'a, [u8]>,
}

impl<'a> QueueRecord<'a> {
    #[inline]
    pub fn find(state: &'a PartitionState, sequence: u64) -> Option<Self> {
        state
            .find_change(sequence)
            .and_then(|record| Self::decode(sequence, record.version, record.value))
            .or_else(|| Self::find_old_change(state, sequence))
    }

    /// Returns the change `sequence` of an earlier format as a record of its own.
    #[cold]
    fn find_old_change(state: &'a PartitionState, sequence: u64) -> Option<Self> {
        let OldChange { end_offset, position, change } = old_feed::find_change(state, sequence)?;
        let QueuedChange { group, sort_key, kind, version, transaction_id, row } = change;
        let (key, version, mut body) = (Key { group, sort_key }, Some(version), Vec::new());
        encode(&mut body, &transaction_id);
        StoredChange { key, kind, version, terms: None, row, previous_row: None }.write(&mut body);
        let (point, index) = (QueuePoint { sequence, offset: end_offset }, position.index);
        Some(Self { point, index, position, change_count: 1, body: body.into() })
    }

    /// Iterates over the records after `point`, up to `end`.
    pub fn iterate_between(
        state: &'a PartitionState,
        point: QueuePoint,
        end: QueuePoint,
    ) -> impl Iterator<Item = Self> {
        (point.sequence..end.sequence).map_while(|previous| Self::find(state, previous + 1))
    }

    pub fn get_last_position(&self) -> ChangePosition {
        self.get_position(self.change_count.saturating_sub(1))
    }

    /// Returns the encoded `Option<TransactionId>`, and the changes.
    #[inline]
    pub fn split_body(&self) -> (&[u8], &[u8]) {
        split_body(&self.body)
    }

    /// Iterates over the position, the offset in [`Self::body`] and the row key of each change.
    pub fn iterate_keys(&self) -> impl Iterator<Item = (ChangePosition, u32, Key<'_>)> {
        let (mut input, mut group) = (self.split_body().1, &[][..]);
        (0..self.change_count).map_while(move |number| {
            let offset = (self.body.len() - input.len()) as u32;
            let key = StoredChange::read_with_group(&mut input, &mut group)?.key;
            Some((self.get_position(number), offset, key))
        })
    }

    /// Returns the change at an `offset` from [`Self::iterate_keys`].
    #[inline]
    pub fn read_change(&self, offset: u32) -> StoredChange<'_> {
        StoredChange::read(&mut &self.body[offset as usize..]).expect("the change was read before")
    }

    /// Returns the point after the change at `position`, which further deletions of this record follow.
    pub fn locate_deletion(&self, position: ChangePosition) -> QueuePoint {
        let later_sizes =
            self.iterate_keys().filter(|&(other, ..)| other > position).map(|(_, offset, key)| {
                count_change_bytes(
                    key,
                    self.read_change(offset).previous_row.map_or(0, <[u8]>::len),
                )
            });
        let offset = self.point.offset.saturating_sub(later_sizes.sum::<usize>() as u64);
        QueuePoint { sequence: self.point.sequence - 1, offset }
    }

    pub fn get_position(&self, number: u8) -> ChangePosition {
        ChangePosition::from_number(self.position.to_number().saturating_add(number.into()))
    }

    #[inline]
    fn decode(sequence: u64, index: LogIndex, mut value: &'a [u8]) -> Option<Self> {
        let start_offset = read_varint(&mut value)?;
        let (header, body) = RecordHeader::read_from_prefix(value).ok()?;
        let offset = start_offset.saturating_add(header.byte_count.into());
        (header.format_tag == FORMAT_TAG).then_some(Self {
            point: QueuePoint { sequence, offset },
            index,
            position: ChangePosition::from_number(header.position.get()),
            change_count: header.change_count,
            body: body.into(),
        })
    }
}

/// Splits a [`QueueRecord::body`] into the encoded `Option<TransactionId>` and the changes.
#[inline]
pub(super) fn split_body(body: &[u8]) -> (&[u8], &[u8]) {
    let mut changes = body;
    match read_byte(&mut changes) {
        Some(1) if TransactionId::read(&mut changes).is_some() => {
            body.split_at(body.len() - changes.len())
        }
        _ => (&[0], changes),
    }
}

/// Returns whether `value`, from an untrusted source, is that of a record of a queue.
pub(super) fn is_valid_value(value: &[u8]) -> bool {
    let Some(record) = QueueRecord::decode(0, 0, value) else {
        return old_feed::is_valid_value(value);
    };
    let is_valid_change = |&(_, offset, _): &_| {
        let StoredChange { row, previous_row, .. } = record.read_change(offset);
        row.into_iter().chain(previous_row).all(|row| validate_row(row).is_ok())
    };
    record.iterate_keys().filter(is_valid_change).count() == usize::from(record.change_count.max(1))
}
