//! A member's tick and its session (R71, R80, R84).

use std::collections::BTreeMap;

use stampede_mutation::is_mutated;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::sequencer::{FetchRequest, MemberReport, Tick};

use crate::storage::Storage;

/// The counter of one process. A process that the configuration no longer names stays active.
pub(crate) struct Counter {
    /// `None` until the process is active.
    tick: Option<Tick>,
    session: u64,
    /// For each server, the last process that has received a report.
    report_receivers: BTreeMap<ServerId, Incarnation>,
}

impl Counter {
    /// The sessions of different processes differ, because `incarnation` is random.
    pub fn new(incarnation: Incarnation) -> Self {
        Self { tick: None, session: incarnation.0, report_receivers: BTreeMap::new() }
    }

    pub fn is_active(&self) -> bool {
        self.tick.is_some()
    }

    pub fn get_session(&self) -> u64 {
        self.session
    }

    /// Makes the process active at `tick` or above. The saved ceiling must be at least `tick`.
    pub fn activate_at(&mut self, tick: Tick) {
        self.tick = self.tick.max(Some(tick));
    }

    /// Returns the answer to `request` at the wall-clock `time`, or `None` if that must wait for a save or for
    /// the activation.
    pub fn answer_request(
        &mut self,
        request: &FetchRequest,
        time: Tick,
        storage: &mut Storage,
    ) -> Option<Tick> {
        let increment = u64::from(!is_mutated("member-does-not-increment"));
        // One wrong clock cannot raise the lower of two.
        let time =
            if is_mutated("member-trusts-one-clock") { time } else { time.min(request.time) };
        let tick = Tick(self.tick?.max(request.carried).0 + increment).max(time);
        (storage.renew_ceiling(tick) || is_mutated("member-answers-above-ceiling"))
            .then(|| *self.tick.insert(tick))
    }

    /// Returns the report for the process `receiver`, unless this server was never active.
    pub fn create_report(&mut self, receiver: Member, storage: &Storage) -> Option<MemberReport> {
        // The receiver will miss all later answers. No fetch may combine those with one of its predecessor.
        if self.report_receivers.insert(receiver.server, receiver.incarnation)
            != Some(receiver.incarnation)
            && !is_mutated("report-keeps-session")
        {
            self.session = self.session.wrapping_add(1);
        }
        self.tick
            .map(MemberReport::Active)
            .or(storage.get_saved_ceiling().map(MemberReport::Ceiling))
    }
}
