//! The recent additions to the rows that stale reads on a follower have found busy (R40).
//!
//! A follower keeps no row history. But an addition can pass a pending one with a lower timestamp, and a read
//! has to undo it. So the first such read has the row watched. The row also keeps the result of its last read,
//! which spares most reads that work, and answers them if the additions no longer reach far enough (R83).

use std::collections::VecDeque;

use smallvec::SmallVec;
use stampede_protocol::id::LogIndex;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_store::Key;

use crate::access::{AccessKind, AccessRecord};

const MAX_ROW_COUNT: usize = 16;
/// The additions that a row retains.
const MAX_ADDITION_COUNT: usize = 16_384;
/// A row stops being watched if it gets this many additions without a read.
const MAX_UNREAD_COUNT: usize = 4096;

/// An applied addition.
pub struct RecentAddition {
    /// The entry that has applied it, and so the version of the row afterward.
    pub index: LogIndex,
    /// The commit timestamp.
    pub timestamp: CommitTimestamp,
    /// The encoded [`Term`](crate::Term)s.
    pub terms: SmallVec<[u8; 32]>,
}

/// A watched row at the lowest vote of its pending writes.
pub struct ResolvedRow {
    /// That vote.
    pub vote: CommitTimestamp,
    /// When that vote was last found to be the lowest.
    pub check_time: Timestamp,
    /// The encoded [`StoredRow`](stampede_protocol::transaction::StoredRow).
    pub value: Vec<u8>,
}

/// A row whose changes since the entry `base_index` are all in `additions`.
pub struct WatchedRow {
    group: Vec<u8>,
    sort_key: Vec<u8>,
    /// The entry of the last earlier change.
    pub base_index: LogIndex,
    /// The version of the row after that change.
    pub base_version: LogIndex,
    /// In the order of their application.
    pub additions: VecDeque<RecentAddition>,
    /// The result of the last read.
    pub resolved: Option<ResolvedRow>,
    unread_count: usize,
}

impl WatchedRow {
    fn has_key(&self, key: Key) -> bool {
        self.group == key.group && self.sort_key == key.sort_key
    }

    fn forget_oldest_addition(&mut self) {
        if let Some(addition) = self.additions.pop_front() {
            (self.base_index, self.base_version) = (addition.index, addition.index);
        }
    }
}

/// The watched rows of one follower, the least recently added first.
#[derive(Default)]
pub struct WatchedRows {
    rows: Vec<WatchedRow>,
}

impl WatchedRows {
    /// Returns the row `key`. If it is new, the entry `index` has last written it, and it has `version`.
    pub fn watch_row(&mut self, key: Key, index: LogIndex, version: LogIndex) -> &mut WatchedRow {
        let position = self.rows.iter().position(|row| row.has_key(key)).unwrap_or_else(|| {
            if self.rows.len() == MAX_ROW_COUNT {
                self.rows.remove(0);
            }
            self.rows.push(WatchedRow {
                group: key.group.to_vec(),
                sort_key: key.sort_key.to_vec(),
                base_index: index,
                base_version: version,
                additions: VecDeque::new(),
                resolved: None,
                unread_count: 0,
            });
            self.rows.len() - 1
        });
        self.rows[position].unread_count = 0;
        &mut self.rows[position]
    }

    /// Returns the result of the last read of the row `key`, if that is watched.
    pub fn find_resolved_row(&mut self, key: Key) -> Option<&ResolvedRow> {
        let row = self.rows.iter_mut().find(|row| row.has_key(key))?;
        row.unread_count = 0;
        row.resolved.as_ref()
    }

    #[inline(always)]
    pub(crate) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Records the write `access` of the entry `index`, which commits at `timestamp`.
    #[inline(never)]
    pub(crate) fn record_write(
        &mut self,
        access: &AccessRecord,
        index: LogIndex,
        timestamp: CommitTimestamp,
    ) {
        let Some(position) = self.rows.iter().position(|row| row.has_key(access.key)) else {
            return;
        };
        let row = &mut self.rows[position];
        row.unread_count += 1;
        if access.kind == AccessKind::Add && row.unread_count < MAX_UNREAD_COUNT {
            if row.additions.len() == MAX_ADDITION_COUNT {
                row.forget_oldest_addition();
            }
            row.additions.push_back(RecentAddition {
                index,
                timestamp,
                terms: SmallVec::from_slice(access.body),
            });
        } else {
            self.rows.remove(position);
        }
    }

    /// Forgets the additions before `intent_index`, the oldest pending intent.
    #[inline(never)]
    pub(crate) fn trim_additions(&mut self, intent_index: LogIndex) {
        for row in &mut self.rows {
            while row.additions.front().is_some_and(|addition| addition.index < intent_index) {
                row.forget_oldest_addition();
            }
        }
    }
}
