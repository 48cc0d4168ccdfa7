//! CSV with a header, as spreadsheets save it.
//!
//! Each record becomes a row of one table. One column is the key, one may be the sort key, and the
//! others are fields. An empty cell leaves its field absent. A file is read twice: [`CsvSchema`]
//! infers the types from all records, and [`CsvReader`] converts them.

mod column_type;
mod data_records;
mod header;
mod inference;
mod notice;
mod number;
mod records;
mod schema;
mod totals;

use std::io::Read;

use stampede_protocol::{Row, Transaction};

pub use self::column_type::ColumnType;
use self::data_records::DataRecordReader;
pub use self::notice::Notice;
pub use self::number::DecimalSeparator;
pub use self::schema::CsvSchema;
use self::schema::Field;
use crate::{ImportError, RowReader, validate_put};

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

/// Reads one row per CSV record.
pub struct CsvReader<'a, R> {
    records: DataRecordReader<R>,
    schema: &'a CsvSchema,
    row: Row,
}

impl<'a, R: Read> CsvReader<'a, R> {
    /// Creates a reader of the UTF-8 text from which `schema` was inferred.
    pub fn new(input: R, schema: &'a CsvSchema) -> Result<Self, ImportError> {
        let records = DataRecordReader::new(input, &schema.options)?;
        Ok(Self { records, schema, row: Row::new() })
    }
}

impl<R: Read> RowReader for CsvReader<'_, R> {
    fn read_row(&mut self, put: &mut Transaction) -> Result<Option<u64>, ImportError> {
        let Some(record) = self.records.read_record()? else {
            return Ok(None);
        };
        let format = self.schema.number_format;
        self.row.clear();
        for Field { index, name, column_type } in &self.schema.fields {
            let cell = record.get_cell(*index);
            let cell = if *column_type == ColumnType::String { cell } else { cell.trim() };
            if !cell.is_empty() {
                let value = column_type.parse_cell(cell, format).ok_or_else(|| {
                    let message = column_type.describe_invalid_cell(name, cell, format);
                    ImportError::at_line(record.line, message)
                })?;
                self.row.set(name, value);
            }
        }
        let key = record.get_cell(self.records.key_index);
        let sort_key = self.records.sort_key_index.map_or("", |index| record.get_cell(index));
        put.clear();
        put.put((&*self.schema.options.table, key, sort_key), &self.row);
        validate_put(put, record.line).map(|()| Some(record.line))
    }
}
