//! One applied write, as the row history and the feeds receive it.

use stampede_protocol::RowRef;
use stampede_protocol::encoding::ShortBuffer;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{AccessKind, AccessRecord};
use stampede_store::{GroupHash, Key, Record};

/// The position of a change in the serial order, which is that of `timestamp` and then of `home` (R24).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitStamp {
    /// The commit timestamp.
    pub timestamp: CommitTimestamp,
    /// The partition that decided the commit.
    pub home: PartitionId,
    /// The vote of the change's intent. On the home it is `timestamp`.
    pub vote: CommitTimestamp,
}

/// What a write does to its row.
#[derive(Clone, Copy, Debug)]
pub enum Effect<'a> {
    /// Stores this encoded [`StoredRow`].
    Put(&'a [u8]),
    /// Adds these encoded [`Term`](stampede_state::Term)s. Only additions are applied out of timestamp order.
    Add(&'a [u8]),
    /// Deletes the row for a transaction.
    Delete,
    /// Deletes the row because it is overdue.
    Expire,
}

/// A write, with the record that it replaces.
#[derive(Clone, Copy)]
pub struct RowChange<'a> {
    /// The key of the row.
    pub key: Key<'a>,
    /// The hash of its group.
    pub hash: GroupHash,
    /// What the write does.
    pub effect: Effect<'a>,
    /// The record before the write, if the row existed.
    pub previous: Option<Record<'a>>,
}

impl<'a> RowChange<'a> {
    /// Describes the write `access`, whose group has `hash`.
    #[inline(always)]
    pub fn new(access: &AccessRecord<'a>, hash: GroupHash, previous: Option<Record<'a>>) -> Self {
        let effect = match access.kind {
            AccessKind::Put => Effect::Put(access.body),
            AccessKind::Add => Effect::Add(access.body),
            _ => Effect::Delete,
        };
        Self { key: access.key, hash, effect, previous }
    }
}

/// Decodes the value of a record of the rows.
#[inline(always)]
pub fn decode_stored_row(value: &[u8]) -> StoredRow<'_> {
    StoredRow::decode(value).expect("stored rows are valid")
}

/// Adds `delta` to the integer `field` of the row in `bytes[row_offset..]`. The sum wraps, so additions
/// can be undone in any order.
pub fn add_to_field(bytes: &mut Vec<u8>, row_offset: usize, field: &[u8], delta: i64) {
    let (row, mut sum) = (RowRef::from_trusted_bytes(&bytes[row_offset..]), ShortBuffer::default());
    let Some(range) = row.compute_addition(field, delta, &mut sum) else { return };
    let range = row_offset + range.start..row_offset + range.end;
    if range.len() == sum.len() {
        bytes[range].copy_from_slice(&sum);
    } else {
        bytes.splice(range, sum.iter().copied());
    }
}
