//! The partitions of the most recent groups. When groups are destroyed, the next intact one tells
//! whose records they held.
//!
//! A history is a sequence of `u16`: for each group, oldest first, a separator and its partitions. A
//! group stores the list of its predecessor, and fills the rest of its last block with earlier ones.

use stampede_protocol::id::PartitionId;

use crate::file_system::MAX_BLOCK_BYTES;

const SEPARATOR: [u8; 2] = PartitionId::NONE.0.to_le_bytes();
/// The size at which the lists that no group can store any more are dropped.
const TRIM_THRESHOLD_BYTES: usize = 4 * MAX_BLOCK_BYTES;

#[derive(Default)]
pub(crate) struct PartitionHistory {
    bytes: Vec<u8>,
    last_list_start: usize,
}

impl PartitionHistory {
    /// Continues a stored history. The next group stores all of it again.
    pub(crate) fn from_bytes(history: &[u8]) -> Self {
        Self { bytes: history.to_vec(), last_list_start: 0 }
    }

    /// Adds the list of the next group.
    pub(crate) fn record_group(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        if self.bytes.len() > TRIM_THRESHOLD_BYTES {
            self.bytes.drain(..self.bytes.len() - MAX_BLOCK_BYTES);
        }
        self.last_list_start = self.bytes.len();
        self.bytes.extend_from_slice(&SEPARATOR);
        for bytes in partitions.map(|partition| partition.0.to_le_bytes()) {
            if self.bytes.last_chunk() != Some(&bytes) {
                self.bytes.extend_from_slice(&bytes);
            }
        }
    }

    /// Returns how much the next group must store: normally the list of the last group.
    pub(crate) fn get_min_bytes(&self) -> usize {
        self.bytes.len() - self.last_list_start
    }

    /// Returns the last `length` bytes, after zeros if there are fewer.
    pub(crate) fn copy_suffix(&self, length: usize) -> Vec<u8> {
        let copied = &self.bytes[self.bytes.len().saturating_sub(length)..];
        let mut suffix = vec![0; length - copied.len()];
        suffix.extend_from_slice(copied);
        suffix
    }
}

/// Returns the complete lists of `history`, newest first.
pub(crate) fn decode_history(history: &[u8]) -> Vec<Vec<PartitionId>> {
    let decode_list = |list: &[[u8; 2]]| {
        list.iter().map(|&bytes| PartitionId(u16::from_le_bytes(bytes))).collect()
    };
    let lists = history.as_rchunks().1.rsplit(|&bytes| bytes == SEPARATOR);
    let mut lists: Vec<_> = lists.map(decode_list).collect();
    // No separator precedes the oldest one.
    lists.pop();
    lists
}
