//! The file with a server's part of the sequencer (R71).
//!
//! It is written beside the log, and with either durability. So a save neither delays a group commit nor waits for
//! one, and needs no free space.

use crate::WalError;
use crate::file_system::FileSystem;
use crate::mirrored_file::MirroredFile;

const SEQUENCER_FILE: &str = "sequencer";
/// The record of a joint configuration takes less than a quarter of this.
const ALLOCATED_BYTES: u64 = 1024;

/// The two copies of the sequencer's record.
#[derive(Debug)]
pub struct SequencerFile(MirroredFile);

impl SequencerFile {
    /// Returns the file in `file_system`, and its record unless that is missing or damaged.
    pub(crate) fn open(file_system: &impl FileSystem) -> Result<(Self, Option<Vec<u8>>), WalError> {
        let mut file = MirroredFile::with_allocation(SEQUENCER_FILE, ALLOCATED_BYTES);
        let record = file.read_content(file_system)?.map(|content| content.payload);
        Ok((Self(file), record))
    }

    /// Replaces the record, atomically and durably. It may be repeated after a failure.
    pub fn write_record(
        &mut self,
        file_system: &impl FileSystem,
        record: &[u8],
    ) -> Result<(), WalError> {
        self.0.write_payload(file_system, record)
    }
}
