//! Assigns files to segments, and space in them to groups.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pool::SpareFiles;
use crate::file_system::FileSystem;
use crate::format::manifest::{Manifest, SegmentEntry};
use crate::options::LogOptions;

/// The next segment is prepared once the active one is filled to this fraction.
const PREPARATION_DIVISOR: u64 = 4;

/// A segment that the manifest file lists as open, and that may therefore be written.
pub(super) struct OpenSegment<F: FileSystem> {
    pub(super) entry: SegmentEntry,
    pub(super) file: Arc<F::File>,
    /// The offset from which the file was unwritten before this segment, if that is known.
    pub(super) first_hole: Option<u64>,
    /// The length of the durable groups.
    pub(super) length: u64,
    /// What fills the segment: `length`, but with each group at no less than two thirds of its
    /// uncompressed size, so that the memory and the time of a replay have a bound.
    used_bytes: u64,
}

impl<F: FileSystem> OpenSegment<F> {
    pub(super) fn new(entry: SegmentEntry, file: F::File) -> Self {
        Self { entry, file: Arc::new(file), first_hole: None, length: 0, used_bytes: 0 }
    }

    /// Counts durable groups of `length` bytes, from which compression has removed `saved_bytes`.
    pub(super) fn record_bytes(&mut self, length: u64, saved_bytes: u64) {
        self.length += length;
        self.used_bytes += length.max((length + saved_bytes) * 2 / 3);
    }

    /// Returns a multiple of the block size.
    pub(super) fn get_free_bytes(&self) -> u64 {
        self.entry.length.saturating_sub(self.used_bytes.next_multiple_of(F::BLOCK_BYTES as u64))
    }
}

/// The segments of the log, and the spare files.
pub(super) struct SegmentManager<F: FileSystem> {
    options: LogOptions,
    /// Its open segments are `active`, and then `next` or the segment that is being prepared.
    pub(super) manifest: Manifest,
    active: Option<OpenSegment<F>>,
    next: Option<OpenSegment<F>>,
    /// The size of a group that waits for a segment.
    required_bytes: Option<u64>,
    pub(super) spares: SpareFiles,
    /// The number of the oldest segment in `manifest`. The others follow without a gap.
    first_segment_number: u64,
    /// The number of the first group that is not durable.
    end_group: u64,
}

impl<F: FileSystem> SegmentManager<F> {
    /// `manifest` is durable and has no open segment.
    pub(super) fn new(options: LogOptions, manifest: Manifest, spares: SpareFiles) -> Self {
        Self {
            options,
            active: None,
            next: None,
            required_bytes: None,
            spares,
            first_segment_number: 0,
            end_group: manifest.get_end_group(),
            manifest,
        }
    }

    pub(super) fn get_end_group(&self) -> u64 {
        self.end_group
    }

    /// Returns the number of the first segment that is not sealed.
    pub(super) fn get_segment_number(&self) -> u64 {
        self.first_segment_number + self.manifest.sealed_segments.len() as u64
    }

    pub(super) fn count_live_segments(&self) -> u64 {
        (self.manifest.sealed_segments.len() + self.manifest.open_segments.len()) as u64
    }

    /// Returns the space that no further group can use.
    pub(super) fn count_used_bytes(&self) -> u64 {
        let active_bytes = self.active.as_ref().map_or(0, |active| active.used_bytes);
        self.manifest.sealed_segments.len() as u64 * self.options.segment_bytes + active_bytes
    }

    /// Returns the space that the log has used since the first segment of this process.
    pub(super) fn get_end_offset(&self) -> u64 {
        self.first_segment_number * self.options.segment_bytes + self.count_used_bytes()
    }

    pub(super) fn count_sealed_segments(&self) -> u64 {
        self.manifest.sealed_segments.len() as u64
    }

    /// Returns whether a group waits for a segment to be prepared.
    pub(super) fn is_exhausted(&self) -> bool {
        self.required_bytes.is_some()
    }

    /// Returns a segment with `byte_count` free bytes, or `None` until maintenance has prepared one.
    /// No write may be in progress.
    pub(super) fn find_space(&mut self, byte_count: u64) -> Option<&OpenSegment<F>> {
        let has_space = |segment: &OpenSegment<F>| segment.get_free_bytes() >= byte_count;
        if !self.active.as_ref().is_some_and(has_space) {
            self.seal_active_segment();
            if self.next.as_ref().is_some_and(|next| !has_space(next)) {
                self.close_segments();
            }
            self.active = self.next.take();
        }
        self.required_bytes = self.active.is_none().then_some(byte_count);
        self.active.as_ref()
    }

    /// Appends a durable group of `length` bytes, from which compression has removed `saved_bytes`.
    pub(super) fn record_group(&mut self, length: u64, saved_bytes: u64) {
        let active = self.active.as_mut().expect("a segment stays active during its write");
        active.record_bytes(length, saved_bytes);
        self.end_group += 1;
    }

    /// Continues in `active`, which was the last sealed segment. `manifest` is durable and lists it as open.
    pub(super) fn set_reopened_segment(&mut self, manifest: Manifest, active: OpenSegment<F>) {
        (self.manifest, self.active) = (manifest, Some(active));
    }

    /// Ends the active segment after its durable groups, and gives up the next one. So no group is
    /// written before the manifest file has that end.
    pub(super) fn close_segments(&mut self) {
        self.seal_active_segment();
        self.spares.add_files(self.next.take().map(|next| next.entry.file_number));
        self.manifest.open_segments.clear();
    }

    pub(super) fn needs_next_segment(&self) -> bool {
        let is_due =
            |active: &OpenSegment<F>| active.used_bytes > active.entry.length / PREPARATION_DIVISOR;
        let has_next = self.manifest.open_segments.len() > usize::from(self.active.is_some());
        !has_next && (self.is_exhausted() || self.active.as_ref().is_some_and(is_due))
    }

    /// Lists the next segment, in the file `file_number`.
    pub(super) fn allocate_segment(&mut self, file_number: u64) -> SegmentEntry {
        self.manifest.started_segment_count += 1;
        let count_bytes = self.manifest.started_segment_count.to_le_bytes();
        let marker = xxh3_64_with_seed(&count_bytes, self.options.seed);
        let length = self.options.segment_bytes.max(self.required_bytes.unwrap_or_default());
        let length = length.next_multiple_of(F::BLOCK_BYTES as u64);
        let entry = SegmentEntry { file_number, marker, length };
        self.manifest.open_segments.push(entry);
        entry
    }

    /// Ends the preparation of `entry`. `file` is `None` if it has failed.
    pub(super) fn finish_preparation(
        &mut self,
        entry: SegmentEntry,
        file: Option<F::File>,
        first_hole: Option<u64>,
    ) {
        // A failed write may have given the segment up meanwhile.
        let is_listed = self.manifest.open_segments.last() == Some(&entry);
        match file {
            Some(file) if is_listed => {
                self.next = Some(OpenSegment { first_hole, ..OpenSegment::new(entry, file) })
            }
            Some(_) => self.spares.add_reserve_file(entry.file_number),
            None => drop(self.manifest.open_segments.pop_if(|_| is_listed)),
        }
    }

    /// Turns the segments before `segment_number` into spare files.
    pub(super) fn drop_segments_before(&mut self, segment_number: u64) {
        let count = (segment_number - self.first_segment_number) as usize;
        self.spares.add_files(self.manifest.drop_segments(count));
        self.first_segment_number = segment_number;
    }

    fn seal_active_segment(&mut self) {
        let Some(OpenSegment { entry, length, .. }) = self.active.take() else { return };
        self.manifest.open_segments.remove(0);
        if !self.manifest.seal_segment(SegmentEntry { length, ..entry }, self.end_group) {
            self.spares.add_files([entry.file_number]);
        }
    }
}
