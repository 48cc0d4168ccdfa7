//! Ranges of sort keys whose rows count as deleted, although the store still has them.
//!
//! A primary records a range when its rows are overdue on a logged clock and unlocked. No later lock
//! protects those rows, because its holder has not seen them. Neither entries nor images hold the
//! ranges. Forgetting one is always safe, and necessary once the entry with the clock may be lost.

use std::collections::BTreeMap;
use std::ops::Bound;

use stampede_store::{Key, Record, SortKeyRange, Store};

/// For each group, the first and the last sort key of each range. No two ranges overlap.
#[derive(Default)]
pub struct OverdueRanges(BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>>);

impl OverdueRanges {
    /// Adds the range of `group` from `first` to `last`, inclusive, none of whose rows is in another.
    /// It replaces the ranges that it encloses, whose rows have all been deleted.
    pub fn insert_range(&mut self, group: &[u8], first: &[u8], last: &[u8]) {
        let ranges = self.0.entry(group.to_vec()).or_default();
        ranges.extract_if(first.to_vec()..=last.to_vec(), |_, _| true).for_each(drop);
        ranges.insert(first.to_vec(), last.to_vec());
    }

    /// Returns whether `group` may have a range.
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.0.contains_key(group)
    }

    /// Returns whether `key` is in a range.
    pub fn contains_key(&self, key: Key) -> bool {
        self.find_range(key).is_some()
    }

    /// Like [`Store::scan`], but yields one `None` in place of the records of each range.
    pub fn scan_records<'a>(
        &'a self,
        rows: &'a Store,
        group: &'a [u8],
        (start, end): SortKeyRange<'a>,
        is_reverse: bool,
    ) -> impl Iterator<Item = Option<Record<'a>>> {
        let mut records = rows.scan(group, (start, end), is_reverse);
        std::iter::from_fn(move || {
            let record = records.next()?;
            let Some((first, last)) = self.find_range(record.key) else {
                return Some(Some(record));
            };
            let bounds = if is_reverse {
                (start, Bound::Excluded(first))
            } else {
                (Bound::Excluded(last), end)
            };
            records = rows.scan(group, bounds, is_reverse);
            Some(None)
        })
    }

    /// Takes the row `key`, which is being written to `rows`, out of its range.
    #[inline(always)]
    pub(crate) fn exclude_key(&mut self, rows: &Store, key: Key) {
        if !self.0.is_empty() {
            self.split_range(rows, key);
        }
    }

    /// Replaces the range of `key`, if any, by the ranges of its rows before and after `key`.
    #[cold]
    fn split_range(&mut self, rows: &Store, key: Key) -> Option<()> {
        let first = self.find_range(key)?.0.to_vec();
        let last = self.0.get_mut(key.group)?.remove(&first)?;
        for bounds in [
            (Bound::Included(&first[..]), Bound::Excluded(key.sort_key)),
            (Bound::Excluded(key.sort_key), Bound::Included(&last[..])),
        ] {
            let find_first_record = |is_reverse| rows.scan(key.group, bounds, is_reverse).next();
            if let [Some(first), Some(last)] = [false, true].map(find_first_record) {
                self.insert_range(key.group, first.key.sort_key, last.key.sort_key);
            }
        }
        Some(())
    }

    /// Returns the first and the last sort key of the range that contains `key`.
    #[inline]
    fn find_range(&self, key: Key) -> Option<(&[u8], &[u8])> {
        let bounds = (Bound::Unbounded, Bound::Included(key.sort_key));
        let (first, last) = self.0.get(key.group)?.range::<[u8], _>(bounds).next_back()?;
        (key.sort_key <= &last[..]).then_some((first, last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn put_is_visible_after_a_range_has_enclosed_an_empty_one() {
        let (mut rows, mut ranges, group) = (Store::new(1), OverdueRanges::default(), b"group");
        let create_record =
            |sort_key| Record { key: Key { group, sort_key }, version: 1, value: &[] };
        ranges.insert_range(group, b"l", b"m");
        [b"a", b"z"].into_iter().for_each(|sort_key| rows.put(create_record(sort_key), |_| ()));
        ranges.insert_range(group, b"a", b"z");
        ranges.exclude_key(&rows, create_record(b"n").key);
        rows.put(create_record(b"n"), |_| ());
        let records =
            ranges.scan_records(&rows, group, (Bound::Unbounded, Bound::Unbounded), false);
        assert_eq!(Vec::from_iter(records.flatten().map(|record| record.key.sort_key)), [b"n"]);
    }
}
