//! The checksums of a connection without TLS. TCP's own has 16 bits, and a relay computes it anew.
//!
//! The caller offers them by ending the body of its `Hello` with a trailer.
//! The receiver accepts by ending its reply with one. All later bytes in both directions are then blocks:
//! the payload's length (`u16`), its complement, the checksum (`u64`), all little-endian, and the payload.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::frame::{HEADER_BYTES, finish_frame};

/// A trailer is this tag, and the checksum of the preceding part of the body.
const TRAILER_TAG: &[u8; 8] = b"\0\0xxh3\xff\x01";
const BLOCK_HEADER_BYTES: usize = 12;
/// The complement of a length up to this makes a block header invalid as a frame header. So a receiver that
/// has missed a damaged trailer closes the connection.
const MAX_PAYLOAD_BYTES: usize = 32 << 10;

/// Bytes have changed between the sender and the receiver. The connection must be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("checksum mismatch: the network has changed the bytes of the connection")]
pub struct ChecksumMismatch;

impl From<ChecksumMismatch> for std::io::Error {
    fn from(error: ChecksumMismatch) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Appends the trailer to `frame`, which holds exactly one handshake frame.
pub fn append_trailer(frame: &mut Vec<u8>) {
    let checksum = xxh3_64(&frame[HEADER_BYTES..]);
    frame.extend_from_slice(TRAILER_TAG);
    frame.extend_from_slice(&checksum.to_le_bytes());
    finish_frame(frame);
}

/// Returns the `body` of a handshake frame without its trailer, and whether it had one.
pub fn strip_trailer(body: &[u8]) -> Result<(&[u8], bool), ChecksumMismatch> {
    let trailer = (body.split_last_chunk())
        .and_then(|(prefix, checksum)| Some((prefix.strip_suffix(TRAILER_TAG)?, checksum)));
    match trailer {
        None => Ok((body, false)),
        Some((message, checksum)) if xxh3_64(message).to_le_bytes() == *checksum => {
            Ok((message, true))
        }
        Some(_) => Err(ChecksumMismatch),
    }
}

/// Encodes the output and verifies the input of one end of a connection. The seed of each checksum is
/// the block's sequence number, so a lost or repeated block fails too.
#[derive(Default)]
pub struct ChecksumCodec {
    sent_block_count: u64,
    received_block_count: u64,
    /// The start of an incomplete block.
    partial_block: Vec<u8>,
}

impl ChecksumCodec {
    /// Appends `payload` to `output` as blocks.
    pub fn encode_blocks(&mut self, payload: &[u8], output: &mut Vec<u8>) {
        for chunk in payload.chunks(MAX_PAYLOAD_BYTES) {
            let length = chunk.len() as u16;
            let checksum = xxh3_64_with_seed(chunk, self.sent_block_count);
            self.sent_block_count += 1;
            output.extend_from_slice(&length.to_le_bytes());
            output.extend_from_slice(&(!length).to_le_bytes());
            output.extend_from_slice(&checksum.to_le_bytes());
            output.extend_from_slice(chunk);
        }
    }

    /// Appends the payload of each block that `input` completes to `output`.
    pub fn decode_blocks(
        &mut self,
        mut input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), ChecksumMismatch> {
        while !self.partial_block.is_empty() && !input.is_empty() {
            let missing_bytes = read_block_size(&self.partial_block)? - self.partial_block.len();
            let part = input.split_off(..missing_bytes.min(input.len())).unwrap_or_default();
            self.partial_block.extend_from_slice(part);
            if read_block_size(&self.partial_block)? == self.partial_block.len() {
                let block = std::mem::take(&mut self.partial_block);
                self.decode_block(&block, output)?;
            }
        }
        while let Some(block) = input.split_off(..read_block_size(input)?) {
            self.decode_block(block, output)?;
        }
        self.partial_block.extend_from_slice(input);
        Ok(())
    }

    /// Returns the size of the input that awaits the rest of its block.
    pub fn count_buffered_bytes(&self) -> usize {
        self.partial_block.len()
    }

    fn decode_block(&mut self, block: &[u8], output: &mut Vec<u8>) -> Result<(), ChecksumMismatch> {
        let (header, payload) = block.split_at(BLOCK_HEADER_BYTES);
        if !header.ends_with(&xxh3_64_with_seed(payload, self.received_block_count).to_le_bytes()) {
            return Err(ChecksumMismatch);
        }
        self.received_block_count += 1;
        output.extend_from_slice(payload);
        Ok(())
    }
}

/// Returns the size of the block that `input` starts with, or that of a header if its length is incomplete.
fn read_block_size(input: &[u8]) -> Result<usize, ChecksumMismatch> {
    let Some(&[l0, l1, c0, c1]) = input.first_chunk() else { return Ok(BLOCK_HEADER_BYTES) };
    let length = usize::from(u16::from_le_bytes([l0, l1]));
    let is_valid = [c0, c1] == [!l0, !l1] && length <= MAX_PAYLOAD_BYTES;
    is_valid.then_some(BLOCK_HEADER_BYTES + length).ok_or(ChecksumMismatch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Frame, write_frame};
    use crate::id::PartitionId;
    use crate::limits::MAX_FRAME_BYTES;

    fn encode_writes(writes: &[&[u8]]) -> Vec<u8> {
        let (mut codec, mut blocks) = (ChecksumCodec::default(), Vec::new());
        writes.iter().for_each(|payload| codec.encode_blocks(payload, &mut blocks));
        blocks
    }

    fn decode_reads(blocks: &[u8], read_bytes: usize) -> (Vec<u8>, Result<(), ChecksumMismatch>) {
        let (mut codec, mut payload) = (ChecksumCodec::default(), Vec::new());
        let mut reads = blocks.chunks(read_bytes);
        let result = reads.try_for_each(|input| codec.decode_blocks(input, &mut payload));
        (payload, result)
    }

    #[test]
    fn payload_survives_reads_of_any_size() {
        let large: Vec<_> = (0..3 * MAX_PAYLOAD_BYTES + 1).map(|index| index as u8).collect();
        let writes = [b"a", &large[..], b"", b"bc"];
        for read_bytes in (1..30).chain([1000, MAX_PAYLOAD_BYTES, usize::MAX]) {
            let (payload, result) = decode_reads(&encode_writes(&writes), read_bytes);
            assert!(result.is_ok() && payload == writes.concat(), "read_bytes {read_bytes}");
        }
    }

    #[test]
    fn each_changed_bit_fails_without_further_input_and_is_not_delivered() {
        let blocks = encode_writes(&[b"first", b"second"]);
        for (bit, read_bytes) in (0..8 * blocks.len()).flat_map(|bit| [(bit, 1), (bit, 100)]) {
            let mut changed = blocks.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            let (payload, result) = decode_reads(&changed, read_bytes);
            assert!(result.is_err() && b"first".starts_with(&payload), "bit {bit}");
        }
    }

    #[test]
    fn lost_or_repeated_block_fails() {
        let blocks = encode_writes(&[b"1", b"2"]);
        let (first, second) = blocks.split_at(blocks.len() / 2);
        assert!(decode_reads(second, 100).1.is_err());
        assert!(decode_reads(&[first, first].concat(), 100).1.is_err());
    }

    #[test]
    fn block_is_no_valid_frame() {
        for length in [1, MAX_PAYLOAD_BYTES] {
            let blocks = encode_writes(&[&vec![0; length]]);
            assert!(Frame::split(&mut &blocks[..], MAX_FRAME_BYTES).is_err());
        }
    }

    #[test]
    fn trailer_detects_each_change_of_the_message() {
        let mut frame = Vec::new();
        write_frame(&mut frame, PartitionId::NONE, &"hello");
        let message = frame[HEADER_BYTES..].to_vec();
        assert_eq!(strip_trailer(&message), Ok((&message[..], false)));
        append_trailer(&mut frame);
        let body = Frame::split(&mut &frame[..], 100).unwrap().unwrap().get_body();
        assert_eq!(strip_trailer(body), Ok((&message[..], true)));
        for index in 0..message.len() {
            let mut changed = body.to_vec();
            changed[index] ^= 1;
            assert_eq!(strip_trailer(&changed), Err(ChecksumMismatch));
        }
    }
}
