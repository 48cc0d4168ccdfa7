//! Rejects the total that a spreadsheet has below its rows.
//!
//! A row may also be named `Total`. So the label is an error only if no row follows it in its section, or if
//! its numbers are the sums of their columns. Otherwise it gets a notice. So does a record of sums with any other
//! label, in any language: it cannot be an error, because the third of the rows 1, 2, 3 is such a record.
//! Two equal rows are common, so the subtotal of a single row also needs a label like `Hats Total`, or an empty cell.

use stampede_protocol::quote_bytes;

use super::notice::{Notice, NoticeCounter};
use super::number::{Number, NumberFormat, has_unit};
use super::records::Record;
use crate::ImportError;

const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];
/// Allows for the rounding errors of a sum of floats.
const RELATIVE_SUM_TOLERANCE: f64 = 1e-9;

/// The filled cells of one column so far.
#[derive(Default)]
struct ColumnStatistics {
    index: usize,
    is_key: bool,
    number_count: u64,
    text_count: u64,
    /// The number in the current record, which the sums do not include yet.
    current_number: Option<f64>,
    file_sum: Sum,
    /// Of the records since the last subtotal or header.
    group_sum: Sum,
    /// Like `group_sum`, but a record that equals a single row is a row.
    long_group_sum: Sum,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    nonzero_term_count: u64,
}

/// A record with a total's label, below which there have only been footers.
struct TotalCandidate {
    line: u64,
    label: String,
    has_sums: bool,
    /// The columns in which a row is expected to have a number.
    numeric_indexes: Vec<usize>,
}

/// Examines the data records of one file, in order.
pub(super) struct TotalDetector {
    format: NumberFormat,
    key_index: usize,
    columns: Vec<ColumnStatistics>,
    record_count: u64,
    candidate: Option<TotalCandidate>,
    labelled_rows: NoticeCounter,
    unlabelled_sums: NoticeCounter,
}

impl TotalDetector {
    /// `columns` has the index of each named column, and whether it is the key or the sort key.
    pub fn new(
        columns: impl Iterator<Item = (usize, bool)>,
        key_index: usize,
        format: NumberFormat,
    ) -> Self {
        let columns =
            columns.map(|(index, is_key)| ColumnStatistics { index, is_key, ..Default::default() });
        Self {
            format,
            key_index,
            columns: columns.collect(),
            record_count: 0,
            candidate: None,
            labelled_rows: NoticeCounter::default(),
            unlabelled_sums: NoticeCounter::default(),
        }
    }

    pub fn add_record(&mut self, record: &Record) -> Result<(), ImportError> {
        if let Some(TotalCandidate { line, label, has_sums: true, .. }) = &self.candidate {
            return Err(create_total_error(
                *line,
                &format!("{label:?} is the sum of the rows above"),
            ));
        }
        for column in &mut self.columns {
            let number = self.format.parse_number(record.get_cell(column.index).trim());
            column.current_number = number.map(Number::to_float);
        }
        let has_sums = self.has_column_sums(2);
        let label = find_total_label(record, self.key_index);
        let is_group_end = self.has_column_sums(1);
        let is_subtotal = has_sums || is_group_end && self.lacks_usual_cell(record);
        if is_subtotal && label.is_none() {
            self.unlabelled_sums.add_occurrence(record.line, || {
                let key = quote_bytes(record.get_cell(self.key_index).as_bytes());
                format!("{key} equals the sum of rows above it, and is read as a row; delete the record if it is a total")
            });
        } else if label.is_none()
            && self.columns.iter().any(|column| column.current_number.is_some())
            && let Some(label) = find_subtotal_label(record, self.key_index)
        {
            self.add_labelled_row(record.line, label);
        }
        if let Some(label) = label {
            self.add_candidate(record, label, has_sums);
        } else if self.candidate.as_ref().is_some_and(|total| !self.is_footer(record, total)) {
            self.candidate = None;
        }
        self.record_count += 1;
        for column in &mut self.columns {
            column.add_cell(record.get_cell(column.index).trim(), self.format);
        }
        if is_subtotal {
            self.start_group();
        } else if is_group_end {
            // The subtotal of a single row is no evidence, but the next group may start below it.
            self.columns.iter_mut().for_each(|column| column.group_sum = Sum::default());
        }
        Ok(())
    }

    fn start_group(&mut self) {
        for column in &mut self.columns {
            (column.group_sum, column.long_group_sum) = Default::default();
        }
    }

    /// Returns whether `record` has no content in a column that every record above it fills.
    fn lacks_usual_cell(&self, record: &Record) -> bool {
        self.columns.iter().any(|column| {
            column.number_count + column.text_count == self.record_count
                && record.get_cell(column.index).trim().is_empty()
        })
    }

    /// Fails if the records so far end with a total. A repeated header ends a section.
    pub fn finish_section(&mut self) -> Result<(), ImportError> {
        self.start_group();
        let Some(TotalCandidate { line, label, .. }) = &self.candidate else { return Ok(()) };
        Err(create_total_error(*line, &format!("the last record, {label:?}, looks like a sum")))
    }

    /// Checks the last section, and returns the notices for the rows that may be totals.
    pub fn finish_file(mut self) -> Result<impl Iterator<Item = Notice>, ImportError> {
        self.finish_section()?;
        Ok(self.labelled_rows.0.into_iter().chain(self.unlabelled_sums.0))
    }

    fn add_labelled_row(&mut self, line: u64, label: &str) {
        self.labelled_rows.add_occurrence(line, || {
            format!("{label:?} is read as a row; delete the record if it is a sum")
        });
    }

    fn add_candidate(&mut self, record: &Record, label: &str, has_sums: bool) {
        let line = record.line;
        self.add_labelled_row(line, label);
        let numeric_columns = self.columns.iter().filter(|column| {
            column.number_count > column.text_count
                && (column.number_count == self.record_count
                    || is_numeric(record.get_cell(column.index).trim(), self.format))
        });
        let numeric_indexes = numeric_columns.map(|column| column.index).collect();
        self.candidate =
            Some(TotalCandidate { line, label: label.to_owned(), has_sums, numeric_indexes });
    }

    /// Returns whether the current record has a number below at least `min_term_count` others, and each such
    /// number is their sum, over the file or over the group.
    fn has_column_sums(&self, min_term_count: u64) -> bool {
        let are_equal = |get_sum: fn(&ColumnStatistics) -> Sum| {
            let columns = self.columns.iter().filter(|column| !column.is_key);
            let comparisons = columns.filter_map(|column| {
                let (number, sum) = (column.current_number?, get_sum(column));
                let is_equal = (number - sum.value).abs() <= number.abs() * RELATIVE_SUM_TOLERANCE;
                (sum.nonzero_term_count >= min_term_count).then_some(is_equal)
            });
            comparisons.reduce(|left, right| left && right) == Some(true)
        };
        are_equal(|column| column.file_sum)
            || are_equal(|column| column.group_sum)
            || are_equal(|column| column.long_group_sum)
    }

    /// A footer has one cell, or its numeric columns have text or are all empty.
    fn is_footer(&self, record: &Record, total: &TotalCandidate) -> bool {
        let cells = total.numeric_indexes.iter().map(|&index| record.get_cell(index).trim());
        let mut cells = cells.filter(|cell| !cell.is_empty()).peekable();
        (record.iterate_filled_cells().count() == 1 && self.columns.len() > 1)
            || (cells.peek().is_none() && !total.numeric_indexes.is_empty())
            || cells.any(|cell| !is_numeric(cell, self.format))
    }
}

impl ColumnStatistics {
    fn add_cell(&mut self, cell: &str, format: NumberFormat) {
        if let Some(number) = self.current_number {
            self.number_count += 1;
            for sum in [&mut self.file_sum, &mut self.group_sum, &mut self.long_group_sum] {
                sum.nonzero_term_count += u64::from(number != 0.0);
                sum.value += number;
            }
        } else if is_formatted_number(cell, format) {
            self.number_count += 1;
        } else if !cell.is_empty() {
            self.text_count += 1;
        }
    }
}

fn is_numeric(cell: &str, format: NumberFormat) -> bool {
    format.parse_number(cell).is_some() || is_formatted_number(cell, format)
}

/// Returns whether `cell` is like `$4.25`, or like `1,200` in a `format` without digit groups.
fn is_formatted_number(cell: &str, format: NumberFormat) -> bool {
    !cell.is_empty()
        && !cell.contains(char::is_alphabetic)
        && (has_unit(cell) || format.is_separator_required(cell))
}

/// Returns the key or the only text of `record`, if it is one of [`TOTAL_LABELS`].
fn find_total_label(record: &Record, key_index: usize) -> Option<&str> {
    iterate_labels(record, key_index).find(|cell| is_total_label(cell))
}

/// Returns the key or the only text of `record`, if its first or last word is one of [`TOTAL_LABELS`].
fn find_subtotal_label(record: &Record, key_index: usize) -> Option<&str> {
    iterate_labels(record, key_index).find(|cell| {
        let mut words = cell.split_whitespace();
        [words.next(), words.next_back()].into_iter().flatten().any(is_total_label)
    })
}

fn is_total_label(text: &str) -> bool {
    let label = text.trim().trim_end_matches(':');
    TOTAL_LABELS.iter().any(|total| total.eq_ignore_ascii_case(label))
}

/// Iterates over the key of `record`, and its only cell with letters.
fn iterate_labels(record: &Record, key_index: usize) -> impl Iterator<Item = &str> {
    let mut texts =
        record.iterate_trimmed_cells().filter(|cell| cell.contains(char::is_alphabetic));
    let only_text = texts.next().filter(|_| texts.next().is_none());
    [Some(record.get_cell(key_index)), only_text].into_iter().flatten()
}

fn create_total_error(line: u64, reason: &str) -> ImportError {
    let advice = "delete it and any footer, or make it the first row if it is a row";
    ImportError::at_line(line, format!("{reason}; {advice}"))
}
