//! What requests are addressed to, and how they end.

use std::time::Duration;

use stampede_protocol::client::ResponseBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::{PartitionId, ServerId, TransactionId};
use stampede_protocol::result::{MalformedResults, decode_results};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{OperationResult, Transaction};

use crate::key::IdempotencyKey;

/// A committed transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    /// The [encoded results](stampede_protocol::result) of the `get`, `scan` and `first_of` operations.
    pub results: Vec<u8>,
    /// Whether an earlier request committed under the idempotency key. This request then changed
    /// nothing, and has only [retained results](Transaction::set_retain_results).
    pub is_replay: bool,
    /// The number of attempts, or for an interactive transaction the runs of its closure.
    pub attempt_count: u32,
    /// The id that committed. `None` for a read-only transaction and for a replay.
    pub transaction_id: Option<TransactionId>,
    /// The commit timestamp of a write, or a later one if its first response was lost. That of a read is at
    /// least that of every write that it saw. It is zero for a replay, and for an interactive transaction
    /// that needed no commit request.
    pub timestamp: CommitTimestamp,
    /// Whether `timestamp` is the commit timestamp of a write.
    pub is_timestamp_exact: bool,
}

impl Commit {
    /// Returns the commit timestamp of a write, if its response held that.
    pub fn get_exact_timestamp(&self) -> Option<CommitTimestamp> {
        self.is_timestamp_exact.then_some(self.timestamp)
    }

    /// Returns one result per operation of `transaction`, or none for a replay without retained results.
    pub fn decode_results(
        &self,
        transaction: &Transaction,
    ) -> Result<Vec<OperationResult>, MalformedResults> {
        if self.is_replay && self.results.is_empty() {
            return Ok(Vec::new());
        }
        decode_results(transaction.as_bytes(), &self.results)
    }
}

/// A transaction that was aborted, or whose outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}")]
pub struct Failure {
    /// The code and the cause.
    pub error: Error,
    /// The number of attempts, or for an interactive transaction the runs of its closure.
    pub attempt_count: u32,
    /// The id of the last attempt, for a status query. `None` if several requests may have committed.
    pub transaction_id: Option<TransactionId>,
    /// The [label](crate::OperationBuilder::set_label) of the operation that failed.
    pub label: Option<Box<str>>,
    /// The idempotency key, a generated one too, for a status query or a resend.
    pub idempotency_key: Option<Box<IdempotencyKey>>,
    /// Whether `idempotency_key` has a recorded outcome, so that this failure holds for every request
    /// under it.
    pub is_key_closed: bool,
}

impl Failure {
    /// Adds the label of the operation of `transaction` that failed, unless its key has recorded one.
    pub(crate) fn with_label_from(self, transaction: &Transaction) -> Self {
        // The error that a key repeats may stem from other writes of an interactive transaction.
        let is_source = |_: &&str| {
            transaction
                .iterate()
                .nth(self.error.operation_index.unwrap_or_default() as usize)
                .is_some_and(|operation| self.error.message.contains(&operation.to_string()))
        };
        let label = transaction.find_label(&self.error).filter(is_source).map(Into::into);
        Self { label: self.label.or(label), ..self }
    }

    /// Returns whether the transaction did not and cannot commit, and may succeed if it runs again.
    pub fn is_retryable(&self) -> bool {
        self.error.code.is_retryable()
    }

    /// Returns whether the transaction may have committed. Every other failure wrote nothing.
    pub fn is_outcome_unknown(&self) -> bool {
        self.error.code == ErrorCode::OutcomeUnknown
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self {
            error,
            attempt_count: 0,
            transaction_id: None,
            label: None,
            idempotency_key: None,
            is_key_closed: false,
        }
    }
}

impl From<MalformedResults> for Failure {
    fn from(error: MalformedResults) -> Self {
        Error::new(ErrorCode::OutcomeUnknown, error.to_string()).into()
    }
}

/// Names the transaction whose outcome is to be settled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StatusQuery {
    /// By its id.
    Id(TransactionId),
    /// By its idempotency key.
    Key {
        /// The key.
        key: IdempotencyKey,
        /// For an undated key, at least the time since the transaction was first sent. Without it, such a
        /// key is [`Status::Expired`] unless it has committed.
        age: Option<Duration>,
    },
}

/// The definite outcome of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// It committed.
    Committed,
    /// It did not and cannot commit.
    Aborted {
        /// The cause: `cancelled` if a status query settled it.
        error: Error,
        /// For an undated key, the answer covers the transactions sent within this period.
        covered_period: Option<Duration>,
    },
    /// It cannot commit from now on, but it may have committed before the retained outcomes begin.
    Expired {
        /// For an undated key, no transaction that was sent within this period has committed under it.
        covered_period: Option<Duration>,
    },
}

/// The recipient of a raw request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The current primary of a partition.
    Primary(PartitionId),
    /// One server.
    Server(ServerId),
    /// One server's replica of a partition.
    Replica(ServerId, PartitionId),
    /// Any responsive server.
    AnyServer,
}

/// One response frame, which is known to decode.
#[derive(Clone, Debug)]
pub struct CallResponse {
    pub(crate) frame: Vec<u8>,
}

impl CallResponse {
    /// Returns the body of the response.
    pub fn decode(&self) -> ResponseBody<'_> {
        let frame = Frame { partition: PartitionId::NONE, bytes: &self.frame };
        let response: stampede_protocol::client::Response =
            frame.decode().expect("the frame was decoded when it arrived");
        response.body
    }
}
