//! Reads the manifest and the segments of format 3.
//!
//! A frame is `[marker: u64][length: u64][synced length: u64][checksum: u64][records]`. The synced
//! length is how much of the segment was durable when the frame was written. The first frame has the
//! length of the previous segment there instead. A padding frame has the complement of the marker.
//! The highest bit of the length marks compressed records: their size (`u32`), then an LZ4 block.

use std::borrow::Cow;

use serde::Deserialize;
use stampede_wal::{FileSystem, WalError, raw};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::manifest::{Manifest, SealedSegment, SegmentEntry};

pub(super) const VERSION: u32 = 3;
const FRAME_HEADER_BYTES: usize = 32;
const COMPRESSED_BIT: u64 = 1 << 63;

#[derive(Deserialize)]
struct Format3Manifest {
    sealed_segments: Vec<SegmentEntry>,
    active_segment: Option<SegmentEntry>,
    started_segment_count: u64,
    checkpoint_bytes: u64,
    next_segment: Option<SegmentEntry>,
}

/// Decodes a manifest, and seals its open segments. A damaged one keeps a length that its frames do
/// not reach, so that the replay finds the damage.
pub(super) fn convert_manifest(
    payload: &[u8],
    file_system: &impl FileSystem,
) -> Result<Manifest, WalError> {
    let manifest: Format3Manifest = postcard::from_bytes(payload)?;
    let mut entries = manifest.sealed_segments;
    let sealed_count = entries.len();
    // The length that the first frame of the following segment declares.
    let mut declared_length = None;
    for entry in manifest.next_segment.into_iter().chain(manifest.active_segment) {
        let content = raw::read_segment(file_system, entry.file_number, entry.length)?;
        let length = declared_length.or_else(|| find_open_length(&content, entry));
        if length != Some(0) {
            entries.insert(
                sealed_count,
                SegmentEntry { length: length.unwrap_or(entry.length), ..entry },
            );
        }
        declared_length =
            Frame::decode_at(&content, 0, entry.marker).map(|frame| frame.synced_length);
    }
    let seal_segment = |(entry, end_group)| SealedSegment { entry, end_group, has_frames: true };
    Ok(Manifest {
        sealed_segments: entries.into_iter().zip(1..).map(seal_segment).collect(),
        started_segment_count: manifest.started_segment_count,
        data_bytes: manifest.checkpoint_bytes,
        ..Manifest::default()
    })
}

/// Returns the length of the valid frames of an open segment, or `None` if durable ones are missing.
fn find_open_length(content: &[u8], entry: SegmentEntry) -> Option<u64> {
    let length = iterate_frames(content, entry.marker).last().map_or(0, |frame| frame.end_offset);
    let has_durable_gap =
        memchr::memmem::find_iter(&content[length..], &entry.marker.to_le_bytes())
            .filter_map(|distance| Frame::decode_at(content, length + distance, entry.marker))
            .any(|frame| frame.synced_length > length as u64);
    (content.len() as u64 == entry.length && !has_durable_gap).then_some(length as u64)
}

/// Returns the records of a sealed segment as protocol frames, or `None` if it is damaged.
pub(super) fn extract_records(content: &[u8], entry: SegmentEntry) -> Option<Vec<u8>> {
    let (mut records, mut length) = (Vec::new(), 0);
    for frame in iterate_frames(content, entry.marker) {
        length = frame.end_offset;
        records.extend_from_slice(&frame.records);
    }
    (length as u64 == entry.length).then_some(records)
}

fn iterate_frames(content: &[u8], marker: u64) -> impl Iterator<Item = Frame<'_>> {
    let decode_frame = move |offset| Frame::decode_at(content, offset, marker);
    std::iter::successors(decode_frame(0), move |frame| decode_frame(frame.end_offset))
}

struct Frame<'a> {
    records: Cow<'a, [u8]>,
    synced_length: u64,
    end_offset: usize,
}

impl<'a> Frame<'a> {
    fn decode_at(content: &'a [u8], offset: usize, marker: u64) -> Option<Self> {
        let (header, rest) = content[offset..].split_at_checked(FRAME_HEADER_BYTES)?;
        let words: [[u8; 8]; 4] = header.as_chunks().0.try_into().ok()?;
        let [found_marker, length, synced_length, checksum] = words.map(u64::from_le_bytes);
        let flags = length & COMPRESSED_BIT;
        let stored = rest.get(..usize::try_from(length ^ flags).ok()?)?;
        let is_padding = found_marker == !marker;
        let context = [found_marker ^ flags, offset as u64, synced_length].map(u64::to_le_bytes);
        if (found_marker != marker && !is_padding)
            || checksum != xxh3_64_with_seed(stored, xxh3_64(context.as_flattened()))
        {
            return None;
        }
        let records = match flags {
            _ if is_padding => Cow::default(),
            0 => Cow::Borrowed(stored),
            _ => Cow::Owned(lz4_flex::block::decompress_size_prepended(stored).ok()?),
        };
        Some(Self {
            records,
            synced_length,
            end_offset: offset + FRAME_HEADER_BYTES + stored.len(),
        })
    }
}
