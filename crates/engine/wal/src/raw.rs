//! Direct access to the files of a closed directory, for `stampede-migration`.

use std::io::ErrorKind;

use crate::batch::DiskBatch;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, BlockFile, FileSystem, sync_existing_file};
use crate::format::batch::EncodedBatch;
use crate::format::group::{GROUP_HEADER_BYTES, Group};
pub use crate::format::manifest::format_segment_name;
use crate::format::manifest::{MANIFEST_FILE, SegmentEntry};
use crate::mirrored_file::MirroredFile;
use crate::options::LogOptions;
pub use crate::recovery::list_segment_files;

/// The format version of a file, and its payload.
pub type VersionedPayload = (u32, Vec<u8>);

/// Both copies of the manifest.
pub struct ManifestFile(MirroredFile);

impl ManifestFile {
    /// Also returns the content, unless no copy is intact.
    pub fn open(
        file_system: &impl FileSystem,
        options: &LogOptions,
    ) -> Result<(Self, Option<VersionedPayload>), WalError> {
        file_system.sync_directory().add_context("sync", ".")?;
        let mut file = MirroredFile::new(MANIFEST_FILE, options);
        let envelope = file.read_content(file_system)?;
        Ok((Self(file), envelope.map(|envelope| (envelope.version, envelope.payload))))
    }

    /// Replaces the content by `payload` in the current format version, atomically and durably.
    pub fn write_payload(
        &mut self,
        file_system: &impl FileSystem,
        payload: &[u8],
    ) -> Result<(), WalError> {
        self.0.write_payload(file_system, payload)
    }
}

/// Syncs the segment `file_number`, and returns up to `length` of its bytes. A missing file counts as empty.
pub fn read_segment(
    file_system: &impl FileSystem,
    file_number: u64,
    length: u64,
) -> Result<BlockBuffer, WalError> {
    let (entry, mut content) =
        (SegmentEntry { file_number, marker: 0, length }, BlockBuffer::default());
    sync_existing_file(file_system, &entry.get_file_name())?;
    entry.read_content(file_system, &mut content).map(|()| content)
}

/// Returns a segment with `groups`, each given by its number and its records as protocol frames. They have no
/// partition history, and only the last one ends at a block.
pub fn encode_segment<F: FileSystem>(
    marker: u64,
    groups: impl IntoIterator<Item = (u64, Vec<u8>)>,
) -> BlockBuffer {
    let (mut content, mut blocks) = (BlockBuffer::default(), BlockBuffer::default());
    let mut groups = groups.into_iter().peekable();
    while let Some((number, records)) = groups.next() {
        let batch = EncodedBatch::with_compression(DiskBatch { records, ..DiskBatch::default() });
        let end = content.len() + GROUP_HEADER_BYTES + batch.get_stored_bytes();
        let padding_bytes = groups.peek().map_or(end.next_multiple_of(F::BLOCK_BYTES) - end, |_| 0);
        let group =
            Group { marker, number, batches: vec![(0, batch)], history: vec![0; padding_bytes] };
        group.write_to(&mut blocks, content.len() as u64);
        content.extend_from_slice(&blocks);
    }
    content
}

/// Creates the file `name` durably, with the whole `blocks`. After a failure it frees their space.
pub fn write_file(
    file_system: &impl FileSystem,
    name: &str,
    blocks: &[u8],
) -> Result<(), WalError> {
    let write_blocks = || {
        let file = file_system.open_file(name, blocks.len() as u64)?;
        if !blocks.is_empty() {
            file.write_durably(blocks, 0)?;
        }
        file_system.sync_directory()
    };
    write_blocks().inspect_err(|_| drop(file_system.remove_file(name))).add_context("write", name)
}

/// Returns whether the file `name` exists.
pub fn has_file(file_system: &impl FileSystem, name: &str) -> Result<bool, WalError> {
    match file_system.get_file_length(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true).add_context("inspect", name),
    }
}

/// Removes the file `name`, if it exists.
pub fn remove_file(file_system: &impl FileSystem, name: &str) -> Result<(), WalError> {
    if has_file(file_system, name)? {
        file_system.remove_file(name).add_context("remove", name)?;
    }
    Ok(())
}
