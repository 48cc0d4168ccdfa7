//! The stored form of an image: chunks that fill whole blocks, in any number of extents.
//!
//! A chunk is `[checksum: u64][payload length: u32][record length: u32][payload]`. A payload that is shorter
//! than the records is an LZ4 block. The checksum covers the rest. Its seed is the image's marker plus the
//! index of the chunk, so that no earlier content of the blocks is valid.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{encode_length, take_array, take_length};
use crate::file_system::{BlockBuffer, FileSystem};

const CHUNK_HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// Consecutive blocks of one file of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(crate) file_number: u64,
    pub(crate) offset: u64,
    pub(crate) length: u64,
}

impl Extent {
    pub(crate) fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }
}

/// Where the chunks of an image are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredImage {
    /// It is drawn anew for each image that has chunks.
    pub(crate) marker: u64,
    pub(crate) extents: Vec<Extent>,
}

/// Returns the space that a chunk with a payload of `payload_bytes` takes.
pub(crate) fn compute_chunk_bytes<F: FileSystem>(payload_bytes: usize) -> usize {
    (CHUNK_HEADER_BYTES + payload_bytes).next_multiple_of(F::BLOCK_BYTES)
}

/// Replaces the content of `blocks` by the chunk with `records`.
pub(crate) fn encode_chunk<F: FileSystem>(records: &[u8], seed: u64, blocks: &mut BlockBuffer) {
    blocks.set_length(CHUNK_HEADER_BYTES + lz4_flex::block::get_maximum_output_size(records.len()));
    let payload = &mut blocks[CHUNK_HEADER_BYTES..];
    let compressed_bytes = lz4_flex::block::compress_into(records, payload);
    let payload_bytes =
        compressed_bytes.expect("the buffer has the maximum size").min(records.len());
    if payload_bytes == records.len() {
        payload[..payload_bytes].copy_from_slice(records);
    }
    let (lengths, end) = ([payload_bytes, records.len()], CHUNK_HEADER_BYTES + payload_bytes);
    blocks[CHECKSUM_BYTES..CHUNK_HEADER_BYTES]
        .copy_from_slice(lengths.map(encode_length).as_flattened());
    let checksum = xxh3_64_with_seed(&blocks[CHECKSUM_BYTES..end], seed);
    blocks[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    blocks.set_length(compute_chunk_bytes::<F>(payload_bytes));
    blocks[end..].fill(0);
}

/// Why [`decode_chunk`] has failed.
pub(crate) enum ChunkError {
    /// The input ends inside the chunk.
    Incomplete,
    Damaged,
}

/// Removes the first chunk from `input`, and returns its records.
pub(crate) fn decode_chunk<F: FileSystem>(
    input: &mut &[u8],
    seed: u64,
) -> Result<Vec<u8>, ChunkError> {
    let mut header = *input;
    let (Some(checksum), Some(payload_bytes), Some(record_bytes)) =
        (take_array(&mut header), take_length(&mut header), take_length(&mut header))
    else {
        return Err(ChunkError::Incomplete);
    };
    if payload_bytes > record_bytes {
        return Err(ChunkError::Damaged);
    }
    let chunk =
        input.split_off(..compute_chunk_bytes::<F>(payload_bytes)).ok_or(ChunkError::Incomplete)?;
    let chunk = &chunk[..CHUNK_HEADER_BYTES + payload_bytes];
    if xxh3_64_with_seed(&chunk[CHECKSUM_BYTES..], seed) != u64::from_le_bytes(checksum) {
        return Err(ChunkError::Damaged);
    }
    let payload = &chunk[CHUNK_HEADER_BYTES..];
    if payload_bytes == record_bytes {
        return Ok(payload.to_vec());
    }
    lz4_flex::block::decompress(payload, record_bytes).map_err(|_| ChunkError::Damaged)
}
