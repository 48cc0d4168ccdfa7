//! Assigns files to segments, and space in them to groups.

use std::collections::BTreeSet;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::compaction::Compaction;
use crate::abandoned_images::AbandonedImages;
use crate::file_system::FileSystem;
use crate::format::manifest::{Manifest, SegmentEntry};
use crate::options::LogOptions;

/// The next segment is prepared once the active one is filled to this fraction.
const PREPARATION_DIVISOR: u64 = 4;
/// Each further lack of space shortens the next segment by this factor.
const SHORTENING_FACTOR: u64 = 4;

/// A segment that the manifest file lists as open, and that may therefore be written.
pub(super) struct OpenSegment<F: FileSystem> {
    pub(super) entry: SegmentEntry,
    pub(super) file: Arc<F::File>,
    /// The length of the durable groups.
    pub(super) length: u64,
    /// What fills the segment: `length`, but with each group at no less than two thirds of its
    /// uncompressed size, so that the memory and the time of a replay have a bound.
    used_bytes: u64,
}

impl<F: FileSystem> OpenSegment<F> {
    pub(super) fn new(entry: SegmentEntry, file: F::File) -> Self {
        Self { entry, file: Arc::new(file), length: 0, used_bytes: 0 }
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
///
/// The manifest file lags behind this state. It may list a spare file, which is therefore written or
/// removed only after the next change of the manifest.
pub(super) struct SegmentManager<F: FileSystem> {
    options: LogOptions,
    /// Its open segments are `active`, and then `next` or the segment that is being prepared.
    manifest: Manifest,
    active: Option<OpenSegment<F>>,
    next: Option<OpenSegment<F>>,
    /// The size of a group that waits for a segment.
    required_bytes: Option<u64>,
    spare_file_numbers: Vec<u64>,
    /// The file that the last preparation had to create, unless it has.
    uncreated_file_number: Option<u64>,
    /// How many preparations in a row have found no space for a waiting group.
    space_failure_count: u32,
    /// The files that are shorter than a segment, and so are no reserve once they are spare.
    short_file_numbers: BTreeSet<u64>,
    /// Whether a compaction may free space.
    can_compact: bool,
    /// Whether a preparation has failed since the truncation of the segments and the last compaction.
    is_compaction_due: bool,
    has_compaction_failed: bool,
    /// See [`WalWriter::is_reclaiming_space`](super::WalWriter::is_reclaiming_space).
    pub(super) is_reclaiming_space: bool,
    /// See [`Compaction::next_group`].
    next_compacted_group: u64,
    next_file_number: u64,
    /// The number of the oldest segment in `manifest`. The others follow without a gap.
    first_segment_number: u64,
    /// The number of the first group that is not durable.
    end_group: u64,
}

impl<F: FileSystem> SegmentManager<F> {
    /// `manifest` is durable and has no open segment. `file_numbers` are all the segment files.
    pub(super) fn new(options: LogOptions, manifest: Manifest, mut file_numbers: Vec<u64>) -> Self {
        let next_file_number = file_numbers.iter().max().map_or(1, |number| number + 1);
        let listed_files = manifest.list_files();
        let listed_numbers = listed_files.iter().map(|file| file.sealed.entry.file_number);
        file_numbers.retain(|&number| listed_numbers.clone().all(|listed| listed != number));
        Self {
            options,
            active: None,
            next: None,
            required_bytes: None,
            spare_file_numbers: file_numbers,
            uncreated_file_number: None,
            space_failure_count: 0,
            short_file_numbers: list_compacted_files(&manifest),
            can_compact: !listed_files.is_empty(),
            is_compaction_due: false,
            has_compaction_failed: false,
            is_reclaiming_space: false,
            next_compacted_group: 0,
            // The file of a damaged segment may be missing.
            next_file_number: listed_numbers
                .fold(next_file_number, |next, listed| next.max(listed + 1)),
            first_segment_number: 0,
            end_group: manifest.get_end_group(),
            manifest,
        }
    }

    pub(super) fn get_manifest(&self) -> &Manifest {
        &self.manifest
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

    pub(super) fn count_files(&self) -> u64 {
        self.count_live_segments() + self.spare_file_numbers.len() as u64
    }

    /// Like [`Self::count_files`], but without the short spare files, which have no space for a segment.
    pub(super) fn count_usable_files(&self) -> u64 {
        let is_short = |number: &&u64| self.short_file_numbers.contains(number);
        self.count_files() - self.spare_file_numbers.iter().filter(is_short).count() as u64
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
        self.spare_file_numbers.extend(self.next.take().map(|next| next.entry.file_number));
        self.manifest.open_segments.clear();
    }

    pub(super) fn needs_next_segment(&self) -> bool {
        let is_due =
            |active: &OpenSegment<F>| active.used_bytes > active.entry.length / PREPARATION_DIVISOR;
        let has_next = self.manifest.open_segments.len() > usize::from(self.active.is_some());
        !has_next && (self.is_exhausted() || self.active.as_ref().is_some_and(is_due))
    }

    /// Chooses the file and the marker of the next segment.
    pub(super) fn allocate_segment(&mut self) -> SegmentEntry {
        let file_number = self.take_spare_file().unwrap_or_else(|| {
            let file_number =
                self.uncreated_file_number.unwrap_or_else(|| self.allocate_file_number());
            *self.uncreated_file_number.insert(file_number)
        });
        self.manifest.started_segment_count += 1;
        let count_bytes = self.manifest.started_segment_count.to_le_bytes();
        let marker = xxh3_64_with_seed(&count_bytes, self.options.seed);
        let divisor = SHORTENING_FACTOR.saturating_pow(self.space_failure_count.saturating_sub(1));
        if divisor > 1 {
            self.short_file_numbers.insert(file_number);
        }
        let length =
            (self.options.segment_bytes / divisor).max(self.required_bytes.unwrap_or_default());
        let length = length.next_multiple_of(F::BLOCK_BYTES as u64);
        let entry = SegmentEntry { file_number, marker, length };
        self.manifest.open_segments.push(entry);
        entry
    }

    /// Returns whether a spare file can replace the file that the preparation of `entry` had to create.
    pub(super) fn has_spare_file_for(&self, entry: &SegmentEntry) -> bool {
        self.uncreated_file_number == Some(entry.file_number) && !self.spare_file_numbers.is_empty()
    }

    /// Records that the file system had no space for the next segment.
    pub(super) fn record_space_failure(&mut self) {
        self.space_failure_count += u32::from(self.is_exhausted());
        self.is_compaction_due = self.space_failure_count > 1;
        self.is_reclaiming_space =
            self.is_exhausted() && self.can_compact && !self.has_compaction_failed;
    }

    /// Returns the sealed segments whose unused ends must make room for the next one. That is the last
    /// resort, because any other user of the file system can take that room.
    pub(super) fn select_truncated_segments(&mut self) -> Vec<SegmentEntry> {
        let entries = self.manifest.sealed_segments.iter().map(|sealed| sealed.entry);
        let entries: Vec<_> = entries.filter(|_| self.space_failure_count == 1).collect();
        self.short_file_numbers.extend(entries.iter().map(|entry| entry.file_number));
        entries
    }

    /// Records that a checkpoint has made records obsolete.
    pub(super) fn allow_compaction(&mut self) {
        self.can_compact = true;
    }

    /// Returns whether even the unused ends of the segments have not made room for a whole one.
    pub(super) fn needs_compaction(&self) -> bool {
        self.is_compaction_due && self.can_compact && self.manifest.open_segments.is_empty()
    }

    /// `manifest` is [`Self::get_manifest`] with the current checkpoints.
    pub(super) fn start_compaction(
        &mut self,
        manifest: Manifest,
        abandoned_images: Arc<AbandonedImages>,
    ) -> Compaction {
        Compaction {
            options: self.options,
            manifest,
            spare_file_numbers: std::mem::take(&mut self.spare_file_numbers),
            next_file_number: self.next_file_number,
            next_group: self.next_compacted_group,
            abandoned_images,
            freed_bytes: 0,
        }
    }

    /// A compaction that `has_failed` is repeated after the next lack of space.
    pub(super) fn finish_compaction(&mut self, compaction: Compaction, has_failed: bool) {
        assert_eq!(
            compaction.manifest.first_group, self.manifest.first_group,
            "no batch completes"
        );
        self.manifest = compaction.manifest;
        self.spare_file_numbers.extend(compaction.spare_file_numbers);
        self.short_file_numbers.extend(list_compacted_files(&self.manifest));
        self.next_file_number = compaction.next_file_number;
        self.next_compacted_group = compaction.next_group;
        self.can_compact = compaction.freed_bytes > 0 || has_failed;
        self.has_compaction_failed = has_failed;
        // The next preparation then tries a whole segment again.
        if compaction.freed_bytes > 0 {
            self.space_failure_count = 1;
        }
        self.is_compaction_due = false;
    }

    /// Records that the files `file_numbers` are shorter than a segment.
    pub(super) fn add_short_files(&mut self, file_numbers: Vec<u64>) {
        self.short_file_numbers.extend(file_numbers);
        self.sort_spare_files();
    }

    pub(super) fn has_short_spare_file(&self) -> bool {
        self.spare_file_numbers
            .last()
            .is_some_and(|number| self.short_file_numbers.contains(number))
    }

    /// Ends the preparation of `entry`. `file` is `None` if it has failed.
    pub(super) fn finish_preparation(&mut self, entry: SegmentEntry, file: Option<F::File>) {
        if file.is_some() {
            (self.space_failure_count, self.is_compaction_due) = (0, false);
            self.uncreated_file_number.take_if(|number| *number == entry.file_number);
        }
        // A failed write may have given the segment up meanwhile.
        let is_listed = self.manifest.open_segments.last() == Some(&entry);
        self.next = file.filter(|_| is_listed).map(|file| OpenSegment::new(entry, file));
        if self.next.is_none() {
            self.manifest.open_segments.pop_if(|_| is_listed);
            if self.uncreated_file_number != Some(entry.file_number) {
                self.add_reserve_file(entry.file_number);
            }
        }
    }

    /// Turns the segments before `segment_number` into spare files.
    pub(super) fn drop_segments_before(&mut self, segment_number: u64) {
        let count = (segment_number - self.first_segment_number) as usize;
        self.spare_file_numbers.extend(self.manifest.drop_segments(count));
        self.first_segment_number = segment_number;
        if count > 0 {
            self.sort_spare_files();
        }
    }

    /// Short files are removed from the end.
    fn sort_spare_files(&mut self) {
        self.spare_file_numbers.sort_by_key(|number| self.short_file_numbers.contains(number));
    }

    pub(super) fn allocate_file_number(&mut self) -> u64 {
        self.next_file_number += 1;
        self.next_file_number - 1
    }

    /// Adds a spare file that is used only after all others.
    pub(super) fn add_reserve_file(&mut self, file_number: u64) {
        self.spare_file_numbers.insert(0, file_number);
    }

    pub(super) fn take_spare_file(&mut self) -> Option<u64> {
        self.spare_file_numbers.pop()
    }

    fn seal_active_segment(&mut self) {
        let Some(OpenSegment { entry, length, .. }) = self.active.take() else { return };
        self.manifest.open_segments.remove(0);
        if !self.manifest.seal_segment(SegmentEntry { length, ..entry }, self.end_group) {
            self.spare_file_numbers.push(entry.file_number);
        }
    }
}

/// Returns the numbers of all files of the segments that have fragments.
fn list_compacted_files(manifest: &Manifest) -> BTreeSet<u64> {
    let files = manifest.list_files();
    let segments = files.chunk_by(|_, next| next.is_fragment).filter(|files| files.len() > 1);
    segments.flatten().map(|file| file.sealed.entry.file_number).collect()
}
