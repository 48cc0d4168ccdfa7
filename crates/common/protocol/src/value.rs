//! The values of fields: owned, borrowed and encoded.
//!
//! An encoded value is a tag byte and a payload.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::encoding::{
    is_utf8, read_byte, read_sequence, read_signed, read_slice, read_varint, write_signed,
    write_slice, write_slice_with,
};
use crate::placeholder::{PLACEHOLDER_TAG, Placeholder};
use crate::row::RowRef;

const NULL_TAG: u8 = 0;
const FALSE_TAG: u8 = 1;
const TRUE_TAG: u8 = 2;
pub(crate) const INTEGER_TAG: u8 = 3;
const FLOAT_TAG: u8 = 4;
pub(crate) const STRING_TAG: u8 = 5;
pub(crate) const BYTES_TAG: u8 = 6;
pub(crate) const LIST_TAG: u8 = 7;
pub(crate) const MAP_TAG: u8 = 8;

/// An owned value.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// The null value. A field that holds it is present.
    Null,
    /// A boolean.
    Boolean(bool),
    /// A signed 64-bit integer.
    Integer(i64),
    /// A 64-bit float.
    Float(f64),
    /// UTF-8 text.
    String(String),
    /// Arbitrary bytes.
    Bytes(Vec<u8>),
    /// A list of values of any types.
    List(Vec<Value>),
    /// Named values.
    Map(BTreeMap<String, Value>),
    /// A value that the commit supplies. Only a write holds one.
    Placeholder(Placeholder),
}

/// A value that borrows from an encoded row or operation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueRef<'a> {
    /// The null value.
    Null,
    /// A boolean.
    Boolean(bool),
    /// A signed 64-bit integer.
    Integer(i64),
    /// A 64-bit float.
    Float(f64),
    /// UTF-8 text.
    String(&'a str),
    /// Arbitrary bytes.
    Bytes(&'a [u8]),
    /// A list of values of any types.
    List(ListRef<'a>),
    /// Named values, encoded like a row.
    Map(RowRef<'a>),
    /// A value that the commit supplies. Only a write holds one.
    Placeholder(Placeholder),
}

/// The encoded items of a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListRef<'a>(pub(crate) &'a [u8]);

impl<'a> ListRef<'a> {
    /// Iterates over the items.
    pub fn iterate(self) -> impl Iterator<Item = ValueRef<'a>> + Clone {
        read_sequence!(self.0, ValueRef::read)
    }
}

impl<'a> ValueRef<'a> {
    /// Removes one value from `input`. The content of a list or map is not inspected.
    #[inline(always)]
    pub(crate) fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(match read_byte(input)? {
            NULL_TAG => Self::Null,
            FALSE_TAG => Self::Boolean(false),
            TRUE_TAG => Self::Boolean(true),
            INTEGER_TAG => Self::Integer(read_signed(input)?),
            FLOAT_TAG => Self::Float(f64::from_le_bytes(input.split_off(..8)?.try_into().ok()?)),
            STRING_TAG => Self::String(str::from_utf8(read_slice(input)?).ok()?),
            BYTES_TAG => Self::Bytes(read_slice(input)?),
            LIST_TAG => Self::List(ListRef(read_slice(input)?)),
            MAP_TAG => Self::Map(RowRef::from_trusted_bytes(read_slice(input)?)),
            PLACEHOLDER_TAG => Self::Placeholder(Placeholder::read(input)?),
            _ => return None,
        })
    }

    /// Returns the integer, or `None` for another type.
    #[inline]
    pub fn as_integer(self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(integer) } else { None }
    }

    /// Returns the text, or `None` for another type.
    #[inline]
    pub fn as_str(self) -> Option<&'a str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    /// Returns the bytes, or `None` for another type.
    #[inline]
    pub fn as_bytes(self) -> Option<&'a [u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    /// Returns the list, or `None` for another type.
    #[inline]
    pub fn as_list(self) -> Option<ListRef<'a>> {
        if let Self::List(list) = self { Some(list) } else { None }
    }

    /// Returns the name of the type, for error messages.
    pub fn get_type_name(self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Integer(_) => "integer",
            Self::Float(_) => "float",
            Self::String(_) => "string",
            Self::Bytes(_) => "bytes",
            Self::List(_) => "list",
            Self::Map(_) => "map",
            Self::Placeholder(_) => "placeholder",
        }
    }

    /// Copies the value.
    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Boolean(boolean) => Value::Boolean(boolean),
            Self::Integer(integer) => Value::Integer(integer),
            Self::Float(float) => Value::Float(float),
            Self::String(text) => Value::String(text.to_owned()),
            Self::Bytes(bytes) => Value::Bytes(bytes.to_vec()),
            Self::List(list) => Value::List(list.iterate().map(Self::to_value).collect()),
            Self::Map(map) => Value::Map(map.to_map()),
            Self::Placeholder(placeholder) => Value::Placeholder(placeholder),
        }
    }

    /// The equality of conditions: numbers compare by value at any depth, and NaN equals nothing.
    /// `==` also distinguishes an integer from a float.
    pub fn is_equal_to(self, other: ValueRef) -> bool {
        match (self, other) {
            (Self::List(left), ValueRef::List(right)) => {
                are_pairwise_equal(left.iterate(), right.iterate(), ValueRef::is_equal_to)
            }
            (Self::Map(left), ValueRef::Map(right)) => {
                are_pairwise_equal(left.iterate(), right.iterate(), |left, right| {
                    left.0 == right.0 && left.1.is_equal_to(right.1)
                })
            }
            (Self::Null, ValueRef::Null) => true,
            _ => self.compare(other) == Some(Ordering::Equal),
        }
    }

    /// Orders two numbers by value, and two strings, byte strings or booleans by their bytes.
    /// Other pairs, and NaN, have no order.
    #[inline(always)]
    pub fn compare(self, other: ValueRef) -> Option<Ordering> {
        use ValueRef::*;
        match (self, other) {
            (Integer(left), Integer(right)) => Some(left.cmp(&right)),
            (Float(left), Float(right)) => left.partial_cmp(&right),
            (Integer(left), Float(right)) => compare_integer_with_float(left, right),
            (Float(left), Integer(right)) => {
                compare_integer_with_float(right, left).map(Ordering::reverse)
            }
            (String(left), String(right)) => Some(left.cmp(right)),
            (Bytes(left), Bytes(right)) => Some(left.cmp(right)),
            (Boolean(left), Boolean(right)) => Some(left.cmp(&right)),
            _ => None,
        }
    }
}

fn are_pairwise_equal<L, R>(
    mut left: impl Iterator<Item = L>,
    mut right: impl Iterator<Item = R>,
    is_equal: impl Fn(L, R) -> bool,
) -> bool {
    left.all(|item| right.next().is_some_and(|other| is_equal(item, other)))
        && right.next().is_none()
}

/// Compares exactly: `integer as f64` rounds above 2^53, so a tie is decided among integers.
fn compare_integer_with_float(integer: i64, float: f64) -> Option<Ordering> {
    let rounded = (integer as f64).partial_cmp(&float)?;
    Some(rounded.then(i128::from(integer).cmp(&(float as i128))))
}

/// Removes one value from `input` without decoding it, and returns its encoding.
#[inline(always)]
pub(crate) fn skip_value<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let start = *input;
    match read_byte(input)? {
        NULL_TAG | FALSE_TAG | TRUE_TAG => {}
        INTEGER_TAG => _ = read_varint(input)?,
        FLOAT_TAG => _ = input.split_off(..8)?,
        STRING_TAG..=MAP_TAG => _ = read_slice(input)?,
        tag => _ = read_varint(input).filter(|_| tag == PLACEHOLDER_TAG)?,
    }
    Some(&start[..start.len() - input.len()])
}

/// Like [`ValueRef::read`], but returns a string as null, which spares it the conversion to `str`.
#[inline(always)]
pub(crate) fn read_for_validation<'a>(input: &mut &'a [u8]) -> Option<ValueRef<'a>> {
    let [STRING_TAG, remainder @ ..] = *input else { return ValueRef::read(input) };
    *input = remainder;
    is_utf8(read_slice(input)?).then_some(ValueRef::Null)
}

/// Appends a list whose encoded items `write_items` appends.
#[inline]
pub fn write_list(output: &mut Vec<u8>, write_items: impl FnOnce(&mut Vec<u8>)) {
    output.push(LIST_TAG);
    write_slice_with(output, write_items);
}

/// A type that can be stored in a field. Slices and vectors of `u8` are stored as bytes.
pub trait EncodeValue {
    /// Appends exactly one encoded value to `output`.
    fn encode_value(&self, output: &mut Vec<u8>);
}

impl EncodeValue for ValueRef<'_> {
    #[inline]
    fn encode_value(&self, output: &mut Vec<u8>) {
        let (tag, content) = match *self {
            Self::Null => return output.push(NULL_TAG),
            Self::Boolean(boolean) => return output.push(FALSE_TAG + u8::from(boolean)),
            Self::Integer(integer) => {
                output.push(INTEGER_TAG);
                return write_signed(output, integer);
            }
            Self::Float(float) => {
                output.push(FLOAT_TAG);
                return output.extend_from_slice(&float.to_le_bytes());
            }
            Self::String(text) => (STRING_TAG, text.as_bytes()),
            Self::Bytes(bytes) => (BYTES_TAG, bytes),
            Self::List(list) => (LIST_TAG, list.0),
            Self::Map(map) => (MAP_TAG, map.as_bytes()),
            Self::Placeholder(placeholder) => return placeholder.encode_value(output),
        };
        output.push(tag);
        write_slice(output, content);
    }
}

impl EncodeValue for Value {
    fn encode_value(&self, output: &mut Vec<u8>) {
        match self {
            Self::Null => ValueRef::Null.encode_value(output),
            Self::Boolean(boolean) => boolean.encode_value(output),
            Self::Integer(integer) => integer.encode_value(output),
            Self::Float(float) => float.encode_value(output),
            Self::String(text) => text.encode_value(output),
            Self::Bytes(bytes) => bytes.encode_value(output),
            Self::Placeholder(placeholder) => placeholder.encode_value(output),
            Self::List(items) => {
                write_list(output, |output| items.iter().for_each(|item| item.encode_value(output)))
            }
            Self::Map(fields) => {
                output.push(MAP_TAG);
                write_slice_with(output, |output| {
                    for (name, value) in fields {
                        write_slice(output, name.as_bytes());
                        value.encode_value(output);
                    }
                });
            }
        }
    }
}

impl<T: EncodeValue + ?Sized> EncodeValue for &T {
    #[inline]
    fn encode_value(&self, output: &mut Vec<u8>) {
        (**self).encode_value(output);
    }
}

impl<T: EncodeValue> EncodeValue for Option<T> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        match self {
            Some(value) => value.encode_value(output),
            None => ValueRef::Null.encode_value(output),
        }
    }
}

macro_rules! implement_scalars {
    ($($source:ty => $variant:ident),*) => {$(
        impl EncodeValue for $source {
            #[inline]
            fn encode_value(&self, output: &mut Vec<u8>) {
                ValueRef::$variant((*self).into()).encode_value(output);
            }
        }

        impl From<$source> for Value {
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}
implement_scalars!(bool => Boolean, i32 => Integer, u32 => Integer, i64 => Integer, f64 => Float);

macro_rules! implement_slices {
    ($($borrowed:ty, $owned:ty => $variant:ident),*) => {$(
        impl EncodeValue for $borrowed {
            #[inline]
            fn encode_value(&self, output: &mut Vec<u8>) {
                ValueRef::$variant(self).encode_value(output);
            }
        }

        impl EncodeValue for $owned {
            #[inline]
            fn encode_value(&self, output: &mut Vec<u8>) {
                ValueRef::$variant(self).encode_value(output);
            }
        }

        impl From<&$borrowed> for Value {
            fn from(source: &$borrowed) -> Self {
                Self::$variant(source.into())
            }
        }

        impl From<$owned> for Value {
            fn from(source: $owned) -> Self {
                Self::$variant(source)
            }
        }
    )*};
}
implement_slices!(str, String => String, [u8], Vec<u8> => Bytes);
