//! The write of one group.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::file_system::{BlockBuffer, BlockFile, FileSystem};
use crate::format::group::Group;

/// Blocks to write and to sync. The request owns them and their file, so any thread can perform it.
/// It must be returned to [`WalWriter::handle_completion`](super::WalWriter::handle_completion).
pub struct WriteRequest<F: FileSystem> {
    pub(super) group: Group,
    pub(super) file: Arc<F::File>,
    pub(super) file_number: u64,
    pub(super) range: Range<u64>,
    pub(super) unwritten_range: Range<u64>,
    pub(super) blocks: BlockBuffer,
}

impl<F: FileSystem> WriteRequest<F> {
    /// Returns the file to write.
    pub fn get_file(&self) -> &F::File {
        &self.file
    }

    /// Returns the offsets of the blocks in the file.
    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    /// Returns the offsets that were allocated but unwritten when the segment began.
    pub fn get_unwritten_range(&self) -> Range<u64> {
        self.unwritten_range.clone()
    }

    /// Copies the batches into blocks that are aligned for direct I/O. Their address is stable until
    /// the next call, even if the request moves.
    pub fn assemble_blocks(&mut self) -> &[u8] {
        self.group.write_to(&mut self.blocks, self.range.start);
        &self.blocks
    }

    /// Returns the size of the assembled blocks.
    pub fn get_byte_count(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Performs the request on the calling thread.
    pub fn write_blocking(&mut self) -> io::Result<()> {
        self.assemble_blocks();
        self.file.write_durably(&self.blocks, self.range.start)
    }
}
