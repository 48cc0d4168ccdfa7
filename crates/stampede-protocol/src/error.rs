//! The errors that a client can receive.

use serde::{Deserialize, Serialize};

/// A stable error code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A condition of an operation was false. Nothing was written.
    ConditionFailed,
    /// The request is malformed, or does not apply to the types in the row.
    InvalidRequest,
    /// The request or its result exceeds one of the [limits](crate::limits).
    LimitExceeded,
    /// The transaction lost against conflicting transactions until its deadline.
    Conflict,
    /// A partition has no primary with a quorum.
    Unavailable,
    /// The server shed the request at admission.
    Overloaded,
    /// The server is at its memory or disk limit and refuses growth.
    OutOfMemory,
    /// The deadline passed before the transaction was decided.
    Timeout,
    /// A status query settled the transaction id or the idempotency key first.
    Cancelled,
    /// The deadline passed before the outcome could be learned.
    OutcomeUnknown,
    /// The credentials are missing or wrong.
    Unauthenticated,
    /// The token does not allow the request.
    PermissionDenied,
    /// A request with other operations has committed under the idempotency key. No server sends
    /// this code or the next: the client derives them from the key's row.
    AlreadyCommitted,
    /// The function of an earlier interactive transaction under the idempotency key failed.
    FunctionFailed,
    /// The client's addresses lead to another cluster than before. Only a client creates this code.
    ClusterChanged,
    /// A restore or a lossy recovery may have lost changes that a feed had delivered. Only a client
    /// creates this code.
    FeedSuspended,
    /// The idempotency key is too old, or was made for another history of the cluster. This request did not
    /// execute, but an earlier one may have committed. A server sends `cancelled` with an operation index.
    KeyExpired,
}

impl ErrorCode {
    /// Returns whether the same operations may succeed as a new transaction.
    pub fn is_retryable(self) -> bool {
        use ErrorCode::*;
        matches!(self, Conflict | Unavailable | Overloaded | OutOfMemory | Timeout)
    }
}

impl std::fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for ErrorCode {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// An error with its code and cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    /// The kind of error.
    pub code: ErrorCode,
    /// The index of the operation that failed, if one did.
    pub operation_index: Option<u32>,
    /// Names the field, the value and the limit.
    pub message: String,
}

impl Error {
    /// Creates an error that concerns no single operation.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, operation_index: None, message: message.into() }
    }

    /// Attributes the error to the operation at `operation_index`.
    pub fn with_operation_index(self, operation_index: u32) -> Self {
        Self { operation_index: Some(operation_index), ..self }
    }
}
