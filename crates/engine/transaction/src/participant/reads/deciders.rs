//! Which processes have decided the commits that a worker has recently applied (R30).
//!
//! A cut divides only the commits of its members. Another process may decide below it after it was sealed, or
//! expose a commit above it too early.

use stampede_base::SharedCuts;
use stampede_mutation::is_mutated;
use stampede_protocol::cut::Cut;
use stampede_protocol::id::Incarnation;
use stampede_protocol::time::CommitTimestamp;

/// Beyond this number, all deciders so far count as unknown.
const MAX_DECIDER_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct Deciders {
    /// For each decider, the worker's clock when its last `Commit` arrived. `None` is an unknown one.
    arrivals: rustc_hash::FxHashMap<Option<Incarnation>, CommitTimestamp>,
    /// A cut that has passed [`Self::are_members`], with its sorted members, until another process commits.
    approved: Option<(Cut, Vec<Option<Incarnation>>)>,
}

impl Deciders {
    /// Records that a `Commit` of `decider` has arrived at `arrival`, which is above every closed cut.
    #[inline]
    pub fn record_commit(&mut self, decider: Option<Incarnation>, arrival: CommitTimestamp) {
        let previous = self.arrivals.insert(decider, arrival);
        self.approved.take_if(|(cut, members)| {
            previous <= Some(cut.timestamp) && members.binary_search(&decider).is_err()
        });
        if self.arrivals.len() > MAX_DECIDER_COUNT {
            self.arrivals.clear();
            self.arrivals.insert(None, arrival);
            self.approved = None;
        }
    }

    /// Returns whether this server is a member of `cut`, and members have decided every `Commit` that has
    /// arrived since the worker's clock passed it.
    pub fn are_members(&mut self, cut: Cut, cuts: &SharedCuts) -> bool {
        if self.approved.as_ref().is_some_and(|(approved, _)| *approved == cut) {
            return true;
        }
        let members = cuts.update(|barrier| {
            let members = barrier.find_members(cut)?.iter();
            Some(Vec::from_iter(members.map(|member| Some(member.incarnation))))
        });
        let Some(mut members) = members else { return false };
        members.sort_unstable();
        let is_approved = self.arrivals.iter().all(|(decider, &arrival)| {
            arrival <= cut.timestamp
                || members.binary_search(decider).is_ok()
                || is_mutated("cut-ignores-deciders")
        });
        if is_approved {
            self.approved = Some((cut, members));
        }
        is_approved
    }
}
