//! The report of a commit that has written a row of a feed in a participant (R39).
//!
//! Until its `Commit` arrives, the participant admits other writes to the feed, with timestamps from its own
//! clock. So nobody learns of the commit before that clock has passed the commit timestamp. The home asks for
//! that while it replicates the decision.

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Mode};
use stampede_protocol::client::NOTIFICATION_ID;
use stampede_protocol::direct::CommitResponse;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId, TransactionId};
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::routing::Route;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{KeyLocation, ReportCondition};
use stampede_store::Key;
use stampede_transport::Destination;

use super::MAX_CALLER_COUNT;
use super::task::Task;
use crate::Messenger;
use crate::caller::Caller;
use crate::concurrency::HeldLocks;
use crate::context::Context;
use crate::messenger::ImmediateResponse;
use crate::outcomes::respond_if_decided;
use crate::participant::compute_report_limit;

/// Participants, each with the server that has voted, if that is known.
pub(super) type AwaitedClocks = SmallVec<[(PartitionId, Option<ServerId>); 3]>;

pub(super) struct PendingReport {
    pub id: TransactionId,
    /// The participants that may still issue a lower timestamp.
    pub awaited: AwaitedClocks,
    /// The participant whose `Commit` is withheld, because it would reveal the idempotency key.
    pub key_participant: Option<PartitionId>,
    /// Hides a key that the home has inserted.
    pub key_lock: HeldLocks,
    callers: SmallVec<[Caller; 1]>,
    results: Box<[u8]>,
    /// The senders of later copies and of status queries, each with whether it needs the results.
    late_callers: Vec<(Caller, bool)>,
}

impl PendingReport {
    /// Creates a report without callers for the commit at `timestamp`.
    #[inline]
    pub fn new(
        context: &mut Context,
        condition: &ReportCondition,
        timestamp: CommitTimestamp,
        awaited: AwaitedClocks,
    ) -> Self {
        let (key_participant, key_lock, callers, results, late_callers) = Default::default();
        let id = condition.id;
        let mut report =
            Self { id, awaited, key_participant, key_lock, callers, results, late_callers };
        match &condition.key {
            KeyLocation::None => {}
            &KeyLocation::Participant(partition) => {
                let awaits_others = report.awaited.iter().any(|&(other, _)| other != partition);
                report.key_participant = awaits_others.then_some(partition);
            }
            KeyLocation::Home(key) => {
                let key = Key { group: &key.0, sort_key: &key.1 };
                let hash = context.primary.get_state().get_store(Space::Rows).hash_group(key.group);
                // An intent on the key proves that an earlier primary has released it.
                context.locks.lock_free_row(
                    context.service.partition,
                    &Access::new(key, hash, Mode::Write),
                    timestamp,
                    &mut report.key_lock,
                );
            }
        }
        report
    }

    #[inline]
    pub fn set_response(&mut self, callers: &[Caller], results: &[u8]) {
        (self.callers, self.results) = (SmallVec::from_slice(callers), results.into());
    }

    pub fn add_late_caller(&mut self, caller: Caller, needs_results: bool) {
        if self.late_callers.len() == MAX_CALLER_COUNT {
            self.late_callers.remove(0);
        }
        self.late_callers.push((caller, needs_results));
    }

    /// Returns whether at most `key_participant` is awaited, whose `Commit` raises its clock.
    #[inline]
    pub fn can_reveal_key(&self) -> bool {
        self.awaited.iter().all(|&(partition, _)| Some(partition) == self.key_participant)
    }

    /// Answers the callers. The entry `index` holds the decision to commit at `timestamp`.
    #[inline]
    pub fn send_responses(
        &mut self,
        context: &mut Context,
        index: LogIndex,
        timestamp: CommitTimestamp,
    ) {
        context.locks.release_locks(&mut self.key_lock);
        let results = &self.results;
        for &caller in &self.callers {
            if index <= context.primary.get_commit_index() {
                context.send_response(caller, ImmediateResponse::Commit(results, timestamp));
            } else {
                let response = CommitResponse { request_id: caller.request_id, results, timestamp };
                let (destination, home) =
                    (Destination::Client(caller.client), context.service.partition);
                context.primary.hold_late_output(index, destination, home, &response);
            }
        }
        for &(caller, needs_results) in &self.late_callers {
            respond_if_decided(context, caller, self.id, needs_results);
        }
    }

    /// Tells the callers to ask the next primary of `home`.
    pub fn redirect_callers(
        &mut self,
        messenger: &mut Messenger,
        home: PartitionId,
        route: &Route,
    ) {
        let late_callers = self.late_callers.drain(..).map(|(caller, _)| caller);
        for caller in self.callers.drain(..).chain(late_callers) {
            let caller = Caller { request_id: NOTIFICATION_ID, ..caller };
            messenger.send_response(home, caller, ImmediateResponse::PrimaryChanged(route.clone()));
        }
    }
}

impl Task {
    /// Returns the participants on other servers that have written a row of a feed, and whether one on
    /// `own_server` has.
    #[inline]
    pub fn list_awaited_clocks(&self, own_server: ServerId) -> (AwaitedClocks, bool) {
        let (mut awaited, mut has_local_write) = (AwaitedClocks::new(), false);
        for voter in
            self.votes.get_voters().iter().filter(|voter| {
                voter.has_feed_write && !is_mutated("report-ignores-participant-clock")
            })
        {
            if voter.server == Some(own_server) {
                has_local_write = true;
            } else {
                awaited.push((voter.share.partition, voter.server));
            }
        }
        (awaited, has_local_write)
    }

    /// Makes the commit at `timestamp` await the acknowledgements of those participants, if a successor of one could
    /// otherwise issue a lower timestamp.
    #[inline]
    pub fn await_distant_voters(&self, timestamp: CommitTimestamp, awaited: &mut AwaitedClocks) {
        if timestamp > compute_report_limit(self.votes.lowest_feed_vote) {
            let voters = self.votes.get_voters().iter().filter(|voter| voter.has_feed_write);
            awaited.extend(voters.map(|voter| (voter.share.partition, None)));
        }
    }

    /// Finds the idempotency key that the transaction writes.
    pub fn locate_key(&self, context: &Context) -> KeyLocation {
        let mut operations = iterate_operations(self.plan.get_request());
        let Some(write) = operations.find(|operation| {
            operation.kind.is_write()
                && is_key_group(operation.group)
                && !is_mutated("key-reveals-unreported-commit")
        }) else {
            return KeyLocation::None;
        };
        match PartitionId::from_key(write.key, context.get_partition_count()) {
            partition if partition == context.service.partition => KeyLocation::Home(Box::new((
                write.group.to_vec().into(),
                write.sort_key.to_vec().into(),
            ))),
            partition => KeyLocation::Participant(partition),
        }
    }
}
