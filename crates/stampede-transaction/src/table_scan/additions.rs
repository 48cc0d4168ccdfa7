//! Lets a table scan read a row that is never free of different pending additions (R23).

use std::time::Duration;

use stampede_protocol::id::LogIndex;
use stampede_protocol::time::Timestamp;

use super::is_in_table;

/// How long the request of a scan that does not return lasts. A client retries within 200 ms.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout doubles up to this value for a scan that returns too late.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(16);

/// A scan's request that the additions in its table be ordered, until it has read its page.
#[derive(Default)]
pub(crate) struct OrderingRequest {
    /// The `start_index` of the scan.
    owner: LogIndex,
    timeout: Duration,
    deadline: Timestamp,
    table: Box<[u8]>,
}

impl OrderingRequest {
    #[inline]
    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.deadline
    }

    pub fn covers_group(&self, group: &[u8], now: Timestamp) -> bool {
        self.is_active(now) && is_in_table(group, &self.table)
    }

    /// Records the `table` whose page the scan `start_index` must repeat. Another scan's request stays.
    pub fn record_page(&mut self, start_index: LogIndex, table: Option<&[u8]>, now: Timestamp) {
        if self.owner == start_index || !self.is_active(now) {
            let previous_timeout =
                if self.owner == start_index { self.timeout } else { Duration::ZERO };
            let factor = if self.is_active(now) { 1 } else { 2 };
            let timeout = (factor * previous_timeout).clamp(REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
            *self = table.map_or_else(Self::default, |table| Self {
                owner: start_index,
                timeout,
                deadline: now + timeout,
                table: table.into(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_outlasts_the_round_trip_of_a_distant_scan() {
        let (mut request, mut now) = (OrderingRequest::default(), Timestamp(0));
        let activity = [(); 4].map(|()| {
            request.record_page(7, Some(b"stock"), now);
            now = now + Duration::from_millis(1500);
            request.is_active(now)
        });
        assert_eq!(activity, [false, false, true, true]);
        request.record_page(7, None, now);
        assert!(!request.is_active(now));
    }
}
