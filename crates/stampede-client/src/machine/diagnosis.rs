//! Tests operations against rows that one read-only transaction returned.
//!
//! A server's error is true of one row at one instant. To know what else was true at that instant,
//! the client reads the rows together and applies the operations itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::{MAX_EXAMINED_BYTES, MAX_ROW_BYTES, MAX_TRANSACTION_BYTES};
use stampede_protocol::operation::Effect;
use stampede_protocol::result::{MalformedResults, read_get_result};
use stampede_protocol::{Operation, Row, RowKey, Transaction, VersionedRow};

use super::probe::Probe;
use crate::outcome::{Commit, Failure};

/// The number of rows that always fit one response.
pub(super) const SAFE_BATCH_SIZE: usize = MAX_TRANSACTION_BYTES / MAX_ROW_BYTES - 1;
/// Stands for the version of a row that the transaction has written, which no condition can name.
const UNCOMMITTED_VERSION: LogIndex = LogIndex::MAX;

/// A row as the next operation of a transaction sees it.
#[derive(Clone, Debug)]
pub(super) struct StagedRow {
    /// `None` if the row is absent.
    pub row: Option<Row>,
    pub version: LogIndex,
}

impl StagedRow {
    /// Tests the conditions of `operation` and applies it, as a server does.
    pub fn apply_operation(&mut self, operation: &Operation) -> Result<(), Error> {
        let version = self.version;
        let current = self.row.as_ref().map(|row| VersionedRow { row: row.to_ref(), version });
        self.row = match operation.apply(current, &mut Vec::new())? {
            Effect::Unchanged => return Ok(()),
            Effect::Write(after_image) => Some(after_image.to_row()),
            Effect::Delete => None,
        };
        self.version = UNCOMMITTED_VERSION;
        Ok(())
    }
}

/// Returns the operation whose row caused `error`, or `None` if a limit on the request did.
pub(super) fn find_failed_operation<'a>(
    operations: &'a Transaction,
    error: &Error,
) -> Option<Operation<'a>> {
    let operation = operations.iterate().nth(error.operation_index? as usize)?;
    let is_about_row = error.code == ErrorCode::ConditionFailed || operation.is_source_of(error);
    (is_about_row && !operation.kind.is_range()).then_some(operation)
}

/// Like [`find_failed_operation`], with the operation's index.
fn locate_failed_operation<'a>(
    operations: &'a Transaction,
    error: &Error,
) -> Option<(u32, Operation<'a>)> {
    error.operation_index.zip(find_failed_operation(operations, error))
}

/// Returns one `get` for each row on which one of the first `count` of `operations` can fail.
pub(super) fn create_fallible_reads(operations: &Transaction, count: u32) -> Transaction {
    let (mut reads, mut rows) = (Transaction::new(), BTreeSet::new());
    for operation in operations.iterate().take(count as usize) {
        let is_new =
            |&sort_key: &_| operation.can_fail() && rows.insert((operation.group, sort_key));
        append_gets_of(&mut reads, &operation, operation.iterate_sort_keys().filter(is_new));
    }
    reads
}

/// If `operations` have labels, returns the reads for those that precede the one of `error`, unless they
/// all concern its row. A server reports a failure without waiting for the intents on other rows.
pub(super) fn create_earlier_reads(operations: &Transaction, error: &Error) -> Transaction {
    let failed = find_failed_operation(operations, error).filter(|_| operations.has_labels());
    let reads = failed.zip(error.operation_index).and_then(|(failed, index)| {
        let reads = create_fallible_reads(operations, index);
        let failed_row = (failed.group, failed.sort_key);
        let has_other_row = reads.iterate().any(|read| (read.group, read.sort_key) != failed_row);
        has_other_row.then_some(reads)
    });
    reads.unwrap_or_default()
}

/// How a [`Diagnosis`] ends.
pub(super) enum DiagnosisResult {
    /// This is the first operation that fails.
    OperationFailed(Failure),
    /// No operation fails any longer. The value is a retryable failure.
    Outdated(Failure),
    /// The rows could not be read. The server's error may name a later operation, so it is not reported.
    ReadFailed(Failure),
}

/// Finds the rows of a failed operation and, in a transaction with labels, the first operation that fails.
#[derive(Debug)]
pub(super) struct Diagnosis {
    failure: Failure,
    reads: Transaction,
    /// The indexes in `reads` of the running request: all of them, unless that exceeds a limit.
    batch: Range<usize>,
    first_error: Option<Error>,
    /// Takes the place of `reads` if the principal may not read them.
    probe: Option<Probe>,
}

impl Diagnosis {
    /// `failure` must [name an operation](find_failed_operation).
    pub fn new(operations: &Transaction, failure: Failure) -> Self {
        let mut reads = create_earlier_reads(operations, &failure.error);
        append_failure_reads(&mut reads, operations, &failure.error);
        Self {
            failure,
            batch: 0..reads.get_operation_count(),
            reads,
            first_error: None,
            probe: None,
        }
    }

    /// Returns the transaction to run next.
    pub fn create_transaction(&self) -> Transaction {
        if let Some(probe) = &self.probe {
            return probe.transaction.clone();
        }
        let mut transaction = Transaction::new();
        let reads = self.reads.iterate().take(self.batch.end).skip(self.batch.start);
        reads.for_each(|read| transaction.push(&read));
        transaction
    }

    /// Takes the result of that transaction. Returns `None` if another one is needed.
    pub fn handle_result(
        &mut self,
        operations: &Transaction,
        result: Result<Commit, Failure>,
    ) -> Option<DiagnosisResult> {
        if let Some(probe) = &self.probe {
            let has_rows = |error: &Error| {
                find_failed_operation(operations, error)
                    .is_none_or(|operation| !operation.lacks_returned_rows(error))
            };
            return Some(match probe.find_error(result) {
                Ok(error) => self.create_result(error.filter(has_rows)),
                Err(error) => DiagnosisResult::ReadFailed(self.create_failure(error)),
            });
        }
        let reads = self.create_transaction();
        let result = result.and_then(|rows| {
            Ok(find_first_error(operations, &reads, &rows.results, MAX_EXAMINED_BYTES)?)
        });
        match result {
            // The rows may be in several partitions, so only a single one is known to exceed the limit.
            Ok(Some(error))
                if find_failed_operation(operations, &error).is_none() && self.batch.len() > 1 =>
            {
                self.batch.end = self.batch.start + SAFE_BATCH_SIZE.min(self.batch.len() / 2);
            }
            Ok(error) => {
                // An operation after the server's may follow a failing one whose row was not read.
                let error = error
                    .filter(|error| error.operation_index <= self.failure.error.operation_index);
                let errors = self.first_error.take().into_iter().chain(error);
                self.first_error = errors.min_by_key(|error| error.operation_index);
                self.batch = self.batch.end..self.batch.end + self.batch.len();
            }
            Err(failure)
                if failure.error.code == ErrorCode::LimitExceeded
                    && self.batch.len() > SAFE_BATCH_SIZE =>
            {
                self.batch = 0..SAFE_BATCH_SIZE;
            }
            Err(failure)
                if failure.error.code == ErrorCode::PermissionDenied
                    && let Some(failed) =
                        find_failed_operation(operations, &self.failure.error) =>
            {
                self.probe = Some(Probe::new(Transaction::new(), operations, failed));
                return None;
            }
            Err(failure) => {
                return Some(DiagnosisResult::ReadFailed(self.create_failure(failure.error)));
            }
        }
        (self.batch.start >= self.reads.get_operation_count())
            .then(|| self.create_result(self.first_error.clone()))
    }

    fn create_result(&self, first_error: Option<Error>) -> DiagnosisResult {
        match first_error {
            Some(error) => DiagnosisResult::OperationFailed(self.create_failure(error)),
            None => {
                let message = "a condition was false, and its row has changed since";
                DiagnosisResult::Outdated(
                    self.create_failure(Error::new(ErrorCode::Conflict, message)),
                )
            }
        }
    }

    fn create_failure(&self, error: Error) -> Failure {
        Failure { error, ..self.failure.clone() }
    }
}

/// Appends to `reads` a `get` of each row on which the operation of `error` depends: its own, and the
/// alternatives of each earlier `first_of` that may have changed one of them.
pub(super) fn append_failure_reads(
    reads: &mut Transaction,
    operations: &Transaction,
    error: &Error,
) {
    let Some((index, failed)) = locate_failed_operation(operations, error) else { return };
    let mut sort_keys = BTreeSet::from_iter(failed.iterate_sort_keys());
    let choices = (operations.iterate().take(index as usize))
        .filter(|operation| operation.is_first_of() && operation.group == failed.group);
    for choice in Vec::from_iter(choices).into_iter().rev() {
        if choice.iterate_sort_keys().any(|sort_key| sort_keys.contains(sort_key)) {
            sort_keys.extend(choice.iterate_sort_keys());
        }
    }
    append_gets_of(reads, &failed, sort_keys.into_iter());
}

pub(super) fn append_gets_of<'a>(
    reads: &mut Transaction,
    operation: &Operation,
    sort_keys: impl Iterator<Item = &'a [u8]>,
) {
    let (table, key) = (&String::from_utf8_lossy(operation.table), operation.key);
    sort_keys.for_each(|sort_key| reads.get(RowKey { table, key, sort_key }));
}

/// Returns the error of the first of `operations` that fails on the rows that the `get`s in `reads`
/// returned as `results`. Operations on other rows, and on ranges, are skipped.
pub(super) fn find_first_error(
    operations: &Transaction,
    reads: &Transaction,
    mut results: &[u8],
    max_examined_bytes: usize,
) -> Result<Option<Error>, MalformedResults> {
    let mut rows = BTreeMap::new();
    for read in reads.iterate().filter(|read| read.kind.is_read()) {
        let current = read_get_result(&mut results)?;
        let row = current.map(|current| current.row.to_row());
        let version = current.map_or(0, |current| current.version);
        rows.insert((read.group, read.sort_key), StagedRow { row, version });
    }
    Ok(apply_operations(operations, rows, max_examined_bytes).err())
}

/// Applies those of `operations` whose rows are in `rows`, which is keyed by group and sort key. Fails
/// before their conditions and updates traverse more than `max_examined_bytes`.
pub(super) fn apply_operations<'a>(
    operations: &'a Transaction,
    stored_rows: BTreeMap<(&'a [u8], &'a [u8]), StagedRow>,
    max_examined_bytes: usize,
) -> Result<(), Error> {
    let (mut rows, mut examined_bytes) = (stored_rows.clone(), 0);
    for (index, operation) in
        (0..).zip(operations.iterate()).filter(|(_, item)| !item.kind.is_range())
    {
        let mut result = Ok(());
        let mut sort_keys = operation.iterate_sort_keys();
        while let Some(sort_key) = sort_keys.next() {
            let Some(row) = rows.get_mut(&(operation.group, sort_key)) else {
                // The choice is unknown, and so is the state of the remaining alternatives.
                sort_keys.for_each(|sort_key| _ = rows.remove(&(operation.group, sort_key)));
                result = Ok(());
                break;
            };
            let row_bytes = row.row.as_ref().map_or(0, |row| row.to_ref().as_bytes().len());
            examined_bytes += row_bytes * operation.count_row_traversals();
            if examined_bytes > max_examined_bytes {
                let message = format!(
                    "examined rows of {examined_bytes} bytes exceed the limit of {max_examined_bytes} bytes"
                );
                return Err(
                    Error::new(ErrorCode::LimitExceeded, message).with_operation_index(index)
                );
            }
            result = row.apply_operation(&operation);
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::ConditionFailed) {
                break;
            }
        }
        let get_row =
            |sort_key| Some(stored_rows.get(&(operation.group, sort_key))?.row.as_ref()?.to_ref());
        result.map_err(|error| {
            operation.attach_returned_rows(error.with_operation_index(index), get_row)
        })?;
    }
    Ok(())
}
