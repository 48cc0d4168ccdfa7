//! One applied write, as the row history and the feeds receive it.

use stampede_protocol::RowRef;
use stampede_protocol::encoding::ShortBuffer;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{AccessKind, AccessRecord};
use stampede_store::{GroupHash, Key, Record};

/// What a write does to its row.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Effect<'a> {
    /// Stores this encoded [`StoredRow`].
    Put(&'a [u8]),
    /// Adds these encoded [`Term`](stampede_state::Term)s. Only additions are applied out of timestamp order.
    Add(&'a [u8]),
    Delete,
    Expire,
}

/// A write, with the record that it replaces.
#[derive(Clone, Copy)]
pub(crate) struct RowChange<'a> {
    pub key: Key<'a>,
    pub hash: GroupHash,
    pub effect: Effect<'a>,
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
pub(crate) fn decode_stored_row(value: &[u8]) -> StoredRow<'_> {
    StoredRow::decode(value).expect("stored rows are valid")
}

/// Adds `delta` to the integer `field` of the row in `bytes[row_offset..]`. The sum wraps, so additions
/// can be undone in any order.
pub(crate) fn add_to_field(bytes: &mut Vec<u8>, row_offset: usize, field: &[u8], delta: i64) {
    let (row, mut sum) = (RowRef::from_trusted_bytes(&bytes[row_offset..]), ShortBuffer::default());
    let Some(range) = row.compute_addition(field, delta, &mut sum) else { return };
    let range = row_offset + range.start..row_offset + range.end;
    if range.len() == sum.len() {
        bytes[range].copy_from_slice(&sum);
    } else {
        bytes.splice(range, sum.iter().copied());
    }
}
