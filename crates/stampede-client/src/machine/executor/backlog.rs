//! The transactions that wait in the client because their server's [limit](crate::machine::request_limit)
//! is reached.
//!
//! They leave in the order of their arrival, and are refused near their deadlines. A lasting overload would so
//! delay every transaction by seconds, also after it has ended. A backlog that has grown for two
//! seconds of the client's running time, while its limit has not, therefore keeps only a short queue.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_pacing::thresholds::client::{BACKLOG_INTERVAL, LASTING_GROWTH_COUNT};
use stampede_pacing::thresholds::{OVERLOAD_QUEUE_DELAY, compute_max_queue_delay};
use stampede_protocol::error::ErrorCode;

use super::Executor;
use crate::machine::links::LinkIndex;
use crate::machine::requests::{RequestId, Slot, State};

/// The requests that wait for the limit of one link.
pub(super) struct Backlog {
    /// Each with the running time of its arrival.
    requests: VecDeque<(RequestId, Duration)>,
    interval_end: Duration,
    /// The length at the start of the current interval.
    previous_length: usize,
    /// The requests that have left the backlog in the current interval, and in the previous one.
    sent_counts: [usize; 2],
    /// The consecutive intervals in which it has grown or refused its excess, less those in which the limit has doubled.
    growth_count: u32,
    /// Whether a request has ended in the backlog in the current interval, for any cause.
    has_refusal: bool,
}

impl Backlog {
    pub fn new(running_time: Duration) -> Self {
        Self {
            requests: VecDeque::new(),
            interval_end: running_time + BACKLOG_INTERVAL,
            previous_length: 0,
            sent_counts: [0; 2],
            growth_count: 0,
            has_refusal: false,
        }
    }

    fn advance_interval(&mut self, running_time: Duration) {
        if running_time >= self.interval_end {
            let length = self.requests.len();
            let [sent_count, previous_sent_count] = self.sent_counts;
            self.sent_counts = [0, sent_count];
            let has_refusal = std::mem::take(&mut self.has_refusal);
            if !has_refusal && 8 * length <= 9 * self.previous_length {
                self.growth_count = 0;
            } else if has_refusal || sent_count <= 2 * previous_sent_count {
                self.growth_count = self.growth_count.saturating_add(1);
            }
            (self.previous_length, self.interval_end) = (length, running_time + BACKLOG_INTERVAL);
        }
    }

    fn is_overloaded(&self) -> bool {
        self.growth_count >= LASTING_GROWTH_COUNT
    }

    /// Removes the oldest request if it is the excess of a lasting overload.
    fn pop_excess(&mut self, running_time: Duration) -> Option<RequestId> {
        let is_overloaded = self.is_overloaded();
        let (id, _) = self.requests.pop_front_if(|&mut (_, arrival_time)| {
            is_overloaded && running_time - arrival_time > OVERLOAD_QUEUE_DELAY
        })?;
        self.has_refusal = true;
        Some(id)
    }
}

impl<C> Executor<C> {
    /// Returns whether the new transaction in `slot` may be sent on `link` now. Otherwise it has joined
    /// that link's backlog.
    #[inline]
    pub(super) fn admit_transaction(&mut self, slot: Slot, link: LinkIndex) -> bool {
        let is_admitted = self.router.links.pacer.has_capacity(link, self.now)
            && self.backlogs.get(&link).is_none_or(|backlog| backlog.requests.is_empty());
        if !is_admitted {
            self.join_backlog(slot, link);
        }
        is_admitted
    }

    #[cold]
    fn join_backlog(&mut self, slot: Slot, link: LinkIndex) {
        let running_time = self.router.links.pacer.get_running_time(self.now);
        let backlog = self.backlogs.entry(link).or_insert_with(|| Backlog::new(running_time));
        backlog.requests.push_back((self.requests.set_state(slot, State::Unsent), running_time));
        let request = &mut self.requests[slot];
        request.is_in_backlog = true;
        let refusal_time = self.now + compute_max_queue_delay(request.session.cutoff - self.now);
        self.requests.set_timeout(slot, refusal_time);
    }

    /// Sends the transactions for which the limits now have capacity. Those of an unresponsive link are
    /// routed again.
    pub(super) fn dispatch_backlogs(&mut self) {
        for link in Vec::from_iter(self.backlogs.keys().copied()) {
            let mut backlog = self.backlogs.remove(&link).expect("link is a key");
            let is_responsive = self.router.links.is_responsive(link);
            while (!is_responsive || self.router.links.pacer.has_capacity(link, self.now))
                && let Some((id, _)) = backlog.requests.pop_front()
            {
                let Some(slot) = self.requests.find_slot(id) else {
                    backlog.has_refusal = true;
                    continue;
                };
                self.requests.set_timeout(slot, self.requests[slot].session.cutoff);
                self.requests[slot].is_in_backlog = false;
                backlog.sent_counts[0] += 1;
                self.dispatch_request(slot);
            }
            while backlog
                .requests
                .pop_front_if(|(id, _)| self.requests.find_slot(*id).is_none())
                .is_some()
            {
                backlog.has_refusal = true;
            }
            let running_time = self.router.links.pacer.get_running_time(self.now);
            backlog.advance_interval(running_time);
            while let Some(id) = backlog.pop_excess(running_time) {
                if let Some(slot) = self.requests.find_slot(id) {
                    self.refuse_waiting_transaction(slot);
                }
            }
            if !backlog.requests.is_empty() {
                self.router.links.ping_full_link(link, self.now);
            }
            if !backlog.requests.is_empty() || backlog.growth_count > 0 || backlog.has_refusal {
                self.backlogs.insert(link, backlog);
            }
        }
    }

    /// Fails a transaction that has waited too long in a backlog.
    #[cold]
    pub(super) fn refuse_waiting_transaction(&mut self, slot: Slot) {
        if let Some(id) = self.requests[slot].id {
            self.ids.record_gap(id);
        }
        let message = "the server answers late, so the client did not send the transaction";
        self.fail_request(slot, ErrorCode::Overloaded, message.to_owned());
    }
}
