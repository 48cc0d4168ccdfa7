//! The primitives from which values, rows, operations and results are encoded.
//!
//! A varint is unsigned LEB128 of minimal length. A slice is a varint length and that many bytes. A
//! record is a little-endian `u32` that holds `body length << 8 | tag`, and the body. Every reader
//! returns `None` for malformed input.

use std::cmp::Ordering;
use std::num::NonZeroUsize;

pub(crate) const RECORD_HEADER_BYTES: usize = 4;
const MAX_VARINT_BYTES: usize = 10;
/// The highest bit of each byte of a word.
const HIGH_BITS: u64 = 0x8080_8080_8080_8080;

/// Appends `value` as a varint.
#[inline(always)]
pub fn write_varint(output: &mut Vec<u8>, value: u64) {
    if value < 0x80 {
        output.push(value as u8);
    } else {
        let (bytes, length) = encode_long_varint(value);
        output.extend_from_slice(&bytes);
        output.truncate(output.len() - bytes.len() + length);
    }
}

/// Returns the length of `value` as a varint.
#[inline(always)]
pub(crate) fn count_varint_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Returns the encoding of `value`, padded with zeros, and its length.
#[inline(always)]
fn encode_long_varint(value: u64) -> ([u8; MAX_VARINT_BYTES], usize) {
    let mut bytes = [0; MAX_VARINT_BYTES];
    if value < 1 << 14 {
        bytes[..2].copy_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]);
        return (bytes, 2);
    }
    let length = count_varint_bytes(value);
    // Opens a gap after each group of 28 bits, then of 14, then of 7.
    let mut bits = (value & 0x00ff_ffff_f000_0000) << 4 | value & 0x0000_0000_0fff_ffff;
    bits = (bits & 0x0fff_c000_0fff_c000) << 2 | bits & 0x0000_3fff_0000_3fff;
    bits = (bits & 0x3f80_3f80_3f80_3f80) << 1 | bits & 0x007f_007f_007f_007f;
    let word = bits | HIGH_BITS >> (8 * 9_usize.saturating_sub(length));
    bytes[..8].copy_from_slice(&word.to_le_bytes());
    bytes[8..].copy_from_slice(&[(value >> 56) as u8, (value >> 63) as u8]);
    (bytes, length)
}

/// Removes one byte from `input`.
#[inline(always)]
pub fn read_byte(input: &mut &[u8]) -> Option<u8> {
    input.split_off_first().copied()
}

/// Removes one varint from `input`.
#[inline(always)]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    if let &[low @ ..0x80, ref remainder @ ..] = *input {
        *input = remainder;
        return Some(low.into());
    }
    std::hint::cold_path();
    let (value, length) = decode_long_varint(input)?;
    *input = input.get(length.get()..)?;
    Some(value)
}

/// Returns the value and the length. It takes `input` by value, so that the callers of
/// [`read_varint`] keep theirs in registers.
#[inline(never)]
fn decode_long_varint(input: &[u8]) -> Option<(u64, NonZeroUsize)> {
    if let [low, high @ 1..0x80, ..] = *input {
        return Some((u64::from(low & 0x7f) | u64::from(high) << 7, NonZeroUsize::new(2)?));
    }
    if let [low, middle @ 0x80..=0xff, high @ 1..0x80, ..] = *input {
        let value = u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14;
        return Some((value, NonZeroUsize::new(3)?));
    }
    if let Some(word) = input.first_chunk().map(|bytes| u64::from_le_bytes(*bytes))
        && !word & HIGH_BITS != 0
    {
        let length = (!word & HIGH_BITS).trailing_zeros() as usize / 8 + 1;
        // Removes the gaps between the groups of 7 bits, then of 14, then of 28.
        let mut bits = word & !HIGH_BITS & u64::MAX >> (64 - 8 * length);
        bits = (bits & 0x7f00_7f00_7f00_7f00) >> 1 | bits & 0x007f_007f_007f_007f;
        bits = (bits & 0x3fff_0000_3fff_0000) >> 2 | bits & 0x0000_3fff_0000_3fff;
        bits = (bits & 0x0fff_ffff_0000_0000) >> 4 | bits & 0x0000_0000_0fff_ffff;
        return (input[length - 1] != 0).then_some((bits, NonZeroUsize::new(length)?));
    }
    let mut value = 0;
    for (index, &byte) in input.iter().enumerate().take(10) {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return (byte != 0 && (index < 9 || byte == 1))
                .then_some((value, NonZeroUsize::new(index + 1)?));
        }
    }
    None
}

/// Appends the zigzag encoding of `value` as a varint.
#[inline(always)]
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, encode_zigzag(value));
}

/// Removes what [`write_signed`] appends from `input`.
#[inline(always)]
pub fn read_signed(input: &mut &[u8]) -> Option<i64> {
    let zigzag = read_varint(input)?;
    Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

#[inline(always)]
pub(crate) fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// A few encoded integers, on the stack.
#[derive(Clone, Copy, Default)]
pub struct ShortBuffer {
    bytes: [u8; Self::CAPACITY],
    length: usize,
}

impl ShortBuffer {
    /// The largest number of bytes.
    pub const CAPACITY: usize = 24;

    /// Appends `byte`.
    #[inline(always)]
    pub fn push_byte(&mut self, byte: u8) {
        self.bytes[self.length] = byte;
        self.length += 1;
    }

    /// Appends `value` as a varint.
    #[inline(always)]
    pub fn push_varint(&mut self, value: u64) {
        if value < 0x80 {
            return self.push_byte(value as u8);
        }
        let (bytes, length) = encode_long_varint(value);
        self.bytes[self.length..][..MAX_VARINT_BYTES].copy_from_slice(&bytes);
        self.length += length;
    }

    /// Appends `value` as 8 little-endian bytes.
    #[inline(always)]
    pub fn push_fixed(&mut self, value: u64) {
        self.bytes[self.length..][..size_of::<u64>()].copy_from_slice(&value.to_le_bytes());
        self.length += size_of::<u64>();
    }

    /// Appends the bytes to `output`. A copy of constant length needs no call of `memcpy`.
    #[inline(always)]
    pub fn append_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.bytes);
        output.truncate(output.len() - Self::CAPACITY + self.length);
    }
}

impl std::ops::Deref for ShortBuffer {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Appends `bytes` as a slice.
#[inline(always)]
pub fn write_slice(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    append_bytes(output, bytes);
}

/// Appends `bytes` without their length.
#[inline(always)]
pub fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    // Most sort keys are empty, and an AVX-512 `memcpy` from a dangling pointer is slow.
    if !bytes.is_empty() {
        output.extend_from_slice(bytes);
    }
}

/// Removes one slice from `input`.
#[inline(always)]
pub fn read_slice<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(input)?).ok()?;
    input.split_off(..length)
}

/// Writes the bytes that `write_content` appends as one slice.
#[inline]
pub(crate) fn write_slice_with(output: &mut Vec<u8>, write_content: impl FnOnce(&mut Vec<u8>)) {
    let offset = output.len();
    output.push(0);
    write_content(output);
    replace_varint(output, offset, (output.len() - offset - 1) as u64);
}

/// Replaces the varint at `offset`, and moves the following bytes if its length changes.
#[inline]
pub fn replace_varint(buffer: &mut Vec<u8>, offset: usize, value: u64) {
    if value < 0x80 && buffer[offset] < 0x80 {
        buffer[offset] = value as u8;
        return;
    }
    let old_length = 1 + buffer[offset..].iter().take_while(|byte| **byte >= 0x80).count();
    let new_length = count_varint_bytes(value);
    let bytes = (0..new_length)
        .map(|index| (value >> (7 * index)) as u8 & 0x7f | u8::from(index + 1 < new_length) << 7);
    buffer.splice(offset..offset + old_length, bytes);
}

/// Inserts the bytes that `write_content` appends at `offset`, and returns their length.
#[inline]
pub(crate) fn insert_with(
    buffer: &mut Vec<u8>,
    offset: usize,
    write_content: impl FnOnce(&mut Vec<u8>),
) -> usize {
    let old_length = buffer.len();
    write_content(buffer);
    let inserted_length = buffer.len() - old_length;
    buffer[offset..].rotate_right(inserted_length);
    inserted_length
}

/// Starts a record and returns its offset, for [`finish_record`].
#[inline]
pub(crate) fn begin_record(output: &mut Vec<u8>, tag: u8) -> usize {
    output.extend_from_slice(&[tag, 0, 0, 0]);
    output.len() - RECORD_HEADER_BYTES
}

/// Makes the record at `offset` extend to the end of `output`. A body of 16 MiB or more is
/// misencoded, but validation rejects its total size before it reads the header.
#[inline]
pub(crate) fn finish_record(output: &mut [u8], offset: usize) {
    let length = (output.len() - offset - RECORD_HEADER_BYTES) as u32;
    output[offset + 1..offset + RECORD_HEADER_BYTES].copy_from_slice(&length.to_le_bytes()[..3]);
}

/// Removes one record from `input`. Returns its tag and its whole encoding.
#[inline(always)]
pub(crate) fn read_record<'a>(input: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let header = u32::from_le_bytes(*input.first_chunk()?);
    Some((header as u8, input.split_off(..RECORD_HEADER_BYTES + (header >> 8) as usize)?))
}

/// Iterates over the items that the function `$read_item` removes from `$input`, until it fails.
///
/// The function is always inlined, so an item never passes through memory. One that is passed as
/// an argument is called through a shim, which is not.
#[macro_export]
macro_rules! read_sequence {
    ($input:expr, $read_item:expr) => {
        $crate::encoding::Sequence::new(
            $input,
            #[inline(always)]
            |input| $read_item(input),
        )
    };
}
pub(crate) use read_sequence;

/// The iterator of [`read_sequence`].
#[derive(Clone)]
pub struct Sequence<'a, F> {
    input: &'a [u8],
    read_item: F,
}

impl<'a, T, F: Fn(&mut &'a [u8]) -> Option<T>> Sequence<'a, F> {
    /// Creates an iterator over the items that `read_item` removes from `input`.
    #[inline(always)]
    pub fn new(input: &'a [u8], read_item: F) -> Self {
        Self { input, read_item }
    }
}

impl<'a, T, F: Fn(&mut &'a [u8]) -> Option<T>> Iterator for Sequence<'a, F> {
    type Item = T;

    #[inline(always)]
    fn next(&mut self) -> Option<T> {
        (self.read_item)(&mut self.input)
    }
}

/// Returns whether two field names are equal. A call of `memcmp` would cost more than the comparison.
#[inline(always)]
pub fn is_same_name(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len()
        && match left.len() {
            4..8 => {
                left.first_chunk::<4>() == right.first_chunk()
                    && left.last_chunk::<4>() == right.last_chunk()
            }
            8..=16 => {
                left.first_chunk::<8>() == right.first_chunk()
                    && left.last_chunk::<8>() == right.last_chunk()
            }
            _ => left == right,
        }
}

/// Orders two field names. Most differ in their first byte, which saves a call of `memcmp`.
#[inline(always)]
pub(crate) fn compare_names(left: &[u8], right: &[u8]) -> Ordering {
    left.first().cmp(&right.first()).then_with(|| left.cmp(right))
}

/// Returns whether `bytes` are UTF-8. ASCII is recognized by words, with an overlapping last one.
#[inline(always)]
pub(crate) fn is_utf8(bytes: &[u8]) -> bool {
    let combined = if let Some(last) = bytes.last_chunk() {
        let words = bytes.as_chunks().0.iter();
        words.fold(u64::from_le_bytes(*last), |bits, word| bits | u64::from_le_bytes(*word))
    } else if let Some((first, last)) = bytes.first_chunk().zip(bytes.last_chunk()) {
        u64::from(u32::from_le_bytes(*first) | u32::from_le_bytes(*last))
    } else {
        bytes.iter().fold(0, |bits, byte| bits | u64::from(*byte))
    };
    combined & HIGH_BITS == 0 || str::from_utf8(bytes).is_ok()
}

/// Quotes a user's name or key for an error message, and truncates a long one.
pub fn quote_bytes(bytes: &[u8]) -> String {
    const MAX_QUOTED_BYTES: usize = 80;
    let text = String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_QUOTED_BYTES)]);
    format!("{text:?}{}", if bytes.len() > MAX_QUOTED_BYTES { "..." } else { "" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_round_trip_and_only_minimal_ones_decode() {
        for value in (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, value);
            let mut input = &bytes[..];
            assert_eq!((read_varint(&mut input), input.len()), (Some(value), 0));
            assert_eq!(read_varint(&mut &bytes[..bytes.len() - 1]), None);
            assert_eq!(read_varint(&mut &[&bytes[..], &[0xff; 8]].concat()[..]), Some(value));
            *bytes.last_mut().unwrap() |= 0x80;
            for _ in 0..8 {
                bytes.push(0);
                assert_eq!(read_varint(&mut &bytes[..]), None);
            }
        }
        assert_eq!(read_varint(&mut &[&[0xff; 9][..], &[2]].concat()[..]), None);
    }

    #[test]
    fn an_invalid_byte_is_found_at_every_offset() {
        for length in 0..40 {
            assert!(is_utf8("é".repeat(length).as_bytes()));
            for offset in 0..length {
                let mut bytes = vec![b'a'; length];
                bytes[offset] = 0x80;
                assert!(!is_utf8(&bytes), "offset {offset} of {length}");
            }
        }
    }
}
