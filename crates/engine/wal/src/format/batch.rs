//! The stored form of a batch: a directory of its records, and a payload with their bodies.
//!
//! The directory is `[payload length: u32][body length: u32][record count: u32]`, and for each record
//! `[partition: u16][length: u16][checksum: u32]`. A `u32` follows with any length from 65,535 on.
//! A payload that is shorter than the bodies is an LZ4 block.
//!
//! Each record has its own checksum, so that damage to a payload names its partitions exactly.
//!
//! A batch that switches images directly follows one with a [`SwitchRecord`] for each, in the same group.
//! The record count of that one has [`SWITCH_FLAG`].

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::{Frame, HEADER_BYTES, write_frame};
use stampede_protocol::id::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use super::image::StoredImage;
use super::manifest::{PartitionBase, RecordPosition};
use super::{encode_length, take_array, take_length};
use crate::batch::DiskBatch;

const DIRECTORY_HEADER_BYTES: usize = 12;
const SWITCH_FLAG: usize = 1 << 31;
const LONG_LENGTH: u16 = u16::MAX;
/// The bytes of records for each byte of their directory, as a low estimate.
const RECORD_BYTES_PER_DIRECTORY_BYTE: usize = 8;

/// A [`DiskBatch`] in its stored form. The worker encodes it, while it has the records in its cache.
#[derive(Debug)]
pub struct EncodedBatch {
    /// The batch without its records.
    pub(crate) source: DiskBatch,
    payload: Vec<u8>,
    body_bytes: usize,
    record_count: usize,
    entries: Vec<u8>,
    switches: Option<Box<SwitchBatch>>,
}

/// The stored form of an [`ImageSwitch`](crate::ImageSwitch).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SwitchRecord {
    /// How many records after this one the partition continues.
    distance: usize,
    image: StoredImage,
}

impl SwitchRecord {
    /// Returns the effect of this record, which is at `position`.
    pub(crate) fn into_base(self, position: RecordPosition) -> PartitionBase {
        let start = RecordPosition { index: position.index + self.distance, ..position };
        PartitionBase { start, image: self.image }
    }
}

#[derive(Debug)]
struct SwitchBatch {
    records: Vec<(PartitionId, SwitchRecord)>,
    encoded: EncodedBatch,
}

impl EncodedBatch {
    /// Checksums the records of `batch`, and moves their headers into the directory.
    ///
    /// # Panics
    ///
    /// If [`DiskBatch::records`] ends inside a frame.
    pub fn new(mut batch: DiskBatch) -> Self {
        let mut payload = std::mem::take(&mut batch.records);
        let mut entries = Vec::with_capacity(payload.len() / RECORD_BYTES_PER_DIRECTORY_BYTE);
        let mut frame_start = 0;
        let mut body_bytes = 0;
        let mut record_count = 0;
        while frame_start < payload.len() {
            let frame = Frame::split(&mut &payload[frame_start..], usize::MAX);
            let frame = frame.ok().flatten().expect("a batch consists of whole frames");
            let entry = DirectoryEntry::new(frame.partition, frame.get_body());
            entry.write_to(&mut entries);
            let body_start = frame_start + HEADER_BYTES;
            frame_start = body_start + entry.length;
            payload.copy_within(body_start..frame_start, body_bytes);
            body_bytes += entry.length;
            record_count += 1;
        }
        payload.truncate(body_bytes);
        Self { source: batch, payload, body_bytes, record_count, entries, switches: None }
    }

    /// Like [`Self::new`], but compresses the payload, unless that saves nothing.
    pub fn with_compression(batch: DiskBatch) -> Self {
        let mut encoded = Self::new(batch);
        let compressed = lz4_flex::block::compress(&encoded.payload);
        if compressed.len() < encoded.payload.len() {
            encoded.payload = compressed;
        }
        encoded
    }

    /// Adds the records of `switches`. Each has the offset of a frame in [`DiskBatch::records`], in order.
    pub(crate) fn set_switches(&mut self, switches: Vec<(PartitionId, usize, StoredImage)>) {
        let (mut entries, mut frame_offset) = (&self.entries[..], 0);
        let mut record_index = switches.len();
        let (mut batch, mut records) = (DiskBatch::default(), Vec::new());
        for (partition, record_offset, image) in switches {
            while frame_offset < record_offset {
                let entry = DirectoryEntry::take_from(&mut entries);
                frame_offset += HEADER_BYTES + entry.expect("record_offset is in the batch").length;
                record_index += 1;
            }
            let record = SwitchRecord { distance: record_index - records.len(), image };
            write_frame(&mut batch.records, partition, &record);
            records.push((partition, record));
        }
        self.switches = Some(Box::new(SwitchBatch { records, encoded: Self::new(batch) }));
    }

    /// Removes the switches, which are the first records of the batch.
    pub(crate) fn take_switches(&mut self) -> Vec<(PartitionId, SwitchRecord)> {
        self.switches.take().map_or_else(Vec::new, |switches| switches.records)
    }

    /// Returns the size of the directory and the payload.
    pub fn get_stored_bytes(&self) -> usize {
        self.get_directory_bytes() + self.iterate_payloads().map(<[u8]>::len).sum::<usize>()
    }

    pub(crate) fn get_directory_bytes(&self) -> usize {
        self.iterate_parts().map(|part| DIRECTORY_HEADER_BYTES + part.entries.len()).sum()
    }

    /// Returns what [`Self::get_stored_bytes`] would be without compression.
    pub(crate) fn get_uncompressed_bytes(&self) -> usize {
        self.get_directory_bytes() + self.iterate_parts().map(|part| part.body_bytes).sum::<usize>()
    }

    pub(crate) fn count_records(&self) -> usize {
        self.iterate_parts().map(|part| part.record_count).sum()
    }

    /// Passes the directory to `append`, in parts.
    pub(crate) fn write_directory(&self, mut append: impl FnMut(&[u8])) {
        let switches = self.switches.iter().map(|switches| (&switches.encoded, SWITCH_FLAG));
        for (part, flags) in switches.chain([(self, 0)]) {
            let header = [part.payload.len(), part.body_bytes, part.record_count | flags];
            append(header.map(encode_length).as_flattened());
            append(&part.entries);
        }
    }

    pub(crate) fn iterate_payloads(&self) -> impl Iterator<Item = &[u8]> {
        self.iterate_parts().map(|part| &part.payload[..])
    }

    /// Iterates over the partitions of the records.
    pub(crate) fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.iterate_parts().flat_map(|part| {
            let mut entries = &part.entries[..];
            std::iter::from_fn(move || Some(DirectoryEntry::take_from(&mut entries)?.partition))
        })
    }

    /// Iterates over the stored batches: that of the switches, if any, and this one.
    fn iterate_parts(&self) -> impl Iterator<Item = &Self> {
        self.switches.iter().map(|switches| &switches.encoded).chain([self])
    }
}

/// The start of a directory.
pub(crate) struct DirectoryHeader {
    pub(crate) payload_bytes: usize,
    pub(crate) body_bytes: usize,
    pub(crate) record_count: usize,
    /// Whether the records are [`SwitchRecord`]s.
    pub(crate) has_switches: bool,
}

impl DirectoryHeader {
    pub(crate) fn take_from(input: &mut &[u8]) -> Option<Self> {
        let (payload_bytes, body_bytes) = (take_length(input)?, take_length(input)?);
        let count = take_length(input)?;
        Some(Self {
            payload_bytes,
            body_bytes,
            record_count: count & !SWITCH_FLAG,
            has_switches: count & SWITCH_FLAG != 0,
        })
    }
}

/// Describes one record.
pub(crate) struct DirectoryEntry {
    pub(crate) partition: PartitionId,
    pub(crate) length: usize,
    checksum: u32,
}

impl DirectoryEntry {
    #[inline]
    fn new(partition: PartitionId, body: &[u8]) -> Self {
        Self { partition, length: body.len(), checksum: xxh3_64(body) as u32 }
    }

    #[inline]
    pub(crate) fn matches_body(&self, body: &[u8]) -> bool {
        self.checksum == Self::new(self.partition, body).checksum
    }

    #[inline]
    fn write_to(&self, output: &mut Vec<u8>) {
        let short_length = u16::try_from(self.length).unwrap_or(LONG_LENGTH);
        let word = u64::from(self.partition.0)
            | u64::from(short_length) << 16
            | u64::from(self.checksum) << 32;
        output.extend_from_slice(&word.to_le_bytes());
        if short_length == LONG_LENGTH {
            output.extend_from_slice(&encode_length(self.length));
        }
    }

    #[inline]
    pub(crate) fn take_from(input: &mut &[u8]) -> Option<Self> {
        let word = u64::from_le_bytes(take_array(input)?);
        let length = match (word >> 16) as u16 {
            LONG_LENGTH => take_length(input)?,
            short_length => short_length.into(),
        };
        Some(Self { partition: PartitionId(word as u16), length, checksum: (word >> 32) as u32 })
    }
}
