//! What the row of a key may hold, and how to read one.
//!
//! Release 0.2 stored any row that a client sent, so the readers do not rely on the validation.

use super::{
    DIGEST_FIELD, Digest, ERROR_FIELD, LABEL_FIELD, RESULTS_FIELD, TABLES_FIELD,
    create_cancellation,
};
use crate::error::{Error, ErrorCode};
use crate::frame::decode;
use crate::limits::{
    MAX_ALTERNATIVE_COUNT, MAX_KEY_BYTES, MAX_RETAINED_RESULT_BYTES, MAX_RETURNED_ROW_BYTES,
    MAX_TABLE_NAME_BYTES,
};
use crate::operation::validate_nested_row;
use crate::result::{read_choice_result, read_get_result, read_scan_result, split_result};
use crate::{Placeholder, RowRef, ValueRef, quote_bytes};

/// Exceeds the largest returned rows together with any message.
const MAX_ERROR_BYTES: usize = 2 * MAX_RETURNED_ROW_BYTES;

/// Returns `None` for an error that no server sends. Each small resend would be answered with all of it.
fn decode_error(bytes: &[u8]) -> Option<Error> {
    let error: Error = (bytes.len() <= MAX_ERROR_BYTES).then(|| decode(bytes).ok())??;
    error.rows.as_ref().is_none_or(|rows| rows.0.len() <= MAX_ALTERNATIVE_COUNT).then_some(error)
}

/// Returns the digest in the key's `row`. A cancellation has none.
pub fn read_digest(row: RowRef<'_>) -> Option<&[u8]> {
    row.get_field(DIGEST_FIELD)?.as_bytes()
}

/// Returns whether the key's `row` records a failure or a cancellation instead of a commit.
pub fn is_failure(row: RowRef) -> bool {
    row.get_field(ERROR_FIELD).is_some() || read_digest(row).is_none()
}

/// Returns the error in the key's `row`, or `None` for a commit. A malformed error counts as a cancellation.
pub fn read_recorded_error(row: RowRef) -> Option<Error> {
    let error = row.get_field(ERROR_FIELD).and_then(ValueRef::as_bytes);
    is_failure(row).then(|| error.and_then(decode_error).unwrap_or_else(create_cancellation))
}

/// Returns the encoded results in the key's `row`. Malformed ones count as not retained.
pub fn read_retained_results(row: RowRef<'_>) -> &[u8] {
    let results = row.get_field(RESULTS_FIELD).and_then(ValueRef::as_bytes);
    results
        .filter(|results| results.len() <= MAX_RETAINED_RESULT_BYTES && are_results_valid(results))
        .unwrap_or_default()
}

fn are_results_valid(mut results: &[u8]) -> bool {
    let is_valid = |row: RowRef| validate_nested_row(row.as_bytes()).is_ok();
    while let Some(result) = split_result(&mut results) {
        let is_valid = match (read_get_result(&mut { result }), read_scan_result(&mut { result })) {
            (Ok(current), _) => current.is_none_or(|current| is_valid(current.row)),
            (_, Ok(page)) => page.rows.iter().all(|scanned| is_valid(scanned.row.to_ref())),
            _ => read_choice_result(&mut { result }).is_ok(),
        };
        if !is_valid {
            return false;
        }
    }
    results.is_empty()
}

/// Checks the `row` that an otherwise valid `insert` stores under a key.
#[inline(never)]
pub(crate) fn validate_key_row(row: RowRef) -> Result<(), Error> {
    let is_table =
        |table: ValueRef| table.as_bytes().is_some_and(|name| name.len() <= MAX_TABLE_NAME_BYTES);
    for (field, value) in row.iterate() {
        let is_valid = match (field, value) {
            (DIGEST_FIELD, ValueRef::Bytes(digest)) => digest.len() == size_of::<Digest>(),
            (ERROR_FIELD, ValueRef::Bytes(error)) => decode_error(error).is_some(),
            (LABEL_FIELD, ValueRef::String(label)) => label.len() <= MAX_KEY_BYTES,
            (RESULTS_FIELD, ValueRef::Placeholder(Placeholder::Results)) => true,
            (TABLES_FIELD, ValueRef::List(tables)) => tables.iterate().all(is_table),
            _ => false,
        };
        if !is_valid {
            let field = quote_bytes(field.as_bytes());
            let message = format!("field {field} of an idempotency key is unknown or malformed");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
    }
    if read_digest(row).is_none() {
        let message = "the row of an idempotency key requires a digest";
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}
