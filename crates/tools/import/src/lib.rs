//! Reads rows from JSON Lines and CSV files, in bounded memory.

mod csv;
mod json_lines;
mod repeated_keys;
mod text;

use std::io;

pub use encoding_rs::Encoding;
use stampede_protocol::Transaction;
use stampede_protocol::limits::MAX_ROW_BYTES;
use stampede_protocol::operation::{is_reserved_table, validate_oversized_puts};

pub use self::csv::{ColumnType, CsvOptions, CsvReader, CsvSchema, DecimalSeparator, Notice};
pub use self::json_lines::JsonLinesReader;
pub use self::repeated_keys::{KeyCounter, KeyCounts, Repetition};
pub use self::text::decode_text;

/// The longest line or CSV record. JSON spells a control character in six bytes.
const MAX_RECORD_BYTES: u64 = 8 * MAX_ROW_BYTES as u64;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// A file could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The content is invalid or ambiguous.
    #[error("line {line}: {message}")]
    Invalid {
        /// The line on which the record starts, from 1.
        line: u64,
        /// The value, the cause and, if there is one, the option that resolves it.
        message: String,
    },
    /// The operating system reported an error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl ImportError {
    fn at_line(line: u64, message: impl Into<String>) -> Self {
        Self::Invalid { line, message: message.into() }
    }

    fn from_invalid_text(line: u64) -> Self {
        let cause = "the text is not UTF-8, or not in the encoding that was named";
        Self::at_line(line, format!("{cause}; pass --encoding, such as windows-1252"))
    }

    fn from_oversized_record(line: u64) -> Self {
        Self::at_line(line, format!("the record exceeds the limit of {MAX_RECORD_BYTES} bytes"))
    }
}

/// A source of rows.
pub trait RowReader {
    /// Replaces the content of `put` by one validated `put` of the next row. Returns its line, or
    /// `None` at the end of the input.
    fn read_row(&mut self, put: &mut Transaction) -> Result<Option<u64>, ImportError>;
}

fn validate_put(put: &Transaction, line: u64) -> Result<(), ImportError> {
    if put.iterate().any(|operation| operation.has_placeholders()) {
        let message =
            "an import takes no $chosen or $commit_time; write such a map as {\"$map\": ...}";
        return Err(ImportError::at_line(line, message));
    }
    let result = if put.allows_oversized_rows() {
        validate_oversized_puts(put.as_bytes())
    } else {
        put.validate().map(drop)
    };
    result.map_err(|error| ImportError::at_line(line, error.message))?;
    if put.iterate().any(|operation| is_reserved_table(operation.table)) {
        return Err(ImportError::at_line(line, "table names that start with `$` are reserved"));
    }
    Ok(())
}
