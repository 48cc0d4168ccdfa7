//! Ends the requests of a call whose caller no longer waits for its timeout.

use super::ClientMachine;
use super::executor::{Executor, create_cancellation_error};
use super::interactive::InteractiveState;
use super::requests::CallId;

impl<T> ClientMachine<T> {
    /// Assigns the transaction that `submit` starts to `call`.
    #[inline]
    pub(crate) fn submit_in_call(&mut self, call: CallId, submit: impl FnOnce(&mut Self)) {
        self.current_call = Some(call);
        submit(self);
        self.current_call = None;
    }

    /// Ends the running request of `call` in this turn, as its deadline would, and any that it submits in
    /// this turn.
    pub(crate) fn cancel_call(&mut self, call: CallId) {
        self.executor.cancel_call(call);
    }

    /// Completes the cancellations of this turn, once the executor has failed their transactions.
    #[cold]
    pub(super) fn finish_cancellations(&mut self) {
        let is_cancelled = |executor: &Executor<_>, state: &InteractiveState| {
            state.session.is_some_and(|session| executor.is_cancelled(&session))
        };
        for (token, mut transaction) in self.remove_abandoned_reservations(is_cancelled) {
            let step = transaction.0.handle_result(Err(create_cancellation_error().into()));
            self.run_step(token, transaction, step);
        }
        self.process_completions();
        self.executor.forget_cancelled_calls();
    }
}
