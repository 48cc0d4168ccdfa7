//! A decision to commit, kept until every participant has applied its intent (R9, R10).

use stampede_protocol::commit::DecidedIntent;
use stampede_protocol::id::{Incarnation, LogIndex, PartitionId};
use stampede_protocol::time::Timestamp;
use stampede_state::Decision;

use crate::context::Context;
use crate::marks::Mark;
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
}

impl PendingDecision {
    #[inline]
    pub fn new(
        index: LogIndex,
        decision: Decision,
        decider: Option<Incarnation>,
        now: Timestamp,
    ) -> Self {
        Self { index, decision, timer: RetryTimer::new(now), decider }
    }

    /// Returns the `Commit` for `participant`, unless it has acknowledged that.
    pub fn find_commit(&self, participant: PartitionId) -> Option<GatedMessage<'static>> {
        let mut intents = self.decision.intents.iter();
        let &(_, index) = intents.find(|(partition, _)| *partition == participant)?;
        Some(GatedMessage::Commit(
            DecidedIntent { index, decider: self.decider },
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

    /// Sends the unacknowledged `Commit`s. With `is_late`, it first reports their last receivers.
    pub fn resend_commits(&self, context: &mut Context, is_late: bool) {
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
                    DecidedIntent { index, decider: self.decider },
                    self.decision.timestamp,
                ),
            );
        }
    }
}
