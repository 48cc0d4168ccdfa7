//! The encoding of a log entry: its total length (`u32`), its kind (`u8`) and its payload.

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::decode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::membership::Configuration;

const HEADER_BYTES: usize = 5;

/// What the payload of an entry holds.
#[derive(Clone, Copy)]
pub enum EntryKind {
    /// Changes to the partition's state.
    Data = 0,
    /// A configuration. The barrier of a new primary is an entry of this kind.
    Configuration = 1,
    /// A [`RecoveryBarrier`].
    Recovery = 2,
}

/// The barrier after a forced election. It is one entry, so that no replica holds only a part of it.
#[derive(Serialize, Deserialize)]
pub struct RecoveryBarrier<'a> {
    /// The index of the entry. No entry has an index between that of the previous one and this.
    pub index: LogIndex,
    pub configuration: Configuration,
    /// Changes to the partition's state.
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

/// One encoded entry, header included.
#[derive(Clone, Copy)]
pub struct Entry<'a>(pub &'a [u8]);

impl<'a> Entry<'a> {
    /// Appends a header whose length [`Self::write_length`] fills in.
    #[inline]
    pub fn write_header(output: &mut Vec<u8>, kind: EntryKind) {
        output.extend_from_slice(&[0, 0, 0, 0, kind as u8]);
    }

    /// Completes the header at the start of `entry`.
    #[inline]
    pub fn write_length(entry: &mut [u8]) {
        let length = entry.len() as u32;
        entry[..4].copy_from_slice(&length.to_le_bytes());
    }

    /// Iterates over the complete entries at the start of `bytes`.
    #[inline]
    pub fn iterate(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
            bytes.split_off(..length.max(HEADER_BYTES)).map(Self)
        })
    }

    /// Returns whether the entry holds only changes to the partition's state.
    #[inline]
    pub fn is_data(self) -> bool {
        self.get_payload(EntryKind::Data).is_some()
    }

    /// Returns the index of this entry, which follows the entry `previous_index`.
    #[inline]
    pub fn get_index(self, previous_index: LogIndex) -> LogIndex {
        self.get_recovery_barrier().map_or(previous_index + 1, |barrier| barrier.index)
    }

    #[inline]
    pub fn get_configuration(self) -> Option<Configuration> {
        match self.get_payload(EntryKind::Configuration) {
            Some(payload) => Some(decode_payload(payload)),
            None => Some(self.get_recovery_barrier()?.configuration),
        }
    }

    /// Returns the payload for the partition's state, which is empty in a configuration entry.
    #[inline]
    pub fn get_data(self) -> &'a [u8] {
        (self.get_payload(EntryKind::Data))
            .or_else(|| Some(self.get_recovery_barrier()?.data))
            .unwrap_or_default()
    }

    #[inline]
    pub fn get_recovery_barrier(self) -> Option<RecoveryBarrier<'a>> {
        self.get_payload(EntryKind::Recovery).map(decode_payload)
    }

    #[inline]
    fn get_payload(self, kind: EntryKind) -> Option<&'a [u8]> {
        (self.0[HEADER_BYTES - 1] == kind as u8).then(|| &self.0[HEADER_BYTES..])
    }
}

#[cold]
fn decode_payload<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> T {
    decode(payload).expect("a primary logs valid entries")
}
