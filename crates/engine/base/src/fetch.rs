//! A worker's interface to the sequencer: requests for a fresh fetch, and the results (R72).
//!
//! A fetch is *fresh* for a request if it began after that request arrived. Its result then exceeds every
//! timestamp that was visible at the arrival. All requests of one turn share a fetch.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::time::{CommitTimestamp, Timestamp};

/// The number of fetches in progress whose start times are kept.
const MAX_START_COUNT: usize = 256;

/// Where a worker's timestamps come from. It follows from the cluster version (R81).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TimestampSource {
    /// Below version 3, the commit clock is a hybrid logical clock.
    #[default]
    WallClock,
    /// In version 3, transactions fetch, but clocks may still hold timestamps that the sequencer has not issued.
    Upgrading,
    /// Every timestamp lies in an issued tick (R74).
    Sequencer,
}

impl TimestampSource {
    /// Returns the source under `version`.
    pub fn from_version(version: ClusterVersion) -> Self {
        match version {
            _ if version < ClusterVersion::THIRD => Self::WallClock,
            ClusterVersion::THIRD => Self::Upgrading,
            _ => Self::Sequencer,
        }
    }
}

/// Names a fetch of one worker. It means nothing on another worker. The default is complete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchTicket(pub u64);

/// The fetches of one worker. They complete in the order of their tickets.
#[derive(Debug, Default)]
pub struct Fetches {
    requested: FetchTicket,
    started: FetchTicket,
    completed: FetchTicket,
    /// The fetches in progress, the oldest first, each with its start time. Some may be left out.
    starts: VecDeque<(FetchTicket, Timestamp)>,
    /// Every fetch that starts later returns a higher timestamp.
    carried: CommitTimestamp,
    result: CommitTimestamp,
    result_start_time: Timestamp,
}

impl Fetches {
    /// Requests a fetch that begins after this call.
    #[inline]
    pub fn request_fetch(&mut self) -> FetchTicket {
        self.requested = FetchTicket(self.started.0 + 1);
        self.requested
    }

    /// Makes the result of every fetch that is requested later exceed `timestamp`, which the sequencer may never
    /// have issued (R81).
    #[inline]
    pub fn carry_timestamp(&mut self, timestamp: CommitTimestamp) {
        self.carried = self.carried.max(timestamp);
    }

    /// Returns whether the fetch of `ticket` has ended. Its result has then raised the worker's commit clock.
    #[inline]
    pub fn is_complete(&self, ticket: FetchTicket) -> bool {
        ticket <= self.completed
    }

    /// Returns the first timestamp of the highest fetched tick. It is a valid result for every complete ticket.
    #[inline]
    pub fn get_result(&self) -> CommitTimestamp {
        self.result
    }

    /// Returns when the newest complete fetch began, or `None` before the first one.
    #[inline]
    pub fn get_result_start_time(&self) -> Option<Timestamp> {
        (self.completed > FetchTicket::default()).then_some(self.result_start_time)
    }

    /// Returns the ticket of the last fetch that has started.
    pub fn get_last_started(&self) -> FetchTicket {
        self.started
    }

    /// Returns how long the oldest fetch in progress has been running.
    #[inline]
    pub fn measure_wait(&self, now: Timestamp) -> Duration {
        self.starts.front().map_or(Duration::ZERO, |&(_, start_time)| now - start_time)
    }

    /// Starts the requested fetch, if there is one. Returns its ticket, and the timestamp that it must exceed.
    #[inline]
    pub fn start_requested_fetch(
        &mut self,
        now: Timestamp,
    ) -> Option<(FetchTicket, CommitTimestamp)> {
        (self.requested > self.started).then(|| {
            self.started = self.requested;
            self.starts.truncate(MAX_START_COUNT - 1);
            self.starts.push_back((self.started, now));
            (self.started, self.carried)
        })
    }

    /// Records the `result` of the fetch of `ticket`. That completes all earlier tickets too.
    pub fn complete_fetch(&mut self, ticket: FetchTicket, result: CommitTimestamp) {
        self.completed = self.completed.max(ticket);
        self.result = self.result.max(result);
        while let Some((_, start_time)) =
            self.starts.pop_front_if(|(started, _)| *started <= ticket)
        {
            self.result_start_time = start_time;
        }
    }
}

/// Items that each await a fetch, in the order of their arrival.
#[derive(Debug)]
pub struct FetchQueue<T>(VecDeque<(FetchTicket, T)>);

impl<T> Default for FetchQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> FetchQueue<T> {
    /// Appends `item`, which leaves once `ticket` and the tickets of all earlier items are complete.
    #[inline]
    pub fn push(&mut self, ticket: FetchTicket, item: T) {
        self.0.push_back((ticket, item));
    }

    /// Removes the oldest item if its fetch is complete.
    #[inline]
    pub fn pop_ready(&mut self, fetches: &Fetches) -> Option<T> {
        self.0.pop_front_if(|(ticket, _)| fetches.is_complete(*ticket)).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_after_the_start_of_a_fetch_awaits_the_next_one() {
        let (mut fetches, mut queue) = (Fetches::default(), FetchQueue::default());
        assert_eq!(fetches.start_requested_fetch(Timestamp(1)), None);
        queue.push(fetches.request_fetch(), 'a');
        queue.push(fetches.request_fetch(), 'b');
        let (first, _) = fetches.start_requested_fetch(Timestamp(1)).unwrap();
        queue.push(fetches.request_fetch(), 'c');
        fetches.carry_timestamp(CommitTimestamp(7));
        assert_eq!(queue.pop_ready(&fetches), None);

        fetches.complete_fetch(first, CommitTimestamp(4096));
        let ready = Vec::from_iter(std::iter::from_fn(|| queue.pop_ready(&fetches)));
        assert_eq!(ready, ['a', 'b']);

        let (second, carried) = fetches.start_requested_fetch(Timestamp(1)).unwrap();
        assert_eq!(carried, CommitTimestamp(7));
        fetches.complete_fetch(second, CommitTimestamp(8192));
        assert_eq!(queue.pop_ready(&fetches), Some('c'));
        assert_eq!(fetches.get_result(), CommitTimestamp(8192));
    }
}
