//! The records of a CSV file, with their line numbers.

use std::io::{BufRead, BufReader, Chain, Read};
use std::ops::Range;

use csv_core::{ReadFieldResult, ReaderBuilder};

use crate::{ImportError, MAX_RECORD_BYTES, READ_BUFFER_BYTES};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// One record that has a cell with content.
pub(super) struct Record {
    pub line: u64,
    /// Whether a byte order mark directly precedes the first cell, as at the start of a concatenated file.
    pub has_byte_order_mark: bool,
    text: String,
    cells: Vec<Cell>,
}

struct Cell {
    range: Range<usize>,
    quoting: Quoting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Quoting {
    Unquoted,
    Quoted,
    /// Text follows the closing quote, as in `"XL" shirt`. The parser drops such quotes.
    Malformed,
}

impl Record {
    /// Iterates over the cells, without surrounding white space.
    pub fn iterate_trimmed_cells(&self) -> impl Iterator<Item = &str> {
        (0..self.cells.len()).map(|index| self.get_untrimmed_cell(index).trim())
    }

    /// Iterates over the indexes and the trimmed text of the cells that have content.
    pub fn iterate_filled_cells(&self) -> impl DoubleEndedIterator<Item = (usize, &str)> {
        let cells =
            (0..self.cells.len()).map(|index| (index, self.get_untrimmed_cell(index).trim()));
        cells.filter(|(_, cell)| !cell.is_empty())
    }

    pub fn is_quoted(&self, index: usize) -> bool {
        self.cells.get(index).is_some_and(|cell| cell.quoting == Quoting::Quoted)
    }

    /// Returns the cell at `index`. Surrounding white space is content only inside quotes.
    pub fn get_cell(&self, index: usize) -> &str {
        let text = self.get_untrimmed_cell(index);
        if self.is_quoted(index) { text } else { text.trim() }
    }

    /// Returns the cell at `index`, or an empty one beyond the last.
    pub fn get_untrimmed_cell(&self, index: usize) -> &str {
        self.cells.get(index).map_or("", |cell| &self.text[cell.range.clone()])
    }

    /// Returns whether the cell at `index` spans lines, of which the first and the last would each be a record of
    /// the same width if its quotes were content.
    pub fn may_enclose_records(&self, index: usize, delimiter: u8) -> bool {
        let count_delimiters = |line: &str| line.bytes().filter(|byte| *byte == delimiter).count();
        let mut lines = self.get_untrimmed_cell(index).split(['\r', '\n']);
        let (Some(first_line), Some(last_line)) = (lines.next(), lines.next_back()) else {
            return false;
        };
        self.cells.len() > 1
            && count_delimiters(first_line) == self.cells.len() - 1 - index
            && count_delimiters(last_line) == index
    }

    /// Returns the index of a cell that has text after its closing quote.
    pub fn find_malformed_cell(&self) -> Option<usize> {
        self.cells.iter().position(|cell| cell.quoting == Quoting::Malformed)
    }
}

/// Counts lines that end with LF, CRLF or CR.
#[derive(Default)]
struct LineCounter {
    line_break_count: u64,
    previous_byte: u8,
}

impl LineCounter {
    fn count_line_breaks(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let is_line_break = byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r');
            self.line_break_count += u64::from(is_line_break);
            self.previous_byte = byte;
        }
    }
}

pub(super) struct RecordReader<R> {
    /// A final line break ends the last cell, unless its quote is not closed.
    input: BufReader<Chain<R, &'static [u8]>>,
    parser: csv_core::Reader,
    delimiter: u8,
    lines: LineCounter,
    /// The current record as the file spells it.
    source: Vec<u8>,
    parser_output: Vec<u8>,
}

impl<R: Read> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input: BufReader::with_capacity(READ_BUFFER_BYTES, input.chain(&b"\n"[..])),
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            delimiter,
            lines: LineCounter::default(),
            source: Vec::new(),
            parser_output: vec![0; 4 << 10],
        }
    }

    /// Returns the next record that has content.
    pub fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        let mut byte_order_mark_line = None;
        while self.skip_line_breaks()? {
            let line = self.lines.line_break_count + 1;
            let mut text = Vec::with_capacity(256);
            let mut cells = Vec::with_capacity(16);
            self.source.clear();
            if self.skip_byte_order_mark(&mut text)? {
                byte_order_mark_line = Some(line);
                continue;
            }
            loop {
                let (cell, is_last) = self.read_cell(&mut text, line)?;
                cells.push(cell);
                if is_last {
                    break;
                }
                // Keeps the halves of a character in adjacent cells from passing as valid.
                text.push(b',');
            }
            let text = String::from_utf8(text).map_err(|_| ImportError::from_invalid_text(line))?;
            let has_byte_order_mark = byte_order_mark_line == Some(line);
            let record = Record { line, has_byte_order_mark, text, cells };
            if record.iterate_trimmed_cells().any(|cell| !cell.is_empty()) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Returns `false` at the end of the input.
    fn skip_line_breaks(&mut self) -> Result<bool, ImportError> {
        loop {
            let input = self.input.fill_buf()?;
            let length = input.iter().take_while(|byte| b"\r\n".contains(byte)).count();
            if length == 0 {
                return Ok(!input.is_empty());
            }
            self.lines.count_line_breaks(&input[..length]);
            self.input.consume(length);
        }
    }

    /// Consumes the byte order mark of a concatenated file, and returns whether there was one. It may span two
    /// buffers, so this also consumes the matching first bytes of another character, and appends them to `text`.
    fn skip_byte_order_mark(&mut self, text: &mut Vec<u8>) -> Result<bool, ImportError> {
        for (length, byte) in BYTE_ORDER_MARK.iter().enumerate() {
            if self.input.fill_buf()?.first() != Some(byte) {
                // To the parser, an empty input is the end of the file.
                if length > 0 {
                    self.parser.read_field(&BYTE_ORDER_MARK[..length], &mut self.parser_output);
                    text.extend_from_slice(&BYTE_ORDER_MARK[..length]);
                }
                return Ok(false);
            }
            self.lines.count_line_breaks(&[*byte]);
            self.input.consume(1);
        }
        Ok(true)
    }

    /// Consumes the spaces and tabs at the start of a cell, and appends them to `text` unless a quote
    /// follows. The parser would take that quote for content.
    fn read_indentation(&mut self, text: &mut Vec<u8>) -> Result<(), ImportError> {
        let start = self.source.len();
        while let Some(&byte @ (b' ' | b'\t')) = self.input.fill_buf()?.first()
            && byte != self.delimiter
            && self.source.len() as u64 <= MAX_RECORD_BYTES
        {
            self.source.push(byte);
            self.lines.count_line_breaks(&[byte]);
            self.input.consume(1);
        }
        if self.source.len() > start && !self.input.fill_buf()?.starts_with(b"\"") {
            // One byte starts the parser's unquoted cell.
            self.parser.read_field(&self.source[start..=start], &mut self.parser_output);
            text.extend_from_slice(&self.source[start..]);
        }
        Ok(())
    }

    /// Appends the next cell to `text`. Returns it, and whether it is the last of its record.
    fn read_cell(&mut self, text: &mut Vec<u8>, line: u64) -> Result<(Cell, bool), ImportError> {
        // The first cell includes the bytes that `skip_byte_order_mark` has appended.
        let text_start = if self.source.is_empty() { 0 } else { text.len() };
        self.read_indentation(text)?;
        let source_start = self.source.len();
        let is_last = loop {
            let input = self.input.fill_buf()?;
            if input.is_empty() {
                return Err(ImportError::at_line(line, "a quoted cell has no closing quote"));
            }
            let (result, input_length, output_length) =
                self.parser.read_field(input, &mut self.parser_output);
            text.extend_from_slice(&self.parser_output[..output_length]);
            self.source.extend_from_slice(&input[..input_length]);
            self.lines.count_line_breaks(&input[..input_length]);
            self.input.consume(input_length);
            if self.source.len() as u64 > MAX_RECORD_BYTES {
                return Err(ImportError::from_oversized_record(line));
            } else if let ReadFieldResult::Field { record_end } = result {
                break record_end;
            }
        };
        let padded_source = &self.source[source_start..self.source.len() - 1];
        let source = padded_source.trim_ascii_end();
        let mut quoting = Quoting::Unquoted;
        if source.starts_with(b"\"") {
            text.truncate(text.len() - (padded_source.len() - source.len()));
            let content = &text[text_start..];
            let escape_count = content.iter().filter(|byte| **byte == b'"').count();
            let is_valid =
                source.ends_with(b"\"") && source.len() == content.len() + escape_count + 2;
            quoting = if is_valid { Quoting::Quoted } else { Quoting::Malformed };
        }
        Ok((Cell { range: text_start..text.len(), quoting }, is_last))
    }
}
