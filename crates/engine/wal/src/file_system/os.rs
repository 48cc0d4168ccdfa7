//! The operating system's file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::{BlockBuffer, BlockFile, DiskFeatures, FileSystem, MAX_BLOCK_BYTES};
use crate::error::{IoContext, WalError};
use crate::format::manifest::parse_segment_name;

const LOCK_FILE: &str = "lock";
/// Only the owner may read the rows.
const FILE_MODE: u32 = 0o600;
/// A file with more unreadable blocks indicates a failed or detached device, not bad sectors.
const MAX_UNREADABLE_BLOCK_COUNT: usize = 16;

/// A data directory, locked against other processes until it is dropped.
#[derive(Debug)]
pub struct OsFileSystem {
    directory: PathBuf,
    features: DiskFeatures,
    _lock_file: File,
}

impl OsFileSystem {
    /// Creates `directory` if it is absent, locks it, and probes its features.
    pub fn open(directory: &Path) -> Result<Self, WalError> {
        let name = directory.to_string_lossy();
        let directory = std::path::absolute(directory).add_context("resolve", &name)?;
        create_directory(&directory).add_context("create the data directory", &name)?;
        let lock_file = File::create(directory.join(LOCK_FILE)).add_context("lock", &name)?;
        match lock_file.try_lock() {
            Ok(()) => {
                Ok(Self { directory, features: probe_features(&lock_file), _lock_file: lock_file })
            }
            Err(TryLockError::WouldBlock) => Err(WalError::Locked(directory)),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &name),
        }
    }

    fn open_with_options(&self, name: &str, options: &mut OpenOptions) -> io::Result<File> {
        let flags = if self.features.has_direct_io { OFlags::DIRECT } else { OFlags::empty() };
        options.custom_flags(flags.bits() as i32).open(self.directory.join(name))
    }
}

/// Creates an absolute `directory` and its ancestors durably.
fn create_directory(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Tries each feature on `file`, whose content is arbitrary. A full disk does not change the result.
fn probe_features(file: &File) -> DiskFeatures {
    let has_direct_io = fcntl_setfl(file, OFlags::DIRECT).is_ok();
    let allocation = fallocate(file, FallocateFlags::empty(), 0, MAX_BLOCK_BYTES as u64);
    let has_preallocation = allocation != Err(Errno::OPNOTSUPP);
    let mut block = BlockBuffer::default();
    block.set_length(MAX_BLOCK_BYTES);
    // A write to a hole or through the page cache would always block.
    let has_nonblocking_writes = has_direct_io
        && has_preallocation
        && pwritev2(file, &[IoSlice::new(&block)], 0, ReadWriteFlags::NOWAIT)
            != Err(Errno::OPNOTSUPP);
    DiskFeatures { has_direct_io, has_preallocation, has_nonblocking_writes }
}

/// Fills the first `length` bytes of `buffer` through `read_at`. If `name` is a segment, an unreadable
/// block becomes zeros, which fail their checksum like any other damage. Damage to the other files can
/// discard the whole log, which a transient error must not do.
fn read_blocks(
    name: &str,
    buffer: &mut [u8],
    length: usize,
    read_at: impl Fn(&mut [u8], u64) -> io::Result<usize>,
) -> io::Result<()> {
    let (mut offset, mut max_read_bytes, mut unreadable_count) = (0, usize::MAX, 0);
    while offset < length {
        let read_length = max_read_bytes.min(buffer.len() - offset);
        let blocks = &mut buffer[offset..][..read_length];
        match read_at(blocks, offset as u64) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read_bytes) => offset += read_bytes,
            Err(error)
                if !is_block_error(&error)
                    || parse_segment_name(name).is_none()
                    || unreadable_count == MAX_UNREADABLE_BLOCK_COUNT =>
            {
                return Err(error);
            }
            Err(_) if max_read_bytes > MAX_BLOCK_BYTES => max_read_bytes = MAX_BLOCK_BYTES,
            Err(_) => {
                blocks.fill(0);
                (offset, unreadable_count) = (offset + read_length, unreadable_count + 1);
            }
        }
    }
    Ok(())
}

/// Returns whether `error` concerns the blocks that were read. Direct I/O passes on the block layer's code
/// for a medium or a protection error, and a file system has its own for a failed checksum or mapping.
fn is_block_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG | Errno::UCLEAN)
    )
}

impl FileSystem for OsFileSystem {
    type File = File;

    const BLOCK_BYTES: usize = MAX_BLOCK_BYTES;

    fn get_features(&self) -> DiskFeatures {
        self.features
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn read_range(
        &self,
        name: &str,
        range: Range<u64>,
        buffer: &mut BlockBuffer,
    ) -> io::Result<()> {
        // A replay reads each block once, so the page cache would only take time and memory.
        let file = self.open_with_options(name, File::options().read(true))?;
        let length = file.metadata()?.len().min(range.end).saturating_sub(range.start) as usize;
        buffer.set_length(length.next_multiple_of(MAX_BLOCK_BYTES));
        read_blocks(name, buffer, length, |blocks, offset| {
            file.read_at(blocks, range.start + offset)
        })?;
        buffer.set_length(length);
        Ok(())
    }

    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.directory.join(name))?.len())
    }

    fn open_file(&self, name: &str, min_length: u64) -> io::Result<File> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(FILE_MODE);
        let file = self.open_with_options(name, &mut options)?;
        // An asynchronous write can outlive a killed process. It keeps that process's file open, and
        // so its lock held, until it completes.
        file.lock()?;
        if file.metadata()?.len() < min_length {
            if self.features.has_preallocation {
                fallocate(&file, FallocateFlags::empty(), 0, min_length)?;
            } else {
                file.set_len(min_length)?;
            }
        }
        Ok(file)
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

impl BlockFile for File {
    fn write_blocks(&self, blocks: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(blocks, offset)
    }

    fn truncate_content(&self, length: u64) -> io::Result<()> {
        self.set_len(length.min(self.metadata()?.len()))
    }

    fn sync_content(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn find_first_hole(&self) -> Option<u64> {
        rustix::fs::seek(self, rustix::fs::SeekFrom::Hole(0)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn medium_error_damages_a_block_and_a_lack_of_memory_does_not() {
        for (errno, is_damage) in
            [(Errno::NODATA, true), (Errno::ILSEQ, true), (Errno::NOMEM, false)]
        {
            let mut buffer = vec![1; MAX_BLOCK_BYTES];
            let result = read_blocks("wal-000001.log", &mut buffer, 1, |_, _| Err(errno.into()));
            assert_eq!((result.is_ok(), buffer[0] == 0), (is_damage, is_damage), "{errno}");
        }
    }

    #[test]
    fn few_unreadable_blocks_become_zeros_and_many_are_an_error() {
        for unreadable_count in [1, MAX_UNREADABLE_BLOCK_COUNT, MAX_UNREADABLE_BLOCK_COUNT + 1] {
            let unreadable = 3 * MAX_BLOCK_BYTES..(3 + unreadable_count) * MAX_BLOCK_BYTES;
            let read_at = |blocks: &mut [u8], offset: u64| {
                let start = offset as usize;
                blocks.fill(1);
                let is_readable =
                    start + blocks.len() <= unreadable.start || unreadable.end <= start;
                if is_readable { Ok(blocks.len()) } else { Err(Errno::IO.into()) }
            };
            let length = 32 * MAX_BLOCK_BYTES;
            let (mut buffer, mut expected) = (vec![2; length], vec![1; length]);
            expected[unreadable.clone()].fill(0);
            read_blocks("manifest", &mut buffer, length, read_at).unwrap_err();
            let result = read_blocks("wal-000001.log", &mut buffer, length, read_at);
            assert_eq!(result.is_ok(), unreadable_count <= MAX_UNREADABLE_BLOCK_COUNT);
            assert!(result.is_err() || buffer == expected);
        }
    }
}
