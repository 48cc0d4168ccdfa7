//! The write of some chunks, beside the writes of the log.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use stampede_mutation::is_mutated;

use super::ImageKey;
use super::extents::ExtentList;
use crate::batch::ImageChunk;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, BlockFile, FileSystem};
use crate::format::image::encode_chunk;
use crate::format::manifest::format_segment_name;

/// The descriptors that one write holds.
const MAX_OPEN_FILE_COUNT: usize = 4;

/// Chunks to compress, write and sync, on any thread. It must be returned to
/// [`WalWriter::handle_image_write`](crate::WalWriter::handle_image_write).
pub struct ImageWrite<F> {
    pub(super) file_system: Arc<F>,
    /// With the indexes of their workers.
    pub(super) chunks: Vec<(u16, ImageChunk)>,
    pub(super) targets: BTreeMap<ImageKey, WriteTarget>,
    pub(super) blocks: BlockBuffer,
}

/// The space for the chunks of one image.
pub(super) struct WriteTarget {
    /// The checksum seed of the first chunk.
    pub(super) first_seed: u64,
    /// It suffices for the chunks without compression.
    pub(super) unused: ExtentList,
    pub(super) written: ExtentList,
    /// The stored size of each chunk in `written`.
    pub(super) chunk_lengths: Vec<u64>,
}

impl<F: FileSystem> ImageWrite<F> {
    /// Returns the size of the chunks without compression.
    pub fn count_bytes(&self) -> u64 {
        self.chunks.iter().map(|(_, chunk)| chunk.records.len() as u64).sum()
    }

    /// Performs the write on the calling thread, once.
    pub fn write_blocking(&mut self) -> Result<(), WalError> {
        let mut files = BTreeMap::new();
        for (worker_index, chunk) in &self.chunks {
            let target = self.targets.get_mut(&(*worker_index, chunk.image_id));
            let target = target.expect("each chunk has a target");
            let seed = target.first_seed.wrapping_add(target.chunk_lengths.len() as u64);
            encode_chunk::<F>(&chunk.records, seed, &mut self.blocks);
            let extents = target.unused.take_prefix(self.blocks.len() as u64);
            target.written.append_extents(extents.iter().copied());
            target.chunk_lengths.push(self.blocks.len() as u64);
            let mut unwritten = &self.blocks[..];
            for extent in extents {
                if files.len() == MAX_OPEN_FILE_COUNT && !files.contains_key(&extent.file_number) {
                    sync_files(std::mem::take(&mut files))?;
                }
                let name = format_segment_name(extent.file_number);
                let file = match files.entry(extent.file_number) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry
                        .insert(self.file_system.open_file(&name, 0).add_context("open", &name)?),
                };
                let blocks;
                (blocks, unwritten) = unwritten.split_at(extent.length as usize);
                file.write_blocks(blocks, extent.offset).add_context("write", &name)?;
            }
        }
        if is_mutated("image-chunk-without-sync") {
            return Ok(());
        }
        sync_files(files)
    }
}

fn sync_files(files: BTreeMap<u64, impl BlockFile>) -> Result<(), WalError> {
    (files.into_iter()).try_for_each(|(number, file)| {
        file.sync_content().add_context("sync", &format_segment_name(number))
    })
}
