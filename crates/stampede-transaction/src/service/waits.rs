//! Whether work has recently waited for a lock in a partition.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// How long after a wait the partition expects another.
const WAIT_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RecentWaits {
    period_end: Timestamp,
}

impl RecentWaits {
    #[inline]
    pub fn is_wait_expected(&self, now: Timestamp) -> bool {
        now < self.period_end
    }

    /// Returns whether the wait was unexpected.
    #[inline]
    pub fn record_wait(&mut self, now: Timestamp) -> bool {
        now >= std::mem::replace(&mut self.period_end, now + WAIT_PERIOD)
    }
}
