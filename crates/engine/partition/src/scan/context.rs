//! What a page is read from.

use crate::history::{HistoryView, PartitionHistory, TooOld};
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::PrimaryHandle;

/// The primary that serves a page.
pub struct ScanContext<'a, 'primary> {
    /// Its state and its log.
    pub primary: &'a mut PrimaryHandle<'primary>,
    /// Its recent changes.
    pub history: PartitionHistory<'a>,
}

impl ScanContext<'_, '_> {
    /// Returns the rows of the partition at `timestamp`.
    pub(crate) fn open_history(
        &self,
        timestamp: CommitTimestamp,
    ) -> Result<HistoryView<'_>, TooOld> {
        self.history.open_view(self.primary.get_state(), timestamp)
    }
}
