//! The first pass over a CSV file, which finds its fields and their types.

use std::collections::BTreeSet;
use std::io::Read;

use stampede_protocol::quote_bytes;

use super::data_records::DataRecordReader;
use super::header::find_column;
use super::inference::ColumnProfile;
use super::notice::{Notice, NoticeCounter};
use super::number::NumberFormat;
use super::records::Record;
use super::totals::TotalDetector;
use super::{ColumnType, CsvOptions};
use crate::ImportError;

/// The fields of a CSV file, with types that keep all of its cells.
#[derive(Clone, Debug)]
pub struct CsvSchema {
    pub(super) options: CsvOptions,
    pub(super) number_format: NumberFormat,
    /// In the order of their names.
    pub(super) fields: Vec<Field>,
    notices: Vec<Notice>,
}

#[derive(Clone, Debug)]
pub(super) struct Field {
    pub index: usize,
    pub name: String,
    pub column_type: ColumnType,
}

/// A named column during the first pass.
struct Column {
    index: usize,
    is_key: bool,
    profile: ColumnProfile,
    trimmed_cells: NoticeCounter,
    /// The quoted cells that may be several records between two stray quotes.
    enclosing_cells: NoticeCounter,
}

impl CsvSchema {
    /// Reads all of `input`, which is UTF-8 text.
    pub fn infer_from(input: impl Read, options: CsvOptions) -> Result<Self, ImportError> {
        let mut records = DataRecordReader::new(input, &options)?;
        let number_format = NumberFormat::new(options.decimal_separator, records.delimiter);
        let mut columns = create_columns(&records, &options, number_format)?;
        let column_roles = columns.iter().map(|column| (column.index, column.is_key));
        let mut totals = TotalDetector::new(column_roles, records.key_index, number_format);
        let mut skipped_header_count = 0;
        while let Some(record) = records.read_record()? {
            for column in &mut columns {
                column.add_record(&record, records.delimiter);
            }
            if skipped_header_count < records.skipped_headers.get_count() {
                skipped_header_count = records.skipped_headers.get_count();
                totals.finish_section()?;
            }
            totals.add_record(&record)?;
        }

        let mut notices = Vec::from_iter(records.skipped_titles.0);
        notices.extend(totals.finish_file()?);
        notices.extend(records.skipped_headers.0);
        notices.extend(records.possible_headers.0);
        let mut fields = Vec::new();
        for Column { index, is_key, profile, trimmed_cells, enclosing_cells } in columns {
            // Prose has commas and semicolons, and quotes protect them in most files that they delimit.
            if matches!(records.delimiter, b',' | b';') || profile.explicit_type.is_some() {
                notices.extend(enclosing_cells.0);
            } else {
                enclosing_cells.reject_occurrences()?;
            }
            let name = profile.name.clone();
            let (column_type, notice) =
                if is_key { (ColumnType::String, None) } else { profile.infer_type()? };
            notices.extend(notice);
            notices.extend(trimmed_cells.0.filter(|_| column_type == ColumnType::String));
            if !is_key {
                fields.push(Field { index, name, column_type });
            }
        }
        fields.sort_by(|left, right| left.name.cmp(&right.name));
        notices.sort_by_key(|notice| notice.line);
        Ok(Self { options, number_format, fields, notices })
    }

    /// Iterates over the names and types of the fields.
    pub fn iterate_field_types(&self) -> impl Iterator<Item = (&str, ColumnType)> {
        self.fields.iter().map(|field| (&*field.name, field.column_type))
    }

    /// Returns what the user should know about the file, in the order of its lines.
    pub fn get_notices(&self) -> &[Notice] {
        &self.notices
    }
}

impl Column {
    fn add_record(&mut self, record: &Record, delimiter: u8) {
        if record.is_quoted(self.index) && record.may_enclose_records(self.index, delimiter) {
            self.enclosing_cells.add_occurrence(record.line, || {
                let name = &self.profile.name;
                format!(
                    "the quotes in column {name:?} enclose lines that look like records; if they are content, \
                     quote each such cell and double the quotes inside it, and else pass --type '{name}=string'"
                )
            });
        }
        let untrimmed_cell = record.get_untrimmed_cell(self.index);
        let cell = untrimmed_cell.trim();
        if !self.is_key && !cell.is_empty() {
            self.profile.add_cell(record.get_cell(self.index), record.line);
        }
        if record.get_cell(self.index).len() < untrimmed_cell.len() {
            self.trimmed_cells.add_occurrence(record.line, || {
                let cell = quote_bytes(untrimmed_cell.as_bytes());
                let name = &self.profile.name;
                format!("{cell} in column {name:?} is trimmed; quote it to keep its white space")
            });
        }
    }
}

fn create_columns<R>(
    records: &DataRecordReader<R>,
    options: &CsvOptions,
    format: NumberFormat,
) -> Result<Vec<Column>, ImportError> {
    let header = &records.header;
    let mut names = BTreeSet::new();
    let mut columns = Vec::new();
    for (index, name) in header.iterate_trimmed_cells().enumerate() {
        if name.is_empty() {
            continue;
        } else if !names.insert(name) {
            let message = format!("the header has two columns {name:?}");
            return Err(ImportError::at_line(header.line, message));
        }
        columns.push(Column {
            index,
            is_key: index == records.key_index || Some(index) == records.sort_key_index,
            profile: ColumnProfile::new(name, format),
            trimmed_cells: NoticeCounter::default(),
            enclosing_cells: NoticeCounter::default(),
        });
    }
    for (name, column_type) in &options.column_types {
        let index = find_column(header, name)?;
        if let Some(column) = columns.iter_mut().find(|column| column.index == index) {
            column.profile.explicit_type = Some(*column_type);
        }
    }
    Ok(columns)
}
