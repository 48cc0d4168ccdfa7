//! Ends the transactions of a cancelled call as their deadline would.
//!
//! A write that may commit fails with `outcome_unknown` and its id, is not sent again, and is settled before a
//! later write of its rows. Any other transaction fails with `timeout`.

use std::collections::BTreeSet;

use stampede_mutation::is_mutated;
use stampede_protocol::error::{Error, ErrorCode};

use super::Executor;
use crate::machine::requests::{CallId, Kind, Session, Slot, State};

/// The calls that were cancelled in this turn.
#[derive(Default)]
pub(super) struct CancelledCalls {
    ids: BTreeSet<CallId>,
    /// Whether one of them may have a request in the table.
    needs_pass: bool,
}

pub(crate) fn create_cancellation_error() -> Error {
    Error::new(ErrorCode::Timeout, "the caller cancelled the call")
}

impl<C> Executor<C> {
    /// Fails the transactions of `call`, also those that start before [`Self::forget_cancelled_calls`].
    pub fn cancel_call(&mut self, call: CallId) {
        self.cancelled_calls.needs_pass |= self.cancelled_calls.ids.insert(call);
    }

    #[inline]
    pub fn has_cancelled_calls(&self) -> bool {
        !self.cancelled_calls.ids.is_empty()
    }

    #[inline]
    pub fn is_cancelled(&self, session: &Session) -> bool {
        session.call.is_some_and(|call| self.cancelled_calls.ids.contains(&call))
    }

    pub fn forget_cancelled_calls(&mut self) {
        self.cancelled_calls.ids.clear();
    }

    /// Releases and status queries share the session of a call, and outlast its cancellation.
    pub(super) fn is_cancelled_transaction(&self, slot: Slot) -> bool {
        let request = &self.requests[slot];
        request.state != State::Free
            && matches!(request.kind, Kind::Read | Kind::Write | Kind::PreparedWrite)
            && self.is_cancelled(&request.session)
    }

    /// Visits every request, and therefore runs once for all the cancellations since the last new write.
    #[cold]
    pub(super) fn end_cancelled_transactions(&mut self) {
        if !std::mem::take(&mut self.cancelled_calls.needs_pass) {
            return;
        }
        for slot in 0..self.requests.get_slot_count() {
            if is_mutated("cancelled-write-is-retryable") && self.is_cancelled_transaction(slot) {
                self.complete_request(slot, super::Answer::Failed(create_cancellation_error()));
            } else if self.is_cancelled_transaction(slot) {
                self.abandon_request(slot, create_cancellation_error());
            }
        }
    }
}
