//! Idempotency keys, as rows of a reserved table.
//!
//! A keyed transaction inserts its key's row, so at most one commits. Before a keyed request is
//! reported as failed for good, a row with its error is inserted if there is none, and the answer is
//! what the row says.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::SmallVec;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::idempotency::{
    DIGEST_FIELD, Digest, ERROR_FIELD, GeneratedKey, LABEL_FIELD, RESULTS_FIELD, TABLES_FIELD,
    compute_digests, read_digest, read_recorded_error, read_retained_results, to_stated_ttl_ms,
};
use stampede_protocol::limits::{MAX_KEY_BYTES, MAX_TTL_MS};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::read_get_result;
use stampede_protocol::{
    Placeholder, Row, RowKey, RowRef, Transaction, Value, ValueRef, quote_bytes,
};

use crate::key::IdempotencyKey;
use crate::outcome::{Commit, Failure};

/// A key with a shorter retention would expire during an ordinary failover.
const MIN_RETENTION_MS: u64 = 1000;

/// An idempotency key and the request that uses it.
#[derive(Clone, Debug)]
pub(super) struct KeyClaim {
    key: IdempotencyKey,
    /// The digests of the operations. The first one is stored.
    digests: SmallVec<[Digest; 1]>,
    /// The tables whose rows the operations may return.
    source_tables: Vec<Value>,
    retention: Duration,
}

impl KeyClaim {
    /// `operations` is empty for an interactive transaction, whose operations differ between runs.
    pub fn new(
        key: &IdempotencyKey,
        operations: &[u8],
        default_retention: Duration,
    ) -> Result<Self, Error> {
        validate_key_length("idempotency_key", &key.name)?;
        if let Some(scope) = key.get_scope().filter(|scope| !scope.is_empty()) {
            validate_key_length("key_scope", scope)?;
            // The row of an extended name also has the scope in that name.
            if GeneratedKey::parse_layout(&key.name).is_some_and(|own| own.scope != Some(scope)) {
                let message = format!(
                    "key_scope {} is not the scope in the name of idempotency_key {}; omit it",
                    quote_bytes(scope),
                    quote_bytes(&key.name)
                );
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
        }
        let retention = key.retention.unwrap_or(default_retention);
        if !(MIN_RETENTION_MS.into()..=MAX_TTL_MS.into()).contains(&retention.as_millis()) {
            let message = format!("key retention is {retention:?}: 1 s to 100 years are allowed");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let digests = compute_digests(operations);
        let key = IdempotencyKey { is_scope_stated: true, ..key.clone() };
        let claim = Self { key, digests, source_tables: Vec::new(), retention };
        Ok(claim.with_source_tables(operations))
    }

    /// Makes the rows that are stored under the key need `read` on the tables whose rows `operations`
    /// may return.
    pub fn with_source_tables(self, operations: &[u8]) -> Self {
        let sources = iterate_operations(operations)
            .filter(|operation| operation.has_result() || operation.returns_on_failure());
        let tables = BTreeSet::from_iter(sources.map(|operation| operation.table));
        let source_tables = tables.into_iter().map(|table| Value::Bytes(table.to_vec())).collect();
        Self { source_tables, ..self }
    }

    /// Returns the lifetime to ask for. The default leaves it to the servers, unless the key states it.
    pub fn get_ttl_ms(&self) -> u64 {
        let retention_ms = self.retention.as_millis() as u64;
        self.key.retention.map_or(retention_ms, |_| to_stated_ttl_ms(retention_ms))
    }

    pub fn get_row_key(&self) -> RowKey<'_> {
        self.key.get_row_key()
    }

    /// Appends the insertion of the key's row, which records a commit unless there is an `error`.
    pub fn append_insert(&self, transaction: &mut Transaction, error: Option<&Error>) {
        self.append_labelled_insert(transaction, error, None);
    }

    /// Appends the insertion of a row that records a commit and its results.
    pub fn append_retaining_insert(&self, transaction: &mut Transaction) {
        let row = Row::new()
            .with(DIGEST_FIELD, self.digests[0].as_slice())
            .with(RESULTS_FIELD, Placeholder::Results)
            .with(TABLES_FIELD, Value::List(self.source_tables.clone()));
        self.append_row_insert(transaction, &row);
    }

    fn append_labelled_insert(
        &self,
        transaction: &mut Transaction,
        error: Option<&Error>,
        label: Option<&str>,
    ) {
        let mut row = Row::new();
        // A resend finds a longer label in its own operations.
        if let Some(label) = label.filter(|label| label.len() <= MAX_KEY_BYTES) {
            row.set(LABEL_FIELD, label);
        }
        row.set(DIGEST_FIELD, self.digests[0].as_slice());
        if let Some(error) = error {
            let mut encoded_error = Vec::new();
            encode(&mut encoded_error, error);
            row.set(ERROR_FIELD, encoded_error);
            if error.rows.is_some() {
                row.set(TABLES_FIELD, Value::List(self.source_tables.clone()));
            }
        }
        self.append_row_insert(transaction, &row);
    }

    fn append_row_insert(&self, transaction: &mut Transaction, row: &Row) {
        transaction.insert(self.get_row_key(), row).set_ttl_ms(self.get_ttl_ms());
    }

    /// Removes the [refusal](IdempotencyKey::with_refusal) from the key, and returns its settlement.
    pub fn take_refusal(&mut self) -> Option<Settlement> {
        let error = *self.key.refusal.take()?;
        Some(Settlement::new(self.clone(), error.into(), true))
    }

    /// Returns the error to report for the `error` in the key's row.
    pub fn convert_recorded_error(&self, error: Error) -> Error {
        if error != create_function_failure() {
            return error;
        }
        let message = format!(
            "the function of an earlier transaction failed under idempotency_key {}, and none can \
             commit under it; use a new key",
            quote_bytes(&self.key.name)
        );
        Error::new(ErrorCode::FunctionFailed, message)
    }

    fn interpret_row(&self, row: RowRef) -> Verdict {
        let key = quote_bytes(&self.key.name);
        let has_other_operations =
            read_digest(row).is_some_and(|stored| self.digests.iter().all(|own| own != stored));
        Verdict::Aborted(match read_recorded_error(row) {
            None if has_other_operations => Error::new(
                ErrorCode::AlreadyCommitted,
                format!(
                    "a request with different operations has committed under idempotency_key \
                     {key}; under a new key, this one would apply in addition to it"
                ),
            ),
            None => return Verdict::Committed(read_retained_results(row).to_vec()),
            Some(_) if has_other_operations => Error::new(
                ErrorCode::InvalidRequest,
                format!(
                    "a request with different operations has failed under idempotency_key {key}, \
                     and none can commit under it; use a new key"
                ),
            ),
            Some(error) => self.convert_recorded_error(error),
        })
    }
}

fn validate_key_length(name: &str, key: &[u8]) -> Result<(), Error> {
    let code = match key.len() {
        0 => ErrorCode::InvalidRequest,
        1..=MAX_KEY_BYTES => return Ok(()),
        _ => ErrorCode::LimitExceeded,
    };
    Err(Error::new(
        code,
        format!("{name} has {} bytes: 1 to {MAX_KEY_BYTES} are allowed", key.len()),
    ))
}

/// Returns the error that a key's row holds for `function_failed`, in a form that every client of
/// protocol 1 can decode.
pub(super) fn create_function_failure() -> Error {
    Error::new(ErrorCode::ConditionFailed, "the application aborted the transaction")
}

/// What a key's row says.
#[derive(Debug)]
pub(super) enum Verdict {
    /// The row records a commit, with these retained results or with none.
    Committed(Vec<u8>),
    /// The row records this error, or belongs to other operations.
    Aborted(Error),
    /// The request that prompted the settlement failed with its own error.
    Unchanged,
    /// The row could not be read or written.
    Unknown(Error),
}

/// Finds the outcome under a key, one transaction at a time.
#[derive(Debug)]
pub(super) struct Settlement {
    claim: KeyClaim,
    /// How the request failed. A retryable error is not recorded, so the key can be used again.
    failure: Failure,
    /// Whether the row is likely to exist, so that `failure` alone would mislead.
    expects_row: bool,
    is_inserting: bool,
}

impl Settlement {
    /// `expects_row` skips the first attempt to insert the row.
    pub fn new(claim: KeyClaim, failure: Failure, expects_row: bool) -> Self {
        Self { is_inserting: !expects_row && !failure.is_retryable(), claim, failure, expects_row }
    }

    /// Returns the settlement that must precede reporting `failure` of a keyed transaction, whose
    /// operation at `key_index` inserts the key. Returns `failure` itself if none is needed.
    pub fn from_failure(
        claim: KeyClaim,
        mut failure: Failure,
        key_index: Option<u32>,
    ) -> Result<Self, Failure> {
        use ErrorCode::*;
        failure.idempotency_key = Some(Box::new(claim.key.clone()));
        // These errors say nothing about the operations, and a read of the key would add to an overload.
        if matches!(
            failure.error.code,
            OutcomeUnknown
                | Overloaded
                | KeyExpired
                | Unauthenticated
                | PermissionDenied
                | ClusterChanged
        ) {
            return Err(failure);
        }
        let expects_row = failure.error.code == ConditionFailed
            && key_index.is_some_and(|index| failure.error.operation_index == Some(index));
        if expects_row {
            // Reported only if the row expires before it is read.
            failure.error = Error::new(Conflict, "the idempotency key expired during the request");
        } else if failure.error.code == Timeout {
            // Only a key from the future names an operation, which is not the caller's.
            failure.error.operation_index = None;
        }
        Ok(Self::new(claim, failure, expects_row))
    }

    /// Returns the transaction to run next.
    pub fn create_transaction(&self) -> Transaction {
        let mut transaction = Transaction::new();
        if self.is_inserting {
            let Failure { error, label, .. } = &self.failure;
            self.claim.append_labelled_insert(&mut transaction, Some(error), label.as_deref());
        } else {
            transaction.get(self.claim.get_row_key());
        }
        transaction
    }

    /// Takes the result of that transaction. Returns `None` if another one is needed.
    pub fn handle_result(&mut self, result: Result<Commit, Failure>) -> Option<Verdict> {
        match result {
            Ok(_) if self.is_inserting => return Some(Verdict::Unchanged),
            Ok(commit) => match read_get_result(&mut commit.results.as_slice()) {
                Ok(Some(current)) => return Some(self.handle_row(current.row)),
                Ok(None) if self.failure.is_retryable() => return Some(Verdict::Unchanged),
                Ok(None) => self.is_inserting = true,
                Err(error) => return Some(Verdict::Unknown(Failure::from(error).error)),
            },
            Err(failure) if failure.error.code == ErrorCode::ConditionFailed => {
                self.is_inserting = false;
            }
            // The request itself is known not to have committed.
            Err(_) if self.failure.is_retryable() && !self.expects_row => {
                return Some(Verdict::Unchanged);
            }
            Err(failure) => {
                let error = Error { operation_index: None, ..failure.error };
                return Some(Verdict::Unknown(create_unsettled_error(error)));
            }
        }
        None
    }

    fn handle_row(&mut self, row: RowRef) -> Verdict {
        self.failure.label = row.get_field(LABEL_FIELD).and_then(ValueRef::as_str).map(Into::into);
        self.claim.interpret_row(row)
    }

    /// Returns what to report for the request.
    pub fn into_result(self, verdict: Verdict) -> Result<Commit, Failure> {
        let attempt_count = self.failure.attempt_count;
        let (is_key_closed, failure) = match verdict {
            Verdict::Committed(results) => {
                return Ok(Commit { results, is_replay: true, attempt_count, ..Commit::default() });
            }
            Verdict::Unchanged => (self.is_inserting, self.failure),
            Verdict::Aborted(error) => {
                let label = self.failure.label.filter(|_| error.operation_index.is_some());
                // The status of this request's id would be `aborted` although the key may have committed,
                // and would have another cause than the recorded one.
                (true, Failure { label, ..error.into() })
            }
            Verdict::Unknown(error) => (false, error.into()),
        };
        let idempotency_key = Some(Box::new(self.claim.key));
        Err(Failure { attempt_count, idempotency_key, is_key_closed, ..failure })
    }
}

/// Converts the error of a request that was to settle an outcome.
pub(super) fn create_unsettled_error(error: Error) -> Error {
    if !error.code.is_retryable() {
        return error;
    }
    Error::new(ErrorCode::OutcomeUnknown, format!("the outcome could not be settled: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_of_the_cluster_is_not_recorded_under_the_key() {
        let claim = KeyClaim::new(&"order".into(), &[], Duration::from_secs(60)).unwrap();
        let error = Error::new(ErrorCode::ClusterChanged, "another cluster");
        let failure = Settlement::from_failure(claim, error.clone().into(), Some(1)).unwrap_err();
        assert_eq!((failure.error, failure.is_key_closed), (error, false));
    }
}
