//! Lets a table scan read a row that is never free of different pending additions (R23).

use std::time::Duration;

use stampede_protocol::id::LogIndex;
use stampede_protocol::time::Timestamp;

/// How long the request of a scan that does not return lasts. It exceeds the retry delay of a client.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A scan's request that all additions in the partition be ordered, until it has read its page.
#[derive(Default)]
pub(crate) struct OrderingRequest {
    /// The `start_index` of the scan.
    owner: LogIndex,
    deadline: Timestamp,
}

impl OrderingRequest {
    #[inline]
    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.deadline
    }

    /// Records whether the scan `start_index` must repeat its page. Another scan's request stays.
    pub fn record_page(&mut self, start_index: LogIndex, is_repeated: bool, now: Timestamp) {
        if self.owner == start_index || !self.is_active(now) {
            self.owner = start_index;
            self.deadline = if is_repeated { now + REQUEST_TIMEOUT } else { Timestamp::default() };
        }
    }
}
