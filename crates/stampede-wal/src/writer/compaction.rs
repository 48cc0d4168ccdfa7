//! Frees space within the sealed segments, once the file system has none for another segment.
//!
//! A segment can be dropped only after a checkpoint of every partition, which needs space first. A
//! compaction instead rewrites it without padding, obsolete records and abandoned images. It moves the last
//! groups of the file into a [`Fragment`] and truncates the file, repeatedly, so it needs space for only one fragment.

use std::sync::Arc;

use stampede_protocol::frame::FrameBody;

use super::Directory;
use crate::abandoned_images::AbandonedImages;
use crate::batch::{DiskBatch, Record};
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, BlockFile, FileSystem, allocate_file};
use crate::format::batch::EncodedBatch;
use crate::format::group::{GROUP_HEADER_BYTES, Group};
use crate::format::history::PartitionHistory;
use crate::format::manifest::{Fragment, LogFile, Manifest, SegmentEntry};
use crate::options::LogOptions;
use crate::recovery::Segment;

/// Holds the space for the first fragment while no compaction runs.
const SCRATCH_FILE: &str = "scratch";
/// The parts of the size of a segment that the scratch file has, and that one fragment replaces unless a
/// single group is larger.
const SCRATCH_DIVISOR: u64 = 4;
const FRAGMENT_DIVISOR: u64 = 8;
/// A file is rewritten only if that frees this part of it.
const MIN_GAIN_DIVISOR: u64 = 32;
/// A compaction ends once it has freed this many segments, because all writes wait for it.
const TARGET_SEGMENT_COUNT: u64 = 2;

/// Allocates the scratch file, if the file system has space for it.
pub(crate) fn allocate_scratch_file(file_system: &impl FileSystem, options: &LogOptions) {
    let min_length = options.segment_bytes / SCRATCH_DIVISOR;
    if file_system.get_file_length(SCRATCH_FILE).is_ok_and(|length| length >= min_length) {
        return;
    }
    let file = allocate_file(file_system, SCRATCH_FILE, min_length);
    file.and_then(|file| file.sync_content()).and_then(|()| file_system.sync_directory()).ok();
}

/// One compaction. No segment is open, so the writer does not change its own copy of `manifest` meanwhile.
pub(super) struct Compaction {
    pub(super) options: LogOptions,
    /// It lists only durable content, also after an error.
    pub(super) manifest: Manifest,
    pub(super) spare_file_numbers: Vec<u64>,
    pub(super) next_file_number: u64,
    /// The first group that the previous compaction has not visited.
    pub(super) next_group: u64,
    pub(super) abandoned_images: Arc<AbandonedImages>,
    pub(super) freed_bytes: u64,
}

/// The content of a fragment that is yet to be written.
struct EncodedFragment {
    first_group: u64,
    end_group: u64,
    /// Where its groups start in their present file.
    source_offset: u64,
    blocks: BlockBuffer,
}

struct RecordBody<'a>(&'a [u8]);

impl FrameBody for RecordBody<'_> {
    fn write_body(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.0);
    }
}

impl Compaction {
    pub(super) fn compact_log<F: FileSystem>(
        &mut self,
        directory: &mut Directory<F>,
    ) -> Result<(), WalError> {
        // The manifest file may still list a spare file, or a sealed segment as open.
        self.save_manifest(directory)?;
        self.spare_file_numbers.drain(..).for_each(|number| directory.remove_segment_file(number));
        let scratch_file = directory.file_system.open_file(SCRATCH_FILE, 0);
        scratch_file
            .and_then(|file| file.truncate_content(0).and_then(|()| file.sync_content()))
            .ok();
        let result = self.compact_files(directory);
        allocate_scratch_file(&directory.file_system, &self.options);
        result
    }

    fn compact_files<F: FileSystem>(
        &mut self,
        directory: &mut Directory<F>,
    ) -> Result<(), WalError> {
        let (mut files, mut segment) = (self.manifest.list_files(), Segment::default());
        files.retain(|file| !file.sealed.is_version3 && file.sealed.entry.length > 0);
        files.sort_by_key(|file| file.sealed.end_group <= self.next_group);
        for file in files {
            if self.freed_bytes >= TARGET_SEGMENT_COUNT * self.options.segment_bytes {
                break;
            }
            self.next_group = file.sealed.end_group;
            segment.load_sealed(&directory.file_system, file)?;
            let fragments = self.encode_fragments::<F>(&segment, file);
            let new_length: u64 =
                fragments.iter().map(|fragment| fragment.blocks.len() as u64).sum();
            let gain_bytes = file.sealed.entry.length.saturating_sub(new_length);
            if fragments.is_empty() || gain_bytes <= file.sealed.entry.length / MIN_GAIN_DIVISOR {
                continue;
            }
            let move_groups = |fragment| self.move_groups(directory, file, fragment);
            match fragments.into_iter().rev().try_for_each(move_groups) {
                Ok(()) => self.freed_bytes += gain_bytes,
                // Another file may have smaller groups.
                Err(error) if error.is_out_of_space() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the fragments that replace `file`, or none if it is damaged: a start must still find that.
    fn encode_fragments<F: FileSystem>(
        &self,
        segment: &Segment,
        file: LogFile,
    ) -> Vec<EncodedFragment> {
        let max_bytes = (self.options.segment_bytes / FRAGMENT_DIVISOR) as usize;
        let (mut groups, mut fragments) = (segment.list_intact_groups(file.sealed), Vec::new());
        let mut is_abandoned = self.abandoned_images.create_filter(file.sealed.end_group - 1);
        for group in groups.iter_mut().rev() {
            group.records.reverse();
            group.records.retain(|record| !is_abandoned(record));
            group.records.reverse();
        }
        let mut remainder = &groups[..];
        while let Some(first) = remainder.first() {
            let max_offset = first.offsets.start + max_bytes;
            let count = remainder.partition_point(|group| group.offsets.end <= max_offset).max(1);
            let mut batch = DiskBatch::default();
            for &Record { partition, body } in
                remainder[..count].iter().flat_map(|group| &group.records)
            {
                if !self.manifest.is_obsolete(partition, file.segment_index) {
                    RecordBody(body).write_frame(&mut batch.records, partition);
                }
            }
            remainder = &remainder[count..];
            let batch = EncodedBatch::with_compression(batch);
            let used_bytes = GROUP_HEADER_BYTES + batch.get_stored_bytes();
            let length = (used_bytes + first.history.len()).next_multiple_of(F::BLOCK_BYTES);
            let history =
                PartitionHistory::from_bytes(first.history).copy_suffix(length - used_bytes);
            let (marker, mut blocks) = (file.sealed.entry.marker, BlockBuffer::default());
            Group { marker, number: first.numbers.start, batches: vec![(0, batch)], history }
                .write_to(&mut blocks, 0);
            fragments.push(EncodedFragment {
                first_group: first.numbers.start,
                end_group: remainder
                    .first()
                    .map_or(file.sealed.end_group, |next| next.numbers.start),
                source_offset: first.offsets.start as u64,
                blocks,
            });
        }
        fragments
    }

    /// Replaces the last groups of `source` by `fragment`.
    fn move_groups<F: FileSystem>(
        &mut self,
        directory: &mut Directory<F>,
        source: LogFile,
        fragment: EncodedFragment,
    ) -> Result<(), WalError> {
        let EncodedFragment { first_group, end_group, source_offset, blocks } = fragment;
        let (file_number, length) = (self.next_file_number, blocks.len() as u64);
        let entry = SegmentEntry { file_number, length, ..source.sealed.entry };
        self.next_file_number += 1;
        (directory.open_segment_file(file_number, length))
            .and_then(|file| {
                file.write_durably(&blocks, 0).add_context("write", &entry.get_file_name())
            })
            .inspect_err(|_| directory.remove_segment_file(file_number))?;

        let remainder = SegmentEntry { length: source_offset, ..source.sealed.entry };
        let fragments = &mut self.manifest.fragments;
        fragments.retain(|other| other.first_group != first_group);
        let index = fragments.partition_point(|other| other.first_group < first_group);
        fragments.insert(index, Fragment { entry, first_group, end_group });
        if !source.is_fragment {
            self.manifest.sealed_segments[source.segment_index].entry = remainder;
        }
        self.save_manifest(directory)?;
        directory.truncate_segment_file(&remainder)?;
        if source.is_fragment {
            directory.remove_segment_file(remainder.file_number);
        }
        Ok(())
    }

    fn save_manifest<F: FileSystem>(&self, directory: &mut Directory<F>) -> Result<(), WalError> {
        directory
            .manifest_file
            .write_payload(&directory.file_system, &self.manifest.encode_payload())
    }
}
