//! Group commit, as a state machine without I/O.

mod checkpoints;
mod files;
mod maintenance;
mod pool;
mod pressure;
mod reopening;
mod request;
mod segments;
mod switches;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;

use self::checkpoints::CheckpointScheduler;

pub(crate) use self::maintenance::Directory;

pub use self::maintenance::{Maintenance, MaintenanceResult};
use self::pool::SpareFiles;
use self::pressure::MIN_CREDIT_DIVISOR;
pub use self::request::WriteRequest;
use self::segments::SegmentManager;

use crate::batch::SyncReport;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, DiskFeatures, FileSystem};
use crate::format::batch::EncodedBatch;
use crate::format::group::{GROUP_HEADER_BYTES, Group};
use crate::format::history::PartitionHistory;
use crate::format::manifest::{Manifest, RecordPosition, format_segment_name};
use crate::images::ImageStore;
use crate::options::LogOptions;
use crate::space::{SpaceBudget, SpaceSample};

/// The size of a group, unless its first batch is larger.
const MAX_GROUP_BYTES: usize = 4 << 20;

/// The counters of a [`WalWriter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogMetrics {
    /// The size of the batches that are appended but not durable, with the chunks that they wait for.
    pub pending_bytes: u64,
    /// The size of the groups that became durable since the start, with their padding.
    pub synced_bytes: u64,
    /// The number of group commits since the start.
    pub sync_count: u64,
    /// The number of checkpoint cycles that completed since the start.
    pub checkpoint_count: u64,
    /// The size of the chunks of images that are appended but not durable.
    pub pending_image_bytes: u64,
    /// The stored size of the chunks that became durable since the start.
    pub synced_image_bytes: u64,
    /// The stored size of the current image of every partition.
    pub image_bytes: u64,
    /// The approximate size of the files of the pool.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` in spare files, which are reused before others are created.
    pub spare_bytes: u64,
}

/// The writable log. [`Recovery::finish`](crate::Recovery::finish) creates it.
///
/// One [`WriteRequest`], one [`ImageWrite`](crate::ImageWrite) and one [`Maintenance`] can be in progress at a time. After each `append_*`
/// or `handle_*` call, the driver calls [`Self::drain_reports`] and all `poll_*` methods.
pub struct WalWriter<F: FileSystem> {
    options: LogOptions,
    features: DiskFeatures,
    segments: SegmentManager<F>,
    checkpoints: CheckpointScheduler,
    images: ImageStore<F>,
    sample: SpaceSample,
    /// Without a sample, the spare files are left alone.
    has_sample: bool,
    /// Cleared by a failed maintenance, until the next sample.
    can_extend_reserve: bool,
    /// Set by an allocation that has found no space, until the next sample.
    is_file_system_full: bool,
    history: PartitionHistory,

    /// `None` during maintenance.
    directory: Option<Directory<F>>,
    /// `None` during a write.
    blocks: Option<BlockBuffer>,
    /// The batches from the first one whose switch waits for a chunk, as in a final checkpoint.
    waiting_batches: VecDeque<(u16, EncodedBatch)>,
    /// The earlier batches that are in no request yet, with their worker indexes.
    queued_batches: VecDeque<(u16, EncodedBatch)>,
    /// The size of the batches that are not durable, without compression.
    pending_record_bytes: u64,
    /// The [`SegmentManager::get_end_offset`] at which the last cycle started or ended.
    cycle_boundary_offset: u64,
    /// No write starts until this is durable.
    unsaved_cluster_record: Option<Vec<u8>>,
    /// The highest version in a cluster record so far.
    cluster_version: ClusterVersion,
    /// Whether the manifest file must be saved, as after a checkpoint cycle.
    is_manifest_stale: bool,
    is_watermark_due: bool,
    /// The end of the log according to the last watermark.
    watermark_group: u64,
    /// For each worker that has not been told, the sequence numbers of its last durable batch and chunk.
    unsent_reports: BTreeMap<u16, SyncReport>,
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
    ) -> Self {
        let images = ImageStore::new(Arc::clone(&directory.file_system), options, &manifest);
        let is_short = |&number: &u64| {
            let length = directory.file_system.get_file_length(&format_segment_name(number));
            length.is_ok_and(|length| length < options.segment_bytes)
        };
        let segment_numbers = BTreeSet::from_iter(
            manifest.sealed_segments.iter().map(|sealed| sealed.entry.file_number),
        );
        let extents = manifest.iterate_bases().flat_map(|(_, base)| &base.image.extents);
        // A file that the manifest lists may be missing.
        let known_numbers =
            extents.map(|extent| &extent.file_number).chain(&segment_numbers).chain(&file_numbers);
        let next_file_number = known_numbers.max().map_or(1, |number| number + 1);
        let mut spares = SpareFiles::new(
            file_numbers.iter().copied().filter(is_short).collect(),
            next_file_number,
        );
        spares.add_files(
            file_numbers
                .into_iter()
                .filter(|number| !segment_numbers.contains(number) && !images.has_file(*number)),
        );
        Self {
            options,
            images,
            sample: SpaceSample {
                data_bytes: manifest.data_bytes,
                concurrent_bytes: 0,
                capacity_bytes: u64::MAX,
                available_bytes: u64::MAX,
            },
            has_sample: false,
            can_extend_reserve: false,
            is_file_system_full: false,
            features: directory.file_system.get_features(),
            checkpoints: CheckpointScheduler::new(options.is_durable, &manifest),
            watermark_group: manifest.get_end_group(),
            segments: SegmentManager::new(options, manifest, spares),
            history,
            directory: Some(directory),
            blocks: Some(BlockBuffer::default()),
            waiting_batches: VecDeque::new(),
            queued_batches: VecDeque::new(),
            pending_record_bytes: 0,
            cycle_boundary_offset: 0,
            unsaved_cluster_record: None,
            cluster_version: ClusterVersion::default(),
            is_manifest_stale: false,
            is_watermark_due: false,
            unsent_reports: BTreeMap::new(),
            unstable_bytes: Vec::new(),
            reported_cycle_segment: 0,
            metrics: LogMetrics::default(),
        }
    }

    /// Queues a batch of the worker `worker_index`.
    pub fn append_batch(&mut self, worker_index: u16, mut batch: EncodedBatch) {
        if let Some(cluster_record) = batch.source.cluster_record.take()
            && (batch.source.cluster_version >= self.cluster_version
                || is_mutated("saved-version-falls"))
        {
            self.cluster_version = batch.source.cluster_version;
            self.unsaved_cluster_record = Some(cluster_record);
        }

        let index = usize::from(worker_index);
        self.unstable_bytes.resize(self.unstable_bytes.len().max(index + 1), 0);
        self.unstable_bytes[index] = batch.source.unstable_bytes;
        if batch.source.image_events.is_empty() && self.waiting_batches.is_empty() {
            self.queue_batch(worker_index, batch);
        } else {
            self.append_image_batch(worker_index, batch);
        }
    }

    fn queue_batch(&mut self, worker_index: u16, batch: EncodedBatch) {
        self.metrics.pending_bytes += batch.get_stored_bytes() as u64;
        self.pending_record_bytes += batch.get_uncompressed_bytes() as u64;
        self.queued_batches.push_back((worker_index, batch));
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
            range: segment.length..segment.length + length as u64,
            unwritten_range: segment.first_hole.unwrap_or(segment.entry.length)
                ..segment.entry.length,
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
        let mut position = RecordPosition { group: group.number, index: 0 };
        for (worker_index, mut batch) in group.batches {
            let record_count = batch.count_records();
            self.complete_batch(worker_index, &batch);
            self.complete_switches(&mut batch, position);
            position.index += record_count;
        }
        self.start_cycle_if_due();
        self.complete_empty_batches();
        Ok(())
    }

    /// Asks the next maintenance to save how far the log is durable. Damage at the end of the log is
    /// detected up to there, so the driver calls this periodically.
    pub fn request_watermark(&mut self) {
        self.is_watermark_due = self.is_watermark_behind();
    }

    /// Returns whether the log has grown since its last watermark.
    pub fn is_watermark_behind(&self) -> bool {
        self.options.is_durable && self.segments.get_end_group() > self.watermark_group
    }

    /// Returns whether batches wait for maintenance or for the write of an image.
    pub fn is_blocked(&self) -> bool {
        self.unsaved_cluster_record.is_some()
            || self.segments.is_exhausted()
            || self.count_awaited_image_bytes() > 0
    }

    /// Calls `report` for each worker that has newly durable batches or chunks. When a checkpoint cycle has
    /// started, it does so for all `worker_count` workers.
    pub fn drain_reports(&mut self, worker_count: u16, mut report: impl FnMut(u16, SyncReport)) {
        let cycle_start_segment = self.checkpoints.get_cycle_start_segment();
        if std::mem::replace(&mut self.reported_cycle_segment, cycle_start_segment)
            < cycle_start_segment
        {
            for worker_index in 0..worker_count {
                self.unsent_reports.entry(worker_index).or_default();
            }
        }
        let segment_number = self.segments.get_segment_number();
        while let Some((worker_index, unsent)) = self.unsent_reports.pop_first() {
            report(worker_index, SyncReport { segment_number, cycle_start_segment, ..unsent });
        }
    }

    /// Performs all writes and maintenance on the calling thread. None may be in progress. It fails
    /// only if a batch is not durable.
    pub fn flush_blocking(&mut self) -> Result<(), WalError> {
        loop {
            while let Some(mut write) = self.poll_image_write() {
                let result = write.write_blocking();
                match self.handle_image_write(write, result) {
                    Err(error) if self.count_awaited_image_bytes() > 0 => return Err(error),
                    Err(_) => break,
                    Ok(()) => {}
                }
            }
            while let Some(mut request) = self.poll_write() {
                let result = request.write_blocking();
                self.handle_completion(request, result)?;
            }
            self.request_watermark();
            let Some(maintenance) = self.poll_maintenance() else { return Ok(()) };
            if let Err(error) = self.handle_maintenance(maintenance.change_files()) {
                return if self.get_metrics().pending_bytes > 0 { Err(error) } else { Ok(()) };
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
        let manifest = self.copy_manifest();
        let kept_count =
            self.get_space_budget().compute_min_file_count(self.segments.count_sealed_segments());
        let excess_count =
            self.count_files().saturating_sub(if self.options.is_durable { kept_count } else { 0 });
        let directory = self.directory.as_mut().expect("no maintenance is in progress");
        directory.save_manifest(&manifest)?;
        for file_number in (0..excess_count).map_while(|_| self.segments.spares.take_file()) {
            directory.remove_segment_file(file_number);
        }
        Ok(())
    }

    /// Adapts the checkpoints and the spare files to `sample`. The driver calls this periodically,
    /// and then [`Self::drain_reports`].
    pub fn update_space(&mut self, sample: SpaceSample) -> SpaceBudget {
        (self.sample, self.is_file_system_full) = (sample, false);
        self.has_sample = true;
        self.can_extend_reserve = self.options.is_durable && self.features.has_preallocation;
        self.start_cycle_if_due();
        self.check_image_space();
        self.get_space_budget()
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
        LogMetrics {
            pending_bytes: self.metrics.pending_bytes + self.count_awaited_image_bytes(),
            pending_image_bytes: self.images.pending_bytes,
            synced_image_bytes: self.images.synced_bytes,
            image_bytes: self.images.live_bytes,
            disk_bytes: self.count_files() * self.options.segment_bytes,
            spare_bytes: self.segments.spares.count_files() * self.options.segment_bytes,
            ..self.metrics
        }
    }

    fn start_cycle_if_due(&mut self) {
        let (segment_number, end_offset) =
            (self.segments.get_segment_number(), self.segments.get_end_offset());
        let min_offset =
            self.cycle_boundary_offset + self.options.segment_bytes / MIN_CREDIT_DIVISOR;
        if self.options.is_durable
            && !self.is_checkpointing()
            && end_offset >= min_offset
            && self.get_space_budget().is_cycle_due(self.segments.count_sealed_segments())
        {
            self.checkpoints.start_cycle(segment_number);
            self.cycle_boundary_offset = end_offset;
        }
    }

    fn can_start_write(&self) -> bool {
        self.blocks.is_some() && self.unsaved_cluster_record.is_none()
    }

    /// A batch without records needs no group, and so no segment under memory durability.
    fn complete_empty_batches(&mut self) {
        while self.can_start_write()
            && let Some((worker_index, batch)) =
                self.queued_batches.pop_front_if(|(_, batch)| batch.count_records() == 0)
        {
            self.complete_batch(worker_index, &batch);
        }
    }

    fn complete_batch(&mut self, worker_index: u16, batch: &EncodedBatch) {
        self.metrics.pending_bytes -= batch.get_stored_bytes() as u64;
        self.pending_record_bytes -= batch.get_uncompressed_bytes() as u64;
        self.unsent_reports.entry(worker_index).or_default().sequence = batch.source.sequence;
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

impl<F: FileSystem> WalWriter<F> {
    /// Returns the data directory, for the [`SequencerFile`](crate::SequencerFile). No maintenance may be in progress.
    pub fn share_file_system(&self) -> Arc<F> {
        Arc::clone(&self.directory.as_ref().expect("no maintenance is in progress").file_system)
    }
}
