//! The JSON form of rows, transactions and outcomes, shared by the HTTP API and the command line.
//!
//! Parsing is strict: an unknown or repeated field, a wrong type or an integer beyond 64 bits is an
//! error that names its path. Every value survives a round trip.

mod bytes;
mod collections;
mod feed;
mod key_expiry;
mod line;
mod on_expire;
mod operation;
mod raw;
mod request;
mod response;
mod strict;
mod table_scan;
mod value;

use serde::Deserialize;
use serde_path_to_error::Segment;
use stampede_protocol::error::{Error, ErrorCode};
use strict::Strict;

pub use bytes::{JsonBytes, decode_cursor, encode_cursor};
pub use feed::{
    FeedReadRequest, FeedReadResponse, FeedResumeRequest, FeedResumeResponse, JsonChange,
};
pub use key_expiry::check_key_expiry;
pub use line::RowLine;
pub use on_expire::{JsonExpiryUpdate, JsonOnExpire, OnExpireView};
pub use operation::{JsonCondition, JsonOperation, OperationName};
pub use request::{StatusRequest, TransactionRequest};
pub use response::{
    EmptyResult, JsonError, JsonResult, JsonScannedRow, Outcome, Status, TransactionResponse,
};
pub use table_scan::{TableScanRequest, TableScanResponse, build_table_query, write_row_lines};
pub use value::{JsonRow, JsonValue, RowView, ValueView};

/// The longest message of a parse error, which may quote its input, in characters.
const MAX_MESSAGE_CHARACTERS: usize = 400;
/// Starts the message of a parse error that is a `limit_exceeded`. A serde error carries only text.
const EXCESS_PREFIX: &str = "the length exceeds the limit of";

/// Parses one JSON document. An error names the path of its cause.
pub fn parse_json<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, Error> {
    // One validation of the document is several times faster than one of each string.
    let text = str::from_utf8(text)
        .map_err(|cause| create_invalid_error(format!("invalid JSON: {cause}")))?;
    // Tracking the path costs an allocation per field, so only a second pass over bad input does it.
    serde_json::from_str(text).map(|Strict(value)| value).map_err(|cause| {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let tracked = serde_path_to_error::deserialize::<_, Strict<T>>(&mut deserializer).err();
        let path = tracked.as_ref().map(|error| error.path());
        let (message, operation_index) = match path {
            _ if !cause.is_data() => (format!("invalid JSON: {cause}"), None),
            Some(path) if path.iter().len() > 0 => {
                let operation_index = match path.iter().nth(1) {
                    Some(Segment::Seq { index }) => u32::try_from(*index).ok(),
                    _ => None,
                };
                (format!("{path}: {cause}"), operation_index)
            }
            _ => (cause.to_string(), None),
        };
        let is_excess = cause.to_string().starts_with(EXCESS_PREFIX);
        let code = if is_excess { ErrorCode::LimitExceeded } else { ErrorCode::InvalidRequest };
        Error { operation_index, ..Error::new(code, shorten_message(message)) }
    })
}

/// Removes the middle of a long message, which keeps the path and the expected type.
fn shorten_message(message: String) -> String {
    let half = MAX_MESSAGE_CHARACTERS / 2;
    match (message.char_indices().nth(half), message.char_indices().nth_back(half)) {
        (Some((head, _)), Some((tail, _))) if head < tail => {
            format!("{}...{}", &message[..head], &message[tail..])
        }
        _ => message,
    }
}

/// Returns the message of a parse error for input that is longer than `limit` of `unit`.
fn describe_excess(limit: usize, unit: &str) -> String {
    format!("{EXCESS_PREFIX} {limit} {unit}")
}

fn create_invalid_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidRequest, message)
}
