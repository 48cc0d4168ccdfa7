//! How a partition of a standby cluster stores and applies the records of its source.
//!
//! It first stores them, and applies them only up to a cut that all partitions have stored (R61). So its
//! cluster can always be promoted by itself (R62). See `journal/decisions/standby.md`.

mod entry;
pub mod replay;
pub mod staging;

use stampede_protocol::error::{Error, ErrorCode};

pub use self::entry::ImportEntry;

/// Returns the refusal of a request to a standby that is invalid for the reason in `message`.
pub fn create_invalid_error(cause: impl ToString) -> Error {
    Error::new(ErrorCode::InvalidRequest, cause.to_string())
}
