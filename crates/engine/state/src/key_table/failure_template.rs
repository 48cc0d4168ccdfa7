//! The fields that the rows of equal failures share, such as the error of a sold-out item and its label.
//!
//! A template is a row of `$keys` with an empty partition key, which no request may address. Its sort key is a hash
//! of its fields. It expires like any row, but after every packed key that refers to it.

use stampede_protocol::RowRef;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::idempotency::{ERROR_FIELD, read_recorded_error};
use stampede_store::{Key, Record, Store};
use xxhash_rust::xxh3::xxh3_64;

const TEMPLATE_GROUP: &[u8] = b"\x05$keys";

/// Identifies a template within its partition. A failure whose id is taken by other fields stays a row.
pub type TemplateId = [u8; 4];

/// The row of a failed key without its digest.
#[derive(Clone, Copy, Debug)]
pub struct FailureTemplate<'a> {
    id: TemplateId,
    /// The encoded row.
    pub fields: &'a [u8],
}

impl<'a> FailureTemplate<'a> {
    /// Returns `None` for the fields of a commit, and for those of a cancellation, which must outlast its expiry.
    pub(super) fn new(fields: &'a [u8]) -> Option<Self> {
        let row = RowRef::from_trusted_bytes(fields);
        row.get_field(ERROR_FIELD)?;
        read_recorded_error(row).filter(|error| error.code != ErrorCode::Cancelled)?;
        Some(Self { id: (xxh3_64(fields) as u32).to_le_bytes(), fields })
    }

    pub(super) fn get_id(&self) -> &TemplateId {
        &self.id
    }

    /// Returns the address of the template's row.
    pub fn get_key(&self) -> Key<'_> {
        Key { group: TEMPLATE_GROUP, sort_key: &self.id }
    }

    /// Returns the row of the template `id` in `rows`.
    pub fn find_record(rows: &'a Store, id: &TemplateId) -> Option<Record<'a>> {
        rows.get(Key { group: TEMPLATE_GROUP, sort_key: id })
    }
}
