//! Applies the send policy and the request windows to a client's links.

use stampede_pacing::{ResponseTimes, SendConditions, SendPolicy, SendSettings, Urgency};
use stampede_protocol::time::Timestamp;

use super::path_delays::PathDelays;
use super::request_window::RequestWindow;

#[derive(Default)]
struct LinkPace {
    window: RequestWindow,
    /// Of the unwritten output.
    urgency: Urgency,
    written_at: Timestamp,
}

/// Decides when each link is written, and whether it takes another transaction.
#[derive(Default)]
pub(super) struct Pacer {
    /// Has an element for each link.
    links: Vec<LinkPace>,
    /// With many servers, no link has enough requests in flight for its own window to limit them.
    total_window: RequestWindow,
    pub path_delays: PathDelays,
    response_times: ResponseTimes,
    settings: SendSettings,
    policy: SendPolicy,
}

impl Pacer {
    pub fn add_link(&mut self) {
        self.path_delays.reset_link(self.links.len());
        self.links.push(LinkPace::default());
    }

    /// Records the commit of a transaction that was sent on the link `index` at `sent_at`. Returns
    /// whether the caller must ping that link.
    #[inline]
    pub fn record_commit(&mut self, index: u32, sent_at: Timestamp, now: Timestamp) -> bool {
        let (index, response_us) = (index as usize, now.count_us_since(sent_at));
        let delay_us = self.path_delays.compute_delay_us(index, response_us, now);
        self.links[index].window.record_response(sent_at, delay_us, now);
        self.total_window.record_response(sent_at, delay_us, now);
        self.response_times.record_response(sent_at, now);
        self.path_delays.try_start_ping(index, response_us, now)
    }

    #[inline]
    pub fn get_link_window(&self, index: u32) -> &RequestWindow {
        &self.links[index as usize].window
    }

    #[inline]
    pub fn get_total_window(&self) -> &RequestWindow {
        &self.total_window
    }

    /// Has the output of the link `index` written in this turn.
    pub fn expedite_output(&mut self, index: u32) {
        self.links[index as usize].urgency = Urgency::IMMEDIATE;
    }

    #[inline]
    pub fn record_turn(&mut self, now: Timestamp) {
        let queueing_delay = self.response_times.compute_queueing_delay();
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
