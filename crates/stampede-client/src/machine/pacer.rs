//! Applies the send policy and the request windows to a client's links.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_pacing::{ResponseTimes, SendConditions, SendPolicy, SendSettings, Urgency};
use stampede_protocol::time::Timestamp;

use super::request_window::RequestWindow;

/// The shortest time between two pings of a link.
const MIN_LINK_PING_INTERVAL: Duration = Duration::from_millis(40);
/// The ping interval of any client while its response times suggest a queue in the network.
const DELAY_PING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct LinkPace {
    window: RequestWindow,
    /// Of the unwritten output.
    urgency: Urgency,
    written_at: Timestamp,
    /// When each unanswered ping was sent, oldest first.
    ping_times: VecDeque<Timestamp>,
    next_ping_at: Timestamp,
}

impl LinkPace {
    #[inline]
    fn has_overdue_ping(&self, now: Timestamp) -> bool {
        self.ping_times.front().is_some_and(|&sent_at| self.window.is_ping_overdue(sent_at, now))
    }
}

/// Decides when each link is written, and whether it takes another transaction.
#[derive(Default)]
pub(super) struct Pacer {
    /// Has an element for each link.
    links: Vec<LinkPace>,
    response_times: ResponseTimes,
    /// The longest round trip of a ping, which decays with each later one.
    peak_round_trip: Option<Duration>,
    next_delay_ping_at: Timestamp,
    settings: SendSettings,
    policy: SendPolicy,
}

impl Pacer {
    pub fn add_link(&mut self) {
        self.links.push(LinkPace::default());
    }

    /// Forgets the pings of the link `index`, whose connection has closed.
    pub fn clear_pings(&mut self, index: u32) {
        self.links[index as usize].ping_times.clear();
    }

    /// Counts a new transaction on the link `index`, with which the client has `outstanding_count`
    /// requests in flight. Returns whether a ping must accompany it.
    #[inline]
    pub fn count_transaction(
        &mut self,
        index: u32,
        outstanding_count: u32,
        now: Timestamp,
    ) -> bool {
        if !self.links[index as usize].window.is_limited() {
            self.check_pending_ping(index, now);
        }
        let link = &mut self.links[index as usize];
        link.window.count_transaction();
        let is_due = link.window.needs_ping(outstanding_count)
            || (now >= self.next_delay_ping_at
                && self.policy.is_active()
                && self.response_times.compute_queueing_delay() > self.settings.tolerated_delay);
        is_due && now >= link.next_ping_at
    }

    /// Returns whether the link `index` may take a ping that accompanies no transaction.
    pub fn is_separate_ping_due(&self, index: u32, now: Timestamp) -> bool {
        let link = &self.links[index as usize];
        link.ping_times.is_empty() && now >= link.next_ping_at + MIN_LINK_PING_INTERVAL
    }

    pub fn record_ping(&mut self, index: u32, now: Timestamp) {
        let link = &mut self.links[index as usize];
        link.ping_times.push_back(now);
        link.next_ping_at = now + MIN_LINK_PING_INTERVAL;
        self.next_delay_ping_at = now + DELAY_PING_INTERVAL;
    }

    /// Tells the window of the link `index` if its oldest ping is overdue.
    #[inline]
    fn check_pending_ping(&mut self, index: u32, now: Timestamp) {
        if self.links[index as usize].has_overdue_ping(now) {
            let is_late = |link: &&LinkPace| link.window.is_limited() || link.has_overdue_ping(now);
            let late_server_count = self.links.iter().filter(is_late).count();
            self.get_window(index).record_overdue_ping(late_server_count);
        }
    }

    pub fn record_pong(&mut self, index: u32, now: Timestamp) {
        self.check_pending_ping(index, now);
        let link = &mut self.links[index as usize];
        if let Some(sent_at) = link.ping_times.pop_front() {
            link.window.record_pong(sent_at, now);
            let decayed_peak = self.peak_round_trip.map(|peak| peak * 7 / 8);
            self.peak_round_trip = decayed_peak.max(Some(now - sent_at));
        }
    }

    /// Records the commit of a new transaction that was sent on the link `index` at `sent_at`.
    #[inline]
    pub fn record_commit(&mut self, index: u32, sent_at: Timestamp, now: Timestamp) {
        self.links[index as usize].window.record_commit(sent_at, now);
        self.response_times.record_response(sent_at, now);
    }

    #[inline]
    pub fn get_window(&mut self, index: u32) -> &mut RequestWindow {
        &mut self.links[index as usize].window
    }

    #[inline]
    pub fn is_writing_often(&self) -> bool {
        self.policy.is_active()
    }

    #[inline]
    pub fn get_min_response_time(&self) -> Duration {
        self.response_times.get_minimum()
    }

    /// Has the output of the link `index` written in this turn.
    pub fn expedite_output(&mut self, index: u32) {
        self.links[index as usize].urgency = Urgency::IMMEDIATE;
    }

    #[inline]
    pub fn record_turn(&mut self, now: Timestamp) {
        // Response times include the waits for locks and disks, which fewer packets would not shorten.
        let max_delay = self.peak_round_trip.unwrap_or(Duration::MAX);
        let queueing_delay = self.response_times.compute_queueing_delay().min(max_delay);
        let conditions = SendConditions { queueing_delay, ..SendConditions::default() };
        self.policy.record_turn(now, &self.settings, conditions);
    }

    /// Returns when `byte_count` bytes of output for the link `index` are due.
    #[inline]
    pub fn compute_due_time(&self, index: u32, byte_count: usize) -> Timestamp {
        let link = &self.links[index as usize];
        self.policy.compute_due_time(byte_count, link.urgency, link.written_at)
    }

    /// Records that all `byte_count` bytes of output for the link `index` were written.
    #[inline]
    pub fn record_write(&mut self, index: u32, byte_count: usize, now: Timestamp) {
        let link = &mut self.links[index as usize];
        (link.urgency, link.written_at) = (Urgency::default(), now);
        self.policy.record_write(byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::request_window::MIN_MEASURED_COUNT;

    /// Returns how long output waits after a second of transactions that take 10 ms.
    fn measure_hold(round_trip: Duration) -> Duration {
        let (mut pacer, mut now) = (Pacer::default(), Timestamp(10_000));
        pacer.add_link();
        pacer.record_commit(0, Timestamp(9500), now);
        for _ in 0..4000 {
            now = now + Duration::from_micros(250);
            pacer.record_turn(now);
            pacer.record_commit(0, Timestamp(now.0 - 10_000), now);
            if pacer.count_transaction(0, 1, now) {
                pacer.record_ping(0, now);
                pacer.record_pong(0, now + round_trip);
            }
            pacer.record_write(0, 100, now);
        }
        pacer.compute_due_time(0, 100) - now
    }

    #[test]
    fn slow_responses_delay_output_only_if_pongs_are_slow_too() {
        assert_eq!(measure_hold(Duration::from_micros(100)), Duration::ZERO);
        assert!(measure_hold(Duration::from_millis(5)) > Duration::from_millis(5));
    }

    #[test]
    fn quiet_link_is_not_limited_for_long_after_a_stall() {
        let (mut pacer, mut now) = (Pacer::default(), Timestamp(0));
        (0..64).for_each(|_| pacer.add_link());
        while pacer.get_window(0).has_capacity(MIN_MEASURED_COUNT) {
            pacer.record_ping(0, now);
            now = now + Duration::from_millis(110);
            pacer.record_pong(0, now);
        }
        for number in 0..15_000 {
            now = now + Duration::from_micros(100);
            let index = if number % 101 == 0 { 0 } else { 1 + number % 63 };
            if pacer.count_transaction(index, 1000, now) {
                pacer.record_ping(index, now);
                pacer.record_pong(index, now + Duration::from_millis(15));
            }
        }
        assert!(!pacer.get_window(0).is_limited());
    }
}
