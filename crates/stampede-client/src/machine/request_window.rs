//! Limits the requests that a client has in flight while their responses are late.
//!
//! A server sheds the requests that queue in its own process. It cannot see those that queue in the
//! network or in front of a descheduled machine, and it has paid for a request before it can refuse
//! it. It answers a ping as soon as it reads it, so a late pong shows exactly those queues. See
//! `journal/decisions/client-pacing.md`.

use std::time::Duration;

use stampede_pacing::AdmissionController;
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
/// The fewest reductions between a raised target that the round trip has reached, which shows a queue,
/// and the next rise. Otherwise many clients would raise their targets in response to each other.
const QUEUE_REDUCTION_COUNT: u32 = 8;
/// A limit is removed when it is this multiple of what the client needs.
const SLACK_FACTOR: u64 = 8;
/// Late pongs start no limit on fewer requests in flight, which are an unlikely cause of the delay.
pub(super) const MIN_MEASURED_COUNT: u32 = 32;
const MIN_LIMIT: u64 = 8;
const NO_LIMIT: u64 = u64::MAX;

/// What has arrived since the last update of the limit.
#[derive(Default)]
struct Round {
    start: Timestamp,
    sent_count: u64,
    commit_count: u64,
    total_response_us: u64,
    /// The pongs whose pings were sent after the last reduction.
    sample_count: u64,
    total_sample_us: u64,
    /// The shortest of their round trips, without the bound on a sample.
    min_round_trip_us: u64,
}

/// The limit on the requests in flight to one server. It starts without a limit.
pub(super) struct RequestWindow {
    /// Decides when the transactions that wait for this window are refused.
    pub controller: AdmissionController,
    limit: u64,
    target_us: u64,
    round: Round,
    reduced_at: Timestamp,
    /// The limit after the first of the consecutive reductions.
    first_reduced_limit: Option<u64>,
    /// The shortest round trip ever, which is an upper bound on that of the path.
    path_round_trip_us: u64,
    /// Whether the limit has deferred a request since its last update.
    was_full: bool,
    /// The requests in flight at the last call of [`Self::has_capacity`].
    outstanding_count: u64,
    /// The number of servers whose pongs are late, at least 1. Their windows share the minimum counts.
    late_server_count: u64,
    /// The mean round trip of the previous round.
    previous_mean_us: u64,
    /// The requests in flight at the end of the previous round.
    previous_outstanding_count: u64,
    /// Whether only missing pongs have started the limit, so that one timely pong ends it.
    is_provisional: bool,
    /// The reductions that must precede the next rise of the target.
    remaining_reduction_count: u32,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            limit: NO_LIMIT,
            target_us: MIN_TARGET_US,
            round: Round::default(),
            reduced_at: Timestamp::default(),
            first_reduced_limit: None,
            path_round_trip_us: MAX_TARGET_US,
            was_full: false,
            outstanding_count: 0,
            late_server_count: 1,
            controller: AdmissionController::default(),
            previous_mean_us: 0,
            previous_outstanding_count: 0,
            is_provisional: false,
            remaining_reduction_count: 0,
        }
    }
}

impl RequestWindow {
    /// Returns by how much the last round trip exceeded twice the target, which the window alone maintains.
    pub fn get_excess_delay_us(&self) -> u64 {
        self.previous_mean_us.saturating_sub(2 * self.target_us)
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limit != NO_LIMIT
    }

    /// Returns whether another request may be sent while `outstanding_count` are unanswered, and
    /// records that demand.
    #[inline]
    pub fn has_capacity(&mut self, outstanding_count: u32) -> bool {
        let is_full = u64::from(outstanding_count) >= self.limit;
        self.outstanding_count = outstanding_count.into();
        self.was_full |= is_full;
        !is_full
    }

    /// Returns whether the round trip must be measured. By Little's law, that is while responses are late.
    /// The client has `total_count` requests in flight to all servers.
    #[inline]
    pub fn needs_ping(&self, total_count: u32) -> bool {
        let timely_count =
            self.controller.compute_completed_cost(Duration::from_micros(self.target_us));
        self.is_limited()
            || total_count >= MIN_MEASURED_COUNT && self.outstanding_count > timely_count as u64
    }

    /// Counts a transaction that is sent.
    #[inline]
    pub fn count_transaction(&mut self) {
        self.round.sent_count += 1;
        self.controller.count_start(1);
    }

    /// Records the commit of a transaction from `sent_at`.
    #[inline]
    pub fn record_commit(&mut self, sent_at: Timestamp, now: Timestamp) {
        self.round.commit_count += 1;
        self.round.total_response_us += now.count_us_since(sent_at);
    }

    /// Returns whether the pong for a ping from `sent_at` is late.
    #[inline]
    pub fn is_ping_overdue(&self, sent_at: Timestamp, now: Timestamp) -> bool {
        now.count_us_since(sent_at) >= self.target_us + self.path_round_trip_us.min(self.target_us)
    }

    /// Stops the growth of the requests in flight, because this is one of `late_server_count` servers whose
    /// pongs are overdue. The higher an overload is, the later the pongs arrive that would measure it.
    pub fn record_overdue_ping(&mut self, late_server_count: usize) {
        self.late_server_count = late_server_count as u64;
        if !self.is_limited() && self.may_cause_queue() {
            (self.limit, self.is_provisional) = (self.outstanding_count, true);
        }
    }

    /// Records the answer to a ping from `sent_at`.
    pub fn record_pong(&mut self, sent_at: Timestamp, now: Timestamp) {
        let round_trip_us = now.count_us_since(sent_at);
        self.path_round_trip_us = self.path_round_trip_us.min(round_trip_us);
        if round_trip_us <= self.target_us && std::mem::take(&mut self.is_provisional) {
            self.limit = NO_LIMIT;
        }
        if sent_at < self.reduced_at {
            return;
        } else if self.round.sample_count == 0 {
            self.round = Round { start: now, min_round_trip_us: u64::MAX, ..Round::default() };
        }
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
        let was_full = std::mem::take(&mut self.was_full);
        if !self.is_limited() || std::mem::take(&mut self.is_provisional) {
            // After a stall that has ended, only the first pongs are late.
            if mean_us.min(last_sample_us) > 2 * target_us && self.may_cause_queue() {
                // By Little's law, this many requests have the target round trip.
                let limit = round.commit_count * ROUND_TRIP_COUNT * target_us / duration_us;
                self.reduce_limit(limit.min(self.limit), now);
            }
        } else if mean_us <= target_us {
            self.first_reduced_limit = None;
            let growth = 1 + self.limit * (target_us - mean_us) / (2 * target_us);
            let is_idle = 4 * mean_us <= target_us || self.is_path_delay(mean_us);
            let needed_count = (round.total_response_us / duration_us).max(self.outstanding_count);
            // Requests that wait in a server send no packets, so their timely pongs show no capacity.
            let mean_response_us = round.total_response_us / round.commit_count.max(1);
            let timely_count =
                round.sent_count / (mean_response_us / (ROUND_TRIP_COUNT * target_us)).max(1);
            let max_growth =
                if was_full { timely_count.max((self.limit < MIN_LIMIT).into()) } else { u64::MAX };
            self.limit += if is_idle { self.limit } else { growth }.min(max_growth);
            // Removing a limit that defers requests would send the whole backlog at once.
            if !was_full && self.limit > SLACK_FACTOR * needed_count.max(MIN_LIMIT) {
                (self.limit, self.remaining_reduction_count) = (NO_LIMIT, 0);
            }
        } else if let Some(first) = self.first_reduced_limit
            && self.is_delay_external(first, mean_us)
        {
            (self.limit, self.first_reduced_limit) = (first * mean_us / target_us, None);
            self.target_us = (2 * mean_us).min(MAX_TARGET_US);
        } else {
            self.remaining_reduction_count = self.remaining_reduction_count.saturating_sub(1);
            self.reduce_limit(self.limit * (target_us + mean_us) / (2 * mean_us), now);
        }
        self.previous_mean_us = mean_us;
        self.previous_outstanding_count = self.outstanding_count;
        self.update_target(mean_us);
    }

    fn may_cause_queue(&self) -> bool {
        self.outstanding_count * self.late_server_count >= MIN_MEASURED_COUNT.into()
    }

    fn compute_min_limit(&self) -> u64 {
        MIN_LIMIT.div_ceil(self.late_server_count)
    }

    /// Returns whether the round trip `mean_us` has outlasted the reductions from `first_limit`, and
    /// so is no queue of this client.
    fn is_delay_external(&self, first_limit: u64, mean_us: u64) -> bool {
        // The round shows the effect of the reductions only if they had taken effect before it.
        let max_outstanding_count = self.outstanding_count.max(self.previous_outstanding_count);
        let is_draining =
            8 * mean_us < 7 * self.previous_mean_us || max_outstanding_count > 2 * self.limit;
        let is_reduced =
            self.limit <= (first_limit / MAX_REDUCTION_FACTOR).max(self.compute_min_limit());
        !is_draining
            && self.remaining_reduction_count == 0
            && (is_reduced || self.is_path_delay(mean_us))
    }

    /// Returns whether the round trip `mean_us` is within an eighth of the shortest one ever.
    fn is_path_delay(&self, mean_us: u64) -> bool {
        8 * mean_us <= 9 * self.path_round_trip_us
    }

    /// Lowers a raised target if the round trip `mean_us` has fallen, or has followed the limit up.
    fn update_target(&mut self, mean_us: u64) {
        let min_target_us = (self.path_round_trip_us * 3 / 2).clamp(MIN_TARGET_US, self.target_us);
        if self.target_us > min_target_us && 4 * mean_us > 3 * self.target_us {
            self.target_us -= self.target_us / 8;
            self.remaining_reduction_count = QUEUE_REDUCTION_COUNT;
        }
        self.target_us = self.target_us.min(2 * mean_us).max(min_target_us);
    }

    fn reduce_limit(&mut self, limit: u64, now: Timestamp) {
        (self.limit, self.reduced_at) = (limit.max(self.compute_min_limit()), now);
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
        run_queue_with_window(RequestWindow::default(), interval_us, path_us)
    }

    fn run_queue_with_window(mut window: RequestWindow, interval_us: u64, path_us: u64) -> Outcome {
        let mut outcome = Outcome::default();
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
                window.count_transaction();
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
    fn limit_remains_while_it_defers_requests() {
        let mut window = RequestWindow::default();
        window.reduce_limit(0, Timestamp(0));
        for sent_at in (0..600_000).step_by(10_000) {
            assert!(!window.has_capacity(10_000), "no limit at {sent_at} us");
            window.record_pong(Timestamp(sent_at), Timestamp(sent_at + 8000));
        }
    }

    #[test]
    fn limit_does_not_grow_while_its_requests_stall() {
        let mut window = RequestWindow::default();
        window.reduce_limit(100, Timestamp(0));
        for sent_at in (0..600_000).step_by(10_000) {
            assert!(!window.has_capacity(100), "the limit has grown at {sent_at} us");
            window.record_pong(Timestamp(sent_at), Timestamp(sent_at + 8000));
        }
    }

    #[test]
    fn late_pongs_start_no_limit_on_few_requests() {
        let mut window = RequestWindow::default();
        for sent_at in (0..600_000).step_by(40_000) {
            assert!(window.has_capacity(MIN_MEASURED_COUNT - 1) && !window.is_limited());
            window.record_overdue_ping(1);
            window.record_pong(Timestamp(sent_at), Timestamp(sent_at + 150_000));
        }
    }

    #[test]
    fn overdue_pongs_stop_the_growth_until_one_is_timely() {
        let mut window = RequestWindow::default();
        assert!(window.has_capacity(100));
        window.record_overdue_ping(1);
        assert!(window.has_capacity(99) && !window.has_capacity(100));
        window.record_pong(Timestamp(0), Timestamp(90_000));
        assert!(window.is_limited());
        window.record_pong(Timestamp(80_000), Timestamp(90_000));
        assert!(!window.is_limited());
    }

    #[test]
    fn raised_target_falls_if_the_delay_is_a_queue() {
        let window = RequestWindow { limit: 1300, target_us: 400_000, ..Default::default() };
        let outcome = run_queue_with_window(window, SERVICE_TIME_US / 3, 2000);
        assert!(outcome.max_response_time_us < 100_000, "{outcome:?}");
    }

    #[test]
    fn path_that_becomes_long_is_not_limited() {
        for path_us in [100_000, 200_000, 400_000] {
            let window = RequestWindow { path_round_trip_us: 1000, ..Default::default() };
            let outcome = run_queue_with_window(window, 1000, path_us);
            assert_eq!(outcome.response_count, 5000, "path of {path_us} us");
        }
    }

    #[test]
    fn limit_ends_soon_on_a_path_that_is_as_long_as_the_target() {
        let mut window = RequestWindow::default();
        window.reduce_limit(64, Timestamp(0));
        for sent_at in (0..500_000).step_by(10_000) {
            window.record_pong(Timestamp(sent_at), Timestamp(sent_at + MIN_TARGET_US + 1000));
        }
        assert!(!window.is_limited());
    }

    #[test]
    fn target_does_not_rise_in_the_round_in_which_the_limit_takes_effect() {
        let mut window = RequestWindow { path_round_trip_us: 1000, ..Default::default() };
        window.reduce_limit(0, Timestamp(0));
        for (start_us, outstanding_count) in [(0, 100), (300_000, 8)] {
            assert!(!window.has_capacity(outstanding_count));
            for sent_at in [start_us, start_us + 100_000] {
                window.record_pong(Timestamp(sent_at), Timestamp(sent_at + 150_000));
            }
        }
        assert_eq!(window.target_us, MIN_TARGET_US);
    }

    #[test]
    fn long_path_is_not_limited() {
        for path_us in [2000, 100_000, 200_000, 400_000] {
            assert_eq!(run_queue(1000, path_us).response_count, 5000, "path of {path_us} us");
        }
    }
}
