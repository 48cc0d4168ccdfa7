//! Limits the requests that a client has in flight while their responses are late.
//!
//! A server sheds the requests that queue in its own process. It cannot see those that queue in the
//! network or in front of a descheduled machine, and it has paid for a request before it can refuse
//! it. It answers a ping as soon as it reads it, so a late pong shows exactly those queues. See
//! `journal/client-pacing.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The round trip that a limit maintains, which is far enough from the servers' own timeouts. Only
/// twice this starts a limit.
const MIN_TARGET_US: u64 = 40_000;
const MAX_TARGET_US: u64 = 10_000_000;
/// A round lasts at least this long, and has at least [`MIN_SAMPLE_COUNT`] pongs.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
const MIN_SAMPLE_COUNT: u64 = 2;
/// The round trips of a transaction on one partition.
const ROUND_TRIP_COUNT: u64 = 2;
/// A delay that outlasts a reduction by this factor is taken to be no queue of this client.
const MAX_REDUCTION_FACTOR: u64 = 4;
/// A limit is removed when it is this multiple of what the client needs.
const SLACK_FACTOR: u64 = 8;
const MIN_LIMIT: u64 = 8;
const NO_LIMIT: u64 = u64::MAX;

/// What has arrived since the last update of the limit.
#[derive(Default)]
struct Round {
    start: Timestamp,
    commit_count: u64,
    total_response_us: u64,
    /// The pongs whose pings were sent after the last reduction.
    sample_count: u64,
    total_sample_us: u64,
    /// The shortest of their round trips, without the bound on a sample.
    min_round_trip_us: u64,
}

/// The limit on the requests in flight to one server, or to all. It starts without a limit.
pub(super) struct RequestWindow {
    limit: u64,
    target_us: u64,
    round: Round,
    reduced_at: Timestamp,
    /// The limit after the first of the consecutive reductions.
    first_reduced_limit: Option<u64>,
}

impl Default for RequestWindow {
    fn default() -> Self {
        let (round, reduced_at, first_reduced_limit) = Default::default();
        Self { limit: NO_LIMIT, target_us: MIN_TARGET_US, round, reduced_at, first_reduced_limit }
    }
}

impl RequestWindow {
    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limit != NO_LIMIT
    }

    /// Returns whether another request may be sent while `outstanding_count` are unanswered.
    #[inline]
    pub fn has_capacity(&self, outstanding_count: u32) -> bool {
        u64::from(outstanding_count) < self.limit
    }

    /// Records the commit of a transaction from `sent_at`.
    #[inline]
    pub fn record_commit(&mut self, sent_at: Timestamp, now: Timestamp) {
        self.round.commit_count += 1;
        self.round.total_response_us += now.count_us_since(sent_at);
    }

    /// Records the answer to a ping from `sent_at`.
    pub fn record_pong(&mut self, sent_at: Timestamp, now: Timestamp) {
        if sent_at < self.reduced_at {
            return;
        } else if self.round.sample_count == 0 {
            self.round = Round { start: now, min_round_trip_us: u64::MAX, ..Round::default() };
        }
        let round_trip_us = now.count_us_since(sent_at);
        self.round.min_round_trip_us = self.round.min_round_trip_us.min(round_trip_us);
        // With this bound, a few slow servers cannot start the limit on all.
        let sample_us = round_trip_us.min(4 * self.target_us);
        self.round.sample_count += 1;
        self.round.total_sample_us += sample_us;
        if self.round.sample_count >= MIN_SAMPLE_COUNT
            && now >= self.round.start + MIN_ROUND_DURATION
        {
            self.finish_round(sample_us, now);
        }
    }

    fn finish_round(&mut self, last_sample_us: u64, now: Timestamp) {
        let (round, target_us) = (std::mem::take(&mut self.round), self.target_us);
        let mean_us = (round.total_sample_us / round.sample_count).max(round.min_round_trip_us);
        let duration_us = now.count_us_since(round.start);
        if !self.is_limited() {
            // After a stall that has ended, only the first pongs are late.
            if mean_us.min(last_sample_us) > 2 * target_us {
                // By Little's law, this many requests have the target round trip.
                self.reduce_limit(
                    round.commit_count * ROUND_TRIP_COUNT * target_us / duration_us,
                    now,
                );
            }
        } else if mean_us <= target_us {
            self.first_reduced_limit = None;
            let growth = 1 + self.limit * (target_us - mean_us) / (2 * target_us);
            self.limit += if 4 * mean_us <= target_us { self.limit } else { growth };
            if self.limit > SLACK_FACTOR * (round.total_response_us / duration_us).max(MIN_LIMIT) {
                self.limit = NO_LIMIT;
            }
        } else if let Some(first) = self
            .first_reduced_limit
            .take_if(|first| self.limit <= (*first / MAX_REDUCTION_FACTOR).max(MIN_LIMIT))
        {
            self.limit = first * mean_us / target_us;
            self.target_us = (2 * mean_us).min(MAX_TARGET_US);
        } else {
            self.reduce_limit(self.limit * (target_us + mean_us) / (2 * mean_us), now);
        }
        self.target_us = self.target_us.min(2 * mean_us).max(MIN_TARGET_US);
    }

    fn reduce_limit(&mut self, limit: u64, now: Timestamp) {
        (self.limit, self.reduced_at) = (limit.max(MIN_LIMIT), now);
        self.first_reduced_limit.get_or_insert(self.limit);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SERVICE_TIME_US: u64 = 300;

    /// The responses of the last five seconds of a run.
    #[derive(Debug, Default)]
    struct Outcome {
        response_count: u64,
        max_response_time_us: u64,
    }

    /// Offers a request every `interval_us` for ten seconds to a queue that is `path_us` away.
    fn run_queue(interval_us: u64, path_us: u64) -> Outcome {
        let (mut window, mut outcome) = (RequestWindow::default(), Outcome::default());
        let (mut in_flight, mut busy_until) = (VecDeque::<std::ops::Range<u64>>::new(), 0);
        for now in (0..10_000_000).step_by(interval_us as usize) {
            while let Some(span) = in_flight.pop_front_if(|span| span.end <= now) {
                window.record_commit(Timestamp(span.start), Timestamp(now));
                window.record_pong(Timestamp(span.start), Timestamp(now));
                if now >= 5_000_000 {
                    outcome.response_count += 1;
                    outcome.max_response_time_us =
                        outcome.max_response_time_us.max(now - span.start);
                }
            }
            if window.has_capacity(in_flight.len() as u32) {
                busy_until = now.max(busy_until) + SERVICE_TIME_US;
                in_flight.push_back(now..busy_until + path_us);
            }
        }
        outcome
    }

    #[test]
    fn overloaded_queue_stays_busy_and_short() {
        let outcome = run_queue(SERVICE_TIME_US / 3, 2000);
        assert!(outcome.response_count >= 4_950_000 / SERVICE_TIME_US, "{outcome:?}");
        assert!(outcome.max_response_time_us < 100_000, "{outcome:?}");
    }

    #[test]
    fn lowest_limit_ends_within_half_a_second_of_timely_pongs() {
        let mut window = RequestWindow::default();
        window.reduce_limit(0, Timestamp(0));
        for sent_at in (0..500_000).step_by(10_000) {
            window.record_pong(Timestamp(sent_at), Timestamp(sent_at + 8000));
        }
        assert!(!window.is_limited());
    }

    #[test]
    fn long_path_is_not_limited() {
        for path_us in [2000, 100_000, 200_000, 400_000] {
            assert_eq!(run_queue(1000, path_us).response_count, 5000, "path of {path_us} us");
        }
    }
}
