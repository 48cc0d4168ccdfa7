//! Rows: maps of named, typed fields, held in their encoding.
//!
//! A row is a sequence of `(name, value)` in strictly ascending byte order of the names.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::encoding::{
    ShortBuffer, compare_names, encode_zigzag, insert_with, is_same_name, read_byte, read_sequence,
    read_signed, read_slice, write_slice,
};
use crate::id::LogIndex;
use crate::value::{EncodeValue, INTEGER_TAG, Value, ValueRef, skip_value};

/// Sizes the first allocation of a collected row.
const TYPICAL_FIELD_BYTES: usize = 16;

/// A borrowed, encoded row.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RowRef<'a>(&'a [u8]);

/// A row that exists, with its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionedRow<'a> {
    /// The fields.
    pub row: RowRef<'a>,
    /// The log index of the last change.
    pub version: LogIndex,
}

/// One field whose value has not been decoded.
#[derive(Clone, Copy)]
pub(crate) struct EncodedField<'a> {
    pub name: &'a [u8],
    pub value: &'a [u8],
    /// The encoding of the name and the value.
    pub bytes: &'a [u8],
}

impl<'a> EncodedField<'a> {
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let start = *input;
        let (name, value) = (read_slice(input)?, skip_value(input)?);
        Some(Self { name, value, bytes: &start[..start.len() - input.len()] })
    }

    #[inline(always)]
    pub fn decode_value(mut self) -> Option<ValueRef<'a>> {
        ValueRef::read(&mut self.value)
    }
}

impl<'a> RowRef<'a> {
    /// Wraps bytes that were validated before. Malformed bytes read as missing fields.
    #[inline]
    pub fn from_trusted_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns the encoding.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Returns the value of the field `name`, or `None` if it is absent.
    #[inline]
    pub fn get_field(self, name: impl AsRef<[u8]>) -> Option<ValueRef<'a>> {
        ValueRef::read(&mut self.skip_to_value(name.as_ref())?)
    }

    /// Returns the bytes of the row that encode the value of the integer field `name`, and appends
    /// their replacement after an addition of `delta`, which wraps, to `sum`.
    #[inline(always)]
    pub fn compute_addition(
        self,
        name: &[u8],
        delta: i64,
        sum: &mut ShortBuffer,
    ) -> Option<Range<usize>> {
        let mut input = self.skip_to_value(name)?;
        read_byte(&mut input).filter(|&tag| tag == INTEGER_TAG)?;
        let start = self.0.len() - input.len();
        // A small step mostly changes only the lowest group of 7 bits, whose lowest bit is the sign.
        let low_byte = *input.first()?;
        let step = if low_byte & 1 == 0 { delta } else { delta.wrapping_neg() };
        if let low_bits @ 0..64 = i64::from(low_byte >> 1 & 63).wrapping_add(step) {
            sum.push_byte(low_byte & 0x81 | (low_bits as u8) << 1);
            return Some(start..start + 1);
        }
        sum.push_varint(encode_zigzag(read_signed(&mut input)?.wrapping_add(delta)));
        Some(start..self.0.len() - input.len())
    }

    /// Drops the fields that sort before `name`, so that a search for ascending names takes one pass.
    #[inline(always)]
    pub fn skip_fields_before(&mut self, name: &[u8]) -> Self {
        let mut input = self.0;
        while read_slice(&mut input).is_some_and(|other| compare_names(other, name).is_lt())
            && skip_value(&mut input).is_some()
        {
            self.0 = input;
        }
        *self
    }

    /// Returns the encoding from the value of the field `name` on.
    #[inline(always)]
    fn skip_to_value(self, name: &[u8]) -> Option<&'a [u8]> {
        let mut input = self.0;
        while !is_same_name(read_slice(&mut input)?, name) {
            skip_value(&mut input)?;
        }
        Some(input)
    }

    /// Returns the field `name`, or `None` if it is absent or not an integer.
    #[inline]
    pub fn get_integer(self, name: impl AsRef<[u8]>) -> Option<i64> {
        self.get_field(name)?.as_integer()
    }

    /// Iterates over the fields in the order of their names.
    pub fn iterate(self) -> impl Iterator<Item = (&'a str, ValueRef<'a>)> + Clone {
        self.iterate_encoded()
            .map_while(|field| Some((str::from_utf8(field.name).ok()?, field.decode_value()?)))
    }

    /// Copies the row.
    pub fn to_row(self) -> Row {
        Row(self.0.to_vec())
    }

    /// Decodes every field.
    pub fn to_map(self) -> BTreeMap<String, Value> {
        self.iterate().map(|(name, value)| (name.to_owned(), value.to_value())).collect()
    }

    #[inline]
    pub(crate) fn iterate_encoded(self) -> impl Iterator<Item = EncodedField<'a>> + Clone {
        read_sequence!(self.0, EncodedField::read)
    }
}

impl fmt::Debug for RowRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.to_map()).finish()
    }
}

/// An owned, encoded row.
///
/// ```
/// # use stampede_protocol::Row;
/// let row = Row::new().with("sku", "sku-7").with("available", 12);
/// assert_eq!(row.get_integer("available"), Some(12));
/// ```
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Row(Vec<u8>);

impl Row {
    /// Creates a row without fields.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates a row without fields, with room for `byte_count` encoded bytes.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self(Vec::with_capacity(byte_count))
    }

    /// Returns the row with the field `name` set to `value`.
    #[must_use]
    pub fn with(mut self, name: &str, value: impl EncodeValue) -> Self {
        self.set(name, value);
        self
    }

    /// Sets the field `name`, in time linear in the number of fields. Use `collect` for many.
    pub fn set(&mut self, name: &str, value: impl EncodeValue) -> &mut Self {
        let mut offset = 0;
        let mut replaced_length = 0;
        for field in self.to_ref().iterate_encoded() {
            match field.name.cmp(name.as_bytes()) {
                std::cmp::Ordering::Less => offset += field.bytes.len(),
                std::cmp::Ordering::Equal => replaced_length = field.bytes.len(),
                std::cmp::Ordering::Greater => break,
            }
        }
        self.0.drain(offset..offset + replaced_length);
        insert_with(&mut self.0, offset, |output| write_field(output, name.as_bytes(), value));
        self
    }

    /// Removes every field and keeps the allocation.
    pub fn clear(&mut self) -> &mut Self {
        self.0.clear();
        self
    }

    /// Borrows the row.
    #[inline]
    pub fn to_ref(&self) -> RowRef<'_> {
        RowRef(&self.0)
    }

    /// Returns the value of the field `name`, or `None` if it is absent.
    pub fn get_field(&self, name: &str) -> Option<ValueRef<'_>> {
        self.to_ref().get_field(name)
    }

    /// Returns the field `name`, or `None` if it is absent or not an integer.
    pub fn get_integer(&self, name: &str) -> Option<i64> {
        self.to_ref().get_integer(name)
    }

    /// Returns the field `name`, or `None` if it is absent or not a string.
    pub fn get_str(&self, name: &str) -> Option<&str> {
        self.get_field(name)?.as_str()
    }
}

#[inline]
pub(crate) fn write_field(output: &mut Vec<u8>, name: &[u8], value: impl EncodeValue) {
    write_slice(output, name);
    value.encode_value(output);
}

/// Of several fields with one name, the last is kept.
impl<N: AsRef<str>, V: EncodeValue> FromIterator<(N, V)> for Row {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(fields: I) -> Self {
        let mut fields = Vec::from_iter(fields);
        fields.reverse();
        fields.sort_by(|left, right| left.0.as_ref().cmp(right.0.as_ref()));
        fields.dedup_by(|left, right| left.0.as_ref() == right.0.as_ref());
        let mut bytes = Vec::with_capacity(fields.len() * TYPICAL_FIELD_BYTES);
        for (name, value) in fields {
            write_field(&mut bytes, name.as_ref().as_bytes(), value);
        }
        Self(bytes)
    }
}

impl<'a> From<&'a Row> for RowRef<'a> {
    #[inline]
    fn from(row: &'a Row) -> Self {
        row.to_ref()
    }
}

impl EncodeValue for Row {
    fn encode_value(&self, output: &mut Vec<u8>) {
        ValueRef::Map(self.to_ref()).encode_value(output);
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_ref().fmt(formatter)
    }
}
