//! The operations that the log needs from a directory.

mod block_buffer;
pub(crate) mod memory;
pub(crate) mod os;

use std::io;
use std::ops::Range;

pub use self::block_buffer::BlockBuffer;
use crate::error::{IoContext, WalError};

/// The largest [`FileSystem::BLOCK_BYTES`]. It is the physical sector size of common devices.
pub(crate) const MAX_BLOCK_BYTES: usize = 4096;

/// The optional capabilities of a file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFeatures {
    /// Files are written past the page cache.
    pub has_direct_io: bool,
    /// Extending a file allocates its blocks, so that a later write needs no free space.
    pub has_preallocation: bool,
    /// A write can be submitted with `RWF_NOWAIT`.
    pub has_nonblocking_writes: bool,
}

/// One flat directory. Creations, renames and removals are durable only after
/// [`Self::sync_directory`], and a file's content only after [`BlockFile::sync_content`].
pub trait FileSystem: Send + Sync {
    /// The result of [`Self::open_file`].
    type File: BlockFile;

    /// The unit of a write. A power loss may destroy every block that is being written.
    const BLOCK_BYTES: usize;

    /// Returns what the file system supports.
    fn get_features(&self) -> DiskFeatures;

    /// Returns the names of the files, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Replaces the content of `buffer` by the first `max_length` bytes of a file, or all it has.
    fn read_file(&self, name: &str, max_length: u64, buffer: &mut BlockBuffer) -> io::Result<()> {
        self.read_range(name, 0..max_length, buffer)
    }

    /// Like [`Self::read_file`], for the bytes in `range`, whose start is a multiple of the block size.
    fn read_range(&self, name: &str, range: Range<u64>, buffer: &mut BlockBuffer)
    -> io::Result<()>;

    /// Returns the length of a file in bytes.
    fn get_file_length(&self, name: &str) -> io::Result<u64>;

    /// Opens a file for writing. The file is created if it is absent, and
    /// extended with zeros if it is shorter than `min_length`.
    fn open_file(&self, name: &str, min_length: u64) -> io::Result<Self::File>;

    /// Renames a file atomically, replacing any file named `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;

    /// Removes a file.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes the names of the files durable.
    fn sync_directory(&self) -> io::Result<()>;
}

/// A file that is open for writing.
pub trait BlockFile: Send + Sync {
    /// Writes `blocks`, whose address, length and `offset` are multiples of the block size.
    fn write_blocks(&self, blocks: &[u8], offset: u64) -> io::Result<()>;

    /// Frees the space after `length`, which is a multiple of the block size.
    fn truncate_content(&self, length: u64) -> io::Result<()>;

    /// Makes the content and the length of the file durable.
    fn sync_content(&self) -> io::Result<()>;

    /// Returns the offset of the first block that was never written, if the file system reports one.
    fn find_first_hole(&self) -> Option<u64> {
        None
    }

    /// Does [`Self::write_blocks`], then [`Self::sync_content`].
    fn write_durably(&self, blocks: &[u8], offset: u64) -> io::Result<()> {
        self.write_blocks(blocks, offset)?;
        self.sync_content()
    }
}

/// Does [`FileSystem::open_file`], and restores the length of the file after a failure. On ext4, an
/// allocation that fails keeps all blocks that were free.
pub(crate) fn allocate_file<F: FileSystem>(
    file_system: &F,
    name: &str,
    min_length: u64,
) -> io::Result<F::File> {
    let old_length = match file_system.get_file_length(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        result => result?,
    };
    file_system.open_file(name, min_length).inspect_err(|_| {
        if file_system.get_file_length(name).is_ok_and(|length| length > old_length) {
            let file = file_system.open_file(name, 0);
            file.and_then(|file| {
                file.truncate_content(old_length).and_then(|()| file.sync_content())
            })
            .ok();
        }
    })
}

/// Syncs the file `name`, if it exists. A killed process may have left content that is visible but
/// not durable, and a start must not act on that.
pub(crate) fn sync_existing_file(
    file_system: &impl FileSystem,
    name: &str,
) -> Result<(), WalError> {
    match file_system.read_file(name, 0, &mut BlockBuffer::default()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| file_system.open_file(name, 0)?.sync_content()),
    }
    .add_context("sync", name)
}
