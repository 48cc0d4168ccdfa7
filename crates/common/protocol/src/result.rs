//! The results of operations.
//!
//! Encoded results are one record per `get`, `scan` and `first_of` update, in operation order. Records can be split
//! with [`split_result`] and concatenated in another order.

use crate::encoding::{
    RECORD_HEADER_BYTES, begin_record, finish_record, read_byte, read_record, read_slice,
    read_varint, write_slice, write_slice_with, write_varint,
};
use crate::error::{Error, ErrorCode};
use crate::frame::{decode, encode};
use crate::id::LogIndex;
use crate::limits::{MAX_SCAN_PAGE_BYTES, MAX_SCAN_ROW_COUNT, MAX_TRANSACTION_BYTES};
use crate::operation::{OperationKind, iterate_operations};
use crate::placeholder::{Placeholder, write_bound_row};
use crate::row::{Row, RowRef, VersionedRow};
use crate::value::ValueRef;

const ABSENT_TAG: u8 = 0;
const ROW_TAG: u8 = 1;
const PAGE_TAG: u8 = 2;
/// Marks the entry of a page that proves the cursor and has no fields.
const NEXT_ROW_TAG: u8 = 3;
const CHOICE_TAG: u8 = 4;
/// The only record in the vote of a participant whose ordered operation fails (R44).
const FAILURE_TAG: u8 = 5;

/// Appends the result of a `first_of` update that chose `sort_key`.
#[inline]
pub fn write_choice_result(output: &mut Vec<u8>, sort_key: &[u8]) {
    let offset = begin_record(output, CHOICE_TAG);
    output.extend_from_slice(sort_key);
    finish_record(output, offset);
}

/// Removes the result of a `first_of` update from `results`, and returns the chosen sort key.
#[inline]
pub fn read_choice_result<'a>(results: &mut &'a [u8]) -> Result<&'a [u8], MalformedResults> {
    let Some((CHOICE_TAG, bytes)) = read_record(results) else { return Err(MalformedResults) };
    Ok(&bytes[RECORD_HEADER_BYTES..])
}

/// Overwrites the `results` of a vote with `error`.
pub fn write_failure_result(results: &mut Vec<u8>, error: &Error) {
    results.clear();
    let offset = begin_record(results, FAILURE_TAG);
    encode(results, error);
    finish_record(results, offset);
}

/// Returns whether `results` are those of [`write_failure_result`].
#[inline]
pub fn is_failure_result(results: &[u8]) -> bool {
    results.first() == Some(&FAILURE_TAG)
}

/// Returns the error that [`write_failure_result`] has put in `results`, if any.
pub fn decode_failure_result(results: &[u8]) -> Option<Error> {
    let bytes = results.get(RECORD_HEADER_BYTES..).filter(|_| is_failure_result(results))?;
    Some(
        decode(bytes).unwrap_or_else(|cause| Error::new(ErrorCode::Unavailable, cause.to_string())),
    )
}

/// Returns `results` with the result of `resolve` in place of each placeholder in their rows.
pub fn bind_results<'a>(
    mut results: &[u8],
    resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
) -> Result<Vec<u8>, Error> {
    let mut output = Vec::with_capacity(results.len());
    while let Some(result) = split_result(&mut results) {
        let offset = begin_record(&mut output, result[0]);
        if let Ok(Some(VersionedRow { row, version })) = read_get_result(&mut { result }) {
            write_varint(&mut output, version);
            write_bound_row(&mut output, row, resolve);
        } else if let Ok(ScanPage { rows, next_row }) = read_scan_result(&mut { result }) {
            for ScannedRow { sort_key, row, version } in &rows {
                write_page_entry(&mut output, ROW_TAG, sort_key, *version);
                write_slice_with(&mut output, |output| {
                    write_bound_row(output, row.to_ref(), resolve)
                });
            }
            if let Some((sort_key, version)) = next_row {
                write_page_entry(&mut output, NEXT_ROW_TAG, &sort_key, version);
            }
        } else {
            output.extend_from_slice(&result[RECORD_HEADER_BYTES..]);
        }
        check_results_length(output.len())?;
        finish_record(&mut output, offset);
    }
    Ok(output)
}

#[inline]
fn write_page_entry(output: &mut Vec<u8>, tag: u8, sort_key: &[u8], version: LogIndex) {
    output.push(tag);
    write_slice(output, sort_key);
    write_varint(output, version);
}

/// Appends the result of a `get`.
#[inline(always)]
pub fn write_get_result(output: &mut Vec<u8>, current: Option<VersionedRow>) {
    let offset = begin_record(output, if current.is_some() { ROW_TAG } else { ABSENT_TAG });
    if let Some(current) = current {
        write_varint(output, current.version);
        output.extend_from_slice(current.row.as_bytes());
        finish_record(output, offset);
    }
}

/// Appends the result of a `scan`. `rows` are the sort keys and rows in its range, in scan order.
///
/// If rows remain, returns the sort key of the first one, which proves the cursor. The result
/// depends on nothing beyond that key.
pub fn write_scan_result<'a>(
    output: &mut Vec<u8>,
    limit: u32,
    rows: impl Iterator<Item = (&'a [u8], VersionedRow<'a>)>,
) -> Option<&'a [u8]> {
    let offset = begin_record(output, PAGE_TAG);
    let limit = limit.min(MAX_SCAN_ROW_COUNT) as usize;
    let mut next_sort_key = None;
    for (index, (sort_key, current)) in rows.enumerate() {
        let is_full = index == limit || output.len() - offset >= MAX_SCAN_PAGE_BYTES;
        write_page_entry(
            output,
            if is_full { NEXT_ROW_TAG } else { ROW_TAG },
            sort_key,
            current.version,
        );
        if is_full {
            next_sort_key = Some(sort_key);
            break;
        }
        write_slice(output, current.row.as_bytes());
    }
    finish_record(output, offset);
    next_sort_key
}

/// Checks the encoded size of a transaction's results against the limit.
#[inline]
pub fn check_results_length(length: usize) -> Result<(), Error> {
    if length <= MAX_TRANSACTION_BYTES {
        return Ok(());
    }
    let message =
        format!("results of {length} bytes exceed the limit of {MAX_TRANSACTION_BYTES} bytes");
    Err(Error::new(ErrorCode::LimitExceeded, message))
}

/// Removes the first result from `results` and returns its encoding.
#[inline]
pub fn split_result<'a>(results: &mut &'a [u8]) -> Option<&'a [u8]> {
    read_record(results).map(|(_, bytes)| bytes)
}

/// The encoded results do not match the operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the encoded results are malformed or do not match the operations")]
pub struct MalformedResults;

/// Removes the result of a `get` from `results`, without copying. `None` is an absent row.
#[inline]
pub fn read_get_result<'a>(
    results: &mut &'a [u8],
) -> Result<Option<VersionedRow<'a>>, MalformedResults> {
    match read_record(results) {
        Some((ABSENT_TAG, _)) => Ok(None),
        Some((ROW_TAG, bytes)) => {
            let mut body = &bytes[RECORD_HEADER_BYTES..];
            let version = read_varint(&mut body).ok_or(MalformedResults)?;
            Ok(Some(VersionedRow { row: RowRef::from_trusted_bytes(body), version }))
        }
        _ => Err(MalformedResults),
    }
}

/// Removes the result of a `scan` from `results`.
pub fn read_scan_result(results: &mut &[u8]) -> Result<ScanPage, MalformedResults> {
    let Some((PAGE_TAG, bytes)) = read_record(results) else { return Err(MalformedResults) };
    ScanPage::decode(&bytes[RECORD_HEADER_BYTES..]).ok_or(MalformedResults)
}

/// Returns one result per operation in `operations`. Ignores any further results.
pub fn decode_results(
    operations: &[u8],
    mut results: &[u8],
) -> Result<Vec<OperationResult>, MalformedResults> {
    iterate_operations(operations)
        .map(|operation| match operation.kind {
            OperationKind::Get => read_get_result(&mut results).map(OperationResult::from),
            OperationKind::Scan => read_scan_result(&mut results).map(OperationResult::Scan),
            _ if operation.is_first_of() => {
                Ok(OperationResult::Chosen(read_choice_result(&mut results)?.to_vec()))
            }
            _ => Ok(OperationResult::Done),
        })
        .collect()
}

/// The result of one operation of a committed transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationResult {
    /// The result of an operation that returns nothing.
    Done,
    /// The result of a `get`.
    Get {
        /// The row, or `None` if it is absent.
        row: Option<Row>,
        /// The version, or 0 if the row is absent.
        version: LogIndex,
    },
    /// The result of a `scan`.
    Scan(ScanPage),
    /// The sort key of the row that a `first_of` update changed.
    Chosen(Vec<u8>),
}

impl OperationResult {
    /// Returns the row that a `get` found.
    pub fn get_row(&self) -> Option<&Row> {
        if let Self::Get { row, .. } = self { row.as_ref() } else { None }
    }

    /// Returns the version that a `get` found.
    pub fn get_version(&self) -> Option<LogIndex> {
        if let Self::Get { version, .. } = self { Some(*version) } else { None }
    }

    /// Returns the sort key that a `first_of` update chose.
    pub fn get_sort_key(&self) -> Option<&[u8]> {
        if let Self::Chosen(sort_key) = self { Some(sort_key) } else { None }
    }

    /// Returns the page of a `scan`.
    pub fn get_page(&self) -> Option<&ScanPage> {
        if let Self::Scan(page) = self { Some(page) } else { None }
    }
}

impl From<Option<VersionedRow<'_>>> for OperationResult {
    fn from(current: Option<VersionedRow>) -> Self {
        Self::Get {
            row: current.map(|current| current.row.to_row()),
            version: current.map_or(0, |current| current.version),
        }
    }
}

/// The rows that one `scan` returns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// The rows, in scan order.
    pub rows: Vec<ScannedRow>,
    /// The sort key and version of the first row after the page, if the range holds one.
    pub next_row: Option<(Vec<u8>, LogIndex)>,
}

/// One row of a [`ScanPage`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScannedRow {
    /// The sort key.
    pub sort_key: Vec<u8>,
    /// The fields.
    pub row: Row,
    /// The version.
    pub version: LogIndex,
}

impl ScanPage {
    /// Returns the argument for [`Scan::with_cursor`](crate::Scan::with_cursor) if rows remain.
    pub fn get_cursor(&self) -> Option<&[u8]> {
        self.next_row.as_ref().and(self.rows.last()).map(|row| row.sort_key.as_slice())
    }

    fn decode(mut input: &[u8]) -> Option<Self> {
        let mut page = Self::default();
        while let Some(tag) = read_byte(&mut input) {
            let (sort_key, version) = (read_slice(&mut input)?.to_vec(), read_varint(&mut input)?);
            match tag {
                ROW_TAG => {
                    let row = RowRef::from_trusted_bytes(read_slice(&mut input)?).to_row();
                    page.rows.push(ScannedRow { sort_key, row, version });
                }
                NEXT_ROW_TAG => page.next_row = Some((sort_key, version)),
                _ => return None,
            }
        }
        Some(page)
    }
}
