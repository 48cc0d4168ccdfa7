//! JSON responses, and the status code of each error.

use axum::body::Bytes;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use stampede_client::{Error, ErrorCode, Failure};
use stampede_json::TransactionResponse;

use crate::budget::Charge;
use crate::transactions::STATUS_PATH;

pub(crate) fn create_json_response(status: StatusCode, body: &impl Serialize) -> Response {
    create_response(status, encode_json(body).into())
}

/// Creates a successful response that keeps `charge` until its last byte is sent.
pub(crate) fn create_charged_response(body: &impl Serialize, mut charge: Charge) -> Response {
    let bytes = encode_json(body);
    charge.resize(bytes.len());
    create_response(StatusCode::OK, Bytes::from_owner(ChargedBytes { bytes, _charge: charge }))
}

pub(crate) fn create_response(status: StatusCode, json: Bytes) -> Response {
    let mut response = Response::new(json.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub(crate) fn encode_json(body: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(body).expect("response types have string keys only");
    bytes.push(b'\n');
    bytes
}

struct ChargedBytes {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A failed request. Every endpoint reports it in the form of an aborted or unknown transaction.
#[derive(Debug)]
pub(crate) struct ApiError {
    status: StatusCode,
    failure: Box<Failure>,
    is_status_query: bool,
}

impl ApiError {
    /// Creates an `invalid_request` with a more specific `status` than 400.
    pub fn from_status(status: StatusCode, message: String) -> Self {
        Self { status, ..Error::new(ErrorCode::InvalidRequest, message).into() }
    }

    /// Attributes the error to a request for `path`. A failed status query is reported as unknown,
    /// because `aborted` would be read as the outcome of the queried transaction.
    pub fn with_path(self, path: &str) -> Self {
        Self { is_status_query: path.starts_with(STATUS_PATH), ..self }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Failure::from(error).into()
    }
}

impl From<Failure> for ApiError {
    fn from(failure: Failure) -> Self {
        use ErrorCode::*;
        let status = match failure.error.code {
            InvalidRequest => StatusCode::BAD_REQUEST,
            Unauthenticated => StatusCode::UNAUTHORIZED,
            PermissionDenied => StatusCode::FORBIDDEN,
            ConditionFailed | Cancelled | FeedSuspended | FunctionFailed => StatusCode::CONFLICT,
            KeyExpired => StatusCode::GONE,
            AlreadyCommitted => StatusCode::UNPROCESSABLE_ENTITY,
            LimitExceeded => StatusCode::PAYLOAD_TOO_LARGE,
            Conflict | Unavailable | Overloaded | OutOfMemory | Timeout | ClusterChanged => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        };
        Self { status, failure: Box::new(failure), is_status_query: false }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body = if self.is_status_query {
            TransactionResponse::from_query_error(&self.failure.error)
        } else {
            TransactionResponse::from_failure(&self.failure)
        };
        let mut response = create_json_response(self.status, &body);
        let (name, value) = match self.failure.error.code {
            ErrorCode::Unauthenticated => (WWW_AUTHENTICATE, "Bearer"),
            ErrorCode::Overloaded | ErrorCode::OutOfMemory => (RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
