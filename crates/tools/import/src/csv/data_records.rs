//! The records below the header of a CSV file.

use std::io::{Chain, Cursor, Read};

use super::CsvOptions;
use super::header::{
    HEADER_SEARCH_BYTES, HEADER_SEARCH_RECORD_COUNT, check_columns, create_ambiguity_error,
    find_column, find_header,
};
use super::notice::NoticeCounter;
use super::records::{Record, RecordReader};
use crate::ImportError;

/// Reads the records that are rows, and checks that they fit the header.
pub(super) struct DataRecordReader<R> {
    records: RecordReader<Chain<Cursor<Vec<u8>>, R>>,
    pub delimiter: u8,
    pub header: Record,
    /// The records above the header.
    titles: Vec<Record>,
    row_count: usize,
    /// The line of the last row, if it has the empty cells of a title.
    possible_title_line: Option<u64>,
    pub key_index: usize,
    pub sort_key_index: Option<usize>,
    pub skipped_titles: NoticeCounter,
    pub skipped_headers: NoticeCounter,
    /// The rows that would be the header if `header` were a title.
    pub possible_headers: NoticeCounter,
}

impl<R: Read> DataRecordReader<R> {
    /// Finds the header in UTF-8 text.
    pub fn new(mut input: R, options: &CsvOptions) -> Result<Self, ImportError> {
        let mut head = Vec::new();
        input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut head)?;
        let (delimiter, header) = find_header(&head, options)?;
        let mut records = RecordReader::new(Cursor::new(head).chain(input), delimiter);
        let (mut titles, mut skipped_titles) = (Vec::new(), NoticeCounter::default());
        while let Some(title) = records.read_record()?.filter(|record| record.line < header.line) {
            skipped_titles.add_occurrence(title.line, || {
                format!("skipped, because the header is on line {}", header.line)
            });
            titles.push(title);
        }
        let sort_key_column = options.sort_key_column.as_deref();
        Ok(Self {
            records,
            delimiter,
            titles,

            row_count: 0,
            possible_title_line: None,
            key_index: find_column(&header, &options.key_column)?,
            sort_key_index: sort_key_column.map(|name| find_column(&header, name)).transpose()?,
            header,
            skipped_titles,
            skipped_headers: NoticeCounter::default(),
            possible_headers: NoticeCounter::default(),
        })
    }

    /// Skips repetitions of the header and its titles, as in concatenated files.
    pub fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        while let Some(record) = self.records.read_record()? {
            let possible_title_line = self.possible_title_line.take();
            if self.is_header(&record) {
                if let Some(line) = possible_title_line {
                    let advice = "delete it, or delete that header if this is a row";
                    let message = format!("this may be the title of the header below it; {advice}");
                    return Err(ImportError::at_line(line, message));
                }
                self.skipped_headers.add_occurrence(record.line, || {
                    "skipped, because it repeats the header".into()
                });
            } else if self.titles.iter().any(|title| is_repetition(&record, title)) {
                self.skipped_headers
                    .add_occurrence(record.line, || "skipped, because it repeats a title".into());
                self.possible_title_line = possible_title_line;
            } else {
                self.check_column_names(&record)?;
                self.row_count += 1;
                self.possible_title_line = self.is_possible_title(&record).then_some(record.line);
                return self.check_shape(&record).map(|()| Some(record));
            }
        }
        Ok(None)
    }

    /// Returns whether the cell at `index` is marked as content, by quotes that the header lacks. A record
    /// with several cells that are all quoted may be the header of another program, and so may a quoted cell
    /// that starts a concatenated file.
    fn is_escaped(&self, record: &Record, index: usize) -> bool {
        let mut other_cells =
            record.iterate_filled_cells().filter(|(other, _)| *other != index).peekable();
        record.is_quoted(index)
            && !(index == 0 && record.has_byte_order_mark)
            && !self.header.is_quoted(self.key_index)
            && (other_cells.peek().is_none()
                || other_cells.any(|(other, _)| !record.is_quoted(other)))
    }

    fn is_header(&self, record: &Record) -> bool {
        is_repetition(record, &self.header)
            && (record.iterate_filled_cells().count() > 1
                || !self.is_escaped(record, self.key_index))
    }

    /// Fails if `record` has names of the header where a row is unlikely to.
    fn check_column_names(&mut self, record: &Record) -> Result<(), ImportError> {
        let create_error = || Err(create_ambiguity_error(&self.header, record));
        let find_name = |name| {
            let mut cells = record.iterate_filled_cells();
            cells.find(|&(index, cell)| is_same_name(cell, name) && !self.is_escaped(record, index))
        };
        let other_names =
            self.header.iterate_filled_cells().filter(|(index, _)| *index != self.key_index);
        let mut other_matches = other_names.map(|(_, name)| find_name(name));
        let Some((index, name)) = find_name(self.header.get_cell(self.key_index).trim()) else {
            let name_count = other_matches.try_fold(0, |count, cell| cell.map(|_| count + 1));
            return if name_count > Some(1) { create_error() } else { Ok(()) };
        };
        if index == self.key_index || other_matches.any(|cell| cell.is_some()) {
            return create_error();
        } else if self.row_count < HEADER_SEARCH_RECORD_COUNT {
            // A value such as the state `ID`, or the header below a title such as `Sorted by,id`.
            if index == 0 && !record.get_cell(self.key_index).contains(char::is_numeric) {
                return create_error();
            }
            self.possible_headers.add_occurrence(record.line, || {
                format!(
                    "{name:?} is read as a value; if this line is the header, delete those above it"
                )
            });
        }
        Ok(())
    }

    fn is_possible_title(&self, record: &Record) -> bool {
        let list_columns =
            |record: &Record| Vec::from_iter(record.iterate_filled_cells().map(|(index, _)| index));
        self.titles
            .iter()
            .map(list_columns)
            .any(|columns| columns == list_columns(record) && columns != list_columns(&self.header))
    }

    fn check_shape(&self, record: &Record) -> Result<(), ImportError> {
        if let Some(index) = record.find_malformed_cell() {
            let advice = "quote the whole cell, and double each quote inside it";
            let message =
                format!("column {} has text after its closing quote; {advice}", index + 1);
            return Err(ImportError::at_line(record.line, message));
        }
        check_columns(&self.header, record)?;
        if record.get_cell(self.key_index).trim().is_empty() {
            let message =
                format!("the key column {:?} is empty", self.header.get_cell(self.key_index));
            return Err(ImportError::at_line(record.line, message));
        }
        Ok(())
    }
}

fn is_repetition(record: &Record, original: &Record) -> bool {
    let is_in = |other: &Record, (index, cell)| is_same_name(cell, other.get_cell(index).trim());
    record.iterate_filled_cells().all(|cell| is_in(original, cell))
        && original.iterate_filled_cells().all(|cell| is_in(record, cell))
}

/// Ignores case, and a byte order mark that another program has moved inside the quotes of a name.
fn is_same_name(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|cell| {
        let name = cell.strip_prefix('\u{feff}').map_or(cell, |name| name.trim_matches('"'));
        name.chars().flat_map(char::to_lowercase)
    });
    left.eq(right)
}
