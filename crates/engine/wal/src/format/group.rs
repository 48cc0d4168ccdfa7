//! A group: the batches of one write. It fills whole blocks, so no later write touches it.
//!
//! Layout: `[marker: u64][checksum: u64][number: u64][history checksum: u32]`, the lengths (`u32`) of
//! the three parts, and those parts: the directories of the batches, their payloads, and the
//! partition history. The checksum covers everything from the number to the last directory. Its seed
//! includes the offset, so a copy of the group in another block is invalid.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batch::EncodedBatch;
use super::{encode_length, take_array, take_length};
use crate::file_system::BlockBuffer;

pub(crate) const GROUP_HEADER_BYTES: usize = 40;
const CHECKSUM_RANGE: Range<usize> = 8..16;

/// The content of a group that is to be written.
pub(crate) struct Group {
    /// The marker of the segment.
    pub(crate) marker: u64,
    /// Consecutive through the whole log.
    pub(crate) number: u64,
    /// The batches, with the indexes of their workers.
    pub(crate) batches: Vec<(u16, EncodedBatch)>,
    /// Its length completes the last block.
    pub(crate) history: Vec<u8>,
}

impl Group {
    pub(crate) fn iterate_batches(&self) -> impl Iterator<Item = &EncodedBatch> {
        self.batches.iter().map(|(_, batch)| batch)
    }

    /// Replaces the content of `blocks` by the group, which is to be written at `offset`.
    pub(crate) fn write_to(&self, blocks: &mut BlockBuffer, offset: u64) {
        let lengths = [
            self.iterate_batches().map(EncodedBatch::get_directory_bytes).sum(),
            self.iterate_batches().flat_map(EncodedBatch::iterate_payloads).map(<[u8]>::len).sum(),
            self.history.len(),
        ];
        blocks.set_length(0);
        blocks
            .extend_from_slice([self.marker, 0, self.number].map(u64::to_le_bytes).as_flattened());
        blocks.extend_from_slice(&compute_history_checksum(&self.history, self.number));
        blocks.extend_from_slice(lengths.map(encode_length).as_flattened());
        for batch in self.iterate_batches() {
            batch.write_directory(|bytes| blocks.extend_from_slice(bytes));
        }
        let checksum = xxh3_64_with_seed(&blocks[CHECKSUM_RANGE.end..], self.marker ^ offset);
        blocks[CHECKSUM_RANGE].copy_from_slice(&checksum.to_le_bytes());
        for payload in self.iterate_batches().flat_map(EncodedBatch::iterate_payloads) {
            blocks.extend_from_slice(payload);
        }
        blocks.extend_from_slice(&self.history);
    }
}

fn compute_history_checksum(history: &[u8], number: u64) -> [u8; 4] {
    (xxh3_64_with_seed(history, number) as u32).to_le_bytes()
}

/// The offsets of a group in its segment. Only its header and its directories are verified.
pub(crate) struct GroupLayout {
    pub(crate) number: u64,
    /// The payloads begin at its end.
    pub(crate) directory_range: Range<usize>,
    history_range: Range<usize>,
    history_checksum: [u8; 4],
}

impl GroupLayout {
    /// Returns the group that starts at `offset` of the segment `content`, if there is one.
    pub(crate) fn decode_at(content: &[u8], offset: usize, marker: u64) -> Option<Self> {
        let mut input = content[offset..].strip_prefix(&marker.to_le_bytes())?;
        let checksum = u64::from_le_bytes(take_array(&mut input)?);
        let number = u64::from_le_bytes(take_array(&mut input)?);
        let history_checksum = take_array(&mut input)?;
        let directory_start = offset + GROUP_HEADER_BYTES;
        let payload_start = directory_start + take_length(&mut input)?;
        let history_start = payload_start + take_length(&mut input)?;
        let history_range = history_start..history_start + take_length(&mut input)?;
        let checked_bytes = content.get(offset + CHECKSUM_RANGE.end..payload_start)?;
        let directory_range = directory_start..payload_start;
        let layout = Self { number, directory_range, history_range, history_checksum };
        (xxh3_64_with_seed(checked_bytes, marker ^ offset as u64) == checksum).then_some(layout)
    }

    pub(crate) fn get_start_offset(&self) -> usize {
        self.directory_range.start - GROUP_HEADER_BYTES
    }

    pub(crate) fn get_end_offset(&self) -> usize {
        self.history_range.end
    }

    /// Returns the partition history, which is empty if it is damaged.
    pub(crate) fn get_history<'a>(&self, content: &'a [u8]) -> &'a [u8] {
        let history = content.get(self.history_range.clone()).unwrap_or_default();
        let is_intact = compute_history_checksum(history, self.number) == self.history_checksum;
        if is_intact { history } else { &[] }
    }
}
