//! A decision to commit, kept until every participant has applied its intent (R9, R10).

use stampede_protocol::commit::DecidedIntent;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::Timestamp;
use stampede_state::Decision;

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
}

impl PendingDecision {
    #[inline]
    pub fn new(index: LogIndex, decision: Decision, now: Timestamp) -> Self {
        Self { index, decision, timer: RetryTimer::new(now) }
    }

    /// Returns the `Commit` for `participant`, unless it has acknowledged that.
    pub fn find_commit(&self, participant: PartitionId) -> Option<GatedMessage<'_>> {
        let mut intents = self.decision.intents.iter();
        let &(_, index) = intents.find(|(partition, _)| *partition == participant)?;
        Some(GatedMessage::Commit(
            DecidedIntent { index, bindings: self.decision.bindings.get_bindings(participant) },
            self.decision.timestamp,
        ))
    }

    /// Returns whether every participant has now acknowledged.
    #[inline]
    pub fn record_acknowledgement(&mut self, participant: PartitionId) -> bool {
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
                        bindings: self.decision.bindings.get_bindings(partition),
                    },
                    self.decision.timestamp,
                ),
            );
        }
    }
}
