//! The bodies of responses.

use serde::Serialize;
use stampede_client::{Commit, Failure};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{OperationResult, ScannedRow, Transaction};
use utoipa::ToSchema;

use crate::bytes::{JsonBytes, encode_cursor};
use crate::value::{JsonRow, RowView};

/// What is known of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every operation applied.
    Committed,
    /// The request did not and cannot commit.
    Aborted,
    /// The transaction cannot commit any more, but may be older than the retained outcomes.
    Expired,
    /// The outcome could not be learned. Query the status.
    Unknown,
}

/// The decoded results of a committed transaction.
#[derive(Debug)]
pub struct Outcome {
    /// One result per operation.
    pub results: Vec<OperationResult>,
    /// Whether an earlier request committed under the idempotency key.
    pub is_replay: bool,
}

impl Outcome {
    /// Decodes the `commit` of `transaction`.
    pub fn decode(commit: &Commit, transaction: &Transaction) -> Result<Self, Error> {
        let decoded = commit.decode_results(transaction);
        let mut results = decoded.map_err(|error| Failure::from(error).error)?;
        results.resize(transaction.get_operation_count(), OperationResult::Done);
        Ok(Self { results, is_replay: commit.is_replay })
    }
}

/// The outcome of a transaction or a status query, or the failure of any other request.
#[derive(Debug, Serialize, ToSchema)]
pub struct TransactionResponse<'a> {
    /// The outcome.
    pub status: Status,
    /// One result per operation of a committed transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub results: Option<Vec<JsonResult<'a>>>,
    /// Present if an earlier request with the same idempotency key committed and this one changed
    /// nothing. Every result is then empty, unless that request had `retain_results`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replayed: Option<bool>,
    /// The cause of an abort or of an unknown outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<JsonError<'a>>,
    /// For an undated key: no transaction sent in this period before the query committed
    /// under it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_ms: Option<u64>,
    /// The key that the command line sent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<&'a str>,
}

impl<'a> TransactionResponse<'a> {
    /// Creates a response that holds only `status`.
    fn new(status: Status) -> Self {
        Self {
            status,
            results: None,
            replayed: None,
            error: None,
            retention_ms: None,
            idempotency_key: None,
        }
    }

    /// Creates the response of a committed transaction.
    pub fn from_outcome(outcome: &'a Outcome) -> Self {
        let results = Some(outcome.results.iter().map(JsonResult::from).collect());
        Self {
            results,
            replayed: outcome.is_replay.then_some(true),
            ..Self::new(Status::Committed)
        }
    }

    /// Creates the response of a status query.
    pub fn from_status(status: &'a stampede_client::Status) -> Self {
        let convert_to_millis = |period: std::time::Duration| period.as_millis() as u64;
        match status {
            stampede_client::Status::Committed => Self::new(Status::Committed),
            stampede_client::Status::Expired { covered_period } => Self {
                retention_ms: covered_period.map(convert_to_millis),
                ..Self::new(Status::Expired)
            },
            stampede_client::Status::Aborted { error, covered_period } => Self {
                error: Some(error.into()),
                retention_ms: covered_period.map(convert_to_millis),
                ..Self::new(Status::Aborted)
            },
        }
    }

    /// Creates the response of a failed status query, whose `status` is that of the queried transaction.
    pub fn from_query_error(error: &'a Error) -> Self {
        Self { error: Some(error.into()), ..Self::new(Status::Unknown) }
    }

    /// Creates the response of a failed transaction.
    pub fn from_failure(failure: &'a Failure) -> Self {
        let error = JsonError { label: failure.label.as_deref(), ..(&failure.error).into() };
        Self { error: Some(error), ..Self::from_error(&failure.error) }
    }

    /// Creates the response of a failed request.
    pub fn from_error(error: &'a Error) -> Self {
        let status = match error.code {
            ErrorCode::OutcomeUnknown => Status::Unknown,
            ErrorCode::KeyExpired => Status::Expired,
            _ => Status::Aborted,
        };
        Self { error: Some(error.into()), ..Self::new(status) }
    }
}

/// An error with a stable code.
#[derive(Debug, Serialize, ToSchema)]
pub struct JsonError<'a> {
    /// One of `condition_failed`, `invalid_request`, `limit_exceeded`, `conflict`, `unavailable`,
    /// `overloaded`, `out_of_memory`, `timeout`, `cancelled`, `outcome_unknown`, `unauthenticated`,
    /// `permission_denied`, `key_expired`, `already_committed` and `function_failed`.
    #[schema(value_type = String)]
    code: ErrorCode,
    /// The index of a failing operation: the first one, if any operation has a `label`.
    #[serde(skip_serializing_if = "Option::is_none")]
    operation_index: Option<u32>,
    /// The `label` of that operation.
    #[serde(skip_serializing_if = "Option::is_none")]
    label: Option<&'a str>,
    /// With `return_on_failure`: the committed row of that operation, or null if it is absent. For a
    /// `first_of`, that of the first alternative.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<JsonRow>)]
    row: Option<Option<RowView<'a>>>,
    /// With `return_on_failure` on a `first_of` of several alternatives: the row of each.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Option<JsonRow>>>)]
    rows: Option<Vec<Option<RowView<'a>>>>,
    /// With `feed_suspended`: what the resumption of the feed must name, after a scan of its tables.
    #[serde(skip_serializing_if = "Option::is_none")]
    history_id: Option<&'a str>,
    /// Whether the same request may succeed if it is sent again.
    retryable: bool,
    /// A human-readable description of the cause.
    message: &'a str,
}

impl<'a> From<&'a Error> for JsonError<'a> {
    fn from(error: &'a Error) -> Self {
        let Error { code, operation_index, ref message, ref rows } = *error;
        let rows = rows.iter().flat_map(|rows| &rows.0);
        let rows = Vec::from_iter(rows.map(|row| row.as_ref().map(|row| RowView(row.to_ref()))));
        let (row, rows) = (rows.first().copied(), Some(rows).filter(|rows| rows.len() > 1));
        Self {
            code,
            operation_index,
            label: None,
            row,
            rows,
            history_id: stampede_client::find_history_id(error),
            retryable: code.is_retryable(),
            message,
        }
    }
}

/// The result of one operation.
#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum JsonResult<'a> {
    /// The result of a `get`.
    Get {
        /// The row, or null if it is absent.
        #[schema(value_type = Option<JsonRow>, required)]
        row: Option<RowView<'a>>,
        /// The version, or 0 if the row is absent.
        version: u64,
    },
    /// The result of a `scan`.
    Scan {
        /// The rows, in scan order.
        rows: Vec<JsonScannedRow<'a>>,
        /// Present if more rows remain.
        #[serde(skip_serializing_if = "Option::is_none")]
        cursor: Option<String>,
    },
    /// The result of an `update` with `first_of`.
    Chosen {
        /// The sort key of the updated row.
        sort_key: JsonBytes<'a>,
    },
    /// The result of any other operation.
    Done(EmptyResult),
}

/// An object without members.
#[derive(Debug, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EmptyResult {}

impl<'a> From<&'a OperationResult> for JsonResult<'a> {
    fn from(result: &'a OperationResult) -> Self {
        match result {
            OperationResult::Done => Self::Done(EmptyResult {}),
            OperationResult::Chosen(sort_key) => Self::Chosen { sort_key: sort_key[..].into() },
            OperationResult::Get { row, version } => {
                Self::Get { row: row.as_ref().map(|row| RowView(row.to_ref())), version: *version }
            }
            OperationResult::Scan(page) => Self::Scan {
                rows: page.rows.iter().map(JsonScannedRow::from).collect(),
                cursor: page.get_cursor().map(encode_cursor),
            },
        }
    }
}

/// One row of a scan.
#[derive(Debug, Serialize, ToSchema)]
pub struct JsonScannedRow<'a> {
    sort_key: JsonBytes<'a>,
    #[schema(value_type = JsonRow)]
    row: RowView<'a>,
    version: u64,
}

impl<'a> From<&'a ScannedRow> for JsonScannedRow<'a> {
    fn from(scanned: &'a ScannedRow) -> Self {
        let ScannedRow { sort_key, row, version } = scanned;
        Self { sort_key: sort_key[..].into(), row: RowView(row.to_ref()), version: *version }
    }
}
