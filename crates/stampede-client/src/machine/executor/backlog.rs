//! The transactions that wait in the client because a request window is full.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::machine::requests::RequestId;

/// The longest wait of a transaction once another has been shed from the same backlog.
const MAX_SHEDDING_WAIT: Duration = Duration::from_millis(200);

struct Entry {
    id: RequestId,
    queued_at: Timestamp,
    expires_at: Timestamp,
}

/// The queue of one window. A disturbance that is shorter than the timeout only delays transactions.
/// A lasting overload fails the excess early.
#[derive(Default)]
pub(super) struct Backlog {
    entries: VecDeque<Entry>,
    is_shedding: bool,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn push_request(&mut self, id: RequestId, cutoff: Timestamp, now: Timestamp) {
        // An eighth of the remaining time is left for running the transaction.
        let expires_at = now + (cutoff - now) / 8 * 7;
        self.entries.push_back(Entry { id, queued_at: now, expires_at });
    }

    /// Removes the oldest request if it has waited too long.
    pub fn pop_expired(&mut self, now: Timestamp) -> Option<RequestId> {
        let entry = self.entries.pop_front_if(|entry| {
            now >= entry.expires_at
                || (self.is_shedding && now >= entry.queued_at + MAX_SHEDDING_WAIT)
        })?;
        self.is_shedding |= now >= entry.queued_at + MAX_SHEDDING_WAIT;
        Some(entry.id)
    }

    pub fn pop_oldest(&mut self) -> Option<RequestId> {
        self.entries.pop_front().map(|entry| entry.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_expiry_sheds_every_request_beyond_the_shedding_wait() {
        let mut backlog = Backlog::default();
        for (id, now) in [(1, 0), (2, 3_000_000), (3, 6_900_000)] {
            backlog.push_request(RequestId(id), Timestamp(now + 8_000_000), Timestamp(now));
        }
        assert_eq!(backlog.pop_expired(Timestamp(6_999_999)), None);
        let expired =
            Vec::from_iter(std::iter::from_fn(|| backlog.pop_expired(Timestamp(7_000_000))));
        assert_eq!(expired, [RequestId(1), RequestId(2)]);
    }
}
