//! The rows that have an expiry time, in the order of that time.
//!
//! Each copy derives the index from its rows, so neither entries nor images hold it. It is one group,
//! whose sort keys are the time (big-endian), the length of the row's group (`u16`) and the row's key.

use std::ops::Bound;

use smallvec::SmallVec;
use stampede_store::{Key, Record, Store};

const INDEX_GROUP: &[u8] = b"";

/// Moves `row` from `old_expiry_ms` to `new_expiry_ms` in `index`.
#[inline(never)]
pub(crate) fn update_expiry_index(
    index: &mut Store,
    row: Key,
    old_expiry_ms: Option<u64>,
    new_expiry_ms: Option<u64>,
) {
    let mut sort_key = encode_expiry_key(0, row);
    if let Some(expiry_ms) = old_expiry_ms {
        sort_key[..size_of::<u64>()].copy_from_slice(&expiry_ms.to_be_bytes());
        index.delete(Key { group: INDEX_GROUP, sort_key: &sort_key }, |_| {});
    }
    if let Some(expiry_ms) = new_expiry_ms {
        sort_key[..size_of::<u64>()].copy_from_slice(&expiry_ms.to_be_bytes());
        let key = Key { group: INDEX_GROUP, sort_key: &sort_key };
        index.put(Record { key, version: 0, value: &[] }, |_| {});
    }
}

/// Iterates over the expiry times and keys of the rows in `index` from the sort key `start` on, the
/// earliest first.
pub(crate) fn iterate_expiry_index<'a>(
    index: &'a Store,
    start: &'a [u8],
) -> impl Iterator<Item = (u64, Key<'a>)> {
    index
        .scan(INDEX_GROUP, (Bound::Included(start), Bound::Unbounded), false)
        .filter_map(|record| decode_expiry_key(record.key.sort_key))
}

/// Returns the sort key that the index has for `row` if that expires at `expiry_ms`.
#[inline]
pub fn encode_expiry_key(expiry_ms: u64, row: Key) -> SmallVec<[u8; 128]> {
    let mut sort_key = SmallVec::from_slice(&expiry_ms.to_be_bytes());
    for part in [&(row.group.len() as u16).to_be_bytes(), row.group, row.sort_key] {
        sort_key.extend_from_slice(part);
    }
    sort_key
}

/// Returns the expiry time and the row in a sort key of the index.
pub fn decode_expiry_key(sort_key: &[u8]) -> Option<(u64, Key<'_>)> {
    let (&[expiry_ms @ .., length_high, length_low], row) = sort_key.split_first_chunk::<10>()?;
    let (group, sort_key) =
        row.split_at_checked(u16::from_be_bytes([length_high, length_low]).into())?;
    Some((u64::from_be_bytes(expiry_ms), Key { group, sort_key }))
}
