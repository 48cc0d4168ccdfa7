//! The errors that a client can receive.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::operation::validate_nested_row;
use crate::row::{Row, RowRef};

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
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    /// The kind of error.
    pub code: ErrorCode,
    /// The index of the operation that failed, if one did.
    pub operation_index: Option<u32>,
    /// Names the field, the value and the limit.
    pub message: String,
    /// Present if an operation with `return_on_failure` has a false condition.
    pub rows: Option<Arc<ReturnedRows>>,
}

/// The committed row of a failed operation, or that of each alternative of a `first_of`. `None` is an
/// absent row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReturnedRows(pub Vec<Option<Row>>);

impl Error {
    /// Creates an error that concerns no single operation.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, operation_index: None, message: message.into(), rows: None }
    }

    /// Returns the first of [`Self::rows`], unless it is absent.
    pub fn get_row(&self) -> Option<&Row> {
        self.rows.as_ref()?.0.first()?.as_ref()
    }

    /// Attributes the error to the operation at `operation_index`.
    pub fn with_operation_index(self, operation_index: u32) -> Self {
        Self { operation_index: Some(operation_index), ..self }
    }
}

/// The binary form of an [`Error`].
#[derive(Serialize, Deserialize)]
struct EncodedError<'a> {
    code: ErrorCode,
    subject: Subject,
    message: Cow<'a, str>,
}

/// What an error concerns. The first two variants have the encoding of an optional index.
#[derive(Serialize, Deserialize)]
enum Subject {
    Request,
    Operation(u32),
    OperationWithRows(u32, Vec<Option<ByteBuf>>),
}

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encode_row =
            |row: &Option<Row>| row.as_ref().map(|row| ByteBuf::from(row.to_ref().as_bytes()));
        let subject = match (self.operation_index, &self.rows) {
            (None, _) => Subject::Request,
            (Some(index), None) => Subject::Operation(index),
            (Some(index), Some(rows)) => {
                Subject::OperationWithRows(index, rows.0.iter().map(encode_row).collect())
            }
        };
        EncodedError { code: self.code, subject, message: Cow::Borrowed(&self.message) }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Error {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedError { code, subject, message } = EncodedError::deserialize(deserializer)?;
        let error = Self::new(code, message);
        let decode_row =
            |row: Option<ByteBuf>| row.map(|row| RowRef::from_trusted_bytes(&row).to_row());
        Ok(match subject {
            Subject::Request => error,
            Subject::Operation(index) => error.with_operation_index(index),
            Subject::OperationWithRows(index, rows) => {
                // The error in the row of an idempotency key comes from a client.
                (rows.iter().flatten().try_for_each(|row| validate_nested_row(row)))
                    .map_err(serde::de::Error::custom)?;
                let rows = ReturnedRows(rows.into_iter().map(decode_row).collect());
                Self { rows: Some(Arc::new(rows)), ..error.with_operation_index(index) }
            }
        })
    }
}
