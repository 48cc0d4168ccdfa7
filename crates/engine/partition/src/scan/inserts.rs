//! Finds a range of sort keys that holds only rows that were inserted during a scan.
//!
//! Ascending or descending inserts stay between the same two older rows. A scan that skips that range
//! therefore ends at any rate of inserts, although the row history shows only the latest ones.

use std::ops::Bound;

use crate::history::{RowAt, TooOld};
use serde::{Deserialize, Serialize};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::CommitTimestamp;
use stampede_store::{Key, Record, Store};

use crate::scan::context::ScanContext;

/// The sort keys of `group` between two bounds, without those. At some time during the scan it was empty.
#[derive(Serialize, Deserialize)]
pub(super) struct InsertedRange {
    group: Vec<u8>,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl InsertedRange {
    /// Returns the first range after `position`, in its group, with a row that was inserted after
    /// `min_timestamp` and is still in the history.
    pub fn find(
        context: &ScanContext,
        position: Key,
        min_timestamp: CommitTimestamp,
    ) -> Option<Self> {
        let (store, group) = (context.primary.get_state().get_store(Space::Rows), position.group);
        let history = (context.open_history(min_timestamp))
            .or_else(|TooOld { floor }| context.open_history(floor));
        let rows = history
            .ok()?
            .read_changed_rows(group, store.hash_group(group), |key| key > position.sort_key);
        let is_inserted = |sort_key: &[u8]| rows.get(sort_key) == Some(&RowAt::Absent);
        let first_key = *rows.keys().find(|sort_key| is_inserted(sort_key))?;
        let previous =
            store.scan(group, (Bound::Unbounded, Bound::Excluded(first_key)), true).next();
        let next = (store.scan(group, (Bound::Excluded(first_key), Bound::Unbounded), false))
            .find(|record| !is_inserted(record.key.sort_key));
        Some(Self {
            group: group.to_vec(),
            start: previous.map_or(position.sort_key, |record| record.key.sort_key).to_vec(),
            end: next.map(|record| record.key.sort_key.to_vec()),
        })
    }

    /// Returns whether a pass at `position` is in the group, and has yet to leave the range.
    pub fn is_ahead(&self, position: Key) -> bool {
        self.group == position.group && self.is_before_end(position.sort_key)
    }

    /// Returns whether a pass at `position` reaches the range no later than `other`.
    pub fn is_next(&self, position: Key, other: &Self) -> bool {
        self.is_ahead(position) && self.start <= other.start
    }

    #[inline]
    pub fn contains_key(&self, key: Key) -> bool {
        key.group == self.group && *key.sort_key > *self.start && self.is_before_end(key.sort_key)
    }

    /// Returns the first record of the group after the range.
    pub fn find_next_record<'a>(&self, store: &'a Store) -> Option<Record<'a>> {
        store
            .scan(&self.group, (Bound::Included(self.end.as_deref()?), Bound::Unbounded), false)
            .next()
    }

    fn is_before_end(&self, sort_key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| sort_key < end)
    }
}
