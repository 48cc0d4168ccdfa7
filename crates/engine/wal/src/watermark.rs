//! The watermark: a number of groups that are known to be durable, kept outside the segments.
//!
//! Damage that reaches the end of the log leaves no later group to prove the loss. Without the
//! watermark it would pass for a write that a power loss has torn. The rest of its block holds the
//! partition history, as a later group would.

use crate::error::{IoContext, WalError};
use crate::file_system::{BlockFile, FileSystem};
use crate::format::envelope::{ENVELOPE_HEADER_BYTES, Envelope, encode_envelope};
use crate::format::history::PartitionHistory;

const WATERMARK_FILE: &str = "watermark";

#[derive(Default)]
pub(crate) struct Watermark {
    /// All groups before this one are durable.
    pub(crate) end_group: u64,
    /// The partitions of the last of those groups.
    pub(crate) history: Vec<u8>,
}

impl Watermark {
    pub(crate) fn new<F: FileSystem>(end_group: u64, history: &PartitionHistory) -> Self {
        let history_bytes = F::BLOCK_BYTES - ENVELOPE_HEADER_BYTES - size_of::<u64>();
        Self { end_group, history: history.copy_suffix(history_bytes) }
    }

    /// Returns the watermark 0 if the file is missing or torn.
    pub(crate) fn read_file(file_system: &impl FileSystem) -> Result<Self, WalError> {
        let decode_envelope = |envelope: Envelope| {
            let (end_group, history) = envelope.payload.split_first_chunk()?;
            Some(Self { end_group: u64::from_le_bytes(*end_group), history: history.to_vec() })
        };
        let envelope = Envelope::read_file(file_system, WATERMARK_FILE)?;
        Ok(envelope.and_then(decode_envelope).unwrap_or_default())
    }
}

pub(crate) struct WatermarkFile<F: FileSystem>(F::File);

impl<F: FileSystem> WatermarkFile<F> {
    /// Creates the file if it is absent. The caller syncs the directory.
    pub(crate) fn open(file_system: &F) -> Result<Self, WalError> {
        let file = file_system.open_file(WATERMARK_FILE, F::BLOCK_BYTES as u64);
        file.map(Self).add_context("create", WATERMARK_FILE)
    }

    pub(crate) fn write_watermark(&self, watermark: &Watermark) -> Result<(), WalError> {
        let payload = [&watermark.end_group.to_le_bytes(), &watermark.history[..]].concat();
        let blocks = encode_envelope::<F>(&payload);
        self.0.write_durably(&blocks, 0).add_context("write", WATERMARK_FILE)
    }
}
