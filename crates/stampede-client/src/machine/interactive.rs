//! An interactive transaction: reads, buffered writes, and a commit that validates the reads.
//!
//! The state is a sequence of [`Step`]s. It sends nothing itself.

use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_EXAMINED_BYTES;
use stampede_protocol::operation::validate_operations;
use stampede_protocol::result::read_get_result;
use stampede_protocol::{Consistency, Operation, OperationKind, OperationResult, Transaction};

use super::abandoned_reads::ReadHandle;
use super::diagnosis::{
    Diagnosis, DiagnosisResult, append_failure_reads, create_earlier_reads, create_fallible_reads,
    find_failed_operation, find_first_error,
};
use super::idempotency::{KeyClaim, Settlement, Verdict, create_function_failure};
use super::probe::{Probe, append_returned_row_reads};
use super::requests::Session;
use super::reserved_reads::{ReadHistory, select_reserved_reads};
use super::validate_user_operations;
use super::workspace::Workspace;
use crate::options::TransactionOptions;
use crate::outcome::{Commit, Failure};

/// The state of an interactive transaction across its attempts.
///
/// The caller runs its logic with [`ClientMachine::read`](super::ClientMachine::read) and
/// [`Self::write`], then calls [`commit`](super::ClientMachine::commit), or
/// [`abort`](super::ClientMachine::abort) if the logic failed. Each machine call takes this value
/// and returns it with an [`InteractiveEvent`].
#[derive(Debug)]
pub struct InteractiveTransaction(pub(super) Box<InteractiveState>);

/// What happened to an [`InteractiveTransaction`].
#[derive(Debug)]
pub enum InteractiveEvent {
    /// The results of a read. They may be inconsistent with earlier ones until they validate.
    Read(Result<Vec<OperationResult>, Failure>),
    /// A read was out of date. Run the logic again from its start.
    Restart,
    /// The transaction has ended.
    Finished(Result<Commit, Failure>),
    /// The transaction has ended without effect after an abort. Its reads were consistent, so the
    /// error of the logic can be reported.
    Aborted,
}

impl InteractiveTransaction {
    /// Creates a transaction. Its timeout counts from the first machine call.
    pub fn new(options: TransactionOptions) -> Self {
        Self(Box::new(InteractiveState { options, attempt_count: 1, ..Default::default() }))
    }

    /// States that the caller began the transaction `delay` before the first machine call.
    pub(crate) fn set_start_delay(&mut self, delay: Duration) {
        self.0.start_delay = delay;
    }

    /// Buffers writes and checks. Their conditions are tested at the commit, and by a read of
    /// their row.
    pub fn write(&mut self, writes: &Transaction) -> Result<(), Error> {
        Self::validate_writes(writes).map(|()| self.buffer_writes(writes))
    }

    pub(crate) fn validate_writes(writes: &Transaction) -> Result<(), Error> {
        validate_operation_kinds(writes, false)
    }

    pub(crate) fn buffer_writes(&mut self, writes: &Transaction) {
        self.0.workspace.buffer_writes(writes);
    }

    /// Declares the failure of the logic transient: the abort will not be recorded under the
    /// idempotency key, so the key can be used again.
    pub fn keep_key_open(&mut self) {
        self.0.keeps_key_open = true;
    }

    /// Returns whether the caller must pass this value to
    /// [`discard_transaction`](super::ClientMachine::discard_transaction) instead of dropping it.
    pub fn has_reservation(&self) -> bool {
        !self.0.reserved_partitions.is_empty() || self.0.scheduler.is_some()
    }

    /// Returns the argument of [`abandon_read`](super::ClientMachine::abandon_read).
    pub fn get_read_handle(&self) -> ReadHandle {
        self.0.read_handle.clone()
    }

    /// Returns the number of the current attempt, from 1.
    pub fn get_attempt_count(&self) -> u32 {
        self.0.attempt_count
    }
}

fn validate_operation_kinds(operations: &Transaction, expects_reads: bool) -> Result<(), Error> {
    validate_user_operations(operations)?;
    // A `$chosen` may name a write of another call, so only the commit checks it.
    validate_operations(operations.as_bytes())?;
    if operations.get_consistency() != Consistency::Strict {
        let message =
            "an interactive transaction is always strict: consistency applies to a one-shot read";
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    // The transaction checks the ranges that it scans by itself.
    let is_unexpected = |item: &Operation| {
        item.kind.is_read() != expects_reads || item.kind == OperationKind::CheckRange
    };
    let unexpected = operations.iterate().find(is_unexpected);
    unexpected.map_or(Ok(()), |operation| {
        let call = if expects_reads { "read" } else { "write" };
        let message = format!("{call} does not take a {} operation", operation.kind.get_name());
        Err(Error::new(ErrorCode::InvalidRequest, message))
    })
}

/// Returns whether a server failed a version check early, because others queue to write its row.
pub(super) fn is_contended_check(error: &Error) -> bool {
    error.code == ErrorCode::Conflict && error.operation_index.is_some()
}

/// What the machine does next for an interactive transaction.
pub(super) enum Step {
    /// Run this transaction, then call [`InteractiveState::handle_result`].
    Fetch(Transaction),
    /// The same, and the transaction uses and releases the reservation.
    Validate(Transaction),
    /// The same, with the whole remaining timeout.
    Settle(Transaction),
    /// Call [`InteractiveState::restart`] and reserve the reads that it returns. The value is the
    /// index of the outdated one.
    Reserve(Option<u32>),
    Emit(InteractiveEvent),
}

/// What the running request is for.
#[derive(Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// Fetches `missing` in order to answer `reads`.
    Reading {
        reads: Transaction,
        missing: Transaction,
        /// The error of a buffered write, if `missing` is to show whether an earlier one fails.
        write_error: Option<Error>,
    },
    /// Takes the place of that fetch if the principal may not read its rows.
    Probing {
        probe: Probe,
        write_error: Error,
    },
    /// Fetches the `reads` of the last attempt at one instant, because it may not reserve them.
    Prefetching {
        reads: Transaction,
    },
    /// Validates the reads and fetches the rows on which a write can fail, and keeps the reservation.
    Testing {
        reads: Transaction,
    },
    /// The first `check_count` operations validate the reads, or are the `returned_row_reads`.
    Committing {
        check_count: u32,
    },
    /// Validates the reads before it reports the failure of the commit, or else the caller's abort.
    Validating(Option<Failure>),
    /// Validates the reads and fetches the row of a write that failed, at one instant.
    Confirming {
        reads: Transaction,
        failure: Failure,
        has_earlier_reads: bool,
    },
    /// Takes the place of `Confirming` if its rows exceed one response.
    Diagnosing(Diagnosis),
    Settling {
        settlement: Settlement,
        is_abort: bool,
    },
}

/// How an attempt shows that a write fails at an instant at which its reads are valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum FailureProof {
    /// It reads after the commit has failed.
    #[default]
    LaterRead,
    /// It reads before the commit. A failed commit releases the reservation, so a busy row would
    /// invalidate every later read.
    EarlierRead,
    /// The home orders the failure after the checks (R44), because the client cannot read the written rows.
    OrderedCommit,
}

/// What a probe has shown about the failure of a buffered write. It releases the reservation, so a busy row would
/// invalidate a second one, and any other later validation.
#[derive(Debug)]
enum ProbeResult {
    /// This is the first failure, with its rows, at an instant at which all cached reads were valid.
    Proven(Error),
    /// An earlier write may fail too, so the attempt must be repeated.
    Inconclusive,
}

#[derive(Debug, Default)]
pub(super) struct InteractiveState {
    pub options: TransactionOptions,
    pub session: Option<Session>,
    pub claim: Option<KeyClaim>,
    pub start_delay: Duration,
    /// The partitions in which the attempt holds a reservation that nothing has released.
    pub reserved_partitions: Vec<PartitionId>,
    /// The partition whose scheduler may hold a grant for the attempt.
    pub scheduler: Option<PartitionId>,
    /// Whether the attempt's reservation may have returned outdated rows (R21).
    pub has_unconfirmed_reads: bool,
    attempt_count: u32,
    workspace: Workspace,
    read_history: ReadHistory,
    /// The number of requests from which the cached reads stem. One request reads atomically.
    fetch_count: u32,
    /// The number of the attempt's calls of [`Self::start_read`].
    read_call_count: u32,
    /// The failure of a fetch, which ends the transaction even if the caller ignores it.
    fetch_failure: Option<Failure>,
    /// The failure of a buffered write that a read has reported. An abort records it under the key.
    write_failure: Option<Failure>,
    probe_result: Option<ProbeResult>,
    failure_proof: FailureProof,
    /// The `get`s with which an ordered commit or a probe makes the server return the rows of the write that last failed without them.
    returned_row_reads: Transaction,
    keeps_key_open: bool,
    phase: Phase,
    read_handle: ReadHandle,
}

impl InteractiveState {
    pub fn start_read(&mut self, reads: &Transaction) -> Step {
        self.read_call_count += 1;
        self.read_handle.set_abandoned(false);
        match validate_operation_kinds(reads, true) {
            Ok(()) => self.resolve_reads(reads),
            Err(error) => Step::Emit(InteractiveEvent::Read(Err(self.create_failure(error)))),
        }
    }

    pub fn has_abandoned_read(&self) -> bool {
        matches!(self.phase, Phase::Reading { .. }) && self.read_handle.is_abandoned()
    }

    /// Returns whether the running read is the transaction's first, and nothing is fetched or reserved.
    pub fn is_first_fetch(&self) -> bool {
        self.fetch_count == 0 && self.session.is_some_and(|session| session.reservation.is_none())
    }

    /// Iterates over the attempt's reads, each with whether a reservation at the first read suits it.
    /// That of a row which is only read, or of only some of the rows, would delay others for nothing.
    pub fn iterate_read_uses(&self) -> impl Iterator<Item = (Operation<'_>, bool)> {
        self.workspace.iterate_used_reads().map(|(read, _)| {
            let is_suited = self.read_call_count == 1 && self.workspace.has_write(&read);
            (read, is_suited)
        })
    }

    fn resolve_reads(&mut self, reads: &Transaction) -> Step {
        let mut missing = Transaction::new();
        let results = reads.iterate().map(|read| self.workspace.resolve_read(&read, &mut missing));
        let results = results.collect::<Result<Vec<_>, _>>().map_err(|error| {
            missing.clear();
            match &self.probe_result {
                Some(ProbeResult::Proven(first_error)) => first_error.clone(),
                Some(ProbeResult::Inconclusive) => error,
                None => self.workspace.find_earlier_error(&error, &mut missing).unwrap_or(error),
            }
        });
        if missing.get_operation_count() > 0 {
            let (reads, write_error) = (reads.clone(), results.err());
            self.phase = Phase::Reading { reads, missing: missing.clone(), write_error };
            return Step::Fetch(missing);
        }
        match results {
            Ok(results) => {
                Step::Emit(InteractiveEvent::Read(Ok(results.into_iter().flatten().collect())))
            }
            Err(error) => self.report_write_error(error),
        }
    }

    fn report_write_error(&mut self, error: Error) -> Step {
        let failure = self.write_failure.insert(self.create_failure(error)).clone();
        Step::Emit(InteractiveEvent::Read(Err(failure)))
    }

    fn start_probe(&mut self, write_error: Error) -> Step {
        // A placeholder may name a write that is not buffered yet.
        let writes = &self.workspace.get_writes().bind_missing_choices();
        if let Err(error) = writes.validate() {
            return self.report_write_error(error);
        }
        let Some(failed) = find_failed_operation(self.workspace.get_writes(), &write_error) else {
            return self.report_write_error(write_error);
        };
        let mut checks = self.workspace.create_validation();
        checks.append(&self.returned_row_reads);
        let probe = Probe::new(checks, writes, failed);
        let transaction = probe.transaction.clone();
        self.phase = Phase::Probing { probe, write_error };
        self.start_validation(transaction)
    }

    fn handle_probe(&mut self, result: Result<Option<Error>, Error>, write_error: Error) -> Step {
        match result {
            Ok(Some(error)) if !self.lacks_returned_rows(&error) => {
                (self.fetch_count, self.has_unconfirmed_reads) = (1, false);
                self.probe_result = Some(ProbeResult::Proven(error.clone()));
                self.report_write_error(error)
            }
            Ok(Some(error)) if self.request_returned_rows(&error) => self.start_probe(write_error),
            Ok(_) => {
                self.has_unconfirmed_reads = true;
                self.probe_result = Some(ProbeResult::Inconclusive);
                self.report_write_error(write_error)
            }
            Err(error) => self.report_fetch_error(error),
        }
    }

    fn lacks_returned_rows(&self, error: &Error) -> bool {
        find_failed_operation(self.workspace.get_writes(), error)
            .is_some_and(|write| write.lacks_returned_rows(error))
    }

    /// Makes later ordered requests read the rows that `error` lacks. Returns false if they already did.
    fn request_returned_rows(&mut self, error: &Error) -> bool {
        let mut reads = Transaction::new();
        if let Some(write) = find_failed_operation(self.workspace.get_writes(), error) {
            append_returned_row_reads(&mut reads, &write);
        }
        let is_new = reads.as_bytes() != self.returned_row_reads.as_bytes();
        self.returned_row_reads = reads;
        is_new
    }

    pub fn start_commit(&mut self) -> Step {
        if let Some(failure) = self.fetch_failure.take() {
            return self.finish_with_failure(failure, None);
        }
        // Whatever the function did after the probe, it could only append to the writes that fail.
        if let Some(ProbeResult::Proven(error)) = &self.probe_result {
            return self.finish_with_failure(error.clone().into(), None);
        }
        let writes = self.workspace.get_writes();
        if writes.get_operation_count() == 0 && self.claim.is_none() && !self.needs_validation() {
            return self.finish(Ok(Commit::default()));
        }
        if self.failure_proof == FailureProof::EarlierRead && !self.reserved_partitions.is_empty() {
            let gets = create_fallible_reads(writes, u32::MAX);
            if gets.get_operation_count() > 0 {
                let mut reads = self.workspace.create_validation();
                reads.append(&gets);
                self.phase = Phase::Testing { reads: reads.clone() };
                return match super::validate_length(&reads) {
                    Ok(()) => Step::Fetch(reads),
                    Err(error) => self.handle_result(Err(error.into())),
                };
            }
        }
        self.send_commit()
    }

    fn send_commit(&mut self) -> Step {
        let mut transaction = self.workspace.create_validation();
        transaction.append(&self.returned_row_reads);
        let check_count = transaction.get_operation_count() as u32;
        transaction.append_renumbered(self.workspace.get_writes());
        if self.failure_proof == FailureProof::OrderedCommit {
            transaction.order_failures(check_count as usize);
        }
        if let Some(claim) = &self.claim {
            claim.append_insert(&mut transaction, None);
        }
        self.phase = Phase::Committing { check_count };
        self.start_validation(transaction)
    }

    pub fn start_abort(&mut self) -> Step {
        match self.fetch_failure.take() {
            Some(failure) => self.finish_with_failure(failure, None),
            None if !self.needs_validation() => self.finish_abort(),
            None => {
                self.phase = Phase::Validating(None);
                self.start_validation(self.workspace.create_validation())
            }
        }
    }

    fn needs_validation(&self) -> bool {
        self.fetch_count > 1 || self.has_unconfirmed_reads
    }

    fn start_validation(&mut self, transaction: Transaction) -> Step {
        if transaction.get_operation_count() == 0 {
            return self.handle_result(Ok(Commit::default()));
        }
        match super::validate_length(&transaction) {
            Ok(()) => Step::Validate(transaction),
            Err(error) => self.handle_result(Err(error.into())),
        }
    }

    /// Takes the result of the transaction of the previous step.
    pub fn handle_result(&mut self, result: Result<Commit, Failure>) -> Step {
        match (std::mem::take(&mut self.phase), result) {
            (Phase::Reading { write_error: Some(write_error), .. }, Err(failure))
                if failure.error.code == ErrorCode::PermissionDenied =>
            {
                self.workspace.use_all_reads();
                self.start_probe(write_error)
            }
            (Phase::Reading { reads, missing, .. }, result) => {
                self.handle_fetch(&reads, &missing, result)
            }
            // No write fails, so the error is that of an invalid read.
            (Phase::Probing { probe, write_error }, result) if probe.has_passed(&result) => {
                (self.fetch_count, self.has_unconfirmed_reads) = (1, false);
                self.report_write_error(write_error)
            }
            (Phase::Probing { probe, write_error }, result) => {
                self.handle_probe(probe.find_error(result), write_error)
            }
            (Phase::Prefetching { reads }, result) => {
                result.into_iter().for_each(|rows| self.handle_reservation(&reads, &rows.results));
                Step::Emit(InteractiveEvent::Restart)
            }
            (Phase::Settling { mut settlement, is_abort }, result) => {
                match settlement.handle_result(result) {
                    None => self.continue_settlement(settlement, is_abort),
                    Some(Verdict::Unchanged) if is_abort => Step::Emit(InteractiveEvent::Aborted),
                    Some(verdict) => self.finish(settlement.into_result(verdict)),
                }
            }
            (_, Err(failure)) if is_contended_check(&failure.error) => {
                Step::Reserve(failure.error.operation_index)
            }
            (Phase::Committing { check_count }, Err(failure)) => {
                self.handle_commit_failure(failure, check_count)
            }
            (Phase::Confirming { failure, has_earlier_reads: true, .. }, Err(read_failure))
                if read_failure.error.code == ErrorCode::LimitExceeded =>
            {
                self.continue_diagnosis(Diagnosis::new(self.workspace.get_writes(), failure))
            }
            (Phase::Testing { .. } | Phase::Confirming { .. }, Err(failure))
                if self.failure_proof != FailureProof::OrderedCommit
                    && matches!(
                        failure.error.code,
                        ErrorCode::PermissionDenied | ErrorCode::LimitExceeded
                    ) =>
            {
                self.failure_proof = FailureProof::OrderedCommit;
                self.send_commit()
            }
            (Phase::Testing { reads }, Ok(commit)) => {
                let writes = self.workspace.get_writes();
                match find_first_error(writes, &reads, &commit.results, MAX_EXAMINED_BYTES) {
                    Ok(Some(error)) if find_failed_operation(writes, &error).is_some() => {
                        self.finish_with_failure(error.into(), None)
                    }
                    // The commit reports an exceeded limit.
                    Ok(_) => self.send_commit(),
                    Err(error) => self.finish_with_failure(error.into(), None),
                }
            }
            (Phase::Diagnosing(mut diagnosis), result) => {
                match diagnosis.handle_result(self.workspace.get_writes(), result) {
                    None => self.continue_diagnosis(diagnosis),
                    Some(DiagnosisResult::OperationFailed(failure)) => {
                        self.confirm_failure(failure, &Transaction::new())
                    }
                    Some(DiagnosisResult::Outdated(_)) => Step::Reserve(None),
                    Some(DiagnosisResult::ReadFailed(failure)) => {
                        self.finish_with_failure(failure, None)
                    }
                }
            }
            (Phase::Confirming { reads, failure, .. }, Ok(commit)) => {
                match find_first_error(
                    self.workspace.get_writes(),
                    &reads,
                    &commit.results,
                    usize::MAX,
                ) {
                    // A later write may follow a failing one whose row was not read.
                    Ok(Some(error)) if error.operation_index <= failure.error.operation_index => {
                        self.finish_with_failure(Failure { error, ..failure }, None)
                    }
                    Ok(_) => Step::Reserve(None),
                    Err(error) => self.finish_with_failure(error.into(), None),
                }
            }
            (Phase::Validating(None), Ok(_)) => self.finish_abort(),
            (Phase::Validating(Some(failure)), Ok(_)) => self.finish_with_failure(failure, None),
            (_, Err(failure)) if failure.error.code == ErrorCode::ConditionFailed => {
                Step::Reserve(failure.error.operation_index)
            }
            (_, Err(failure)) => self.finish_with_failure(failure, None),
            (Phase::Committing { .. } | Phase::Idle, Ok(commit)) => self.finish_commit(commit),
        }
    }

    fn finish_commit(&mut self, mut commit: Commit) -> Step {
        let mut results = &commit.results[..];
        self.returned_row_reads.iterate().for_each(|_| _ = read_get_result(&mut results));
        commit.results.drain(..commit.results.len() - results.len());
        self.finish(Ok(commit))
    }

    fn handle_fetch(
        &mut self,
        reads: &Transaction,
        missing: &Transaction,
        result: Result<Commit, Failure>,
    ) -> Step {
        match result
            .and_then(|commit| Ok(self.workspace.store_results(missing, &commit.results)?))
        {
            Ok(()) => {
                self.fetch_count += 1;
                self.resolve_reads(reads)
            }
            Err(failure) => self.report_fetch_error(failure.error),
        }
    }

    fn report_fetch_error(&mut self, error: Error) -> Step {
        let failure = self.create_failure(error);
        // The token may be valid again, or a restore complete, by the end of the attempt, which would then close the key.
        if failure.is_retryable()
            || matches!(failure.error.code, ErrorCode::Unauthenticated | ErrorCode::ClusterChanged)
        {
            self.fetch_failure = Some(failure.clone());
        }
        Step::Emit(InteractiveEvent::Read(Err(failure)))
    }

    fn handle_commit_failure(&mut self, mut failure: Failure, check_count: u32) -> Step {
        let key_index = self.workspace.get_writes().get_operation_count() as u32;
        let error = &mut failure.error;
        let is_check = error.operation_index.is_some_and(|index| index < check_count);
        if is_check && error.code == ErrorCode::ConditionFailed {
            return Step::Reserve(error.operation_index);
        }
        error.operation_index =
            error.operation_index.and_then(|index| index.checked_sub(check_count));
        if error.code.is_retryable() || error.operation_index.is_none_or(|index| index == key_index)
        {
            return self.finish_with_failure(failure, Some(key_index));
        }
        let writes = self.workspace.get_writes();
        if self.failure_proof != FailureProof::OrderedCommit {
            self.failure_proof = FailureProof::EarlierRead;
        } else if find_failed_operation(writes, error).is_some() {
            if !self.lacks_returned_rows(error) {
                return self.finish_with_failure(failure, None);
            }
            if !self.request_returned_rows(error) {
                return self.confirm_failure(failure, &Transaction::new());
            }
            return self.send_commit();
        }
        let earlier_reads = create_earlier_reads(writes, error);
        self.confirm_failure(failure, &earlier_reads)
    }

    /// The server names one failing operation, so a check or an earlier write may have failed as well.
    fn confirm_failure(&mut self, failure: Failure, earlier_reads: &Transaction) -> Step {
        let mut reads = self.workspace.create_validation();
        let has_earlier_reads = earlier_reads.get_operation_count() > 0;
        self.phase = match find_failed_operation(self.workspace.get_writes(), &failure.error) {
            Some(write)
                if has_earlier_reads
                    || write.lacks_returned_rows(&failure.error)
                    || !self.workspace.has_only_versioned_reads() =>
            {
                reads.append(earlier_reads);
                append_failure_reads(&mut reads, self.workspace.get_writes(), &failure.error);
                Phase::Confirming { reads: reads.clone(), failure, has_earlier_reads }
            }
            _ => Phase::Validating(Some(failure)),
        };
        self.start_validation(reads)
    }

    fn continue_diagnosis(&mut self, diagnosis: Diagnosis) -> Step {
        let reads = diagnosis.create_transaction();
        self.phase = Phase::Diagnosing(diagnosis);
        Step::Validate(reads)
    }

    /// Begins the next attempt. Returns the reads of the last one that it reserves, and the index among
    /// them of the read whose check had `check_index`, or else the step that ends the transaction.
    pub fn restart(
        &mut self,
        check_index: Option<u32>,
        partition_count: u16,
    ) -> Result<(Transaction, Option<u32>), Step> {
        let workspace = &self.workspace;
        let outdated =
            check_index.and_then(|index| workspace.iterate_used_reads().nth(index as usize));
        let outdated = outdated.map(|(read, _)| read.bytes);
        let history = &mut self.read_history;
        let reads = match select_reserved_reads(workspace, outdated, history, partition_count) {
            Ok(reads) => reads,
            Err(error) => return Err(self.finish_with_failure(error.into(), None)),
        };
        let check_index = reads.iterate().position(|read| Some(read.bytes) == outdated);
        (self.workspace, self.phase) = (Workspace::default(), Phase::Idle);
        self.attempt_count += 1;
        (self.write_failure, self.probe_result) = (None, None);
        (self.fetch_count, self.read_call_count, self.keeps_key_open) = (0, 0, false);
        Ok((reads, check_index.map(|index| index as u32)))
    }

    /// Caches the rows that a reservation returned. Without them the attempt reads them itself.
    pub fn handle_reservation(&mut self, reads: &Transaction, results: &[u8]) {
        if self.workspace.store_results(reads, results).is_ok() {
            self.fetch_count += 1;
        }
    }

    /// Answers the read that has waited for a reservation, or else has the next attempt run.
    pub fn resume_attempt(&mut self) -> Step {
        match std::mem::take(&mut self.phase) {
            Phase::Reading { reads, .. } => self.resolve_reads(&reads),
            _ => Step::Emit(InteractiveEvent::Restart),
        }
    }

    /// Like [`Self::resume_attempt`], for a principal that may not reserve `reads`. One request reads them
    /// at one instant, so an attempt that reads no other row and writes none needs no validation.
    pub fn resume_without_reservation(&mut self, reads: Transaction) -> Step {
        self.session = self.session.map(|session| Session { reservation: None, ..session });
        self.reserved_partitions.clear();
        (self.scheduler, self.has_unconfirmed_reads) = (None, false);
        if matches!(self.phase, Phase::Reading { .. }) {
            return self.resume_attempt();
        }
        self.phase = Phase::Prefetching { reads: reads.clone() };
        Step::Validate(reads)
    }

    /// Ends a transaction that has no time to reserve its rows.
    pub fn finish_with_conflict(&mut self) -> Step {
        if matches!(self.phase, Phase::Reading { .. }) {
            let message = "the timeout passed while other transactions held the rows";
            return self.handle_result(Err(Error::new(ErrorCode::Conflict, message).into()));
        }
        let message = format!("the reads of all {} attempts were out of date", self.attempt_count);
        self.finish_with_failure(Error::new(ErrorCode::Conflict, message).into(), None)
    }

    /// Returns the claim with the tables of the buffered writes, whose failure may return a row.
    fn create_final_claim(&self) -> Option<KeyClaim> {
        Some(self.claim.clone()?.with_source_tables(self.workspace.get_writes().as_bytes()))
    }

    fn finish_abort(&mut self) -> Step {
        if matches!(self.probe_result, Some(ProbeResult::Inconclusive)) {
            return Step::Reserve(None);
        }
        let Some(claim) = self.create_final_claim() else {
            return Step::Emit(InteractiveEvent::Aborted);
        };
        let failure = if self.keeps_key_open {
            Error::new(ErrorCode::Unavailable, "the function failed with a transient error").into()
        } else {
            self.write_failure.take().unwrap_or_else(|| create_function_failure().into())
        };
        self.continue_settlement(Settlement::new(claim, failure, false), true)
    }

    fn finish_with_failure(&mut self, failure: Failure, key_index: Option<u32>) -> Step {
        let failure = failure.with_label_from(self.workspace.get_writes());
        let settlement = match self.create_final_claim() {
            Some(claim) => Settlement::from_failure(claim, failure, key_index),
            None => Err(failure),
        };
        match settlement {
            Ok(settlement) => self.continue_settlement(settlement, false),
            Err(failure) => self.finish(Err(failure)),
        }
    }

    fn continue_settlement(&mut self, settlement: Settlement, is_abort: bool) -> Step {
        let transaction = settlement.create_transaction();
        self.phase = Phase::Settling { settlement, is_abort };
        Step::Settle(transaction)
    }

    pub fn finish(&self, result: Result<Commit, Failure>) -> Step {
        let attempt_count = self.attempt_count;
        Step::Emit(InteractiveEvent::Finished(match result {
            Ok(commit) => Ok(Commit { attempt_count, ..commit }),
            Err(failure) => Err(Failure {
                attempt_count,
                ..failure.with_label_from(self.workspace.get_writes())
            }),
        }))
    }

    fn create_failure(&self, error: Error) -> Failure {
        Failure { attempt_count: self.attempt_count, ..error.into() }
            .with_label_from(self.workspace.get_writes())
    }
}
