//! The first line of a request.

use std::num::{NonZeroU16, NonZeroU32};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use stampede_client::{
    Call, Client, Error, ErrorCode, FunctionError, IdempotencyKey, ScanPace, Segment, StatusQuery,
    TransactionOptions,
};

use crate::{RequestId, create_invalid_error};

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Method {
    Connect,
    Execute,
    Begin,
    Cancel,
    Start,
    Write,
    Read,
    Commit,
    Abort,
    ScanTable,
    ReadRows,
    ReadFeed,
    ResumeFeed,
    GenerateKey,
    GetStatus,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct JsonKey {
    name: String,
    scope: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retention_ms: Option<u64>,
}

impl From<JsonKey> for IdempotencyKey {
    fn from(JsonKey { name, scope, retention_ms }: JsonKey) -> Self {
        let key = Self::new(name).with_retention(retention_ms.map(Duration::from_millis));
        scope.into_iter().fold(key, Self::with_scope)
    }
}

/// The key of a request states its scope, so a status query needs nothing else.
impl From<&IdempotencyKey> for JsonKey {
    fn from(key: &IdempotencyKey) -> Self {
        Self {
            name: key.to_string(),
            scope: Some(String::from_utf8_lossy(key.get_scope().unwrap_or_default()).into()),
            retention_ms: key.get_retention().map(|retention| retention.as_millis() as u64),
        }
    }
}

/// A method, and the arguments of all methods.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Header {
    pub method: Method,
    #[serde(default)]
    pub parent_id: RequestId,
    idempotency_key: Option<JsonKey>,
    timeout_ms: Option<u64>,
    /// The caller's own deadline, which also shortens a default timeout. Unlike a duration, it stays valid
    /// while the package encodes the request.
    deadline_unix_us: Option<i64>,
    #[serde(default)]
    until_settled: bool,
    #[serde(default)]
    pub is_cancellable: bool,
    #[serde(default)]
    pub is_barrier: bool,
    /// For `abort`, the error of the function. For `write`, why the package could not encode the operation.
    pub error_message: Option<String>,
    error_code: Option<String>,
    #[serde(default)]
    is_transient: bool,
    transaction_id: Option<String>,
    age_ms: Option<u64>,
    #[serde(default)]
    pub scope: String,
    concurrency: Option<NonZeroU16>,
    max_rows_per_s: Option<NonZeroU32>,
    #[serde(default)]
    pub feed: String,
    pub cursor: Option<String>,
    #[serde(default)]
    segment: u16,
    segment_count: Option<u16>,
}

impl Header {
    pub fn get_timeout(&self) -> Option<Duration> {
        self.timeout_ms.map(Duration::from_millis)
    }

    pub fn start_call(self, client: &Client) -> Call {
        let options = TransactionOptions {
            timeout: self.get_timeout(),
            idempotency_key: self.idempotency_key.map(Into::into),
        };
        let mut call = client.start_call(options, self.until_settled);
        if let Some(deadline_us) = self.deadline_unix_us {
            // A pause between these two readings must shorten the timeout.
            let now = Instant::now();
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let deadline = Duration::from_micros(deadline_us.max(0) as u64);
            call.limit_deadline(now + deadline.saturating_sub(unix_time));
        }
        call
    }

    pub fn into_function_error(self) -> FunctionError {
        FunctionError {
            is_transient: self.is_transient,
            code: self.error_code.map(|code| code.parse().unwrap_or(ErrorCode::FunctionFailed)),
            message: self.error_message.unwrap_or_default(),
        }
    }

    pub fn into_status_query(self) -> Result<StatusQuery, Error> {
        match (self.transaction_id, self.idempotency_key, self.age_ms.map(Duration::from_millis)) {
            (Some(id), None, None) => id
                .parse()
                .map(StatusQuery::Id)
                .map_err(|error| create_invalid_error(format!("{error}"))),
            (None, Some(key), age) => Ok(StatusQuery::Key { key: key.into(), age }),
            _ => Err(create_invalid_error(
                "pass either a transaction id, or an idempotency key and optionally its age",
            )),
        }
    }

    pub fn build_segment(&self) -> Result<Segment, Error> {
        Segment::new(self.segment, self.segment_count.unwrap_or(1))
    }

    pub fn build_pace(&self) -> ScanPace {
        let concurrency = self.concurrency.unwrap_or(ScanPace::default().concurrency);
        ScanPace { concurrency, max_rows_per_s: self.max_rows_per_s }
    }
}
