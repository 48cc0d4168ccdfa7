//! What happens when a request ends: a reply to the caller, or the next request of its transaction.

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::KEPT_RESERVATION;

use super::executor::{Answer, Completion, Submission, create_cancellation_error};
use super::idempotency::{KeyClaim, create_unsettled_error};
use super::interactive::{InteractiveEvent, InteractiveState, InteractiveTransaction, Step};
use super::keys::KeyQuery;
use super::one_shot::OneShot;
use super::requests::Session;
use super::{ClientMachine, Reply};
use crate::outcome::{CallResponse, Status};

/// The owner of a request. `T` is the caller's token.
pub(super) enum Continuation<T> {
    Transaction(T),
    Status(T),
    Call(T),
    Readiness(T),
    OneShot(T, Box<OneShot>),
    KeyQuery(T, Box<KeyQuery>),
    Interactive(T, InteractiveTransaction),
    /// The number of a pending reservation, and the partition that schedules it.
    Schedule(u64, PartitionId),
    /// One partition of a pending reservation: its number and the reserved reads.
    Reservation(u64, Box<Transaction>),
    /// The release of a reservation, which would expire anyway.
    Release,
    RestoreCheck(PartitionId),
}

impl<T> ClientMachine<T> {
    #[inline]
    pub(super) fn process_completions(&mut self) {
        while let Some((continuation, completion)) = self.executor.completions.pop_front() {
            self.continue_after(continuation, completion);
        }
    }

    #[inline]
    fn continue_after(&mut self, continuation: Continuation<T>, completion: Completion) {
        let (token, reply) = match continuation {
            Continuation::Transaction(token) => {
                (token, Reply::Transaction(completion.into_result()))
            }
            Continuation::Status(token) => {
                (token, Reply::Status(convert_to_status(completion.answer)))
            }
            Continuation::Call(token) => {
                let result = completion.into_result().map_err(|failure| failure.error);
                (token, Reply::Call(result.map(|commit| CallResponse { frame: commit.results })))
            }
            Continuation::Readiness(token) => {
                let result = completion.into_result().map_err(|failure| failure.error);
                (token, Reply::Readiness(result.map(drop)))
            }
            Continuation::OneShot(token, mut state) => {
                let Some(result) = state.handle_result(completion.into_result(), self.executor.now)
                else {
                    return self.submit_one_shot(token, state);
                };
                let result = result.map_err(|failure| failure.with_label_from(&state.operations));
                (token, Reply::Transaction(result))
            }
            Continuation::KeyQuery(token, query) => {
                return self.continue_key_query(token, query, completion.into_result());
            }
            Continuation::Interactive(token, mut transaction) => {
                let step = transaction.0.handle_result(completion.into_result());
                return self.run_step(token, transaction, step);
            }
            Continuation::Reservation(reservation, reads) => {
                return self.continue_reservation(reservation, &reads, completion.answer);
            }
            Continuation::Schedule(reservation, scheduler) => {
                return self.continue_schedule(reservation, scheduler, completion.answer);
            }
            Continuation::RestoreCheck(partition) => {
                return self.continue_restore_check(partition, completion.answer);
            }
            Continuation::Release => return,
        };
        self.replies.push_back((token, reply));
    }

    pub(super) fn submit_one_shot(&mut self, token: T, mut state: Box<OneShot>) {
        let submission = state.create_submission(&mut self.buffer);
        self.executor.submit_request(submission, Continuation::OneShot(token, state));
    }

    /// Starts a step of an interactive transaction, and first its session if it has none.
    pub(super) fn start_step(
        &mut self,
        token: T,
        mut transaction: InteractiveTransaction,
        create_step: impl FnOnce(&mut InteractiveState) -> Step,
    ) {
        let state = &mut *transaction.0;
        if state.session.is_none() {
            let key = state.options.idempotency_key.as_ref();
            let retention = self.settings.key_retention;
            match key.map(|key| KeyClaim::new(key, &[], retention)).transpose() {
                Ok(claim) => state.claim = claim,
                Err(error) => {
                    let step = state.finish(Err(error.into()));
                    return self.run_step(token, transaction, step);
                }
            }
            let session = self.start_session(state.options.timeout, key, state.start_delay);
            state.session = Some(Session { is_interactive: true, ..session });
        }
        let step = create_step(state);
        self.run_step(token, transaction, step);
    }

    pub(super) fn run_step(
        &mut self,
        token: T,
        mut transaction: InteractiveTransaction,
        step: Step,
    ) {
        let state = &mut *transaction.0;
        let session = state.session.unwrap_or_else(|| self.create_session(Some(Duration::ZERO)));
        let (operations, session) = match step {
            // Reservations are not deferred, so at the offered rate they would take the whole capacity.
            Step::Fetch(ref reads)
                if state.is_first_fetch()
                    && !self.executor.has_seen_overload()
                    && let Some(reads) =
                        self.contended_rows.select_reads(reads, self.executor.now) =>
            {
                return self.start_reservation(token, transaction, session, reads, None);
            }
            Step::Fetch(reads) => {
                let reservation =
                    (!state.reserved_partitions.is_empty()).then_some(KEPT_RESERVATION);
                (reads, Session { reservation, ..session })
            }
            Step::Validate(operations)
                if operations.can_write() && self.executor.now >= session.cutoff =>
            {
                let message =
                    "the timeout passed while the function ran, so its commit was not sent";
                let step = state.handle_result(Err(Error::new(ErrorCode::Timeout, message).into()));
                return self.run_step(token, transaction, step);
            }
            // The end of the transaction then releases the whole reservation.
            Step::Validate(_) if self.executor.is_cancelled(&session) => {
                let step = state.handle_result(Err(create_cancellation_error().into()));
                return self.run_step(token, transaction, step);
            }
            Step::Validate(operations) => {
                self.release_reservation(state, &operations);
                (operations, session)
            }
            Step::Settle(operations)
                if operations.can_write() && self.executor.now >= session.deadline =>
            {
                let message = "the timeout passed before the failure was recorded under the key";
                let step = state.finish(Err(Error::new(ErrorCode::Timeout, message).into()));
                return self.run_step(token, transaction, step);
            }
            Step::Settle(operations) => (operations, session.to_settling()),
            Step::Reserve(_) if self.executor.now >= session.cutoff => {
                let step = state.finish_with_conflict();
                return self.run_step(token, transaction, step);
            }
            Step::Reserve(check_index) => {
                let partition_count = self.get_partition_count();
                let (reads, check_index) = match state.restart(check_index, partition_count) {
                    Ok(reservation) => reservation,
                    Err(step) => return self.run_step(token, transaction, step),
                };
                return self.start_reservation(token, transaction, session, reads, check_index);
            }
            Step::Emit(event) => {
                if matches!(event, InteractiveEvent::Finished(_) | InteractiveEvent::Aborted) {
                    self.release_reservation(state, &Transaction::new());
                }
                return self.replies.push_back((token, Reply::Interactive(transaction, event)));
            }
        };
        let submission = Submission::from_transaction(&operations, session);
        self.executor.submit_request(submission, Continuation::Interactive(token, transaction));
    }
}

fn convert_to_status(answer: Answer) -> Result<Status, Error> {
    match answer {
        Answer::Success(_) => Ok(Status::Committed),
        Answer::Aborted(error) => Ok(Status::Aborted { error, covered_period: None }),
        Answer::Expired => Ok(Status::Expired { covered_period: None }),
        Answer::Failed(error) => Err(create_unsettled_error(error)),
    }
}
