//! Reading the rows of one table in one partition, a page at a time.

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::frame::read_trailing_field;
use crate::id::LogIndex;
use crate::operation::{
    Operation, OperationKind, is_reserved_table, iterate_operations, validate_operations,
    write_group,
};
use crate::quote_bytes;

/// The group of the metadata record with the hash keys that scans have used. Only an admin may read it.
pub const SCAN_ORDERS_GROUP: &[u8] = b"scan-orders";
/// Exceeds the size of every [`PartitionPage::cursor`].
pub const MAX_SCAN_CURSOR_BYTES: usize = 128 << 10;

/// Asks for the next [`PartitionPage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableScanRequest<'a> {
    /// One encoded `check` operation. Its table and conditions select the rows, and its key is ignored.
    #[serde(with = "serde_bytes")]
    pub check: &'a [u8],
    /// The cursor of the previous page, or nothing for the first.
    #[serde(with = "serde_bytes")]
    pub cursor: &'a [u8],
}

/// The rows among a bounded number of records, so possibly none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionPage<'a> {
    /// Concatenated [`PageRow`]s.
    #[serde(with = "serde_bytes")]
    pub rows: &'a [u8],
    /// Opaque, and valid on every copy of the partition. Empty if the partition is complete.
    #[serde(with = "serde_bytes")]
    pub cursor: &'a [u8],
    /// Whether the scan waits for the outcome of a transaction that was prepared before it began.
    pub is_waiting: bool,
    /// For each row that has an `on_expire`, the offset of its end in `rows` and those bytes. The message may
    /// end before this field.
    #[serde(serialize_with = "serde_bytes::serialize", deserialize_with = "read_trailing_field")]
    pub on_expires: &'a [u8],
}

/// One row of a [`PartitionPage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageRow<'a> {
    /// The partition key.
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// The sort key.
    #[serde(with = "serde_bytes")]
    pub sort_key: &'a [u8],
    /// The version.
    pub version: LogIndex,
    /// The remaining lifetime, if the row expires.
    pub ttl_ms: Option<u64>,
    /// The encoded row.
    #[serde(with = "serde_bytes")]
    pub row: &'a [u8],
}

/// Returns the bytes with which every group of `table` starts.
pub fn encode_table_prefix(table: &[u8]) -> Vec<u8> {
    let mut prefix = Vec::new();
    write_group(&mut prefix, table, &[]);
    prefix
}

/// Validates and decodes [`TableScanRequest::check`].
pub fn decode_scan_check(check: &[u8]) -> Result<Operation<'_>, Error> {
    let is_single = validate_operations(check)?.operation_count == 1;
    let message = match iterate_operations(check).next() {
        Some(operation) if is_reserved_table(operation.table) => {
            format!("table {} is reserved", quote_bytes(operation.table))
        }
        Some(operation) if is_single && operation.kind == OperationKind::Check => {
            return Ok(operation);
        }
        _ => "a table scan takes exactly one check operation".to_owned(),
    };
    Err(Error::new(ErrorCode::InvalidRequest, message))
}
