//! The first byte of a log record, and the codes that it holds.
//!
//! Logs, images and backups mix the records of several releases. So a released code keeps its value
//! and its encoding, and a new encoding takes a free code.

use stampede_protocol::mutation::Space;

pub(crate) const PUT_CODE: u8 = 0;
pub(crate) const DELETE_CODE: u8 = 1;
pub(crate) const ADD_CODE: u8 = 2;
pub(crate) const GUARD_CODE: u8 = 3;
pub(crate) const READ_CODE: u8 = 4;
pub(crate) const EXCLUDE_CODE: u8 = 5;
pub(crate) const READ_BOUNDED_RANGE_CODE: u8 = 6;
pub(crate) const READ_UNBOUNDED_RANGE_CODE: u8 = 7;
pub(crate) const INTENT_CODE: u8 = 8;
pub(crate) const COMMIT_CODE: u8 = 9;
pub(crate) const ABORT_CODE: u8 = 10;
pub(crate) const DECISION_CODE: u8 = 11;
pub(crate) const COMPLETION_CODE: u8 = 12;
pub(crate) const OUTCOME_CODE: u8 = 13;
pub(crate) const TIMESTAMP_CODE: u8 = 14;
/// Starts an entry, and is no record.
pub(crate) const IMPORT_CODE: u8 = 15;
pub(crate) const CHANGE_CODE: u8 = 29;
pub(crate) const TRIM_CODE: u8 = 30;
// The other codes up to 30 are free. 31 is reserved for records with a second byte of code.

/// The low bits of the first byte of a `Mutation` hold its space, which never has this value.
const TAG_MARK: u8 = 0b111;
const _: () = assert!(Space::ALL.len() <= TAG_MARK as usize);

/// Returns the first byte of the records with `code`.
#[inline(always)]
pub(crate) fn to_tag(code: u8) -> u8 {
    code << 3 | TAG_MARK
}

/// Inverts [`to_tag`]. Returns `None` for the first byte of a `Mutation`.
#[inline(always)]
pub(crate) fn from_tag(tag: u8) -> Option<u8> {
    (tag & TAG_MARK == TAG_MARK).then_some(tag >> 3)
}
