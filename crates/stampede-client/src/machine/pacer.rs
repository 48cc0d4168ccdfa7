//! Applies the send policy and the request limits to a client's links.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_pacing::thresholds::client::CONGESTION_PERIOD;
use stampede_pacing::{ResponseTimes, SendConditions, SendPolicy, SendSettings, Urgency};
use stampede_protocol::time::Timestamp;

use super::request_limit::{Charge, ReleaseCause, RequestLimit, RunningClock};

/// The ping interval of any client while its response times suggest a queue in the network.
const DELAY_PING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct LinkPace {
    limit: RequestLimit,
    /// Of the unwritten output.
    urgency: Urgency,
    written_at: Timestamp,
    /// When each unanswered ping was sent, oldest first.
    ping_times: VecDeque<Timestamp>,
}

/// Decides when each link is written, and whether it takes another transaction.
#[derive(Default)]
pub(super) struct Pacer {
    /// Has an element for each link.
    links: Vec<LinkPace>,
    clock: RunningClock,
    /// The running time until which late pongs mark the network as congested.
    congested_until: Duration,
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
        let link = &mut self.links[index as usize];
        link.ping_times.clear();
        link.limit.clear_ping();
    }

    /// Returns whether the limit of the link `index` permits another transaction.
    #[inline]
    pub fn has_capacity(&mut self, index: u32, now: Timestamp) -> bool {
        self.links[index as usize].limit.has_capacity(self.clock.advance_to(now))
    }

    /// Counts a transaction of `byte_count` bytes in the limit of the link `index`.
    #[inline]
    pub fn charge_request(&mut self, index: u32, byte_count: usize, now: Timestamp) -> Charge {
        self.links[index as usize].limit.charge_request(byte_count, self.clock.advance_to(now))
    }

    /// Ends a `charge` of the link `index`.
    #[inline]
    pub fn release_charge(
        &mut self,
        index: u32,
        charge: Charge,
        cause: ReleaseCause,
        now: Timestamp,
    ) {
        let running_time = self.clock.advance_to(now);
        let is_congested = running_time < self.congested_until;
        self.links[index as usize].limit.release_charge(charge, cause, is_congested, running_time);
    }

    /// Returns the time for which the client has run at `now`.
    pub fn get_running_time(&mut self, now: Timestamp) -> Duration {
        self.clock.advance_to(now)
    }

    /// Returns whether the send policy needs a sample of the round trip.
    #[inline]
    pub fn is_delay_ping_due(&self, now: Timestamp) -> bool {
        now >= self.next_delay_ping_at
            && self.policy.is_active()
            && self.response_times.compute_queueing_delay() > self.settings.tolerated_delay
    }

    pub fn has_unanswered_ping(&self, index: u32) -> bool {
        !self.links[index as usize].ping_times.is_empty()
    }

    /// Returns when the oldest unanswered ping of the link `index` was sent.
    pub fn get_oldest_ping_time(&self, index: u32) -> Option<Timestamp> {
        self.links[index as usize].ping_times.front().copied()
    }

    pub fn record_ping(&mut self, index: u32, now: Timestamp) {
        let link = &mut self.links[index as usize];
        if link.ping_times.is_empty() {
            link.limit.record_ping(self.clock.advance_to(now));
        }
        link.ping_times.push_back(now);
        self.next_delay_ping_at = now + DELAY_PING_INTERVAL;
    }

    pub fn record_pong(&mut self, index: u32, now: Timestamp) {
        let running_time = self.clock.advance_to(now);
        let link = &mut self.links[index as usize];
        if link.limit.record_pong(running_time < self.congested_until, running_time) {
            self.congested_until = running_time + CONGESTION_PERIOD;
        }
        if let Some(sent_at) = link.ping_times.pop_front() {
            let decayed_peak = self.peak_round_trip.map(|peak| peak * 7 / 8);
            self.peak_round_trip = decayed_peak.max(Some(now - sent_at));
        }
    }

    /// Records the commit of a new transaction that was sent at `sent_at`.
    #[inline]
    pub fn record_commit(&mut self, sent_at: Timestamp, now: Timestamp) {
        self.response_times.record_response(sent_at, now);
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
        self.clock.advance_to(now);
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

    /// Returns how long output waits after a second of transactions that take 10 ms.
    fn measure_hold(round_trip: Duration) -> Duration {
        let (mut pacer, mut now) = (Pacer::default(), Timestamp(10_000));
        pacer.add_link();
        pacer.record_commit(Timestamp(9500), now);
        for _ in 0..4000 {
            now = now + Duration::from_micros(250);
            pacer.record_turn(now);
            pacer.record_commit(Timestamp(now.0 - 10_000), now);
            if pacer.is_delay_ping_due(now) {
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
}
