//! Infers the narrowest type that keeps every cell of a column.

use stampede_protocol::quote_bytes;

use super::column_type::{ColumnType, is_inferred_as_boolean};
use super::notice::{Notice, NoticeCounter};
use super::number::{Number, NumberFormat, has_unit};
use crate::ImportError;

/// The kinds of cells that a column has.
pub(super) struct ColumnProfile {
    pub name: String,
    /// The type that the user gave.
    pub explicit_type: Option<ColumnType>,
    format: NumberFormat,
    integer_count: u64,
    float_count: u64,
    /// The floats that equal an integer, like `12.0`.
    whole_floats: NoticeCounter,
    /// The strings that are numbers with a plus sign, a leading zero or quoted white space.
    numeric_string_count: u64,
    booleans: NoticeCounter,
    strings: NoticeCounter,
    /// The numbers that a float would round.
    long_numbers: NoticeCounter,
    /// Cells like `1,200` and `$4.25`, which are numbers whose value only the user knows.
    ambiguous_numbers: NoticeCounter,
    /// The floats whose point may separate digit groups.
    ambiguous_floats: NoticeCounter,
    /// Whether one of `ambiguous_floats` ends with a zero.
    has_trailing_zero: bool,
}

impl ColumnProfile {
    pub fn new(name: &str, format: NumberFormat) -> Self {
        Self {
            name: name.to_owned(),
            explicit_type: None,
            format,
            integer_count: 0,
            float_count: 0,
            whole_floats: NoticeCounter::default(),
            numeric_string_count: 0,
            booleans: NoticeCounter::default(),
            strings: NoticeCounter::default(),
            long_numbers: NoticeCounter::default(),
            ambiguous_numbers: NoticeCounter::default(),
            ambiguous_floats: NoticeCounter::default(),
            has_trailing_zero: false,
        }
    }

    /// Adds a cell that has content. Any white space around `text` was in quotes.
    pub fn add_cell(&mut self, text: &str, line: u64) {
        let (name, cell) = (&self.name, text.trim());
        let quote_cell = || quote_bytes(text.as_bytes());
        let describe_widening = || format!("{} makes column {name:?} a string", quote_cell());
        let number = self.format.parse_number(cell);
        if number.is_some_and(|number| !number.is_exact_as_float()) {
            self.long_numbers.add_occurrence(line, || match self.explicit_type {
                Some(_) => format!("{} in column {name:?} is rounded to a float", quote_cell()),
                None => format!("{}, because a float would round it", describe_widening()),
            });
        }
        match number {
            _ if is_code(cell) || number.is_some() && cell != text => {
                self.numeric_string_count += u64::from(number.is_some());
                self.strings.add_occurrence(line, describe_widening);
            }
            Some(Number::Integer(_)) => self.integer_count += 1,
            Some(float) => {
                self.float_count += 1;
                if float.to_integer().is_some() {
                    self.whole_floats.add_occurrence(line, || {
                        format!(
                            "{} is stored as an integer, because column {name:?} has only whole \
                             numbers; pass --type '{name}=float' for floats",
                            quote_cell()
                        )
                    });
                }
                let strict_format = NumberFormat::PlainWithSemicolons;
                if !matches!(self.format, NumberFormat::Explicit(_))
                    && cell.as_bytes().iter().rev().nth(3) == Some(&b'.')
                    && strict_format.is_separator_required(cell)
                {
                    self.has_trailing_zero |= cell.ends_with('0');
                    self.ambiguous_floats.add_occurrence(line, || {
                        ColumnType::Float.describe_invalid_cell(name, cell, strict_format)
                    });
                }
            }
            None if is_inferred_as_boolean(text) => {
                self.booleans.add_occurrence(line, describe_widening);
            }
            None if self.strings.get_count() == 0
                && (self.format.is_separator_required(cell) || has_unit(cell)) =>
            {
                self.ambiguous_numbers.add_occurrence(line, || {
                    ColumnType::Float.describe_invalid_cell(name, cell, self.format)
                });
            }
            None => self.strings.add_occurrence(line, describe_widening),
        }
    }

    /// Returns the type, and a notice that names the cell that widened it or is converted.
    pub fn infer_type(self) -> Result<(ColumnType, Option<Notice>), ImportError> {
        let has_only_ambiguous_floats = self.ambiguous_floats.get_count() == self.float_count;
        // Commas suggest a decimal point, but no program writes both `12` and `1.200` with one.
        let is_ambiguous = has_only_ambiguous_floats
            && (!matches!(self.format, NumberFormat::Plain)
                || self.has_trailing_zero && self.integer_count > 0);
        if let Some(column_type) = self.explicit_type {
            let notice = match column_type {
                ColumnType::Integer | ColumnType::Float if is_ambiguous => {
                    self.ambiguous_floats.reject_occurrences()?;
                    self.long_numbers.0.filter(|_| column_type == ColumnType::Float)
                }
                ColumnType::Integer if has_only_ambiguous_floats => self.ambiguous_floats.0,
                ColumnType::Float => self.long_numbers.0,
                _ => None,
            };
            return Ok((column_type, notice));
        }
        let has_booleans = self.booleans.get_count() > 0;
        let has_numbers = self.integer_count
            + self.float_count
            + self.numeric_string_count
            + self.ambiguous_numbers.get_count()
            > 0;
        if self.strings.get_count() > 0 || !(has_numbers || has_booleans) {
            let notice = self.strings.0.filter(|_| has_numbers || has_booleans);
            return Ok((ColumnType::String, notice));
        } else if has_booleans && has_numbers {
            return Ok((ColumnType::String, self.booleans.0));
        }
        self.ambiguous_numbers.reject_occurrences()?;
        if is_ambiguous {
            self.ambiguous_floats.reject_occurrences()?;
        }
        Ok(if has_booleans {
            (ColumnType::Boolean, None)
        } else if self.float_count == self.whole_floats.get_count() {
            (ColumnType::Integer, self.whole_floats.0)
        } else if self.long_numbers.get_count() == 0 {
            (ColumnType::Float, None)
        } else {
            (ColumnType::String, self.long_numbers.0)
        })
    }
}

/// Returns whether a number would lose a leading zero or the sign of `cell`.
fn is_code(cell: &str) -> bool {
    let digits = cell.trim_start_matches(['-', '−']);
    matches!(digits.as_bytes(), [b'+', ..] | [b'0', b'0'..=b'9', ..])
        || (digits == "0" && cell != "0")
}
