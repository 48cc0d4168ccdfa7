//! CSV with a header, as spreadsheets save it.
//!
//! Each record becomes a row of one table. One column is the key, one may be the sort key, and the
//! others are fields. An empty cell leaves its field absent.

mod column_type;
mod header;
mod records;

use std::collections::{BTreeSet, VecDeque};
use std::io::{Chain, Cursor, Read};

use stampede_protocol::{Row, Transaction, quote_bytes};

use self::column_type::NumberFormat;
pub use self::column_type::{ColumnType, DecimalSeparator};
use self::header::{HEADER_SEARCH_BYTES, find_column, find_header};
use self::records::{Record, RecordReader};
use crate::{ImportError, RowReader, validate_put};

const TOTAL_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];
/// Types are inferred from this many records.
const SAMPLE_RECORD_COUNT: usize = 1000;

/// How to turn CSV records into rows. Column names match whatever their case.
#[derive(Clone, Debug, Default)]
pub struct CsvOptions {
    /// The table of every row.
    pub table: String,
    /// The column that holds the partition key. The header is the first record that names it.
    pub key_column: String,
    /// The column that holds the sort key.
    pub sort_key_column: Option<String>,
    /// The delimiter. By default, the one that splits the header into the most cells.
    pub delimiter: Option<u8>,
    /// The decimal separator. By default numbers must have a point and no digit groups.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The types of the columns that are not inferred.
    pub column_types: Vec<(String, ColumnType)>,
}

struct FieldColumn {
    index: usize,
    name: String,
    /// `None` until the column has a cell with content.
    column_type: Option<ColumnType>,
}

/// Reads one row per CSV record.
pub struct CsvReader<R> {
    records: RecordReader<Chain<Cursor<Vec<u8>>, R>>,
    /// The records that were read ahead, mostly to infer the types.
    sample: VecDeque<Record>,
    header: Record,
    /// The number of columns up to the last one with a name.
    column_count: usize,
    table: String,
    key_index: usize,
    sort_key_index: Option<usize>,
    /// In the order of their names.
    fields: Vec<FieldColumn>,
    number_format: NumberFormat,
    row: Row,
}

impl<R: Read> CsvReader<R> {
    /// Finds the header in UTF-8 text, and infers the types of the columns.
    pub fn new(mut input: R, options: &CsvOptions) -> Result<Self, ImportError> {
        let mut head = Vec::new();
        input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut head)?;
        let (delimiter, header) = find_header(&head, options)?;
        let mut records = RecordReader::new(Cursor::new(head).chain(input), delimiter);
        while records.read_record()?.is_some_and(|record| record.line < header.line) {}

        let sort_key_column = options.sort_key_column.as_deref();
        let last_named_column =
            header.iterate_cells().enumerate().filter(|cell| !cell.1.is_empty());
        let mut reader = Self {
            records,
            sample: VecDeque::new(),
            column_count: last_named_column.last().map_or(0, |(index, _)| index + 1),
            table: options.table.clone(),
            key_index: find_column(&header, &options.key_column)?,
            sort_key_index: sort_key_column.map(|name| find_column(&header, name)).transpose()?,
            header,
            fields: Vec::new(),
            number_format: match (options.decimal_separator, delimiter) {
                (Some(separator), _) => NumberFormat::Explicit(separator),
                (None, b';') => NumberFormat::PlainWithSemicolons,
                (None, _) => NumberFormat::Plain,
            },
            row: Row::new(),
        };
        while reader.sample.len() < SAMPLE_RECORD_COUNT
            && let Some(record) = reader.read_data_record()?
        {
            reader.sample.push_back(record);
        }
        reader.fields = reader.create_fields(options)?;
        Ok(reader)
    }

    /// Iterates over the fields whose type is known.
    pub fn iterate_field_types(&self) -> impl Iterator<Item = (&str, ColumnType)> {
        self.fields.iter().filter_map(|field| Some((&*field.name, field.column_type?)))
    }

    fn create_fields(&self, options: &CsvOptions) -> Result<Vec<FieldColumn>, ImportError> {
        let mut names = BTreeSet::new();
        let mut fields = Vec::new();
        for (index, name) in self.header.iterate_cells().enumerate() {
            if !name.is_empty() && !names.insert(name) {
                let message = format!("the header has two columns {name:?}");
                return Err(ImportError::at_line(self.header.line, message));
            }
            if !name.is_empty() && index != self.key_index && Some(index) != self.sort_key_index {
                let cells = self.sample.iter().map(|record| record.get_cell(index));
                let cells = cells.filter(|cell| !cell.is_empty());
                let column_type = ColumnType::infer_type(cells, self.number_format);
                fields.push(FieldColumn { index, name: name.to_owned(), column_type });
            }
        }
        for (name, column_type) in &options.column_types {
            let index = find_column(&self.header, name)?;
            if let Some(field) = fields.iter_mut().find(|field| field.index == index) {
                field.column_type = Some(*column_type);
            }
        }
        fields.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(fields)
    }

    /// Skips repetitions of the header, as in concatenated files.
    fn read_data_record(&mut self) -> Result<Option<Record>, ImportError> {
        while let Some(record) = self.records.read_record()? {
            if !record.iterate_cells().eq(self.header.iterate_cells()) {
                return self.check_shape(&record).map(|()| Some(record));
            }
        }
        Ok(None)
    }

    /// Rejects the sum that a spreadsheet has below its last row.
    fn check_total(&mut self, key: &str, line: u64) -> Result<(), ImportError> {
        let label = key.trim_end_matches(':');
        if !TOTAL_LABELS.iter().any(|total| total.eq_ignore_ascii_case(label))
            || !self.sample.is_empty()
        {
            return Ok(());
        }
        let next_record = self.read_data_record()?.ok_or_else(|| {
            let advice = "delete it, or move it up if it is a row";
            ImportError::at_line(
                line,
                format!("the last record, {key:?}, looks like a sum; {advice}"),
            )
        })?;
        self.sample.push_back(next_record);
        Ok(())
    }

    fn check_shape(&self, record: &Record) -> Result<(), ImportError> {
        let cell_count = record.iterate_cells().count();
        let unnamed_cell = (record.iterate_cells().enumerate())
            .find(|(index, cell)| !cell.is_empty() && self.header.get_cell(*index).is_empty());
        let message = if cell_count < self.column_count {
            format!("the header has {} columns, the record only {cell_count}", self.column_count)
        } else if let Some((index, cell)) = unnamed_cell {
            let cell = quote_bytes(cell.as_bytes());
            format!("{cell} is in column {}, which has no name in the header", index + 1)
        } else if record.get_cell(self.key_index).is_empty() {
            format!("the key column {:?} is empty", self.header.get_cell(self.key_index))
        } else {
            return Ok(());
        };
        Err(ImportError::at_line(record.line, message))
    }
}

impl<R: Read> RowReader for CsvReader<R> {
    fn read_row(&mut self, put: &mut Transaction) -> Result<bool, ImportError> {
        let sampled = self.sample.pop_front().map(Ok);
        let Some(record) = sampled.or_else(|| self.read_data_record().transpose()).transpose()?
        else {
            return Ok(false);
        };
        let key = record.get_cell(self.key_index);
        self.check_total(key, record.line)?;
        let format = self.number_format;
        self.row.clear();
        for field in &mut self.fields {
            let cell = record.get_cell(field.index);
            let cells = Some(cell).filter(|cell| !cell.is_empty()).into_iter();
            field.column_type = field.column_type.or_else(|| ColumnType::infer_type(cells, format));
            if let Some(column_type) = field.column_type.filter(|_| !cell.is_empty()) {
                let value = column_type.parse_cell(cell, format).ok_or_else(|| {
                    column_type.create_cell_error(record.line, &field.name, cell, format)
                })?;
                self.row.set(&field.name, value);
            }
        }
        let sort_key = self.sort_key_index.map_or("", |index| record.get_cell(index));
        put.clear();
        put.put((&*self.table, key, sort_key), &self.row);
        validate_put(put, record.line).map(|()| true)
    }
}
