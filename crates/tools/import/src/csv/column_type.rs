//! The types of CSV columns: their names, and how each parses a cell.

use std::fmt;
use std::str::FromStr;

use stampede_json::{JsonValue, parse_json};
use stampede_protocol::{Value, quote_bytes};

use super::number::{Number, NumberFormat};

/// The type of every value in a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// The text of the cell.
    String,
    /// A 64-bit integer.
    Integer,
    /// A finite float.
    Float,
    /// `true` or `false`, `t` or `f`, `yes` or `no`, `y` or `n`, `1` or `0`, in any case.
    Boolean,
    /// Any value, in JSON.
    Json,
}

const TYPE_NAMES: [(ColumnType, &str); 5] = [
    (ColumnType::String, "string"),
    (ColumnType::Integer, "integer"),
    (ColumnType::Float, "float"),
    (ColumnType::Boolean, "boolean"),
    (ColumnType::Json, "json"),
];

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(TYPE_NAMES[*self as usize].1)
    }
}

impl FromStr for ColumnType {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let entry = TYPE_NAMES.iter().find(|(_, name)| *name == text);
        entry
            .map(|(column_type, _)| *column_type)
            .ok_or_else(|| format!("type {text:?} is not string, integer, float, boolean or json"))
    }
}

/// Pairs of false and true. Only the first is inferred, since the others are also numbers or codes.
const BOOLEAN_SPELLINGS: [[&str; 2]; 5] =
    [["false", "true"], ["f", "t"], ["no", "yes"], ["n", "y"], ["0", "1"]];

pub(super) fn is_inferred_as_boolean(cell: &str) -> bool {
    BOOLEAN_SPELLINGS[0].iter().any(|text| cell.eq_ignore_ascii_case(text))
}

fn parse_boolean(cell: &str) -> Option<bool> {
    let mut spellings = BOOLEAN_SPELLINGS.as_flattened().iter();
    spellings.position(|text| cell.eq_ignore_ascii_case(text)).map(|index| index % 2 == 1)
}

impl ColumnType {
    pub(super) fn parse_cell(self, cell: &str, format: NumberFormat) -> Option<Value> {
        match self {
            Self::String => Some(cell.into()),
            Self::Boolean => parse_boolean(cell).map(Value::Boolean),
            Self::Json => parse_json::<JsonValue>(cell.as_bytes()).ok().map(|value| value.0),
            Self::Integer => format.parse_number(cell)?.to_integer().map(Value::Integer),
            Self::Float => format
                .parse_number(cell)
                .or_else(|| format.parse_number(&cell.to_ascii_lowercase()))
                .map(Number::to_float)
                .map(Value::Float),
        }
    }

    /// Describes a cell that [`Self::parse_cell`] rejects.
    pub(super) fn describe_invalid_cell(
        self,
        column: &str,
        cell: &str,
        format: NumberFormat,
    ) -> String {
        let subject = format!("{} in column {column:?}", quote_bytes(cell.as_bytes()));
        let advice = if format.is_separator_required(cell) {
            "is ambiguous; pass --decimal-separator point or comma, or".to_owned()
        } else {
            format!("is not of the column's type, {self}; correct it, or pass")
        };
        format!("{subject} {advice} --type '{column}=string'")
    }
}
