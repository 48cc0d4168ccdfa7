//! The transactions that wait in the client because the request window of their server is full.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::iterate_keys;
use stampede_protocol::time::Timestamp;

use super::Executor;
use crate::machine::links::LinkIndex;
use crate::machine::requests::{RequestId, Slot, State};

/// The requests that wait for one window, each with its arrival time.
pub(super) type Backlog = VecDeque<(RequestId, Timestamp)>;

impl<C> Executor<C> {
    /// Returns whether the new transaction in `slot` may be sent on `home_link` now. Otherwise it has
    /// joined a backlog.
    #[inline]
    pub(super) fn admit_transaction(&mut self, slot: Slot, home_link: LinkIndex) -> bool {
        let bottleneck =
            if self.backlogs.is_empty() { None } else { self.find_bottleneck(slot, home_link) };
        let (link, links) = (bottleneck.unwrap_or(home_link), &mut self.router.links);
        let oldest = bottleneck.and_then(|link| self.backlogs[&link].front());
        let queue_delay = oldest.map_or(Duration::ZERO, |&(_, time)| self.now - time);
        links
            .update_controller(link, queue_delay, self.now)
            .count_arrival(usize::from(link == home_link));
        let is_admitted = links.has_capacity(home_link) && bottleneck.is_none();
        if !is_admitted {
            let id = self.requests.set_state(slot, State::Unsent);
            self.backlogs.entry(link).or_default().push_back((id, self.now));
        }
        is_admitted
    }

    /// Returns the most congested link among those of the transaction's servers that have a
    /// backlog. A transaction loads its participants as well as its home.
    #[cold]
    fn find_bottleneck(&mut self, slot: Slot, home_link: LinkIndex) -> Option<LinkIndex> {
        let partition_count = self.router.require_partition_count(self.now)?;
        let partitions = iterate_keys(&self.requests[slot].body)
            .map(|operation| PartitionId::from_key(operation.key, partition_count));
        let links = Vec::from_iter(
            partitions.filter_map(|partition| self.router.find_primary(partition, self.now)),
        );
        let mut get_delay_us =
            |link| self.router.links.pacer.get_window(link).get_excess_delay_us();
        // Of equal links, the last one wins.
        (links.into_iter().chain([home_link]))
            .filter(|link| self.backlogs.contains_key(link))
            .max_by_key(|&link| get_delay_us(link))
    }

    /// Refuses the transactions that have waited too long, and sends as many others as fit.
    pub(super) fn dispatch_backlogs(&mut self) {
        for link in Vec::from_iter(self.backlogs.keys().copied()) {
            while let Some(&(id, arrival_time)) = self.backlogs[&link].front()
                && self.try_dispatch_from_backlog(link, id, arrival_time)
            {
                self.backlogs.entry(link).or_default().pop_front();
            }
        }
        self.backlogs.retain(|_, backlog| !backlog.is_empty());
    }

    /// Sends or refuses the oldest request of the backlog of `link`. Returns false if it must still wait.
    fn try_dispatch_from_backlog(
        &mut self,
        link: LinkIndex,
        id: RequestId,
        arrival_time: Timestamp,
    ) -> bool {
        let Some(slot) = self.requests.find_slot(id) else { return true };
        let (queue_delay, timeout) =
            (self.now - arrival_time, self.requests[slot].session.cutoff - arrival_time);
        let controller = self.router.links.update_controller(link, queue_delay, self.now);
        controller.record_timeout(timeout);
        if controller.is_overdue(queue_delay, timeout, true) {
            controller.record_refusal();
            if let Some(id) = self.requests[slot].id {
                self.ids.record_gap(id);
            }
            let message = "the servers answer late, so the client did not send the transaction";
            self.fail_request(slot, ErrorCode::Overloaded, message.to_owned());
        } else if self.router.links.has_capacity(link) {
            self.dispatch_admitted_request(slot);
        } else {
            self.router.links.ping_full_link(link, self.now);
            return false;
        }
        true
    }
}
