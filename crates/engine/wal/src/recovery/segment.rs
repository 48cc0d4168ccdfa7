//! Reads and verifies one segment.

use std::ops::Range;

use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;

use crate::batch::Record;
use crate::error::WalError;
use crate::file_system::{BlockBuffer, FileSystem};
use crate::format::batch::{DirectoryEntry, DirectoryHeader, SwitchRecord};
use crate::format::group::GroupLayout;
use crate::format::history::PartitionHistory;
use crate::format::manifest::{PartitionBase, RecordPosition, SealedSegment, SegmentEntry};

/// The verified records of one segment. All workers can read it at the same time.
#[derive(Default)]
pub struct Segment {
    content: BlockBuffer,
    /// The bodies that are not in `content` as they are.
    decompressed: Vec<u8>,
    records: Vec<RecordLocation>,
    /// The groups whose header and directories are intact, in order.
    pub(super) groups: Vec<LoadedGroup>,
}

#[derive(Clone, Copy)]
struct RecordLocation {
    start: usize,
    length: u32,
    partition: PartitionId,
    is_decompressed: bool,
    is_skipped: bool,
}

pub(super) struct LoadedGroup {
    pub(super) number: u64,
    pub(super) layout: GroupLayout,
    /// The partitions of the records that fail their checksum.
    pub(super) damaged_partitions: Vec<PartitionId>,
    /// The intact switches, in order.
    pub(super) switches: Vec<(PartitionId, PartitionBase)>,
    record_range: Range<usize>,
}

impl Segment {
    /// Iterates over the records, in log order.
    pub fn iterate_records(&self) -> impl Iterator<Item = Record<'_>> {
        let buffers = [&self.content[..], &self.decompressed[..]];
        self.records.iter().filter(|location| !location.is_skipped).map(move |location| {
            let buffer = buffers[usize::from(location.is_decompressed)];
            let body = &buffer[location.start..][..location.length as usize];
            Record { partition: location.partition, body }
        })
    }

    /// Returns whether the file of `sealed` has all of its groups without damage.
    pub(crate) fn is_intact(&self, sealed: SealedSegment) -> bool {
        let end_offset = self.groups.iter().try_fold(0, |offset, group| {
            (group.damaged_partitions.is_empty() && group.layout.get_start_offset() == offset)
                .then(|| group.layout.get_end_offset())
        });
        end_offset.is_some()
            && self.groups.last().is_some_and(|last| last.number + 1 == sealed.end_group)
    }

    /// Loads every group of the file of `entry`. After a damaged one it searches the later blocks.
    pub(crate) fn load_groups<F: FileSystem>(
        &mut self,
        file_system: &F,
        entry: SegmentEntry,
    ) -> Result<(), WalError> {
        self.read_content(file_system, entry)?;
        let mut offset = 0;
        while offset < self.content.len() {
            match GroupLayout::decode_at(&self.content, offset, entry.marker) {
                Some(layout) => {
                    offset = layout.get_end_offset();
                    self.add_group(layout);
                }
                None => offset += F::BLOCK_BYTES,
            }
        }
        Ok(())
    }

    /// Returns the number of bytes that were read from the file.
    pub fn get_length(&self) -> u64 {
        self.content.len() as u64
    }

    /// Returns the partition history that `group` holds.
    pub(super) fn get_history(&self, group: &LoadedGroup) -> &[u8] {
        group.layout.get_history(&self.content)
    }

    /// Returns the history for a group that follows the segment as number `end_group`.
    pub(super) fn create_history(&self, end_group: u64) -> PartitionHistory {
        let numbered_groups = self.groups.iter().rev().zip((0..end_group).rev());
        let adjacent_count =
            numbered_groups.take_while(|(group, number)| group.number == *number).count();
        let mut history = PartitionHistory::default();
        for group in &self.groups[self.groups.len() - adjacent_count..] {
            let locations = &self.records[group.record_range.clone()];
            history.record_group(locations.iter().map(|location| location.partition));
        }
        history
    }

    /// Omits the records for which `is_omitted` holds, given their partition and their position.
    pub(super) fn skip_records(
        &mut self,
        is_omitted: impl Fn(PartitionId, RecordPosition) -> bool,
    ) {
        for group in &self.groups {
            for (index, location) in self.records[group.record_range.clone()].iter_mut().enumerate()
            {
                location.is_skipped |=
                    is_omitted(location.partition, RecordPosition { group: group.number, index });
            }
        }
    }

    fn read_content(
        &mut self,
        file_system: &impl FileSystem,
        entry: SegmentEntry,
    ) -> Result<(), WalError> {
        self.decompressed.clear();
        self.records.clear();
        self.groups.clear();
        entry.read_content(file_system, &mut self.content)
    }

    fn add_group(&mut self, layout: GroupLayout) {
        let Self { content, decompressed, records, groups } = self;
        let first_record = records.len();
        let (mut damaged_partitions, mut switches) = (Vec::new(), Vec::new());
        let mut directories = &content[layout.directory_range.clone()];
        let mut payload_start = layout.directory_range.end;
        while let Some(header) = DirectoryHeader::take_from(&mut directories) {
            let payload_range = payload_start..payload_start + header.payload_bytes;
            payload_start = payload_range.end;
            let is_decompressed = header.payload_bytes < header.body_bytes;
            let (mut start, buffer) = if is_decompressed {
                let payload = content.get(payload_range).unwrap_or_default();
                (append_decompressed(payload, header.body_bytes, decompressed), &decompressed[..])
            } else {
                (payload_range.start, &content[..])
            };
            let entries = std::iter::from_fn(|| DirectoryEntry::take_from(&mut directories));
            for entry in entries.take(header.record_count) {
                let DirectoryEntry { partition, length, .. } = entry;
                let body = buffer.get(start..start + length);
                match body.filter(|body| entry.matches_body(body)) {
                    Some(_) if !header.has_switches => {}
                    body => match body.and_then(|body| decode::<SwitchRecord>(body).ok()) {
                        Some(switch) => {
                            let position = RecordPosition {
                                group: layout.number,
                                index: records.len() - first_record,
                            };
                            switches.push((partition, switch.into_base(position)));
                        }
                        None => damaged_partitions.push(partition),
                    },
                }
                let is_skipped =
                    header.has_switches || damaged_partitions.last() == Some(&partition);
                records.push(RecordLocation {
                    start,
                    length: length as u32,
                    partition,
                    is_decompressed,
                    is_skipped,
                });
                start += length;
            }
        }
        let record_range = first_record..records.len();
        let number = layout.number;
        groups.push(LoadedGroup { number, layout, switches, damaged_partitions, record_range });
    }
}

/// Appends the `body_bytes` that `payload` decompresses to, and returns their offset in `output`.
fn append_decompressed(payload: &[u8], body_bytes: usize, output: &mut Vec<u8>) -> usize {
    let offset = output.len();
    output.resize(offset + body_bytes, 0);
    // After an error, the checksums tell which records are affected.
    lz4_flex::block::decompress_into(payload, &mut output[offset..]).ok();
    offset
}
