//! The list of the segments that make up the log, and of the images that it continues.

use std::io::ErrorKind;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::read_trailing_field;
use stampede_protocol::id::PartitionId;

use super::envelope::Envelope;
use super::image::StoredImage;
use super::version3;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, FileSystem};

pub(crate) const MANIFEST_FILE: &str = "manifest";
pub(crate) const CLUSTER_FILE: &str = "cluster";

/// A file of the pool that has neither a segment nor an image holds nothing of value, and is reused.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The number of the first group of the first segment.
    pub(crate) first_group: u64,
    /// The complete segments, oldest first.
    pub(crate) sealed_segments: Vec<SealedSegment>,
    /// The segments in which the log may have continued, in order.
    pub(crate) open_segments: Vec<SegmentEntry>,
    /// The number of segments that were ever started.
    pub(crate) started_segment_count: u64,
    /// The last known size of the data.
    pub(crate) data_bytes: u64,
    /// For each [`PartitionId::to_index`], how many of the first segments the partition does not need. Only
    /// formats 4 and 5 have any, and [`Self::from_envelope`] converts them to `bases`.
    pub(crate) obsolete_segment_counts: Vec<usize>,
    /// In the order of their groups. Format 4 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub(crate) fragments: Vec<Fragment>,
    /// For each [`PartitionId::to_index`], its last switch. A later one can only be in `open_segments`.
    /// Format 5 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub(crate) bases: Vec<Option<Arc<PartitionBase>>>,
    /// The group after the last switch in `bases`. No earlier group number may be used again.
    #[serde(deserialize_with = "read_trailing_field")]
    pub(crate) durable_end_group: u64,
}

/// Identifies a record of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RecordPosition {
    pub(crate) group: u64,
    /// The index among all records of the group.
    pub(crate) index: usize,
}

/// The records of a partition are those of `image`, and then those in the log from `start` on (R45).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PartitionBase {
    pub(crate) start: RecordPosition,
    pub(crate) image: StoredImage,
}

/// A file to which format 5 has moved consecutive groups of a sealed segment. It has one group, with
/// their records and with the number and the history of the first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub(crate) entry: SegmentEntry,
    pub(crate) first_group: u64,
    pub(crate) end_group: u64,
}

/// The own file of a sealed segment, or one of its fragments.
#[derive(Clone, Copy)]
pub(crate) struct LogFile {
    /// Describes only this file.
    pub(crate) sealed: SealedSegment,

    pub(crate) is_fragment: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentEntry {
    pub(crate) file_number: u64,
    /// Starts each group. It is drawn anew for each use of a file, and clients cannot know it.
    pub(crate) marker: u64,
    /// The length of the groups of a sealed segment, or the capacity of an open one.
    pub(crate) length: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SealedSegment {
    pub(crate) entry: SegmentEntry,
    /// The number of the first group after the segment.
    pub(crate) end_group: u64,
    /// Whether the segment has the frames of format 3. Together they count as one group.
    pub(crate) is_version3: bool,
}

impl Manifest {
    /// Decodes the manifest file. Converting one of format 3 reads its last segments.
    pub(crate) fn from_envelope(
        envelope: &Envelope,
        file_system: &impl FileSystem,
    ) -> Result<Self, WalError> {
        if envelope.version == version3::VERSION {
            return version3::convert_manifest(&envelope.payload, file_system);
        }
        let mut manifest: Self = postcard::from_bytes(&envelope.payload)?;
        for (index, count) in
            std::mem::take(&mut manifest.obsolete_segment_counts).into_iter().enumerate()
        {
            if let Some(last_obsolete) = manifest.sealed_segments.iter().take(count).next_back() {
                let start = RecordPosition { group: last_obsolete.end_group, index: 0 };
                let base = PartitionBase { start, image: StoredImage::default() };
                manifest.replace_base(PartitionId::from_index(index), base);
            }
        }
        Ok(manifest)
    }

    pub(crate) fn encode_payload(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a manifest is serializable")
    }

    /// Returns the number of the first group after the sealed segments.
    pub(crate) fn get_end_group(&self) -> u64 {
        self.sealed_segments.last().map_or(self.first_group, |segment| segment.end_group)
    }

    /// Returns the files of the sealed segments, in the order of their groups.
    pub(crate) fn list_files(&self) -> Vec<LogFile> {
        let (mut files, mut remainder) = (Vec::new(), &self.fragments[..]);
        for &segment in &self.sealed_segments {
            let count =
                remainder.partition_point(|fragment| fragment.end_group <= segment.end_group);
            let fragments;
            (fragments, remainder) = remainder.split_at(count);
            let end_group = fragments.first().map_or(segment.end_group, |first| first.first_group);
            files.push(LogFile {
                sealed: SealedSegment { end_group, ..segment },
                is_fragment: false,
            });
            for &Fragment { entry, end_group, .. } in fragments {
                let sealed = SealedSegment { entry, end_group, is_version3: false };
                files.push(LogFile { sealed, is_fragment: true });
            }
        }
        files
    }

    /// Returns the position of the first record in the log that `partition` needs.
    pub(crate) fn get_start(&self, partition: PartitionId) -> RecordPosition {
        self.get_base(partition).map_or_else(RecordPosition::default, |base| base.start)
    }

    pub(crate) fn get_base(&self, partition: PartitionId) -> Option<&PartitionBase> {
        self.bases.get(partition.to_index())?.as_deref()
    }

    pub(crate) fn iterate_bases(&self) -> impl Iterator<Item = (PartitionId, &PartitionBase)> {
        (self.bases.iter().enumerate())
            .filter_map(|(index, base)| Some((PartitionId::from_index(index), base.as_deref()?)))
    }

    /// Makes `base` that of `partition`, and returns the previous one.
    pub(crate) fn replace_base(
        &mut self,
        partition: PartitionId,
        base: PartitionBase,
    ) -> Option<Arc<PartitionBase>> {
        let index = partition.to_index();
        self.bases.resize(self.bases.len().max(index + 1), None);
        self.bases[index].replace(Arc::new(base))
    }

    /// Appends a segment with the groups before `end_group`. Returns false if there are none.
    pub(crate) fn seal_segment(&mut self, entry: SegmentEntry, end_group: u64) -> bool {
        let has_groups = end_group > self.get_end_group();
        if has_groups {
            self.sealed_segments.push(SealedSegment { entry, end_group, is_version3: false });
        }
        has_groups
    }

    /// Makes the sealed segments reach at least to `end_group`. A replay reports the added groups as
    /// missing.
    pub(crate) fn extend_to_group(&mut self, end_group: u64) {
        let last_segment = self.sealed_segments.last_mut();
        let current = last_segment.map_or(&mut self.first_group, |segment| &mut segment.end_group);
        *current = end_group.max(*current);
    }

    /// Removes all sealed segments and all images.
    pub(crate) fn clear_content(&mut self) {
        self.drop_segments(self.sealed_segments.len());
        self.bases.clear();
    }

    /// Removes the `count` oldest segments, and returns their file numbers.
    pub(crate) fn drop_segments(&mut self, count: usize) -> Vec<u64> {
        if let Some(last) = self.sealed_segments[..count].last() {
            self.first_group = last.end_group;
        }
        let fragment_count =
            self.fragments.partition_point(|fragment| fragment.end_group <= self.first_group);
        let fragments = self.fragments.drain(..fragment_count).map(|fragment| fragment.entry);
        let segments = self.sealed_segments.drain(..count).map(|segment| segment.entry);
        segments.chain(fragments).map(|entry| entry.file_number).collect()
    }
}

impl SegmentEntry {
    pub(crate) fn get_file_name(&self) -> String {
        format_segment_name(self.file_number)
    }

    /// Reads up to [`Self::length`] bytes of the file. A missing file counts as empty.
    pub(crate) fn read_content(
        &self,
        file_system: &impl FileSystem,
        content: &mut BlockBuffer,
    ) -> Result<(), WalError> {
        let name = self.get_file_name();
        content.set_length(0);
        match file_system.read_file(&name, self.length, content) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("read", &name),
        }
    }
}

pub(crate) fn format_segment_name(file_number: u64) -> String {
    format!("wal-{file_number:06}.log")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let file_number = name.strip_prefix("wal-")?.strip_suffix(".log")?.parse().ok()?;
    (format_segment_name(file_number) == name).then_some(file_number)
}
