//! Ranges of sort keys in which every row is overdue, so that scans need not visit them again.
//!
//! They are derived from the rows of one copy, so neither entries nor images hold them.

use std::ops::Bound;

use stampede_protocol::transaction::StoredRow;
use stampede_store::{Key, Record, Store};

/// Each write of a row tests every range. Beyond this number, the oldest is forgotten.
const MAX_RANGE_COUNT: usize = 32;

/// A half-open range of sort keys in one group, all of whose rows expire by `max_expiry_ms`.
#[derive(Clone, Debug)]
pub struct OverdueRange {
    /// The group.
    pub group: Vec<u8>,
    /// The first sort key.
    pub start: Vec<u8>,
    /// The sort key after the range.
    pub end: Vec<u8>,
    /// The latest expiry time, on the partition's clock.
    pub max_expiry_ms: u64,
}

impl OverdueRange {
    /// Returns whether `key` is in the range.
    pub fn contains_key(&self, key: Key) -> bool {
        self.group == key.group && (&self.start[..]..&self.end[..]).contains(&key.sort_key)
    }
}

/// The known ranges of one state, the oldest first.
#[derive(Default)]
pub(crate) struct OverdueRanges(pub Vec<OverdueRange>);

impl OverdueRanges {
    /// Records the rows around `key` that are overdue at `clock_ms`, up to `max_row_count` in each
    /// direction. Returns their number.
    pub fn record_range(
        &mut self,
        rows: &Store,
        Key { group, sort_key }: Key,
        clock_ms: u64,
        max_row_count: usize,
    ) -> usize {
        let (mut row_count, mut max_expiry_ms, mut last_sort_key) = (0, 0, sort_key);
        let directions = [
            ((Bound::Unbounded, Bound::Excluded(sort_key)), true),
            ((Bound::Included(sort_key), Bound::Unbounded), false),
        ];
        let [previous_key, next_key] = directions.map(|(bounds, is_reverse)| {
            for (index, Record { key, value, .. }) in
                rows.scan(group, bounds, is_reverse).enumerate()
            {
                let expiry_ms = StoredRow::decode_expiry(value).unwrap_or(u64::MAX);
                if index == max_row_count
                    || expiry_ms > clock_ms
                    || self.0.iter().any(|range| range.contains_key(key))
                {
                    return Some(key.sort_key);
                }
                row_count += 1;
                max_expiry_ms = max_expiry_ms.max(expiry_ms);
                last_sort_key = last_sort_key.max(key.sort_key);
            }
            None
        });
        let mut range = OverdueRange {
            group: group.to_vec(),
            start: previous_key.map_or(Vec::new(), compute_successor),
            end: next_key.map_or_else(|| compute_successor(last_sort_key), <[u8]>::to_vec),
            max_expiry_ms,
        };
        while let Some(index) = self.0.iter().position(|other| {
            other.group == group && other.start <= range.end && range.start <= other.end
        }) {
            let other = self.0.remove(index);
            range.start = range.start.min(other.start);
            range.end = range.end.max(other.end);
            range.max_expiry_ms = range.max_expiry_ms.max(other.max_expiry_ms);
        }
        self.push_range(range);
        row_count
    }

    /// Takes the row `key`, which is being written, out of its range.
    #[inline(always)]
    pub fn exclude_key(&mut self, key: Key) {
        if let Some(range) = self.0.iter_mut().find(|range| range.contains_key(key)) {
            let upper = OverdueRange { start: compute_successor(key.sort_key), ..range.clone() };
            range.end = key.sort_key.to_vec();
            self.push_range(upper);
        }
    }

    /// Forgets the ranges whose rows are all deleted.
    pub fn remove_empty_ranges(&mut self, rows: &Store) {
        self.0.retain(|OverdueRange { group, start, end, .. }| {
            rows.scan(group, (Bound::Included(start), Bound::Excluded(end)), false).next().is_some()
        });
    }

    /// `range` overlaps no other.
    fn push_range(&mut self, range: OverdueRange) {
        if self.0.len() == MAX_RANGE_COUNT {
            self.0.remove(0);
        }
        self.0.push(range);
    }
}

fn compute_successor(sort_key: &[u8]) -> Vec<u8> {
    [sort_key, &[0]].concat()
}
