//! A decision to commit, kept until every participant has applied its intent (R9, R10).

use stampede_protocol::commit::DecidedIntent;
use stampede_protocol::id::{Incarnation, LogIndex, PartitionId, TransactionId};
use stampede_protocol::time::Timestamp;
use stampede_state::Decision;

use super::report::PendingReport;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::messenger::GatedMessage;
use crate::retry::RetryTimer;

pub(super) struct PendingDecision {
    /// The entry that holds the decision.
    pub index: LogIndex,
    /// It lists only the intents whose `Commit` is unacknowledged.
    pub decision: Decision,
    pub timer: RetryTimer,
    /// `None` if the decision was read from the log.
    decider: Option<Incarnation>,
    /// Present until the commit may be reported (R39).
    pub report: Option<PendingReport>,
}

impl PendingDecision {
    #[inline]
    pub fn new(
        index: LogIndex,
        decision: Decision,
        decider: Option<Incarnation>,
        report: Option<PendingReport>,
        now: Timestamp,
    ) -> Self {
        Self { index, decision, timer: RetryTimer::new(now), decider, report }
    }

    /// Returns the `Commit` for `participant`, unless it has acknowledged that.
    pub fn find_commit(&self, participant: PartitionId) -> Option<GatedMessage<'_>> {
        let mut intents = self.decision.intents.iter();
        let &(_, index) = intents.find(|(partition, _)| *partition == participant)?;
        Some(GatedMessage::Commit(
            DecidedIntent {
                index,
                decider: self.decider,
                bindings: self.decision.bindings.get_bindings(participant),
            },
            self.decision.timestamp,
        ))
    }

    /// Returns whether the `Commit` for `participant` must not leave yet (R39).
    pub fn is_withheld(&self, participant: PartitionId) -> bool {
        self.report.as_ref().is_some_and(|report| report.key_participant == Some(participant))
    }

    /// Sends the outputs that wait for no participant's clock any more. Returns the id once it is reported.
    #[inline]
    pub fn advance_report(&mut self, context: &mut Context) -> Option<TransactionId> {
        let report = self.report.as_mut().filter(|report| report.can_reveal_key())?;
        if let Some(participant) = report.key_participant.take()
            && let Some(mut commit) = self.find_commit(participant)
        {
            if let GatedMessage::Commit(intent, timestamp) = commit
                && self.decider.is_some()
                && self.index > context.primary.get_commit_index()
            {
                commit = GatedMessage::LateCommit(intent, timestamp, self.index);
            }
            context.hold_message(
                context.messenger.locate_primary(participant, self.decision.attempt),
                commit,
            );
        }
        let mut report = self.report.take_if(|report| report.awaited.is_empty())?;
        report.send_responses(context, self.index, self.decision.timestamp);
        Some(report.id)
    }

    /// Returns whether every participant has now acknowledged.
    #[inline]
    pub fn record_acknowledgement(&mut self, participant: PartitionId) -> bool {
        if let Some(report) = &mut self.report {
            report.awaited.retain(|(partition, _)| *partition != participant);
        }
        let intents = &mut self.decision.intents;
        if let Some(position) = intents.iter().position(|(partition, _)| *partition == participant)
        {
            intents.swap_remove(position);
        }
        intents.is_empty()
    }

    /// Sends the unacknowledged `Commit`s. With `is_late`, it sends nothing unless one of them
    /// [needs a resend](RetryTimer::needs_resend), and first reports their last receivers.
    pub fn resend_commits(&mut self, context: &mut Context, is_late: bool) {
        let needs_resend = |&(partition, _): &_| self.timer.needs_resend(context, partition);
        if is_late && !self.decision.intents.iter().any(needs_resend) {
            return;
        }
        self.timer.record_send(context.now);
        let attempt = self.decision.attempt;
        for &(partition, index) in &self.decision.intents {
            if self.is_withheld(partition) {
                continue;
            }
            if is_late {
                context.record_mark(Mark::CommitResent);
                context
                    .messenger
                    .report_timeout(context.messenger.locate_primary(partition, attempt));
            }
            let address = context.messenger.locate_primary(partition, attempt);
            context.hold_message(
                address,
                GatedMessage::RepeatedCommit(
                    DecidedIntent {
                        index,
                        decider: self.decider,
                        bindings: self.decision.bindings.get_bindings(partition),
                    },
                    self.decision.timestamp,
                ),
            );
        }
    }
}
