//! Group commit, as a state machine without I/O.

mod checkpoints;
mod compaction;
mod maintenance;
mod pressure;
mod reopening;
mod request;
mod segments;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use stampede_protocol::cluster_version::ClusterVersion;

use self::checkpoints::CheckpointScheduler;
pub(crate) use self::compaction::allocate_scratch_file;
pub(crate) use self::maintenance::Directory;
use self::maintenance::FileChange;
pub use self::maintenance::{Maintenance, MaintenanceResult};
pub use self::request::WriteRequest;
use self::segments::SegmentManager;
use crate::abandoned_images::AbandonedImages;
use crate::batch::SyncReport;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, DiskFeatures, FileSystem};
use crate::format::batch::EncodedBatch;
use crate::format::group::{GROUP_HEADER_BYTES, Group};
use crate::format::history::PartitionHistory;
use crate::format::manifest::{Manifest, format_segment_name};
use crate::options::LogOptions;
use crate::space::{SpaceBudget, SpaceSample};
use crate::watermark::Watermark;

/// The size of a group, unless its first batch is larger.
const MAX_GROUP_BYTES: usize = 4 << 20;
/// While space is low, the manifest is saved after checkpoints of this part of a segment. A start repeats
/// the checkpoints that it does not list.
const UNSAVED_CHECKPOINT_DIVISOR: u64 = 8;

/// The counters of a [`WalWriter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogMetrics {
    /// The size of the batches that are appended but not durable.
    pub pending_bytes: u64,
    /// The size of the groups that became durable since the start, with their padding.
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
///
/// One [`WriteRequest`] and one [`Maintenance`] can be in progress at a time. After each `append_*`
/// or `handle_*` call, the driver calls [`Self::drain_reports`] and both `poll_*` methods.
pub struct WalWriter<F: FileSystem> {
    options: LogOptions,
    features: DiskFeatures,
    segments: SegmentManager<F>,
    checkpoints: CheckpointScheduler,
    space: SpaceBudget,
    /// The segment number at the last sample. Without a sample, the last checkpoint stands for the
    /// data, and the spare files are left alone.
    sample_segment: Option<u64>,
    /// Cleared by a failed maintenance, until the next sample.
    can_extend_reserve: bool,
    history: PartitionHistory,
    abandoned_images: Arc<AbandonedImages>,
    /// `None` during maintenance.
    directory: Option<Directory<F>>,
    /// `None` during a write.
    blocks: Option<BlockBuffer>,
    /// The batches that are in no request yet, with their worker indexes.
    queued_batches: VecDeque<(u16, EncodedBatch)>,
    /// The size of the batches that are not durable, without compression.
    pending_record_bytes: u64,
    /// The size of the batches that were appended since the last cycle ended.
    bytes_since_cycle: u64,
    /// No write starts until this is durable.
    unsaved_cluster_record: Option<Vec<u8>>,
    /// The highest version in a cluster record so far.
    cluster_version: ClusterVersion,
    /// Whether the manifest file must be saved, as after a checkpoint cycle.
    is_manifest_stale: bool,
    /// The size of the checkpoints since the last one that made the manifest stale.
    unsaved_checkpoint_bytes: u64,
    is_watermark_due: bool,
    /// The end of the log according to the last watermark.
    watermark_group: u64,
    /// For each worker that has not been told, the sequence number of its last durable batch.
    unreported_sequences: BTreeMap<u16, u64>,
    /// The last [`DiskBatch::unstable_bytes`](crate::DiskBatch::unstable_bytes) of each worker.
    unstable_bytes: Vec<u64>,
    /// The last [`SyncReport::cycle_start_segment`] that all workers were told.
    reported_cycle_segment: u64,
    metrics: LogMetrics,
}

impl<F: FileSystem> WalWriter<F> {
    /// `manifest` is durable and has no open segment. `file_numbers` are all the segment files.
    pub(crate) fn new(
        directory: Directory<F>,
        options: LogOptions,
        manifest: Manifest,
        file_numbers: Vec<u64>,
        history: PartitionHistory,
        abandoned_images: AbandonedImages,
    ) -> Self {
        let sample = SpaceSample {
            data_bytes: manifest.data_bytes,
            capacity_bytes: u64::MAX,
            available_bytes: u64::MAX,
        };
        let is_short = |&number: &u64| {
            let length = directory.file_system.get_file_length(&format_segment_name(number));
            options.is_durable && length.is_ok_and(|length| length < options.segment_bytes)
        };
        let short_file_numbers = file_numbers.iter().copied().filter(is_short).collect();
        let mut writer = Self {
            options,
            space: SpaceBudget { options, sample },
            sample_segment: None,
            can_extend_reserve: false,
            features: directory.file_system.get_features(),
            checkpoints: CheckpointScheduler::new(options.is_durable, &manifest),
            watermark_group: manifest.get_end_group(),
            segments: SegmentManager::new(options, manifest, file_numbers),
            history,
            abandoned_images: Arc::new(abandoned_images),
            directory: Some(directory),
            blocks: Some(BlockBuffer::default()),
            queued_batches: VecDeque::new(),
            pending_record_bytes: 0,
            bytes_since_cycle: 0,
            unsaved_cluster_record: None,
            cluster_version: ClusterVersion::default(),
            is_manifest_stale: false,
            unsaved_checkpoint_bytes: 0,
            is_watermark_due: false,
            unreported_sequences: BTreeMap::new(),
            unstable_bytes: Vec::new(),
            reported_cycle_segment: 0,
            metrics: LogMetrics::default(),
        };
        writer.segments.add_short_files(short_file_numbers);
        writer
    }

    /// Queues a batch of the worker `worker_index`.
    pub fn append_batch(&mut self, worker_index: u16, mut batch: EncodedBatch) {
        if let Some(cluster_record) = batch.source.cluster_record.take()
            && batch.source.cluster_version >= self.cluster_version
        {
            self.cluster_version = batch.source.cluster_version;
            self.unsaved_cluster_record = Some(cluster_record);
        }
        self.metrics.pending_bytes += batch.get_stored_bytes() as u64;
        let index = usize::from(worker_index);
        self.unstable_bytes.resize(self.unstable_bytes.len().max(index + 1), 0);
        self.unstable_bytes[index] = batch.source.unstable_bytes;
        self.pending_record_bytes += batch.get_uncompressed_bytes() as u64;
        self.bytes_since_cycle += batch.get_uncompressed_bytes() as u64;
        self.queued_batches.push_back((worker_index, batch));
        self.start_cycle_if_exhausted();
        self.complete_empty_batches();
    }

    /// Returns the write of the queued batches, unless one is in progress or maintenance must come
    /// first.
    pub fn poll_write(&mut self) -> Option<WriteRequest<F>> {
        let (_, first_batch) = self.queued_batches.front().filter(|_| self.can_start_write())?;
        let overhead_bytes = GROUP_HEADER_BYTES + self.history.get_min_bytes();
        let min_bytes = overhead_bytes + first_batch.get_uncompressed_bytes();
        let number = self.segments.get_end_group();
        let segment = self.segments.find_space(min_bytes as u64)?;
        let max_bytes = (segment.get_free_bytes() as usize).min(MAX_GROUP_BYTES).max(min_bytes);
        let batches = take_batches(&mut self.queued_batches, max_bytes - overhead_bytes);
        let batch_bytes: usize = batches.iter().map(|(_, batch)| batch.get_stored_bytes()).sum();
        let length = (overhead_bytes + batch_bytes).next_multiple_of(F::BLOCK_BYTES);
        let history = self.history.copy_suffix(length - GROUP_HEADER_BYTES - batch_bytes);
        Some(WriteRequest {
            group: Group { marker: segment.entry.marker, number, batches, history },
            file: segment.file.clone(),
            file_number: segment.entry.file_number,
            offset: segment.length,
            blocks: self.blocks.take().expect("no write is in progress"),
        })
    }

    /// Ends the write in progress. `result` is `Ok` if all of its blocks are durable.
    ///
    /// After an error its batches are queued again. They go to a new segment, because a file's state
    /// is unknown after a failed sync.
    pub fn handle_completion(
        &mut self,
        request: WriteRequest<F>,
        result: io::Result<()>,
    ) -> Result<(), WalError> {
        let WriteRequest { group, blocks, file_number, .. } = request;
        self.segments.is_reclaiming_space = false;
        let length = blocks.len();
        self.blocks = Some(if length <= MAX_GROUP_BYTES { blocks } else { BlockBuffer::default() });
        if result.is_err() {
            self.segments.close_segments();
            group.batches.into_iter().rev().for_each(|batch| self.queued_batches.push_front(batch));
            return result.add_context("write", &format_segment_name(file_number));
        }
        let saved_bytes: usize = (group.iterate_batches())
            .map(|batch| batch.get_uncompressed_bytes() - batch.get_stored_bytes())
            .sum();
        self.segments.record_group(length as u64, saved_bytes as u64);
        self.history
            .record_group(group.iterate_batches().flat_map(EncodedBatch::iterate_partitions));
        self.metrics.sync_count += 1;
        self.metrics.synced_bytes += length as u64;
        if request.offset == 0 {
            self.start_cycle_if_due();
        }
        for (worker_index, batch) in group.batches {
            self.complete_batch(worker_index, &batch);
        }
        self.complete_empty_batches();
        Ok(())
    }

    /// Asks the next maintenance to save how far the log is durable. Damage at the end of the log is
    /// detected up to there, so the driver calls this periodically.
    pub fn request_watermark(&mut self) {
        self.is_watermark_due =
            self.options.is_durable && self.segments.get_end_group() > self.watermark_group;
    }

    /// Returns whether queued batches wait for maintenance.
    pub fn is_blocked(&self) -> bool {
        self.unsaved_cluster_record.is_some() || self.segments.is_exhausted()
    }

    /// Returns whether queued batches wait while the log frees space within its own files. That ends with
    /// the next write, or once a compaction has failed or freed nothing.
    pub fn is_reclaiming_space(&self) -> bool {
        self.segments.is_reclaiming_space
    }

    /// Returns whether [`Self::poll_maintenance`] has work.
    pub fn needs_maintenance(&self) -> bool {
        self.directory.is_some()
            && (self.is_manifest_stale
                || self.segments.needs_next_segment()
                || self.has_excess_file()
                || self.unsaved_cluster_record.is_some()
                || self.is_watermark_due
                || self.needs_reserve_file())
    }

    /// Returns the most urgent file change, unless one is in progress.
    pub fn poll_maintenance(&mut self) -> Option<Maintenance<F>> {
        if !self.needs_maintenance() {
            return None;
        }
        let change = if let Some(record) = &self.unsaved_cluster_record {
            FileChange::ClusterRecord(record.clone())
        } else if std::mem::take(&mut self.is_watermark_due) {
            self.watermark_group = self.segments.get_end_group();
            FileChange::Watermark(Watermark::new::<F>(self.watermark_group, &self.history))
        } else if std::mem::take(&mut self.is_manifest_stale) || self.has_excess_file() {
            let excess_file_number =
                self.has_excess_file().then(|| self.segments.take_spare_file()).flatten();
            FileChange::Manifest {
                manifest: self.encode_manifest(),
                excess_file_number,
                truncated_segments: self.segments.select_truncated_segments(),
            }
        } else if self.segments.needs_compaction() {
            let (manifest, images) = (self.copy_manifest(), Arc::clone(&self.abandoned_images));
            FileChange::Compaction(Box::new(self.segments.start_compaction(manifest, images)))
        } else if self.segments.needs_next_segment() {
            let entry = self.segments.allocate_segment();
            FileChange::NextSegment {
                entry,
                manifest: self.options.is_durable.then(|| self.encode_manifest()),
            }
        } else {
            let file_number = self.segments.allocate_file_number();
            FileChange::ReserveFile { file_number, length: self.options.segment_bytes }
        };
        // A cycle and a waiting group need the free space first, and watermarks are too frequent.
        let can_allocate_scratch = self.options.is_durable
            && !self.is_checkpointing()
            && !self.is_blocked()
            && !matches!(change, FileChange::Watermark(_));
        let scratch_options = can_allocate_scratch.then_some(self.options);
        Some(Maintenance { directory: self.directory.take()?, change, scratch_options })
    }

    /// Ends the maintenance in progress. After an error, a necessary change is due again.
    pub fn handle_maintenance(&mut self, result: MaintenanceResult<F>) -> Result<(), WalError> {
        let MaintenanceResult { maintenance: Maintenance { directory, change, .. }, mut result } =
            result;
        self.directory = Some(directory);
        self.segments.is_reclaiming_space &= result.is_ok();
        match change {
            FileChange::NextSegment { entry, .. } => {
                if self.options.is_durable && result.as_ref().is_err_and(WalError::is_out_of_space)
                {
                    if self.segments.has_spare_file_for(&entry) {
                        // A checkpoint has freed it meanwhile, and the next preparation takes it.
                        result = Ok(None);
                    } else {
                        self.segments.record_space_failure();
                        self.is_manifest_stale |= self.segments.is_exhausted();
                    }
                }
                self.segments
                    .finish_preparation(entry, result.as_mut().ok().and_then(Option::take));
            }
            FileChange::Compaction(compaction) => {
                self.segments.finish_compaction(*compaction, result.is_err())
            }
            _ if result.is_err() => self.can_extend_reserve = false,
            FileChange::ClusterRecord(record) => {
                self.unsaved_cluster_record.take_if(|unsaved| *unsaved == record);
                self.complete_empty_batches();
            }
            FileChange::ReserveFile { file_number, .. } => {
                self.segments.add_reserve_file(file_number)
            }
            FileChange::Watermark(_) | FileChange::Manifest { .. } => {}
        }
        result.map(drop)
    }

    /// Calls `report` for each worker that has newly durable batches. When a checkpoint cycle has
    /// started, it does so for all `worker_count` workers.
    pub fn drain_reports(&mut self, worker_count: u16, mut report: impl FnMut(u16, SyncReport)) {
        let cycle_start_segment = self.checkpoints.get_cycle_start_segment();
        if std::mem::replace(&mut self.reported_cycle_segment, cycle_start_segment)
            < cycle_start_segment
        {
            for worker_index in 0..worker_count {
                self.unreported_sequences.entry(worker_index).or_default();
            }
        }
        let segment_number = self.segments.get_segment_number();
        while let Some((worker_index, sequence)) = self.unreported_sequences.pop_first() {
            report(worker_index, SyncReport { sequence, segment_number, cycle_start_segment });
        }
    }

    /// Performs all writes and maintenance on the calling thread. None may be in progress. It fails
    /// only if a batch is not durable.
    pub fn flush_blocking(&mut self) -> Result<(), WalError> {
        loop {
            while let Some(mut request) = self.poll_write() {
                let result = request.write_blocking();
                self.handle_completion(request, result)?;
            }
            self.request_watermark();
            let Some(maintenance) = self.poll_maintenance() else { return Ok(()) };
            if let Err(error) = self.handle_maintenance(maintenance.change_files()) {
                return if self.metrics.pending_bytes > 0 { Err(error) } else { Ok(()) };
            }
        }
    }

    /// Does [`Self::flush_blocking`], and seals the log for good. With memory durability this commits
    /// the final checkpoint, which must cover every partition. It can be repeated after an error.
    pub fn close(&mut self) -> Result<(), WalError> {
        self.flush_blocking()?;
        let missing_count = self.checkpoints.count_missing();
        if !self.options.is_durable && missing_count > 0 {
            return Err(WalError::IncompleteCheckpoint { missing_count });
        }
        self.segments.close_segments();
        let manifest = self.encode_manifest();
        let directory = self.directory.as_mut().expect("no maintenance is in progress");
        directory.manifest_file.write_payload(&directory.file_system, &manifest)?;
        let min_file_count =
            self.space.compute_min_file_count(self.segments.count_live_segments() + 1);
        while (!self.options.is_durable || self.segments.count_files() > min_file_count)
            && let Some(file_number) = self.segments.take_spare_file()
        {
            directory.remove_segment_file(file_number);
        }
        Ok(())
    }

    /// Adapts the checkpoints and the spare files to `sample`. The driver calls this periodically,
    /// and then [`Self::drain_reports`].
    pub fn update_space(&mut self, sample: SpaceSample) -> SpaceBudget {
        self.space.sample = sample;
        self.sample_segment = Some(self.segments.get_segment_number());
        self.can_extend_reserve = self.options.is_durable && self.features.has_preallocation;
        if self.is_space_low() {
            self.start_cycle_if_due();
        }
        self.space
    }

    /// Returns whether a checkpoint cycle has begun and is not complete.
    pub fn is_checkpointing(&self) -> bool {
        self.checkpoints.is_checkpointing()
    }

    /// Returns what the file system supports.
    pub fn get_features(&self) -> DiskFeatures {
        self.features
    }

    /// Returns the current counters.
    pub fn get_metrics(&self) -> LogMetrics {
        let disk_bytes = self.segments.count_usable_files() * self.options.segment_bytes;
        let spare_bytes =
            disk_bytes - self.segments.count_live_segments() * self.options.segment_bytes;
        LogMetrics { disk_bytes, spare_bytes, ..self.metrics }
    }

    /// Unless space is low, a cycle starts with a segment, so that truncation drops whole files.
    fn start_cycle_if_due(&mut self) {
        let threshold = self.space.compute_cycle_threshold(self.is_space_low());
        let segment_number = self.segments.get_segment_number();
        // The segments since the sample may hold nothing but new data.
        let sample_segment = self.sample_segment.filter(|_| !self.is_space_low());
        let unsampled_count = sample_segment.map_or(0, |sampled| segment_number - sampled);
        self.checkpoints.start_cycle_if_due(segment_number, threshold + unsampled_count);
    }

    fn can_start_write(&self) -> bool {
        self.blocks.is_some() && self.unsaved_cluster_record.is_none()
    }

    /// A batch without records needs no group, and so no segment under memory durability.
    fn complete_empty_batches(&mut self) {
        while self.can_start_write()
            && let Some((worker_index, batch)) =
                self.queued_batches.pop_front_if(|(_, batch)| !batch.has_records())
        {
            self.complete_batch(worker_index, &batch);
        }
    }

    fn complete_batch(&mut self, worker_index: u16, batch: &EncodedBatch) {
        self.metrics.pending_bytes -= batch.get_stored_bytes() as u64;
        self.pending_record_bytes -= batch.get_uncompressed_bytes() as u64;
        self.unreported_sequences.insert(worker_index, batch.source.sequence);
        let was_checkpointing = self.is_checkpointing();
        let old_first_segment = self.checkpoints.get_first_segment();
        self.checkpoints.record_batch(&batch.source);
        self.unsaved_checkpoint_bytes += batch.source.checkpoint_bytes as u64;
        if batch.source.checkpoints.iter().any(|&(_, start_segment)| start_segment > 0) {
            self.segments.allow_compaction();
            let max_unsaved_bytes = self.options.segment_bytes / UNSAVED_CHECKPOINT_DIVISOR;
            if was_checkpointing
                && self.unsaved_checkpoint_bytes >= max_unsaved_bytes
                && self.is_space_low()
            {
                (self.is_manifest_stale, self.unsaved_checkpoint_bytes) = (true, 0);
            }
        }
        if self.checkpoints.get_first_segment() > old_first_segment {
            self.drop_obsolete_segments();
        }
        if was_checkpointing && !self.is_checkpointing() {
            self.is_manifest_stale = true;
            self.metrics.checkpoint_count += 1;
            self.bytes_since_cycle = 0;
            let checkpoint_bytes =
                self.checkpoints.finish_cycle(self.segments.get_segment_number());
            if self.sample_segment.is_none() {
                self.space.sample.data_bytes = checkpoint_bytes;
            }
        }
    }

    /// The sample counts a short segment as a whole one, which must not turn into free space.
    fn drop_obsolete_segments(&mut self) {
        let old_count = self.segments.count_usable_files();
        self.segments.drop_segments_before(self.checkpoints.get_first_segment());
        let short_count = old_count.saturating_sub(self.segments.count_usable_files());
        let sample = &mut self.space.sample;
        sample.available_bytes =
            sample.available_bytes.saturating_sub(short_count * self.options.segment_bytes);
        sample.capacity_bytes = sample.capacity_bytes.min(sample.available_bytes);
    }

    /// The files that a cycle frees are about to be reused.
    fn has_excess_file(&self) -> bool {
        if self.segments.has_short_spare_file() {
            return true;
        }
        let live_count = self.segments.count_live_segments();
        self.sample_segment.is_some()
            && self.options.is_durable
            && !self.segments.needs_next_segment()
            && !self.is_checkpointing()
            && self.segments.count_files()
                > self.space.compute_max_file_count(live_count).max(live_count)
    }

    fn needs_reserve_file(&self) -> bool {
        let live_count = self.segments.count_live_segments();
        self.can_extend_reserve
            && self.segments.count_files() < self.space.compute_min_file_count(live_count)
    }

    fn encode_manifest(&self) -> Vec<u8> {
        self.copy_manifest().encode_payload()
    }

    fn copy_manifest(&self) -> Manifest {
        Manifest {
            data_bytes: self.space.sample.data_bytes,
            obsolete_segment_counts: self.checkpoints.count_obsolete_segments(),
            ..self.segments.get_manifest().clone()
        }
    }
}

/// Removes the leading batches that have at most `max_bytes` without compression.
fn take_batches(
    queue: &mut VecDeque<(u16, EncodedBatch)>,
    max_bytes: usize,
) -> Vec<(u16, EncodedBatch)> {
    let mut total_bytes = 0;
    let fitting_batches = queue.iter().take_while(|(_, batch)| {
        total_bytes += batch.get_uncompressed_bytes();
        total_bytes <= max_bytes
    });
    queue.drain(..fitting_batches.count()).collect()
}
