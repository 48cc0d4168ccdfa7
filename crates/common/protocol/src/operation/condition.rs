//! Conditions on a row.

use std::cmp::Ordering;
use std::fmt;

use crate::encoding::{quote_bytes, read_byte, read_slice, read_varint, write_slice, write_varint};
use crate::id::LogIndex;
use crate::row::VersionedRow;
use crate::value::{EncodeValue, ValueRef};

const ABSENT_TAG: u8 = 6;
const EXISTS_TAG: u8 = 7;
const VERSION_TAG: u8 = 8;
/// Precedes the default value and the comparison of a [`Condition::FieldOrDefault`].
const DEFAULT_TAG: u8 = 9;

/// How a field is compared with an operand. The discriminant is the tag of the encoded condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    /// The field equals the operand. An integer equals a float of the same value, also within a
    /// list or a map.
    Eq,
    /// The field is present and does not equal the operand.
    Ne,
    /// The field is less than the operand.
    Lt,
    /// The field is at most the operand.
    Lte,
    /// The field is greater than the operand.
    Gt,
    /// The field is at least the operand.
    Gte,
}

impl Comparison {
    /// Every comparison, in the order of the discriminants.
    pub const ALL: [Self; 6] = [Self::Eq, Self::Ne, Self::Lt, Self::Lte, Self::Gt, Self::Gte];

    /// Returns the name of the comparison in the public interfaces.
    pub fn get_name(self) -> &'static str {
        ["eq", "ne", "lt", "lte", "gt", "gte"][self as usize]
    }

    /// Returns whether the comparison needs an order of its values.
    pub fn needs_order(self) -> bool {
        !matches!(self, Self::Eq | Self::Ne)
    }

    /// Returns whether any value satisfies the comparison with `operand`, as far as its type tells.
    #[inline]
    pub fn can_hold(self, operand: ValueRef) -> bool {
        match operand {
            ValueRef::Null | ValueRef::List(_) | ValueRef::Map(_) => !self.needs_order(),
            ValueRef::Float(float) if float.is_nan() => self == Self::Ne,
            _ => true,
        }
    }

    /// Returns whether the comparison holds. Values [without an order](ValueRef::compare) satisfy
    /// only `Eq` or `Ne`.
    #[inline(always)]
    pub fn evaluate(self, value: ValueRef, operand: ValueRef) -> bool {
        let ordering = value.compare(operand);
        let is_equal = || ordering.map_or_else(|| value.is_equal_to(operand), Ordering::is_eq);
        match self {
            Self::Eq => is_equal(),
            Self::Ne => !is_equal(),
            Self::Lt => ordering.is_some_and(Ordering::is_lt),
            Self::Lte => ordering.is_some_and(Ordering::is_le),
            Self::Gt => ordering.is_some_and(Ordering::is_gt),
            Self::Gte => ordering.is_some_and(Ordering::is_ge),
        }
    }
}

/// A predicate on a row, tested before its operation applies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition<'a> {
    /// The row exists, or is absent.
    Exists(bool),
    /// The row has this version. An absent row has version 0.
    Version(LogIndex),
    /// A comparison, which is false if the row or the field is absent.
    Field {
        /// The name of the field.
        field: &'a [u8],
        /// How the field is compared.
        comparison: Comparison,
        /// The right-hand side.
        operand: ValueRef<'a>,
    },
    /// A comparison that uses a default value if the row or the field is absent.
    FieldOrDefault(DefaultedComparison<'a>),
}

/// The encoding of a [`Condition::FieldOrDefault`]. See [`Condition::get_comparison`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DefaultedComparison<'a>(&'a [u8]);

/// A condition on a field, with or without a default.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FieldComparison<'a> {
    /// The name of the field.
    pub field: &'a [u8],
    /// How the field is compared.
    pub comparison: Comparison,
    /// The right-hand side.
    pub operand: ValueRef<'a>,
    /// The left-hand side if the row or the field is absent.
    pub default: Option<ValueRef<'a>>,
}

impl<'a> FieldComparison<'a> {
    /// Returns whether the condition holds for a field with `value`, which is `None` if it is absent.
    pub fn evaluate(&self, value: Option<ValueRef>) -> bool {
        value.or(self.default).is_some_and(|value| self.comparison.evaluate(value, self.operand))
    }

    /// Decodes the start of `bytes`, which follow [`DEFAULT_TAG`]. Also returns the length of that part.
    #[inline(never)]
    fn decode(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let input = &mut { bytes };
        let comparison = Self {
            default: Some(ValueRef::read(input)?),
            comparison: *Comparison::ALL.get(usize::from(read_byte(input)?))?,
            field: read_slice(input)?,
            operand: ValueRef::read(input)?,
        };
        Some((comparison, bytes.len() - input.len()))
    }
}

impl<'a> Condition<'a> {
    /// Returns whether the condition holds for `current`, which is `None` for an absent row.
    #[inline(always)]
    pub fn evaluate(&self, current: Option<VersionedRow>) -> bool {
        match *self {
            Self::Exists(exists) => current.is_some() == exists,
            Self::Version(version) => current.map_or(0, |current| current.version) == version,
            Self::Field { field, comparison, operand } => current
                .and_then(|current| current.row.get_field(field))
                .is_some_and(|value| comparison.evaluate(value, operand)),
            Self::FieldOrDefault(_) => self.get_comparison().is_some_and(|comparison| {
                comparison
                    .evaluate(current.and_then(|current| current.row.get_field(comparison.field)))
            }),
        }
    }

    /// Returns whether the condition is on a field.
    #[inline(always)]
    pub fn is_on_field(&self) -> bool {
        matches!(self, Self::Field { .. } | Self::FieldOrDefault(_))
    }

    /// Returns the parts of a condition on a field.
    pub fn get_comparison(&self) -> Option<FieldComparison<'a>> {
        match *self {
            Self::Exists(_) | Self::Version(_) => None,
            Self::Field { field, comparison, operand } => {
                Some(FieldComparison { field, comparison, operand, default: None })
            }
            Self::FieldOrDefault(DefaultedComparison(bytes)) => {
                Some(FieldComparison::decode(bytes)?.0)
            }
        }
    }

    #[inline(always)]
    pub(super) fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(match read_byte(input)? {
            ABSENT_TAG => Self::Exists(false),
            EXISTS_TAG => Self::Exists(true),
            VERSION_TAG => Self::Version(read_varint(input)?),
            DEFAULT_TAG => {
                let (_, length) = FieldComparison::decode(input)?;
                Self::FieldOrDefault(DefaultedComparison(input.split_off(..length)?))
            }
            tag => Self::Field {
                comparison: *Comparison::ALL.get(usize::from(tag))?,
                field: read_slice(input)?,
                operand: ValueRef::read(input)?,
            },
        })
    }

    #[inline]
    pub(super) fn write(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Exists(exists) => output.push(ABSENT_TAG + u8::from(exists)),
            Self::Version(version) => {
                output.push(VERSION_TAG);
                write_varint(output, version);
            }
            Self::Field { field, comparison, operand } => {
                write_field_condition(output, field, comparison, operand);
            }
            Self::FieldOrDefault(DefaultedComparison(bytes)) => {
                output.push(DEFAULT_TAG);
                output.extend_from_slice(bytes);
            }
        }
    }
}

#[inline]
pub(super) fn write_field_condition(
    output: &mut Vec<u8>,
    field: &[u8],
    comparison: Comparison,
    operand: impl EncodeValue,
) {
    output.push(comparison as u8);
    write_slice(output, field);
    operand.encode_value(output);
}

/// Gives the field condition that follows a `default`.
pub(super) fn write_default(output: &mut Vec<u8>, default: impl EncodeValue) {
    output.push(DEFAULT_TAG);
    default.encode_value(output);
}

impl fmt::Display for Condition<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Exists(exists) => write!(formatter, "exists = {exists}"),
            Self::Version(version) => write!(formatter, "version = {version}"),
            Self::Field { .. } | Self::FieldOrDefault(_) => {
                let FieldComparison { field, comparison, operand, default } =
                    self.get_comparison().ok_or(fmt::Error)?;
                write!(formatter, "{} {} ", quote_bytes(field), comparison.get_name())?;
                format_operand(formatter, operand)?;
                let Some(default) = default else { return Ok(()) };
                formatter.write_str(" with default ")?;
                format_operand(formatter, default)
            }
        }
    }
}

fn format_operand(formatter: &mut fmt::Formatter<'_>, operand: ValueRef) -> fmt::Result {
    match operand {
        ValueRef::Boolean(boolean) => write!(formatter, "{boolean}"),
        ValueRef::Integer(integer) => write!(formatter, "{integer}"),
        ValueRef::Float(float) => write!(formatter, "{float:?}"),
        ValueRef::String(text) => write!(formatter, "{}", quote_bytes(text.as_bytes())),
        other => write!(formatter, "<{}>", other.get_type_name()),
    }
}
