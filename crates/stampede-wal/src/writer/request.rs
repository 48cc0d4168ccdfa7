//! The write of one group.

use std::io;
use std::sync::Arc;

use crate::file_system::{BlockBuffer, BlockFile, FileSystem};
use crate::format::group::Group;

/// Blocks to write and to sync. The request owns them and their file, so any thread can perform it.
/// It must be returned to [`WalWriter::handle_completion`](super::WalWriter::handle_completion).
pub struct WriteRequest<F: FileSystem> {
    pub(super) group: Group,
    pub(super) file: Arc<F::File>,
    pub(super) file_number: u64,
    pub(super) offset: u64,
    pub(super) blocks: BlockBuffer,
}

impl<F: FileSystem> WriteRequest<F> {
    /// Returns the file to write.
    pub fn get_file(&self) -> &F::File {
        &self.file
    }

    /// Returns the position of the blocks in the file.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Copies the batches into blocks that are aligned for direct I/O. Their address is stable until
    /// the next call, even if the request moves.
    pub fn assemble_blocks(&mut self) -> &[u8] {
        self.group.write_to(&mut self.blocks, self.offset);
        &self.blocks
    }

    /// Returns the size of the assembled blocks.
    pub fn get_byte_count(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Performs the request on the calling thread.
    pub fn write_blocking(&mut self) -> io::Result<()> {
        self.assemble_blocks();
        self.file.write_durably(&self.blocks, self.offset)
    }
}
