//! The content of a small file: `[magic: 8][checksum: u64][version: u32][length: u32][payload]`.
//!
//! The checksum covers the version, the length and the payload.

use std::io::ErrorKind;

use xxhash_rust::xxh3::xxh3_64;

use super::{encode_length, take_array, take_length};
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, FileSystem};

/// The version of all files in a data directory, and of the records in them.
pub(crate) const FORMAT_VERSION: u32 = 6;
/// The first version that a release wrote.
pub(crate) const MIN_FORMAT_VERSION: u32 = 3;
pub(crate) const ENVELOPE_HEADER_BYTES: usize = 24;
const MAGIC: &[u8; 8] = b"STAMPEDE";

/// The verified content of a small file.
pub(crate) struct Envelope {
    pub(crate) version: u32,
    pub(crate) payload: Vec<u8>,
}

impl Envelope {
    /// Returns `None` if the file `name` is missing or damaged.
    pub(crate) fn read_file(
        file_system: &impl FileSystem,
        name: &str,
    ) -> Result<Option<Self>, WalError> {
        let mut content = BlockBuffer::default();
        match file_system.read_file(name, u64::MAX, &mut content) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.add_context("read", name)?,
        }
        match Self::decode_content(&content) {
            Some(Self { version, .. })
                if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) =>
            {
                Err(WalError::UnsupportedVersion { file_name: name.to_owned(), version })
            }
            envelope => Ok(envelope),
        }
    }

    fn decode_content(content: &[u8]) -> Option<Self> {
        let mut input = content.strip_prefix(MAGIC)?;
        let checksum = u64::from_le_bytes(take_array(&mut input)?);
        let body = input;
        let version = u32::from_le_bytes(take_array(&mut input)?);
        let length = take_length(&mut input)?;
        let payload = input.split_off(..length)?.to_vec();
        (xxh3_64(&body[..body.len() - input.len()]) == checksum)
            .then_some(Self { version, payload })
    }
}

/// Returns the content of a file with `payload`, padded to whole blocks.
pub(crate) fn encode_envelope<F: FileSystem>(payload: &[u8]) -> BlockBuffer {
    let body = [&FORMAT_VERSION.to_le_bytes(), &encode_length(payload.len()), payload].concat();
    let mut blocks = BlockBuffer::default();
    blocks.extend_from_slice(&[MAGIC, &xxh3_64(&body).to_le_bytes(), &body[..]].concat());
    blocks.set_length(blocks.len().next_multiple_of(F::BLOCK_BYTES));
    blocks
}
