//! Limits the requests that a client has in flight while their responses are late.
//!
//! A server sheds the requests that queue in its own process. It cannot see those that queue in the
//! network or in front of a descheduled machine, and it has paid for a request before it can refuse
//! it. See `journal/client-pacing.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The mean delay from which requests are limited, unless fewer requests did not lower it. A limit
/// then keeps the delay at half of this, which is far enough from the servers' own timeouts.
const MIN_THRESHOLD_US: u64 = 150_000;
const MAX_THRESHOLD_US: u64 = 10_000_000;
/// A round lasts at least this long, and has at least [`MIN_SAMPLE_COUNT`] samples.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
const MIN_SAMPLE_COUNT: u64 = 8;
/// A delay that outlasts a reduction by this factor is taken to be no queue of this client.
const MAX_REDUCTION_FACTOR: u32 = 4;
/// A limit is removed when it is this multiple of what the client needs.
const SLACK_FACTOR: u32 = 8;
const MIN_LIMIT: u32 = 8;

/// The responses since the last change of the limit.
#[derive(Default)]
struct Round {
    start: Timestamp,
    response_count: u64,
    total_response_us: u64,
    /// The responses to requests that were sent under the current limit.
    sample_count: u64,
    total_sample_us: u64,
}

/// The limit on the requests in flight to one server, or to all. It starts without a limit.
pub(super) struct RequestWindow {
    limit: u32,
    threshold_us: u64,
    round: Round,
    reduced_at: Timestamp,
    /// The limit after the first of the consecutive late rounds.
    first_reduced_limit: Option<u32>,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            limit: u32::MAX,
            threshold_us: MIN_THRESHOLD_US,
            round: Round::default(),
            reduced_at: Timestamp(0),
            first_reduced_limit: None,
        }
    }
}

impl RequestWindow {
    /// Returns whether another request may be sent while `outstanding_count` are unanswered.
    #[inline]
    pub fn has_capacity(&self, outstanding_count: u32) -> bool {
        outstanding_count < self.limit
    }

    /// Records the response to a request from `sent_at`, which spent `delay_us` outside the servers.
    #[inline]
    pub fn record_response(&mut self, sent_at: Timestamp, delay_us: u64, now: Timestamp) {
        let round = &mut self.round;
        if round.response_count == 0 {
            round.start = now;
        }
        round.response_count += 1;
        round.total_response_us += now.count_us_since(sent_at);
        if sent_at >= self.reduced_at {
            round.sample_count += 1;
            // With this bound, a minority of the responses cannot make a round late.
            round.total_sample_us += delay_us.min(2 * self.threshold_us);
        }
        if round.sample_count >= MIN_SAMPLE_COUNT && now >= round.start + MIN_ROUND_DURATION {
            self.finish_round(now);
        }
    }

    #[cold]
    fn finish_round(&mut self, now: Timestamp) {
        let round = std::mem::take(&mut self.round);
        let mean_us = round.total_sample_us / round.sample_count;
        let target_us = self.threshold_us / 2;
        // By Little's law, this many requests take the target time.
        let fitting_count =
            (round.response_count * target_us / now.count_us_since(round.start)) as u32;
        let mean_count = (round.total_response_us / now.count_us_since(round.start)) as u32;
        if self.limit == u32::MAX {
            if mean_us > self.threshold_us {
                self.reduce_limit(fitting_count, now);
            }
        } else if mean_us <= target_us {
            self.first_reduced_limit = None;
            self.limit +=
                1 + (u64::from(self.limit) * (target_us - mean_us) / (2 * target_us)) as u32;
            if self.limit > SLACK_FACTOR * mean_count.max(MIN_LIMIT) {
                self.limit = u32::MAX;
            }
        } else if let Some(first) = self
            .first_reduced_limit
            .take_if(|first| self.limit <= (*first / MAX_REDUCTION_FACTOR).max(MIN_LIMIT))
        {
            self.limit = (u64::from(first) * mean_us / target_us) as u32;
            self.threshold_us = (4 * mean_us).min(MAX_THRESHOLD_US);
        } else {
            self.reduce_limit(
                (u64::from(self.limit) * (target_us + mean_us) / (2 * mean_us)) as u32,
                now,
            );
        }
        self.threshold_us = self.threshold_us.min(4 * mean_us).max(MIN_THRESHOLD_US);
    }

    fn reduce_limit(&mut self, limit: u32, now: Timestamp) {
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
                window.record_response(Timestamp(span.start), now - span.start, Timestamp(now));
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
    fn long_path_is_not_limited() {
        for path_us in [2000, 200_000, 400_000] {
            assert_eq!(run_queue(1000, path_us).response_count, 5000, "path of {path_us} us");
        }
    }
}
