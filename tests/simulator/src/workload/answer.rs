//! Records the replies to the workload's requests, and checks that they never contradict each other.

use std::time::Duration;

use rand::Rng;
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Commit, Failure, Status};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;
use stampede_workload::history::{MicroOperation, Outcome, TransactionIndex};

use super::record::Program;
use super::{Clients, LONG_TIMEOUT, Workload, WorkloadRequest, relocation};

/// Covers the rounding of a covered period, and its allowance for different clock rates.
const COVERED_PERIOD_TOLERANCE: Duration = Duration::from_millis(100);

impl Workload {
    /// Returns whether the age of an undated key, plus the delay of its `query`, can exceed that of the cluster.
    fn may_predate_cluster(&self, query: WorkloadRequest, now: Timestamp) -> bool {
        self.records[query.transaction_index].created_at
            <= self.creation_uncertain_until + (now - query.opened_at) + COVERED_PERIOD_TOLERANCE
    }

    pub fn handle_reply(&mut self, request: WorkloadRequest, reply: Reply, clients: &mut Clients) {
        let (index, time_us) = (request.transaction_index, clients.io.scheduler.now.0);
        let result = match reply {
            Reply::Transaction(result) => result,
            Reply::Interactive(_, InteractiveEvent::Finished(result)) => result,
            Reply::Interactive(_, InteractiveEvent::Aborted) => {
                let read_error = self.records[index].read_error.take();
                self.record_interactive_abort(index, read_error.as_ref(), time_us);
                self.record_verdict(index, false);
                return self.close_request(request, clients);
            }
            Reply::Interactive(transaction, event) => {
                return self.handle_attempt_event(request, transaction, event, clients);
            }
            Reply::Status(status) => {
                tracing::debug!(transaction_index = index, ?status, "status");
                match status {
                    // No run forgets a commit, so a valid `expired` counts as uncommitted.
                    Ok(Status::Expired { covered_period })
                        if covered_period.is_none()
                            || !self.may_predate_cluster(request, clients.io.scheduler.now) =>
                    {
                        panic!("transaction {index} is reported as expired")
                    }
                    Ok(status) => self.record_verdict(index, status == Status::Committed),
                    Err(error) => assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}"),
                }
                return self.close_request(request, clients);
            }
            reply => unreachable!("the workload sends no request for {reply:?}"),
        };
        tracing::debug!(transaction_index = index, ?result, "reply");
        match result {
            Ok(commit) => {
                self.record_commit(index, &commit, time_us);
                if !commit.is_replay {
                    let client_id = if self.options.ignores_client_order {
                        index as u64
                    } else {
                        clients.clients[request.client_index].process_id
                    };
                    self.history.record_committer(index, client_id, commit.get_exact_timestamp());
                }
            }
            Err(failure) => self.record_failure(index, &failure, time_us),
        }
        self.start_next_final_read(clients);
        self.close_request(request, clients);
    }

    fn handle_attempt_event(
        &mut self,
        request: WorkloadRequest,
        transaction: InteractiveTransaction,
        event: InteractiveEvent,
        clients: &mut Clients,
    ) {
        let record = &mut self.records[request.transaction_index];
        match event {
            InteractiveEvent::Read(Ok(read)) => record.results.extend(read),
            InteractiveEvent::Read(Err(failure)) => {
                record.read_error = Some(failure.error);
                return clients.send(request, |machine, token| machine.abort(transaction, token));
            }
            InteractiveEvent::Restart => record.reset_attempt(),
            event => unreachable!("{event:?} ends the transaction"),
        }
        self.continue_attempt(request, transaction, clients);
    }

    /// Records the reads of an attempt that ended by a failed condition, or without an `error`.
    fn record_interactive_abort(
        &mut self,
        index: TransactionIndex,
        error: Option<&Error>,
        time_us: u64,
    ) {
        let record = &mut self.records[index];
        let is_validated = error.is_none_or(|error| error.code == ErrorCode::ConditionFailed);
        // A later start may repeat the outcome of an earlier one, whose reads are lost.
        if is_validated && record.start_count == 1 && !record.is_complete {
            record.is_complete = true;
            let has_conditions = matches!(record.program, Program::Fixed(_));
            assert!(has_conditions, "transaction {index} has no condition, but got {error:?}");
            let write_index = error.and_then(|error| error.operation_index);
            self.history.record_validated_abort(index, &record.results, write_index, time_us);
        }
    }

    fn record_verdict(&mut self, index: TransactionIndex, is_committed: bool) {
        let previous = self.records[index].is_committed.replace(is_committed);
        assert!(
            previous.is_none_or(|previous| previous == is_committed),
            "transaction {index} was reported both committed and aborted: {:?}",
            self.records[index].get_status_query()
        );
    }

    fn record_commit(&mut self, index: TransactionIndex, commit: &Commit, time_us: u64) {
        self.record_verdict(index, true);
        let record = &mut self.records[index];
        if commit.is_replay {
            return;
        }
        assert!(!record.is_complete, "transaction {index} committed twice");
        (record.is_complete, record.id) = (true, commit.transaction_id);
        let mut results = std::mem::take(&mut record.results);
        if let Program::Fixed(transaction) = &record.program {
            if !record.is_interactive {
                results = commit.decode_results(transaction).expect("the results are well-formed");
            }
            return self.history.record_answer(index, Ok(&results), time_us);
        }
        let operations = self.history.record_completion(index, Outcome::Committed, time_us);
        for (operation, result) in operations.iter_mut().zip(&results) {
            if let MicroOperation::ReadList { elements, .. } = operation {
                *elements = relocation::decode_list(result);
            }
        }
    }

    fn record_failure(&mut self, index: TransactionIndex, failure: &Failure, time_us: u64) {
        use ErrorCode::*;
        let record = &mut self.records[index];
        let is_expected = matches!(
            failure.error.code,
            ConditionFailed | FunctionFailed | Cancelled | OutcomeUnknown
        );
        assert!(is_expected || failure.is_retryable(), "transaction {index} failed: {failure}");
        assert!(record.timeout < LONG_TIMEOUT, "the final read {index} failed: {failure}");
        record.id = record.id.or(failure.transaction_id);
        if failure.is_outcome_unknown() {
            let can_settle = record.get_status_query().is_some();
            return assert!(can_settle, "transaction {index} has no id to query: {failure}");
        }
        // "Safe to retry" says nothing about another request under the same idempotency key.
        if failure.is_retryable() && record.start_count > 1 {
            return;
        }
        if record.is_interactive {
            self.record_interactive_abort(index, Some(&failure.error), time_us);
        } else if !std::mem::replace(&mut record.is_complete, true) {
            self.history.record_answer(index, Err(&failure.error), time_us);
        }
        self.record_verdict(index, false);
    }

    /// Ends a request. After the last one about a transaction, its outcome is recorded or settled.
    pub fn close_request(&mut self, request: WorkloadRequest, clients: &mut Clients) {
        let index = request.transaction_index;
        let record = &mut self.records[index];
        self.request_count -= 1;
        record.request_count -= 1;
        if record.request_count > 0 || record.is_complete {
            return;
        }
        let can_resend = record.idempotency_key.is_some();
        let outcome = match record.is_committed {
            Some(true) => Outcome::Committed,
            Some(false) => Outcome::Aborted,
            None if can_resend && clients.io.scheduler.rng.random_bool(0.5) => {
                return self.start_transaction(index, clients);
            }
            None => return self.query_status(index, clients),
        };
        record.is_complete = true;
        let operations = self.history.record_completion(index, outcome, clients.io.scheduler.now.0);
        // No client learned what the transaction read.
        operations.retain(|operation| !operation.is_read());
    }
}
