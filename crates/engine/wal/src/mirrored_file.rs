//! A small file with two copies: the manifest, the cluster file or the sequencer's file.
//!
//! The copies are overwritten in place, one after the other. So one is intact at any time, a change
//! needs no free space, and damage to either loses nothing.

use crate::error::{IoContext, WalError};
use crate::file_system::{BlockFile, FileSystem, allocate_file, sync_existing_file};
use crate::format::envelope::{Envelope, encode_envelope};
use crate::options::LogOptions;

/// Each copy has this part of the size of a segment from the start. 256 KiB list 10,000 segments.
const ALLOCATION_DIVISOR: u64 = 128;
const MIN_ALLOCATED_BYTES: u64 = 1024;

#[derive(Debug)]
pub(crate) struct MirroredFile {
    /// The copy that a read prefers, then the other.
    names: [String; 2],
    /// The copy that is known to be intact and durable. It is overwritten last.
    intact_index: usize,
    has_durable_names: bool,
    allocated_bytes: u64,
}

impl MirroredFile {
    pub(crate) fn new(name: &str, options: &LogOptions) -> Self {
        Self::with_allocation(
            name,
            MIN_ALLOCATED_BYTES.max(options.segment_bytes / ALLOCATION_DIVISOR),
        )
    }

    /// Like [`Self::new`], with `allocated_bytes` for each copy.
    pub(crate) fn with_allocation(name: &str, allocated_bytes: u64) -> Self {
        let names = [name.to_owned(), format!("{name}.copy")];
        Self { names, intact_index: 0, has_durable_names: false, allocated_bytes }
    }

    /// Returns the content of the last completed write or of a later one, or `None` if both copies
    /// are missing or damaged. It must precede the first write.
    ///
    /// A read error counts only if no copy is intact. It may be transient, so it proves no loss.
    pub(crate) fn read_content(
        &mut self,
        file_system: &impl FileSystem,
    ) -> Result<Option<Envelope>, WalError> {
        let mut result = Ok(None);
        for (index, name) in self.names.iter().enumerate() {
            match Envelope::read_file(file_system, name) {
                Ok(Some(envelope)) => {
                    sync_existing_file(file_system, name)?;
                    self.intact_index = index;
                    return Ok(Some(envelope));
                }
                Ok(None) => {}
                Err(error @ WalError::Io { .. }) => result = Err(error),
                Err(error) => return Err(error),
            }
        }
        result
    }

    /// Extends both copies to `byte_count`, if the file system has the space, so that the content can grow
    /// once it has none.
    pub(crate) fn reserve_space(&mut self, file_system: &impl FileSystem, byte_count: u64) {
        let length = byte_count.next_power_of_two();
        let extend_copy = |name: &String| allocate_file(file_system, name, length).is_ok();
        if byte_count > self.allocated_bytes && self.names.iter().all(extend_copy) {
            self.allocated_bytes = length;
        }
    }

    /// Replaces the content by `payload`, atomically and durably.
    pub(crate) fn write_payload<F: FileSystem>(
        &mut self,
        file_system: &F,
        payload: &[u8],
    ) -> Result<(), WalError> {
        let blocks = encode_envelope::<F>(payload);
        for index in [1 - self.intact_index, self.intact_index] {
            let name = &self.names[index];
            let file = file_system.open_file(name, self.allocated_bytes);
            file.and_then(|file| file.write_durably(&blocks, 0)).add_context("write", name)?;
            if !self.has_durable_names {
                file_system.sync_directory().add_context("create", name)?;
            }
            self.intact_index = index;
        }
        self.has_durable_names = true;
        Ok(())
    }
}
