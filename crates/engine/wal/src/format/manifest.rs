//! The list of the segments that make up the log, and of the images that it continues.

use std::io::ErrorKind;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stampede_protocol::frame::Removed;
use stampede_protocol::id::PartitionId;

use super::envelope::{Envelope, FORMAT_VERSION};
use super::image::StoredImage;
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
    /// Only a manifest that `stampede-migration` has yet to convert has any.
    pub(crate) removed_lists: [Vec<Removed>; 2],
    /// For each [`PartitionId::to_index`], its last switch. A later one can only be in `open_segments`.
    pub(crate) bases: Vec<Option<Arc<PartitionBase>>>,
    /// The group after the last switch in `bases`. No earlier group number may be used again.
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
    /// Only a manifest that `stampede-migration` has yet to convert sets this.
    removed_flag: Option<Removed>,
}

impl Manifest {
    /// Decodes the manifest file.
    pub(crate) fn from_envelope(envelope: &Envelope) -> Result<Self, WalError> {
        if envelope.version < FORMAT_VERSION {
            return Err(WalError::UnconvertedManifest(envelope.version));
        }
        Ok(postcard::from_bytes(&envelope.payload)?)
    }

    pub(crate) fn encode_payload(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a manifest is serializable")
    }

    /// Returns the number of the first group after the sealed segments.
    pub(crate) fn get_end_group(&self) -> u64 {
        self.sealed_segments.last().map_or(self.first_group, |segment| segment.end_group)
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
            self.sealed_segments.push(SealedSegment { entry, end_group, removed_flag: None });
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
        self.sealed_segments.drain(..count).map(|segment| segment.entry.file_number).collect()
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

/// Returns the name of the file `file_number` of the pool.
pub fn format_segment_name(file_number: u64) -> String {
    format!("wal-{file_number:06}.log")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let file_number = name.strip_prefix("wal-")?.strip_suffix(".log")?.parse().ok()?;
    (format_segment_name(file_number) == name).then_some(file_number)
}
