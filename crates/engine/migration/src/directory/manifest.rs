//! The manifest of formats 4 to 6, with the fields that only a conversion reads.

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::read_trailing_field;

/// `stampede-wal` describes the fields that it shares.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub first_group: u64,
    pub sealed_segments: Vec<SealedSegment>,
    pub open_segments: Vec<SegmentEntry>,
    pub started_segment_count: u64,
    pub data_bytes: u64,
    /// For each partition, how many of the first segments it does not need.
    pub obsolete_segment_counts: Vec<usize>,
    /// In the order of their groups. Format 4 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub fragments: Vec<Fragment>,
    /// Format 5 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub bases: Vec<Option<PartitionBase>>,
    #[serde(deserialize_with = "read_trailing_field")]
    pub durable_end_group: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SegmentEntry {
    pub file_number: u64,
    pub marker: u64,
    pub length: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SealedSegment {
    pub entry: SegmentEntry,
    pub end_group: u64,
    /// Whether the segment has the frames of format 3. Together they count as one group.
    pub has_frames: bool,
}

/// A file to which format 5 has moved the last groups of a sealed segment. It has one group, with their records
/// and with the number of the first.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Fragment {
    pub entry: SegmentEntry,
    pub first_group: u64,
    pub end_group: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PartitionBase {
    start_group: u64,
    start_index: usize,
    image_marker: u64,
    /// The file number, the offset and the length of each.
    image_extents: Vec<(u64, u64, u64)>,
}

impl Manifest {
    /// Replaces the counts of obsolete segments by empty images, after which each partition continues.
    pub fn convert_obsolete_counts(&mut self) {
        for (index, count) in
            std::mem::take(&mut self.obsolete_segment_counts).into_iter().enumerate()
        {
            if let Some(last_obsolete) = self.sealed_segments.iter().take(count).next_back() {
                self.bases.resize_with(self.bases.len().max(index + 1), || None);
                self.bases[index] = Some(PartitionBase {
                    start_group: last_obsolete.end_group,
                    ..Default::default()
                });
            }
        }
    }

    /// Iterates over the numbers of all listed files.
    pub fn iterate_file_numbers(&self) -> impl Iterator<Item = u64> {
        let entries = (self.sealed_segments.iter().map(|segment| &segment.entry))
            .chain(&self.open_segments)
            .chain(self.fragments.iter().map(|fragment| &fragment.entry));
        let extents = self.bases.iter().flatten().flat_map(|base| &base.image_extents);
        entries.map(|entry| entry.file_number).chain(extents.map(|extent| extent.0))
    }
}
