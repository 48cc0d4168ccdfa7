//! Group commit, segment rotation and truncation.

mod maintenance;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::maintenance::{Maintenance, MaintenanceResult};
use crate::atomic_file::write_atomic_file;
use crate::batch::{DiskBatch, SyncReport};
use crate::checkpoint::Checkpoints;
use crate::error::{IoContext, WalError};
use crate::file_system::{FileSystem, FileWriter};
use crate::manifest::{CLUSTER_FILE, Manifest, SegmentEntry, format_segment_name};
use crate::segment::{SegmentWriter, compute_frame_bytes};

/// The settings of a [`Log`]. They may differ from those with which the directory was written.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// `true` for disk durability. With `false`, the records count only after [`Log::close`], and
    /// the next start invalidates them once it has read them.
    pub is_durable: bool,
    /// A random number, from which the markers of the segments are derived.
    pub seed: u64,
    /// The size of a segment file, unless one batch is larger.
    pub segment_bytes: u64,
    /// The log grows by at least this much between two checkpoint cycles.
    pub min_checkpoint_interval_bytes: u64,
    /// The log grows by this multiple of the last checkpoint before the next cycle starts. A larger
    /// factor writes less, but takes more disk space and a longer replay.
    pub checkpoint_interval_factor: u64,
}

impl LogOptions {
    /// Returns the default settings.
    pub fn new(is_durable: bool, seed: u64) -> Self {
        Self {
            is_durable,
            seed,
            segment_bytes: 32 << 20,
            min_checkpoint_interval_bytes: 64 << 20,
            checkpoint_interval_factor: 2,
        }
    }

    /// Returns the size that a durable log of `data_bytes` of state has just before a cycle ends.
    pub fn compute_peak_bytes(&self, data_bytes: u64) -> u64 {
        self.compute_cycle_start_bytes(data_bytes) + self.compute_cycle_bytes(data_bytes)
    }

    /// Returns the usual growth of the log during one cycle: the checkpoint of `data_bytes`, as many
    /// other records, and the rest of a segment at each end.
    pub fn compute_cycle_bytes(&self, data_bytes: u64) -> u64 {
        2 * (data_bytes + self.segment_bytes)
    }

    /// Returns the size of the log at which the cycle after one of `checkpoint_bytes` starts.
    fn compute_cycle_start_bytes(&self, checkpoint_bytes: u64) -> u64 {
        let interval_bytes = checkpoint_bytes * self.checkpoint_interval_factor;
        checkpoint_bytes + interval_bytes.max(self.min_checkpoint_interval_bytes)
    }
}

/// The counters of a [`Log`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogMetrics {
    /// The size of the records that are appended but not durable.
    pub pending_bytes: u64,
    /// The size of the records that became durable since the start.
    pub synced_bytes: u64,
    /// The number of group commits since the start.
    pub sync_count: u64,
    /// The number of checkpoint cycles that completed since the start.
    pub checkpoint_count: u64,
    /// The approximate size of the segment files.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` in spare files, which the log reuses before it creates others.
    pub spare_bytes: u64,
}

/// The writable log. [`Recovery::finish`](crate::Recovery::finish) creates it.
pub struct Log<F: FileSystem> {
    file_system: Arc<F>,
    options: LogOptions,
    /// With disk durability, the manifest file lists the segments of `writer` and `next_writer`, and
    /// every sealed one. It may also list spare files, which therefore change only after it has.
    manifest: Manifest,
    /// Whether a checkpoint cycle has started or ended since the manifest was last copied.
    is_manifest_stale: bool,
    is_maintaining: bool,
    writer: Option<SegmentWriter<F::Writer>>,
    next_writer: Option<SegmentWriter<F::Writer>>,
    /// Segment files that `manifest` does not list.
    spare_file_numbers: Vec<u64>,
    next_file_number: u64,
    /// The batches that are not durable, with their worker indexes.
    pending_batches: VecDeque<(u16, DiskBatch)>,
    pending_cluster_record: Option<Vec<u8>>,
    /// For each worker that has not been told, the sequence number of its last durable batch.
    unreported_sequences: BTreeMap<u16, u64>,
    /// The number of the oldest segment in `manifest`. The others follow without a gap.
    first_segment_number: u64,
    cycle_start_segment: u64,
    checkpoints: Checkpoints,
    is_space_low: bool,
    metrics: LogMetrics,
}

impl<F: FileSystem> Log<F> {
    /// `manifest` is durable and has no active segment. `file_numbers` are all the segment files.
    pub(crate) fn new(
        file_system: F,
        options: LogOptions,
        manifest: Manifest,
        mut file_numbers: Vec<u64>,
    ) -> Self {
        let next_file_number = file_numbers.iter().max().map_or(1, |number| number + 1);
        file_numbers.retain(|&number| {
            manifest.sealed_segments.iter().all(|entry| entry.file_number != number)
        });
        Self {
            file_system: Arc::new(file_system),
            options,
            manifest,
            is_manifest_stale: false,
            is_maintaining: false,
            writer: None,
            next_writer: None,
            spare_file_numbers: file_numbers,
            next_file_number,
            pending_batches: VecDeque::new(),
            pending_cluster_record: None,
            unreported_sequences: BTreeMap::new(),
            first_segment_number: 0,
            cycle_start_segment: 0,
            checkpoints: Checkpoints::default(),
            is_space_low: false,
            metrics: LogMetrics::default(),
        }
    }

    /// Queues a batch of the worker `worker_index` for the next [`Self::sync`]. It does no I/O.
    pub fn append(&mut self, worker_index: u16, mut batch: DiskBatch) {
        if let Some(cluster_record) = batch.cluster_record.take() {
            self.pending_cluster_record = Some(cluster_record);
        }
        self.metrics.pending_bytes += batch.records.len() as u64;
        self.pending_batches.push_back((worker_index, batch));
    }

    /// Does [`Self::sync_batches`], and then any maintenance that is due.
    pub fn sync(&mut self, report: impl FnMut(u16, SyncReport)) -> Result<(), WalError> {
        self.sync_batches(report)?;
        if let Some(maintenance) = self.begin_maintenance() {
            // If the cause of an error persists, the next sync returns it.
            self.finish_maintenance(maintenance.run()).ok();
        }
        Ok(())
    }

    /// Makes all queued batches durable, then calls `report` for each worker that had any.
    ///
    /// When a checkpoint cycle starts, the other workers need [`Self::create_report`] too. After an
    /// error the batches stay queued and the call can be repeated: it then uses a new segment,
    /// because a file's state is unknown after a failed sync.
    pub fn sync_batches(&mut self, report: impl FnMut(u16, SyncReport)) -> Result<(), WalError> {
        assert!(!self.is_maintaining, "two threads must not write the manifest");
        self.write_pending_batches().inspect_err(|_| self.seal_segment())?;
        self.report_durable_batches(report);
        Ok(())
    }

    /// Starts the equivalent of [`Self::sync_batches`] without blocking: copies the queued batches
    /// into the buffer of a segment, and returns its writer. Returns `None` if they do not fit or if
    /// other files must change first.
    ///
    /// The caller makes the buffer durable, and then calls [`Self::finish_sync`] or
    /// [`Self::abort_sync`]. If it attempts no write, it calls [`Self::sync_batches`] instead.
    pub fn begin_sync(&mut self) -> Option<&mut F::Writer> {
        if self.pending_cluster_record.is_some() {
            return None;
        }
        let frame_bytes =
            self.pending_batches.iter().map(|(_, batch)| compute_frame_bytes(batch)).sum();
        if frame_bytes > self.writer.as_ref()?.get_free_bytes() && !self.switch_segment(frame_bytes)
        {
            return None;
        }
        let segment = self.writer.as_mut().filter(|segment| segment.can_buffer(frame_bytes))?;
        let batches = self.pending_batches.iter().map(|(_, batch)| batch);
        if segment.write_frames(batches).is_err() {
            self.abort_sync();
        }
        self.writer.as_mut().map(|segment| &mut segment.writer)
    }

    /// Records that the buffer from [`Self::begin_sync`] is durable, and calls `report` for each
    /// worker that had batches in it.
    pub fn finish_sync(&mut self, report: impl FnMut(u16, SyncReport)) {
        let segment = self.writer.as_mut().expect("`begin_sync` has returned a writer");
        segment.writer.mark_written();
        let durable_count = segment.mark_synced();
        self.complete_batches(durable_count);
        self.report_durable_batches(report);
    }

    /// Records that the write of the buffer from [`Self::begin_sync`] failed. The batches stay
    /// queued, and [`Self::sync_batches`] writes them to a new segment.
    pub fn abort_sync(&mut self) {
        self.seal_segment();
    }

    /// Syncs and seals the log, so that the next start detects damage up to its last byte. With
    /// memory durability this commits the final checkpoint, which must cover every partition.
    pub fn close(mut self) -> Result<(), WalError> {
        self.write_pending_batches()?;
        self.seal_segment();
        if !self.options.is_durable {
            let missing_count = self.checkpoints.count_missing();
            if missing_count > 0 {
                return Err(WalError::IncompleteCheckpoint { missing_count });
            }
            self.manifest.checkpoint_bytes = self.checkpoints.cycle_bytes;
        }
        self.manifest.write_to(&*self.file_system)?;
        self.remove_spare_files();
        Ok(())
    }

    /// While space is low, a cycle starts as soon as the log has grown by the shortest interval.
    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.is_space_low = is_space_low;
    }

    /// Returns the report for a worker whose batches up to `sequence` are durable.
    pub fn create_report(&self, sequence: u64) -> SyncReport {
        let segment_number = self.first_segment_number + self.manifest.sealed_segments.len() as u64;
        SyncReport { sequence, segment_number, cycle_start_segment: self.cycle_start_segment }
    }

    /// Returns whether a checkpoint cycle has begun and is not complete.
    pub fn is_checkpointing(&self) -> bool {
        self.first_segment_number < self.cycle_start_segment
    }

    /// Returns the current counters.
    pub fn get_metrics(&self) -> LogMetrics {
        let spare_bytes = self.spare_file_numbers.len() as u64 * self.options.segment_bytes;
        let disk_bytes = self.count_live_segments() * self.options.segment_bytes + spare_bytes;
        LogMetrics { disk_bytes, spare_bytes, ..self.metrics }
    }

    fn write_pending_batches(&mut self) -> Result<(), WalError> {
        if let Some(cluster_record) = &self.pending_cluster_record {
            write_atomic_file(&*self.file_system, CLUSTER_FILE, cluster_record)?;
            self.pending_cluster_record = None;
        }
        loop {
            let durable_count = self.fill_segment()?;
            self.complete_batches(durable_count);
            let Some((_, next_batch)) = self.pending_batches.front() else { return Ok(()) };
            self.start_segment(compute_frame_bytes(next_batch))?;
        }
    }

    /// Writes and syncs the pending batches that fit the active segment, and returns their number.
    fn fill_segment(&mut self) -> Result<usize, WalError> {
        let batches = self.pending_batches.iter().map(|(_, batch)| batch);
        let Some(writer) = &mut self.writer else {
            return Ok(batches.take_while(|batch| batch.records.is_empty()).count());
        };
        let file_number = writer.entry.file_number;
        (writer.write_frames(batches).and_then(|()| writer.sync_frames()))
            .or_else(|cause| Err(cause).add_context("write", &format_segment_name(file_number)))
    }

    fn complete_batches(&mut self, batch_count: usize) {
        self.metrics.sync_count += u64::from(batch_count > 0);
        let mut has_checkpoint = false;
        for (worker_index, batch) in self.pending_batches.drain(..batch_count) {
            self.metrics.pending_bytes -= batch.records.len() as u64;
            self.metrics.synced_bytes += batch.records.len() as u64;
            self.unreported_sequences.insert(worker_index, batch.sequence);
            self.checkpoints.record_batch(&batch);
            has_checkpoint |= !batch.checkpoints.is_empty();
        }
        if has_checkpoint && self.options.is_durable {
            self.drop_obsolete_segments();
        }
    }

    fn report_durable_batches(&mut self, mut report: impl FnMut(u16, SyncReport)) {
        while let Some((worker_index, sequence)) = self.unreported_sequences.pop_first() {
            report(worker_index, self.create_report(sequence));
        }
    }

    /// Ends the active segment after its durable frames, and gives up the next one. The manifest file
    /// is not changed yet.
    fn seal_segment(&mut self) {
        let length = self.writer.take().map_or(0, |writer| writer.synced_length);
        self.next_writer = None;
        let next_entry = self.manifest.next_segment.take();
        self.spare_file_numbers.extend(next_entry.map(|entry| entry.file_number));
        self.spare_file_numbers.extend(self.manifest.seal_active_segment(length));
    }

    /// Continues in the prepared segment, without I/O, if that has `min_length` bytes and the active
    /// one is durable. Returns whether it did.
    fn switch_segment(&mut self, min_length: u64) -> bool {
        let Some(length) = self.writer.as_ref().and_then(SegmentWriter::get_final_length) else {
            return false;
        };
        let Some(mut writer) = self.next_writer.take_if(|next| min_length <= next.get_free_bytes())
        else {
            return false;
        };
        writer.previous_length = length;
        self.writer = Some(writer);
        self.manifest.switch_segment(length);
        self.start_cycle_if_due();
        true
    }

    /// Replaces the active segment by one of at least `min_length` bytes.
    fn start_segment(&mut self, min_length: u64) -> Result<(), WalError> {
        if self.switch_segment(min_length) {
            return Ok(());
        }
        self.seal_segment();
        let entry = self.allocate_segment(min_length);
        self.manifest.active_segment = Some(entry);
        let writer = open_segment(&*self.file_system, entry)?;
        if self.options.is_durable {
            self.manifest.write_to(&*self.file_system)?;
        }
        self.writer = Some(writer);
        self.start_cycle_if_due();
        Ok(())
    }

    /// Chooses the file and the marker of a segment of at least `min_length` bytes.
    fn allocate_segment(&mut self, min_length: u64) -> SegmentEntry {
        let file_number = self.spare_file_numbers.pop().unwrap_or(self.next_file_number);
        self.next_file_number = self.next_file_number.max(file_number + 1);
        self.manifest.started_segment_count += 1;
        let marker = xxh3_64_with_seed(
            &self.manifest.started_segment_count.to_le_bytes(),
            self.options.seed,
        );
        SegmentEntry { file_number, marker, length: min_length.max(self.options.segment_bytes) }
    }

    /// A cycle starts at a segment boundary, so that truncation drops whole files.
    fn start_cycle_if_due(&mut self) {
        let sealed_count = self.manifest.sealed_segments.len() as u64;
        // The final checkpoint is the only one of a log with memory durability.
        let can_start = self.options.is_durable && !self.is_checkpointing();
        if can_start && sealed_count >= self.compute_segment_limit() {
            self.cycle_start_segment = self.first_segment_number + sealed_count;
            self.is_manifest_stale = true;
        }
    }

    fn count_live_segments(&self) -> u64 {
        let Manifest { sealed_segments, active_segment, next_segment, .. } = &self.manifest;
        sealed_segments.iter().chain(active_segment).chain(next_segment).count() as u64
    }

    /// Returns the number of sealed segments at which a checkpoint cycle starts.
    fn compute_segment_limit(&self) -> u64 {
        let checkpoint_bytes = self.manifest.checkpoint_bytes;
        let start_bytes = match self.is_space_low {
            true => checkpoint_bytes + self.options.min_checkpoint_interval_bytes,
            false => self.options.compute_cycle_start_bytes(checkpoint_bytes),
        };
        start_bytes.div_ceil(self.options.segment_bytes)
    }

    /// Drops the segments that no partition needs. The oldest checkpoints are renewed first, so a
    /// cycle frees about as much as it logs, and the log keeps the size of one cycle.
    fn drop_obsolete_segments(&mut self) {
        let was_checkpointing = self.is_checkpointing();
        let oldest_segment = self.checkpoints.find_oldest_segment().unwrap_or_default();
        let obsolete_count = (oldest_segment - self.first_segment_number) as usize;
        let obsolete_segments = self.manifest.sealed_segments.drain(..obsolete_count);
        self.spare_file_numbers.extend(obsolete_segments.map(|entry| entry.file_number));
        self.first_segment_number = oldest_segment;
        if was_checkpointing && !self.is_checkpointing() {
            self.manifest.checkpoint_bytes = std::mem::take(&mut self.checkpoints.cycle_bytes);
            self.metrics.checkpoint_count += 1;
            self.is_manifest_stale = true;
        }
    }

    /// Removes the spare files. The manifest file must list none of them.
    pub(crate) fn remove_spare_files(&mut self) {
        for file_number in self.spare_file_numbers.drain(..) {
            // A file that stays costs only space, and is a spare again after the next start.
            self.file_system.remove_file(&format_segment_name(file_number)).ok();
        }
    }
}

/// Creates or extends the file of `entry` durably, and leaves its content unchanged.
fn open_segment<F: FileSystem>(
    file_system: &F,
    entry: SegmentEntry,
) -> Result<SegmentWriter<F::Writer>, WalError> {
    let name = format_segment_name(entry.file_number);
    let mut writer = file_system.open_writer(&name, entry.length).add_context("create", &name)?;
    writer.sync().add_context("create", &name)?;
    Ok(SegmentWriter::new(writer, entry))
}
