//! Has the servers find the first failing operation, where the client may not read the rows to find it itself.

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{Operation, RowKey, Transaction};

use super::diagnosis::append_gets_of;
use crate::outcome::{Commit, Failure};

/// A transaction that runs some operations in order (R44), and then fails, so that it never commits.
#[derive(Debug)]
pub(super) struct Probe {
    pub transaction: Transaction,
    /// The number of operations that precede the tested ones.
    prefix_count: u32,
    tested_count: u32,
}

impl Probe {
    /// Tests `checks`, and then `operations`, of which `failed` has failed and has a readable table. The later
    /// ones stay, because a placeholder may name them.
    pub fn new(checks: Transaction, operations: &Transaction, failed: Operation) -> Self {
        let mut transaction = checks;
        append_returned_row_reads(&mut transaction, &failed);
        let prefix_count = transaction.get_operation_count();
        transaction.append_renumbered(operations);
        let table = &String::from_utf8_lossy(failed.table);
        let row = RowKey { table, key: failed.key, sort_key: failed.sort_key };
        transaction.check(row).if_exists(true).if_exists(false);
        transaction.order_failures(prefix_count);
        let tested_count = operations.get_operation_count() as u32;
        Self { transaction, prefix_count: prefix_count as u32, tested_count }
    }

    /// Returns whether `result` shows that the checks hold and that no tested operation fails.
    pub fn has_passed(&self, result: &Result<Commit, Failure>) -> bool {
        result.as_ref().is_err_and(|Failure { error, .. }| {
            error.code == ErrorCode::ConditionFailed
                && error.operation_index == Some(self.prefix_count + self.tested_count)
        })
    }

    /// Returns the error of the first tested operation that fails while the checks hold, if one does.
    pub fn find_error(&self, result: Result<Commit, Failure>) -> Result<Option<Error>, Error> {
        let Err(Failure { error, .. }) = result else { return Ok(None) };
        match error.operation_index {
            Some(_) if error.code.is_retryable() => Ok(None),
            Some(index) => match index.checked_sub(self.prefix_count) {
                Some(index) if index < self.tested_count => {
                    Ok(Some(error.with_operation_index(index)))
                }
                _ if error.code == ErrorCode::ConditionFailed => Ok(None),
                _ => Err(Error { operation_index: None, ..error }),
            },
            None if error.code == ErrorCode::OutcomeUnknown => {
                Err(Error { code: ErrorCode::Timeout, ..error })
            }
            None => Err(error),
        }
    }
}

/// Appends a `get` of each row that the failure of `operation` returns. A transaction that starts with those
/// waits for their pending additions, so the server can put the rows in the error.
pub(super) fn append_returned_row_reads(reads: &mut Transaction, operation: &Operation) {
    let sort_keys = operation.iterate_sort_keys().filter(|_| operation.returns_on_failure());
    append_gets_of(reads, operation, sort_keys);
}
