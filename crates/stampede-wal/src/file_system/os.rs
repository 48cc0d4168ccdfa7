//! The operating system's file system.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::{BLOCK_BYTES, FileSystem, FileWriter};
use crate::error::{IoContext, WalError};

const LOCK_FILE: &str = "lock";
const BUFFER_BYTES: usize = 1 << 20;
/// From this size on, a sync is always padded to a block.
const MIN_PADDED_BYTES: usize = 4 * BLOCK_BYTES;
/// Only the owner may read the rows.
const FILE_MODE: u32 = 0o600;

/// A data directory, locked against other processes until it is dropped.
#[derive(Debug)]
pub struct OsFileSystem {
    directory: PathBuf,
    _lock_file: File,
}

impl OsFileSystem {
    /// Creates `directory` if it is absent, and locks it.
    pub fn open(directory: &Path) -> Result<Self, WalError> {
        let name = directory.to_string_lossy();
        let directory = std::path::absolute(directory).add_context("resolve", &name)?;
        create_directory(&directory).add_context("create the data directory", &name)?;
        let lock_file = File::create(directory.join(LOCK_FILE)).add_context("lock", &name)?;
        match lock_file.try_lock() {
            Ok(()) => Ok(Self { directory, _lock_file: lock_file }),
            Err(TryLockError::WouldBlock) => Err(WalError::Locked(directory)),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &name),
        }
    }
}

/// Creates an absolute `directory` and its ancestors durably.
fn create_directory(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Allocates the blocks too where that is possible, because a write to a hole cannot be submitted
/// without blocking.
fn extend_file(file: &File, length: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, length).is_ok() {
        return Ok(());
    }
    file.set_len(length)
}

impl FileSystem for OsFileSystem {
    type Writer = DirectWriter;

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn read_file(&self, name: &str, max_length: u64, buffer: &mut Vec<u8>) -> io::Result<()> {
        let mut file = File::open(self.directory.join(name))?;
        buffer.resize(file.metadata()?.len().min(max_length) as usize, 0);
        file.read_exact(buffer)
    }

    fn open_writer(&self, name: &str, min_length: u64) -> io::Result<DirectWriter> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(FILE_MODE);
        let path = self.directory.join(name);
        #[cfg(target_os = "linux")]
        let file = match options.clone().custom_flags(libc::O_DIRECT).open(&path) {
            // The file system has no direct I/O.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(&path)?,
            result => result?,
        };
        #[cfg(not(target_os = "linux"))]
        let file = options.open(&path)?;
        // An asynchronous write can outlive a killed process. It keeps that process's file open, and
        // so its lock held, until it completes.
        file.lock()?;
        let is_extended = file.metadata()?.len() < min_length;
        if is_extended {
            extend_file(&file, min_length)?;
        }
        let buffer = vec![0; BUFFER_BYTES + BLOCK_BYTES];
        let buffer_start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Ok(DirectWriter {
            file,
            is_extended,
            buffer,
            buffer_start,
            buffered_length: 0,
            file_offset: 0,
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.directory.join(name), self.directory.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.directory.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}

/// Writes whole blocks past the page cache. A partial last block is padded with zeros, and written
/// again with the same leading bytes when it has grown.
pub struct DirectWriter {
    file: File,
    /// Whether the file has blocks that were never written.
    is_extended: bool,
    buffer: Vec<u8>,
    /// The index of the first aligned byte of `buffer`.
    buffer_start: usize,
    buffered_length: usize,
    /// Where the buffered bytes belong. It is aligned.
    file_offset: u64,
}

/// A write of whole blocks, aligned for direct I/O.
pub struct BlockWrite<'a> {
    /// The file to write.
    pub file: &'a File,
    /// The content. Its address is stable while its [`DirectWriter`] exists.
    pub blocks: &'a [u8],
    /// The position in `file`.
    pub offset: u64,
}

impl DirectWriter {
    /// Returns the one write that empties the buffer. Call [`FileWriter::mark_written`] after it.
    pub fn prepare_write(&mut self) -> BlockWrite<'_> {
        let padded_length = self.buffered_length.next_multiple_of(BLOCK_BYTES);
        let blocks = &mut self.buffer[self.buffer_start..][..padded_length];
        blocks[self.buffered_length..].fill(0);
        BlockWrite { file: &self.file, blocks, offset: self.file_offset }
    }

    fn flush_buffer(&mut self) -> io::Result<()> {
        let BlockWrite { file, blocks, offset } = self.prepare_write();
        file.write_all_at(blocks, offset)?;
        self.mark_written();
        Ok(())
    }
}

impl FileWriter for DirectWriter {
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.buffered_length == BUFFER_BYTES {
                self.flush_buffer()?;
            }
            let (head, tail) = bytes.split_at(bytes.len().min(BUFFER_BYTES - self.buffered_length));
            self.buffer[self.buffer_start + self.buffered_length..][..head.len()]
                .copy_from_slice(head);
            self.buffered_length += head.len();
            bytes = tail;
        }
        Ok(())
    }

    fn get_buffer_capacity(&self) -> usize {
        BUFFER_BYTES - self.buffered_length
    }

    fn get_sync_alignment(&self) -> usize {
        // On ext4, a write that repeats the last block and continues in unwritten ones would block.
        // A reused file has those too, beyond the end of its compressed frames.
        if self.is_extended || self.buffered_length >= MIN_PADDED_BYTES { BLOCK_BYTES } else { 1 }
    }

    fn mark_written(&mut self) {
        let complete_length = self.buffered_length / BLOCK_BYTES * BLOCK_BYTES;
        self.buffer[self.buffer_start..].copy_within(complete_length..self.buffered_length, 0);
        self.buffered_length -= complete_length;
        self.file_offset += complete_length as u64;
    }

    fn sync(&mut self) -> io::Result<()> {
        self.flush_buffer()?;
        self.file.sync_data()
    }
}
