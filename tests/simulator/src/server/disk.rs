//! The disk of a server, its faults, and the backend that writes the log to it.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use stampede_worker::Worker;

use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_wal::{
    DiskBatch, EncodedBatch, FileSystem, ImageWrite, LoadedChunk, LogOptions, LogPressure,
    MemoryFileSystem, Recovery, SpaceSample, WalError, WalWriter,
};

use crate::Options;
use crate::options::choose_value;
use crate::scheduler::{Event, Scheduler, Timer};

/// The wait before a failed group commit is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A group commit that starts a segment takes about this many file operations.
const SEGMENT_OPERATION_COUNT: u64 = 12;
const MIN_IMAGE_LATENCY: Duration = Duration::from_micros(100);
const WRITES_PER_WATERMARK: u64 = 8;
const SPACE_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Whether a disk accepts writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskCondition {
    /// Writes succeed.
    #[default]
    Healthy,
    /// Writes do not return.
    Stalled,
    /// Writes fail.
    Full,
}

/// A copy of a server's data directory.
#[derive(Clone)]
pub struct DiskSnapshot(pub(crate) MemoryFileSystem);

impl std::fmt::Debug for DiskSnapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes", self.0.get_byte_count())
    }
}

/// What happens to the data directory of a stopped server.
#[derive(Clone, Debug)]
pub enum DiskDamage {
    /// Every file is deleted.
    Erase,
    /// An older copy replaces the directory.
    RollBack(DiskSnapshot),
    /// A random file loses a suffix.
    Truncate,
    /// One bit of a random file flips.
    Corrupt,
    /// One bit of every occurrence of this text flips.
    CorruptText(String),
}

impl DiskDamage {
    pub(crate) fn apply(self, file_system: &mut MemoryFileSystem, rng: &mut impl Rng) {
        let names = file_system.list_files().expect("listing files never fails");
        match (&self, names.choose(rng)) {
            (Self::Erase, _) => *file_system = MemoryFileSystem::new(rng.random()),
            (Self::RollBack(snapshot), _) => *file_system = snapshot.0.duplicate(),
            (Self::CorruptText(text), _) => {
                let flip_bits = |content: &mut Vec<u8>| {
                    for offset in 0..content.len() {
                        content[offset] ^= u8::from(content[offset..].starts_with(text.as_bytes()));
                    }
                };
                for name in &names {
                    file_system.edit_file(name, flip_bits).expect("the file was listed");
                }
            }
            (_, None) => {}
            (_, Some(name)) => {
                let damage_content = |content: &mut Vec<u8>| {
                    // The zeros that pad a segment hold nothing.
                    let Some(last) = content.iter().rposition(|&byte| byte != 0) else { return };
                    let offset = rng.random_range(0..=last);
                    match self {
                        Self::Truncate => content.truncate(offset),
                        _ => content[offset] ^= 1 << rng.random_range(0..8),
                    }
                };
                file_system.edit_file(name, damage_content).expect("the file was listed");
            }
        }
    }
}

/// Replays the data directory into workers, which `create_workers` makes from the records of the cluster
/// and of the sequencer.
pub(super) fn recover_workers(
    file_system: &MemoryFileSystem,
    options: LogOptions,
    mut create_workers: impl FnMut(Option<Vec<u8>>, Option<Vec<u8>>) -> Option<Vec<Worker>>,
) -> Option<(WalWriter<MemoryFileSystem>, stampede_wal::SequencerFile, Vec<Worker>)> {
    let mut recovery = Recovery::open(file_system.clone(), options).expect("the disk is readable");
    let cluster_record = recovery.get_cluster_record().map(<[u8]>::to_vec);
    let (sequencer_file, sequencer_record) =
        recovery.open_sequencer_file().expect("the disk is readable");
    loop {
        let mut workers = create_workers(cluster_record.clone(), sequencer_record.clone())?;
        for partition in recovery.list_images() {
            let owner = workers.iter_mut().find(|worker| worker.get_replica(partition).is_some());
            let Some(worker) = owner else { continue };
            let load_chunk = |chunk: LoadedChunk| {
                worker
                    .load_image_records(chunk.iterate_records())
                    .expect("checksummed records are valid")
            };
            recovery.read_image(partition, load_chunk).expect("the disk is readable");
        }
        let result = recovery.replay(|segment| {
            for worker in &mut workers {
                worker.replay(segment.iterate_records()).expect("checksummed records are valid");
            }
        });
        match result {
            Ok(()) => {
                let mut log = recovery.finish().expect("the disk is writable");
                let free_bytes = if file_system.is_out_of_space() { 0 } else { u64::MAX };
                log.reopen_last_segment(free_bytes).expect("the disk is writable");
                return Some((log, sequencer_file, workers));
            }
            Err(error @ WalError::Damaged { .. }) => tracing::info!(%error, "repeating the replay"),
            Err(error) => panic!("the disk is not readable: {error}"),
        }
    }
}

/// Performs the requests of the log. A group commit takes a random time, and covers the batches that
/// had arrived at its start, with the maintenance that they need.
pub(super) struct DiskThread {
    pub log: WalWriter<MemoryFileSystem>,
    pub timer: Timer,
    /// Ends `image_write`, which runs beside the group commits.
    pub image_timer: Timer,
    image_write: Option<ImageWrite<MemoryFileSystem>>,
    is_writing_images: bool,
    /// Added to the time of each write of images.
    pub image_delay: Duration,
    /// Added to the time of each group commit.
    pub sync_delay: Duration,
    /// See [`LogPressure::is_blocked`].
    pub is_blocked: bool,
    max_sync_latency: Duration,
    byte_cost: Duration,
    /// The batches that arrived after the running group commit began.
    queued_batches: Vec<(u16, EncodedBatch)>,
    queued_bytes: u64,
    disk_limit_bytes: Option<u64>,
    file_system: MemoryFileSystem,
    file_system_bytes: u64,
    next_sample_time: Timestamp,
    is_syncing: bool,
}

impl DiskThread {
    pub fn new(
        log: WalWriter<MemoryFileSystem>,
        server: ServerId,
        file_system: MemoryFileSystem,
        options: &Options,
    ) -> Self {
        let timer = Timer::new(Event::DiskSync(server));
        Self {
            log,
            timer,
            image_timer: Timer::new(Event::DiskSync(server)),
            image_write: None,
            is_writing_images: false,
            image_delay: Duration::ZERO,
            sync_delay: Duration::ZERO,
            is_blocked: false,
            file_system,
            max_sync_latency: options.max_sync_latency,
            byte_cost: options.disk_byte_cost,
            queued_batches: Vec::new(),
            queued_bytes: 0,
            disk_limit_bytes: options.disk_limit_bytes,
            file_system_bytes: options.file_system_bytes,
            next_sample_time: Timestamp(0),
            is_syncing: false,
        }
    }

    pub fn submit_batch(&mut self, worker_index: u16, batch: DiskBatch, scheduler: &mut Scheduler) {
        self.append_batch(worker_index, batch);
        self.start_sync(scheduler);
    }

    /// Queues a batch without starting a group commit.
    pub fn append_batch(&mut self, worker_index: u16, batch: DiskBatch) {
        // A real log mixes both forms too.
        let must_compress = batch.sequence.is_multiple_of(4);
        let encode_batch =
            if must_compress { EncodedBatch::with_compression } else { EncodedBatch::new };
        self.queued_bytes += batch.records.len() as u64;
        self.queued_batches.push((worker_index, encode_batch(batch)));
    }

    pub fn compute_pressure(&self) -> LogPressure {
        let mut pressure = self.log.compute_pressure(self.queued_bytes);
        if self.is_blocked {
            (pressure.credit_bytes, pressure.is_congested, pressure.is_blocked) = (0, true, true);
        }
        pressure
    }

    /// Passes the disk limit and the size of the data of `workers` to the log, if that is due.
    pub fn sample_space<'a>(&mut self, workers: impl Iterator<Item = &'a Worker>, now: Timestamp) {
        if let Some(capacity_bytes) = self.disk_limit_bytes.filter(|_| now >= self.next_sample_time)
        {
            self.next_sample_time = now + SPACE_SAMPLE_INTERVAL;
            let available_bytes = if self.file_system.is_out_of_space() {
                self.log.get_metrics().disk_bytes
            } else {
                self.file_system_bytes
            };
            let metrics = Vec::from_iter(workers.map(Worker::get_metrics));
            self.log.update_space(SpaceSample {
                data_bytes: metrics.iter().map(|metrics| metrics.byte_count).sum(),
                concurrent_bytes: metrics.iter().map(|metrics| metrics.max_image_bytes).sum(),
                capacity_bytes: capacity_bytes.min(available_bytes),
                available_bytes,
            });
        }
    }

    pub fn close_log(mut self) {
        self.append_queued_batches();
        self.log.close().expect("a graceful stop saves every partition");
    }

    /// Performs the running group commit.
    pub fn finish_sync(&mut self, is_stalled: bool, scheduler: &mut Scheduler) {
        if is_stalled
            || self.is_blocked
            || self.perform_requests().is_err() && self.log.get_metrics().pending_bytes > 0
        {
            self.timer.set_deadline(scheduler.now + RETRY_DELAY, scheduler);
        } else {
            self.is_syncing = false;
            self.start_sync(scheduler);
        }
    }

    /// Performs the running write of images, or the maintenance that the next one needs.
    pub fn finish_image_write(&mut self, is_stalled: bool, scheduler: &mut Scheduler) {
        if is_stalled || self.perform_image_write().is_err() {
            self.image_timer.set_deadline(scheduler.now + RETRY_DELAY, scheduler);
        } else {
            self.is_writing_images = false;
            self.start_image_write(scheduler);
        }
    }

    fn start_image_write(&mut self, scheduler: &mut Scheduler) {
        if !self.is_writing_images && self.log.get_metrics().pending_image_bytes > 0 {
            (self.is_writing_images, self.image_write) = (true, self.log.poll_image_write());
            let byte_count = self.image_write.as_ref().map_or(0, ImageWrite::count_bytes);
            let latency = scheduler.draw_duration(self.max_sync_latency).max(MIN_IMAGE_LATENCY)
                + self.sync_delay
                + self.image_delay
                + self.byte_cost * byte_count as u32;
            self.image_timer.set_deadline(scheduler.now + latency, scheduler);
        }
    }

    fn perform_image_write(&mut self) -> Result<(), WalError> {
        if let Some(mut write) = self.image_write.take() {
            let result = write.write_blocking();
            return self.log.handle_image_write(write, result);
        }
        while !self.log.needs_image_write()
            && let Some(maintenance) = self.log.poll_maintenance()
        {
            self.log.handle_maintenance(maintenance.change_files())?;
        }
        Ok(())
    }

    /// Performs a random prefix of the file operations of the running writes.
    pub fn interrupt_sync(mut self, file_system: &MemoryFileSystem, rng: &mut impl Rng) {
        let max_operation_count = choose_value(rng, [2, SEGMENT_OPERATION_COUNT]);
        file_system.fail_after(rng.random_range(0..=max_operation_count));
        self.perform_requests().ok();
        if let Some(mut write) = self.image_write {
            file_system.fail_after(rng.random_range(0..=max_operation_count));
            write.write_blocking().ok();
        }
        file_system.set_failing(false);
    }

    fn start_sync(&mut self, scheduler: &mut Scheduler) {
        if !self.is_syncing && !self.queued_batches.is_empty() {
            self.is_syncing = true;
            self.append_queued_batches();
            let latency = scheduler.draw_duration(self.max_sync_latency)
                + self.sync_delay
                + self.byte_cost * self.log.get_metrics().pending_bytes as u32;
            self.timer.set_deadline(scheduler.now + latency, scheduler);
        }
        self.start_image_write(scheduler);
    }

    fn append_queued_batches(&mut self) {
        self.queued_bytes = 0;
        for (worker_index, batch) in self.queued_batches.drain(..) {
            self.log.append_batch(worker_index, batch);
        }
    }

    /// As on a real server, a write overlaps the maintenance that is due at its start.
    fn perform_requests(&mut self) -> Result<(), WalError> {
        if self.log.get_metrics().sync_count.is_multiple_of(WRITES_PER_WATERMARK) {
            self.log.request_watermark();
        }
        while self.log.get_metrics().pending_bytes > 0 || self.log.needs_maintenance() {
            let request = self.log.poll_write();
            let maintenance = self.log.poll_maintenance();
            let write_result = request.map_or(Ok(()), |mut request| {
                let result = request.write_blocking();
                self.log.handle_completion(request, result)
            });
            if let Some(maintenance) = maintenance {
                self.log.handle_maintenance(maintenance.change_files())?;
            }
            write_result?;
        }
        Ok(())
    }
}
