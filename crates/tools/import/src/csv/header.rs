//! Finds the header of a CSV file, its delimiter and its columns.

use std::cmp::Reverse;

use stampede_protocol::quote_bytes;

use super::CsvOptions;
use super::records::{Record, RecordReader};
use crate::ImportError;

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The header must be among this many records, and within this many bytes.
pub(super) const HEADER_SEARCH_RECORD_COUNT: usize = 20;
pub(super) const HEADER_SEARCH_BYTES: u64 = 1 << 20;

/// A record that names the key column.
struct Candidate {
    delimiter: u8,
    record: Record,
    name_count: usize,
    /// Whether the next record has a cell for each name, and no other content.
    has_row: bool,
}

/// Returns the delimiter and the first record that names the key column. If no row follows that record, it
/// is a title above one with more names. A title may consist of the key column's name alone.
pub(super) fn find_header(head: &[u8], options: &CsvOptions) -> Result<(u8, Record), ImportError> {
    let mut candidates = list_candidates(head, options)?.into_iter();
    let mut header = candidates.next().expect("the list is not empty");
    for candidate in candidates {
        if candidate.name_count <= header.name_count || header.has_row && header.name_count > 1 {
            continue;
        } else if candidate.has_row {
            header = candidate;
        } else if header.name_count == 1 {
            return Err(create_ambiguity_error(&header.record, &candidate.record));
        }
    }
    Ok((header.delimiter, header.record))
}

/// Returns at least one candidate, in the order of their lines. Those of one line start with the most names.
fn list_candidates(head: &[u8], options: &CsvOptions) -> Result<Vec<Candidate>, ImportError> {
    let (mut candidates, mut first_error) = (Vec::new(), None);
    for delimiter in options.delimiter.map_or(DELIMITERS.to_vec(), |delimiter| vec![delimiter]) {
        let mut records = RecordReader::new(head, delimiter);
        let mut records = std::iter::from_fn(|| records.read_record().transpose()).peekable();
        for _ in 0..HEADER_SEARCH_RECORD_COUNT {
            let Some(record) = records.next() else { break };
            match record
                .and_then(|record| find_column(&record, &options.key_column).map(|_| record))
            {
                Ok(record) => {
                    let has_row = matches!(records.peek(), Some(Ok(row)) if check_columns(&record, row).is_ok());
                    let name_count = record.iterate_filled_cells().count();
                    candidates.push(Candidate { delimiter, record, name_count, has_row });
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
    }
    if candidates.is_empty() {
        return Err(first_error.unwrap_or_else(|| ImportError::at_line(1, "there is no header")));
    }
    candidates.sort_by_key(|candidate| (candidate.record.line, Reverse(candidate.name_count)));
    Ok(candidates)
}

/// Checks that `record` has a cell for each name of `header`, and no content in other columns.
pub(super) fn check_columns(header: &Record, record: &Record) -> Result<(), ImportError> {
    let column_count = header.iterate_filled_cells().next_back().map_or(0, |(index, _)| index + 1);
    let cell_count = record.iterate_trimmed_cells().count();
    let is_unnamed = |&(index, _): &(usize, &str)| header.get_cell(index).trim().is_empty();
    let message = if cell_count < column_count {
        format!("the header has {column_count} columns, the record only {cell_count}")
    } else if let Some((index, cell)) = record.iterate_filled_cells().find(is_unnamed) {
        let cell = quote_bytes(cell.as_bytes());
        format!("{cell} is in column {}, which has no name in the header", index + 1)
    } else {
        return Ok(());
    };
    Err(ImportError::at_line(record.line, message))
}

/// Returns the error for a `record` that could be a row, or a header that differs from `header`.
pub(super) fn create_ambiguity_error(header: &Record, record: &Record) -> ImportError {
    let message = format!(
        "this may be a header, because it names a column, but it differs from line {}; delete \
         that line if it is a title, and import parts with different columns separately; if this is \
         a row, quote the column's name here and not in the header",
        header.line
    );
    ImportError::at_line(record.line, message)
}

/// Prefers an exact match to one in another case.
pub(super) fn find_column(header: &Record, name: &str) -> Result<usize, ImportError> {
    let lowercase_name = name.to_lowercase();
    (header.iterate_trimmed_cells().position(|cell| cell == name))
        .or_else(|| {
            header.iterate_trimmed_cells().position(|cell| cell.to_lowercase() == lowercase_name)
        })
        .ok_or_else(|| {
            let names =
                header.iterate_trimmed_cells().take(20).map(|cell| quote_bytes(cell.as_bytes()));
            let names = Vec::from_iter(names).join(", ");
            let mut message = format!("the header has no column {name:?}, only {names}");
            if header.iterate_trimmed_cells().any(|cell| cell.contains('\0')) {
                message += "; if the file is UTF-16, pass --encoding utf-16le or utf-16be";
            }
            ImportError::at_line(header.line, message)
        })
}
