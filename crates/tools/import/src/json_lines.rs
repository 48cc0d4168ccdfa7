//! JSON Lines of `table`, `key`, `sort_key` and `row`.

use std::io::{BufRead, BufReader, Read};

use stampede_json::{JsonRow, RowLine, parse_json};
use stampede_protocol::Transaction;

use crate::{ImportError, MAX_RECORD_BYTES, READ_BUFFER_BYTES, RowReader, validate_put};

/// Reads one row per line, and skips blank lines.
pub struct JsonLinesReader<R> {
    input: BufReader<R>,
    buffer: Vec<u8>,
    line: u64,
    allows_oversized_rows: bool,
}

impl<R: Read> JsonLinesReader<R> {
    /// Creates a reader of UTF-8 text.
    pub fn new(input: R) -> Self {
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, input);
        Self { input, buffer: Vec::new(), line: 0, allows_oversized_rows: false }
    }

    /// Sets whether an export may hold the rows that release 0.2.0 has stored above the limit.
    #[must_use]
    pub fn with_oversized_rows(self, allows_oversized_rows: bool) -> Self {
        Self { allows_oversized_rows, ..self }
    }

    fn parse_line(&mut self, put: &mut Transaction) -> Result<(), ImportError> {
        let text = self.buffer.trim_ascii_end();
        let parsed: RowLine<JsonRow> = parse_json(text).map_err(|error| {
            if str::from_utf8(text).is_err() {
                return ImportError::from_invalid_text(self.line);
            }
            let mut message = error.message.replace(" at line 1 column ", " at column ");
            if text.starts_with(b"[") || !text.ends_with(b"}") {
                message.push_str("; JSON Lines has one complete object on each line");
            }
            ImportError::at_line(self.line, message)
        })?;
        put.clear();
        let mut builder = put.put((&*parsed.table, &parsed.key, &parsed.sort_key), &parsed.row.0);
        if let Some(ttl_ms) = parsed.ttl_ms {
            builder.set_ttl_ms(ttl_ms);
        }
        if let Some(on_expire) = &parsed.on_expire {
            let on_expire = on_expire.encode(parsed.key.as_ref());
            builder.set_on_expire(
                &on_expire.map_err(|error| ImportError::at_line(self.line, error.message))?,
            );
        }
        put.set_allow_oversized_rows(
            self.allows_oversized_rows && put.has_oversized_row() && has_export_form(text),
        );
        validate_put(put, self.line)
    }
}

impl<R: Read> RowReader for JsonLinesReader<R> {
    fn read_row(&mut self, put: &mut Transaction) -> Result<Option<u64>, ImportError> {
        loop {
            self.buffer.clear();
            self.line += 1;
            let mut input = self.input.by_ref().take(MAX_RECORD_BYTES + 1);
            match input.read_until(b'\n', &mut self.buffer)? {
                0 => return Ok(None),
                _ if input.limit() == 0 => {
                    return Err(ImportError::from_oversized_record(self.line));
                }
                _ if self.buffer.trim_ascii().is_empty() => {}
                _ => return self.parse_line(put).map(|()| Some(self.line)),
            }
        }
    }
}

/// Returns whether the valid `line` has `table`, `key`, `sort_key` and `row` in that order, without spaces.
fn has_export_form(line: &[u8]) -> bool {
    let remainder = str::from_utf8(line).ok().and_then(|line| line.strip_prefix(r#"{"table":"#));
    [r#","key":"#, r#","sort_key":"#, r#","row":"#]
        .into_iter()
        .fold(remainder, |text, field| Some(text?.split_once(field)?.1))
        .is_some()
}
