//! Framing and the codec.
//!
//! A frame is the body length (`u32`), the addressed partition (`u16`), both little-endian, and a
//! body in the postcard format. A server routes a frame to a worker by its header alone.

use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::id::PartitionId;

/// The size of a frame header, in bytes.
pub const HEADER_BYTES: usize = 6;

/// Bytes that are not a valid frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The header announces a body above the limit.
    #[error("frame body of {length} bytes exceeds the limit of {limit} bytes")]
    Oversized {
        /// The announced body length.
        length: usize,
        /// The limit that applies to the connection.
        limit: usize,
    },
    /// The body does not decode as the expected message.
    #[error("malformed frame body: {0}")]
    Malformed(#[from] postcard::Error),
}

/// One complete frame, borrowed from an input buffer.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// The addressed partition, or [`PartitionId::NONE`].
    pub partition: PartitionId,
    /// The header and the body.
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Removes the first frame from `input`. Returns `None` if that frame is incomplete.
    #[inline]
    pub fn split(input: &mut &'a [u8], limit: usize) -> Result<Option<Self>, FrameError> {
        let Some(&[l0, l1, l2, l3, p0, p1]) = input.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if length > limit {
            return Err(FrameError::Oversized { length, limit });
        }
        let partition = PartitionId(u16::from_le_bytes([p0, p1]));
        Ok(input.split_off(..HEADER_BYTES + length).map(|bytes| Self { partition, bytes }))
    }

    /// Returns the bytes after the header.
    #[inline]
    pub fn get_body(&self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }

    /// Decodes the body.
    #[inline]
    pub fn decode<T: Deserialize<'a>>(&self) -> Result<T, FrameError> {
        decode(self.get_body())
    }
}

/// Follows the cause in the refusal of a request that does not decode.
pub const RELEASE_MISMATCH_HINT: &str = "if the command or client is of another release of Stampede, \
                                         use that of the servers' release";

/// A message that servers send often enough for it to choose its own codec.
pub trait FrameBody {
    /// Appends the encoding to `output`.
    fn write_body(&self, output: &mut Vec<u8>);

    /// Appends one frame that holds the message to `output`.
    #[inline(always)]
    fn write_frame(&self, output: &mut Vec<u8>, partition: PartitionId) {
        let start = begin_frame(output, partition);
        self.write_body(output);
        finish_frame(&mut output[start..]);
    }
}

/// Appends one frame that holds the postcard encoding of `message` to `output`.
#[inline]
pub fn write_frame(output: &mut Vec<u8>, partition: PartitionId, message: &impl Serialize) {
    let start = begin_frame(output, partition);
    encode(output, message);
    finish_frame(&mut output[start..]);
}

/// Appends a header whose length [`finish_frame`] fills in, and returns its offset.
#[inline(always)]
fn begin_frame(output: &mut Vec<u8>, partition: PartitionId) -> usize {
    let [p0, p1] = partition.0.to_le_bytes();
    output.extend_from_slice(&[0, 0, 0, 0, p0, p1]);
    output.len() - HEADER_BYTES
}

#[inline(always)]
pub(crate) fn finish_frame(frame: &mut [u8]) {
    let length = (frame.len() - HEADER_BYTES) as u32;
    frame[..4].copy_from_slice(&length.to_le_bytes());
}

/// Appends the postcard encoding of `value` to `output`.
#[inline]
pub fn encode(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, AppendFlavor(output))
        .expect("protocol types have a known length and a vector accepts every write");
}

/// Decodes one value from the start of `bytes`.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FrameError> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes one value from the start of `input` and advances `input` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, FrameError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}

/// The content of a variant that was removed. Postcard numbers variants by position, so the variant stays, but it
/// can be neither created nor decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removed {}

/// Deserializes a field at the end of a postcard message, which has its default if the input ends before it.
/// A field that is malformed or cut short is an error.
#[inline]
pub fn read_trailing_field<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(
    input: D,
) -> Result<T, D::Error> {
    input.deserialize_tuple(1, TrailingFieldVisitor(PhantomData))
}

struct TrailingFieldVisitor<T>(PhantomData<T>);

impl<'a, T: Deserialize<'a> + Default> Visitor<'a> for TrailingFieldVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a field, or the end of the message")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'a>>(self, mut tuple: A) -> Result<T, A::Error> {
        // Postcard gives no hint if the input has fewer bytes than the tuple has elements.
        match tuple.size_hint() {
            Some(_) => Ok(tuple.next_element()?.unwrap_or_default()),
            None => Ok(T::default()),
        }
    }
}

struct AppendFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for AppendFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // For a short varint, a call of `memcpy` costs more than the copy.
        match *bytes {
            [] => {}
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            [first, second, third] => self.0.extend_from_slice(&[first, second, third]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailing_field_is_optional_but_not_lenient() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Message(u8, #[serde(deserialize_with = "read_trailing_field")] Option<u16>);
        assert_eq!(decode(&[7]).ok(), Some(Message(7, None)));
        assert_eq!(decode(&[7, 1, 0x80, 1]).ok(), Some(Message(7, Some(128))));
        for bytes in [&[7, 1][..], &[7, 1, 0x80], &[7, 2, 1]] {
            assert!(decode::<Message>(bytes).is_err(), "{bytes:?}");
        }
    }
}
