//! The encoding of responses.

use std::io::{self, Write};
use std::time::Duration;

use serde::Serialize;
use serde_json::ser::{CompactFormatter, Formatter};
use stampede_client::{
    Commit, ErrorCode, Failure, FeedPage, IdempotencyKey, OperationResult, Status, TablePage,
};
use stampede_json::{FeedReadResponse, JsonResult, RowView, TableScanResponse};

use crate::request::JsonKey;

const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// How a response holds an integer that a double cannot.
#[derive(Clone, Copy, Debug)]
pub enum IntegerFormat {
    /// As a JSON number.
    Number,
    /// As `{"$float": "DIGITS"}`, for JavaScript. That tag is already reserved for numbers that JSON lacks.
    Tagged,
}

impl IntegerFormat {
    fn encode_json(self, value: &impl Serialize) -> Vec<u8> {
        let mut output = Vec::with_capacity(256);
        let mut serializer = serde_json::Serializer::with_formatter(&mut output, self);
        value.serialize(&mut serializer).expect("every response has a JSON form");
        output
    }
}

impl Formatter for IntegerFormat {
    fn write_i64<W: Write + ?Sized>(&mut self, output: &mut W, value: i64) -> io::Result<()> {
        match self {
            Self::Tagged if value.unsigned_abs() > MAX_SAFE_INTEGER => {
                write!(output, r#"{{"$float":"{value}"}}"#)
            }
            _ => CompactFormatter.write_i64(output, value),
        }
    }

    fn write_u64<W: Write + ?Sized>(&mut self, output: &mut W, value: u64) -> io::Result<()> {
        match self {
            Self::Tagged if value > MAX_SAFE_INTEGER => write!(output, r#"{{"$float":"{value}"}}"#),
            _ => CompactFormatter.write_u64(output, value),
        }
    }
}

/// The result of a request.
pub(crate) enum Response {
    Empty,
    /// Not a result: the request waits for `start`.
    HasConflict(bool),
    Commit(Commit, Vec<OperationResult>),
    /// The number of a new attempt, the time within which it must commit, and how long to wait for its function.
    Attempt {
        count: u32,
        timeout: Duration,
        function_timeout: Duration,
    },
    Results(Vec<OperationResult>),
    Rows(TablePage),
    Changes(FeedPage),
    Key(IdempotencyKey),
    Status(Status),
    Failure(Failure),
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum JsonResponse<'a> {
    HasConflict(bool),
    Commit {
        is_replay: bool,
        attempt_count: u32,
        transaction_id: Option<String>,
        /// It comes last, so that a package without the memory for it can read the rest.
        results: Vec<JsonResult<'a>>,
    },
    Results(Vec<JsonResult<'a>>),
    Key(String),
    Status {
        outcome: &'static str,
        error: Option<JsonFailure<'a>>,
        covered_period_ms: Option<u64>,
    },
    Failure(JsonFailure<'a>),
    #[serde(untagged)]
    Attempt {
        attempt_count: u32,
        timeout_ms: u32,
        function_timeout_ms: u32,
    },
}

impl Response {
    pub fn encode(&self, format: IntegerFormat) -> Vec<u8> {
        format.encode_json(&match self {
            Self::Empty => return b"{}".into(),
            Self::Rows(page) => return format.encode_json(&TableScanResponse::from(page)),
            Self::Changes(page) => return format.encode_json(&FeedReadResponse::from(page)),
            Self::Commit(commit, results) => JsonResponse::Commit {
                results: results.iter().map(Into::into).collect(),
                is_replay: commit.is_replay,
                attempt_count: commit.attempt_count,
                transaction_id: commit.transaction_id.map(|id| id.to_string()),
            },
            Self::Attempt { count, timeout, function_timeout } => JsonResponse::Attempt {
                attempt_count: *count,
                timeout_ms: timeout.as_millis().try_into().unwrap_or(u32::MAX),
                function_timeout_ms: function_timeout.as_millis().try_into().unwrap_or(u32::MAX),
            },
            Self::Results(results) => {
                JsonResponse::Results(results.iter().map(Into::into).collect())
            }
            Self::HasConflict(has_conflict) => JsonResponse::HasConflict(*has_conflict),
            Self::Key(key) => JsonResponse::Key(key.to_string()),
            Self::Status(status) => return encode_status(status, format),
            Self::Failure(failure) => JsonResponse::Failure(failure.into()),
        })
    }
}

fn encode_status(status: &Status, format: IntegerFormat) -> Vec<u8> {
    let (outcome, failure, covered_period) = match status {
        Status::Committed => ("committed", None, None),
        Status::Aborted { error, covered_period } => {
            ("aborted", Some(Failure::from(error.clone())), *covered_period)
        }
        Status::Expired { covered_period } => ("expired", None, *covered_period),
    };
    format.encode_json(&JsonResponse::Status {
        outcome,
        error: failure.as_ref().map(Into::into),
        covered_period_ms: covered_period.map(|period| period.as_millis() as u64),
    })
}

#[derive(Serialize)]
struct JsonFailure<'a> {
    code: ErrorCode,
    /// Selects the type of the error in each language. It is the code, unless several codes share a type.
    kind: String,
    message: &'a str,
    operation_index: Option<u32>,
    label: Option<&'a str>,
    attempt_count: u32,
    transaction_id: Option<String>,
    idempotency_key: Option<JsonKey>,
    /// It comes last, like the results of a commit.
    rows: Vec<Option<RowView<'a>>>,
}

impl<'a> From<&'a Failure> for JsonFailure<'a> {
    fn from(failure: &'a Failure) -> Self {
        let error = &failure.error;
        let rows = error.rows.iter().flat_map(|rows| &rows.0);
        Self {
            code: error.code,
            kind: match error.code {
                code if code.is_retryable() => "retryable".into(),
                ErrorCode::LimitExceeded => "invalid_request".into(),
                ErrorCode::Unauthenticated | ErrorCode::PermissionDenied => "access_denied".into(),
                code => code.to_string(),
            },
            message: &error.message,
            operation_index: error.operation_index,
            label: failure.label.as_deref(),
            rows: rows.map(|row| row.as_ref().map(|row| RowView(row.to_ref()))).collect(),
            attempt_count: failure.attempt_count,
            transaction_id: failure.transaction_id.map(|id| id.to_string()),
            idempotency_key: failure.idempotency_key.as_deref().map(Into::into),
        }
    }
}
