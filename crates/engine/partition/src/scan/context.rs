//! What a page is read from.

use crate::history::{HistoryView, PartitionHistory, TooOld};
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::PrimaryHandle;
use stampede_store::{GroupHash, Key};

/// The primary that serves a page.
pub struct ScanContext<'a, 'primary> {
    /// Its state and its log.
    pub primary: &'a mut PrimaryHandle<'primary>,
    /// Its recent changes.
    pub history: PartitionHistory<'a>,
    /// Returns whether a writer has locked the row with this key and group hash.
    pub is_row_locked: &'a dyn Fn(Key, GroupHash) -> bool,
    /// No overdue row with an `on_expire` has an earlier expiry time. `None` if there is no such row.
    pub hold_expiry_ms: Option<u64>,
}

impl ScanContext<'_, '_> {
    /// Returns whether an `on_expire` may still add to the overdue row `key`, which expires at `expiry_ms` (R43).
    pub(crate) fn may_await_on_expire(&self, key: Key, expiry_ms: u64) -> bool {
        self.hold_expiry_ms.is_some_and(|hold_expiry_ms| hold_expiry_ms <= expiry_ms)
            && !self.primary.get_state().get_overdue_ranges().borrow().contains_key(key)
    }

    /// Returns the rows of the partition at `timestamp`.
    pub(crate) fn open_history(
        &self,
        timestamp: CommitTimestamp,
    ) -> Result<HistoryView<'_>, TooOld> {
        self.history.open_view(self.primary.get_state(), timestamp)
    }
}
