//! Drives the server's log.
//!
//! [`DiskQueue`] owns the [`WalWriter`], whose lock is never held during I/O. Each write request goes
//! to one backend: the [`DiskRing`] of the worker that asks first, or the write thread. Another thread
//! does the maintenance, and a third one writes the images.
//!
//! A worker never waits for the disk. While the disk is slow, its [`LogPressure`] limits the writes.
//! While it is stalled or failing, the server only withholds its acknowledgements and votes, and the
//! other two copies commit. If that lasts too long or the backlog outgrows its limit, the disk is
//! abandoned and the server stops.

mod health;
mod images;
mod ring;
mod sequencer;
mod space;
#[cfg(test)]
mod tests;
mod zeroing;

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use stampede_wal::{
    DiskBatch, EncodedBatch, FileSystem, LogPressure, OsFileSystem, SyncReport, WalError,
    WalWriter, WriteRequest,
};

pub(crate) use self::health::{DiskStatus, HEALTH_CHECK_INTERVAL};
pub(crate) use self::ring::DiskRing;
pub(crate) use self::sequencer::spawn_sequencer_thread;
pub(crate) use self::space::{StoredBytesCounter, monitor_disk_space, read_free_bytes};
use self::zeroing::ZeroingPolicy;

/// The backlog may take this part of the memory limit, within the bounds below.
const BACKLOG_DIVISOR: u64 = 8;
const MIN_BACKLOG_LIMIT_BYTES: u64 = 256 << 20;
const MAX_BACKLOG_LIMIT_BYTES: u64 = 2 << 30;
/// The backlog above which a final checkpoint waits.
const PACED_BACKLOG_BYTES: u64 = 32 << 20;
const PACING_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Damage that destroys only the writes of this last period before a crash passes as a torn write.
const WATERMARK_INTERVAL: Duration = Duration::from_millis(20);

/// What the workers and the two disk threads share.
struct SharedLog<F: FileSystem> {
    writer: WalWriter<F>,
    worker_count: u16,
    /// A write for the write thread.
    delegated_request: Option<WriteRequest<F>>,
    /// When the last write began.
    write_start: Instant,
    zeroing: ZeroingPolicy,
    /// Whether that thread waits, and has not been notified.
    is_image_thread_idle: bool,
    /// Whether the maintenance thread waits for the log to grow.
    is_watermark_timer_stopped: bool,
    is_closed: bool,
}

impl<F: FileSystem> SharedLog<F> {
    fn poll_write(&mut self) -> Option<WriteRequest<F>> {
        // Closing the writer performs the remaining writes.
        if self.is_closed {
            return None;
        }
        let request = self.writer.poll_write()?;
        self.write_start = Instant::now();
        Some(request)
    }

    /// Leaves the next write, if one can start, to the write thread.
    fn delegate_next_write(&mut self) {
        if let Some(request) = self.poll_write() {
            self.delegated_request = Some(request);
        }
    }
}

pub(crate) struct DiskQueue<F: FileSystem = OsFileSystem> {
    /// Set by [`Self::open_log`].
    log: OnceLock<Mutex<SharedLog<F>>>,
    write_signal: Condvar,
    maintenance_signal: Condvar,
    image_signal: Condvar,
    /// Whether workers start the writes. Otherwise the write thread does.
    uses_rings: AtomicBool,
    /// The size of the batches that are submitted but not durable.
    backlog_bytes: AtomicU64,
    backlog_limit_bytes: u64,
    /// Why the disk was abandoned. No later batch is queued, so none is ever reported durable.
    abandonment: OnceLock<String>,
    status: Mutex<DiskStatus>,
    /// The [`LogPressure::to_bits`] of the writer.
    pressure_bits: [AtomicU64; 2],
    /// Whether writes fail or do not return. It is set until the first write or health check.
    is_stalled: AtomicBool,
    /// Whether the log has had no space for entries for long.
    is_exhaustion_lasting: AtomicBool,
    /// Whether the log of any more data would exceed the disk limit.
    pub is_out_of_space: AtomicBool,
    /// The sum of the workers' last [`stampede_worker::Worker::count_stored_bytes`].
    stored_bytes: AtomicU64,
    /// The `stored_bytes` for which the last sample found space.
    max_stored_bytes: AtomicU64,
    /// The size of the log entries that all workers hold in memory.
    pub retained_bytes: AtomicU64,
}

impl<F: FileSystem> DiskQueue<F> {
    pub fn new(memory_limit_bytes: u64) -> Self {
        Self {
            log: OnceLock::new(),
            write_signal: Condvar::new(),
            maintenance_signal: Condvar::new(),
            image_signal: Condvar::new(),
            uses_rings: AtomicBool::new(false),
            backlog_bytes: AtomicU64::new(0),
            backlog_limit_bytes: (memory_limit_bytes / BACKLOG_DIVISOR)
                .clamp(MIN_BACKLOG_LIMIT_BYTES, MAX_BACKLOG_LIMIT_BYTES),
            abandonment: OnceLock::new(),
            status: Mutex::default(),
            pressure_bits: LogPressure::default().to_bits().map(AtomicU64::new),
            is_stalled: AtomicBool::new(true),
            is_exhaustion_lasting: AtomicBool::new(false),
            is_out_of_space: AtomicBool::new(false),
            stored_bytes: AtomicU64::new(0),
            max_stored_bytes: AtomicU64::new(u64::MAX),
            retained_bytes: AtomicU64::new(0),
        }
    }

    /// Queues `batch` without waiting. While [`Self::uses_rings`], [`DiskRing::start_write`] must
    /// follow.
    pub fn submit(&self, worker_index: u16, batch: EncodedBatch) {
        let mut log = self.lock_log();
        let limit = self.backlog_limit_bytes;
        if self.get_backlog_bytes() > limit && self.is_stalled.load(Ordering::Relaxed) {
            self.abandonment.get_or_init(|| format!("its backlog exceeds {limit} bytes"));
        }
        if self.abandonment.get().is_none() {
            log.writer.append_batch(worker_index, batch);
            self.unlock_log(log);
        }
    }

    /// Queues `batch` once the backlog is short. Only for a worker that runs no more turns.
    pub fn submit_paced(&self, worker_index: u16, batch: DiskBatch) {
        while self.get_backlog_bytes() > PACED_BACKLOG_BYTES && self.abandonment.get().is_none() {
            std::thread::sleep(PACING_INTERVAL);
        }
        self.submit(worker_index, EncodedBatch::new(batch));
    }

    /// Returns whether workers start the writes, through their rings.
    pub fn uses_rings(&self) -> bool {
        self.log.wait();
        self.uses_rings.load(Ordering::Relaxed)
    }

    /// Leaves all later writes to the write thread.
    pub fn disable_rings(&self) {
        let log = self.lock_log();
        self.uses_rings.store(false, Ordering::Relaxed);
        self.unlock_log(log);
    }

    /// Ends the disk thread after the queued batches. No ring may have a write in progress.
    pub fn close(&self) {
        self.lock_status().is_closing = true;
        self.lock_log().is_closed = true;
        self.write_signal.notify_one();
        self.maintenance_signal.notify_one();
        self.image_signal.notify_one();
    }

    /// Abandons the disk if no write has succeeded within `timeout`. Returns the reason if the disk
    /// is abandoned. Call it every [`HEALTH_CHECK_INTERVAL`].
    pub fn check_health(&self, timeout: Duration) -> Result<(), String> {
        if let Err(reason) = self.check_progress(timeout) {
            self.abandonment.get_or_init(|| reason);
        }
        self.abandonment.get().cloned().map_or(Ok(()), Err)
    }

    /// Like [`Self::check_health`], but the writes go on after an error.
    pub fn check_progress(&self, timeout: Duration) -> Result<(), String> {
        let mut status = self.lock_status();
        let result = status.check_progress(self.get_backlog_bytes(), timeout);
        self.is_stalled.store(status.is_stalled(), Ordering::Relaxed);
        let is_lasting = status.check_exhaustion(self.get_pressure().is_space_exhausted);
        self.is_exhaustion_lasting.store(is_lasting, Ordering::Relaxed);
        result
    }

    /// Returns what the workers may log now. A stalled disk does not limit the primaries, whose
    /// followers commit without it. A lack of space does, because the running cycle needs the rest.
    pub fn get_pressure(&self) -> LogPressure {
        let bits = self.pressure_bits.each_ref().map(|bits| bits.load(Ordering::Relaxed));
        let mut pressure = LogPressure::from_bits(bits);
        if pressure.is_space_exhausted {
            pressure.is_blocked = self.is_exhaustion_lasting.load(Ordering::Relaxed);
        } else if self.is_stalled.load(Ordering::Relaxed) {
            pressure.credit_bytes = u32::MAX;
        }
        pressure
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes.load(Ordering::Relaxed)
    }

    pub fn lock_status(&self) -> MutexGuard<'_, DiskStatus> {
        self.status.lock().expect("a panic aborts the process")
    }

    /// Chooses the backend, and lets the disk threads and the workers use `writer`.
    pub fn open_log(&self, writer: WalWriter<F>, worker_count: u16) {
        self.uses_rings.store(ring::probe_support(writer.get_features()), Ordering::Relaxed);
        self.lock_status().log = writer.get_metrics();
        let write_start = Instant::now();
        let log = SharedLog {
            writer,
            worker_count,
            delegated_request: None,
            write_start,
            zeroing: ZeroingPolicy::default(),
            is_image_thread_idle: false,
            is_watermark_timer_stopped: false,
            is_closed: false,
        };
        self.log.get_or_init(|| Mutex::new(log));
    }

    /// Runs the disk threads from [`Self::open_log`] until [`Self::close`]. `report_start` receives
    /// whether all exist. `report` is called with the index of each worker to notify.
    pub fn run_disk_thread(
        &self,
        report_start: impl FnOnce(io::Result<()>),
        report: impl Fn(u16, SyncReport) + Sync,
    ) -> Result<(), WalError> {
        std::thread::scope(|scope| {
            let create_builder = |name: &str| std::thread::Builder::new().name(name.to_owned());
            let maintenance =
                create_builder("disk-files").spawn_scoped(scope, || self.run_maintenance(&report));
            let images = create_builder("disk-images")
                .spawn_scoped(scope, || self.run_image_writes(&report));
            report_start(maintenance.and(images).map(drop));
            self.run_writes(&report);
        });
        self.lock_log().writer.close()
    }

    /// Closes the log again after `error`, until that succeeds or the disk is abandoned. With memory
    /// durability, the final checkpoint counts only then.
    pub fn retry_close(&self, mut error: WalError) -> Result<(), WalError> {
        while matches!(error, WalError::Io { .. }) && self.abandonment.get().is_none() {
            let message = format!("cannot save the final checkpoint: {error}");
            if self.lock_status().error.replace(message.clone()).as_ref() != Some(&message) {
                tracing::error!("{message}; retrying");
            }
            std::thread::sleep(RETRY_DELAY);
            let Err(next_error) = self.lock_log().writer.close() else { return Ok(()) };
            error = next_error;
        }
        Err(error)
    }

    fn run_writes(&self, report: impl Fn(u16, SyncReport)) {
        loop {
            let is_idle =
                |log: &mut SharedLog<F>| log.delegated_request.is_none() && !log.is_closed;
            let log = self.write_signal.wait_while(self.lock_log(), is_idle);
            let request = log.expect("a panic aborts the process").delegated_request.take();
            let Some(mut request) = request else { return };
            let result = request.write_blocking();
            self.complete_write(request, result, &report);
        }
    }

    fn run_maintenance(&self, report: impl Fn(u16, SyncReport)) {
        let mut watermark_time = Instant::now();
        loop {
            let is_idle =
                |log: &mut SharedLog<F>| !log.writer.needs_maintenance() && !log.is_closed;
            let log = self.maintenance_signal.wait_while(self.lock_log(), |log| {
                log.is_watermark_timer_stopped = is_idle(log) && !log.writer.is_watermark_behind();
                log.is_watermark_timer_stopped
            });
            let log = log.expect("a panic aborts the process");
            let timeout = watermark_time.saturating_duration_since(Instant::now());
            let wakeup = self.maintenance_signal.wait_timeout_while(log, timeout, is_idle);
            let (mut log, _) = wakeup.expect("a panic aborts the process");
            if log.is_closed {
                return;
            }
            if Instant::now() >= watermark_time {
                watermark_time = Instant::now() + WATERMARK_INTERVAL;
                log.writer.request_watermark();
            }
            let Some(maintenance) = log.writer.poll_maintenance() else { continue };
            drop(log);
            if self.lock_status().take_failure() {
                std::thread::sleep(RETRY_DELAY);
            }
            let result = maintenance.change_files();
            let mut log = self.lock_log();
            let was_blocked = log.writer.is_blocked();
            let result = log.writer.handle_maintenance(result);
            self.lock_status().record_maintenance(result, was_blocked, log.writer.get_metrics());
            // The workers whose batches were blocked may be asleep.
            if was_blocked {
                log.delegate_next_write();
            }
            self.send_reports(log, &report);
        }
    }

    /// Returns the next write for a ring, if one can start, and the offsets to zero beside it.
    fn poll_write(&self) -> Option<(WriteRequest<F>, Option<Range<u64>>)> {
        if self.get_backlog_bytes() == 0 {
            return None;
        }
        let mut log = self.lock_log();
        let write = log.poll_write().map(|request| {
            let zeroed_range =
                log.zeroing.select_range(request.get_range(), request.get_unwritten_range());
            (request, zeroed_range)
        });
        self.unlock_log(log);
        write
    }

    /// Passes a write that a ring could not perform to the write thread.
    fn delegate_write(&self, request: WriteRequest<F>) {
        let mut log = self.lock_log();
        log.delegated_request = Some(request);
        self.unlock_log(log);
    }

    /// Ends the write in progress. Each worker that gets a report runs a turn, and so starts the next.
    fn complete_write(
        &self,
        request: WriteRequest<F>,
        result: io::Result<()>,
        report: impl FnMut(u16, SyncReport),
    ) {
        let mut log = self.lock_log();
        let duration = log.write_start.elapsed();
        log.zeroing.last_sync_duration = duration;
        let result = log.writer.handle_completion(request, result);
        if result.is_err() {
            log.delegate_next_write();
        }
        let mut status = self.lock_status();
        status.record_write(result, duration, log.writer.get_metrics());
        self.is_stalled.store(status.is_stalled(), Ordering::Relaxed);
        drop(status);
        self.send_reports(log, report);
    }

    fn send_reports(
        &self,
        mut log: MutexGuard<'_, SharedLog<F>>,
        mut report: impl FnMut(u16, SyncReport),
    ) {
        let mut reports = SmallVec::<[_; 8]>::new();
        let worker_count = log.worker_count;
        log.writer.drain_reports(worker_count, |index, synced| reports.push((index, synced)));
        self.unlock_log(log);
        reports.into_iter().for_each(|(index, synced)| report(index, synced));
    }

    fn lock_log(&self) -> MutexGuard<'_, SharedLog<F>> {
        self.log.wait().lock().expect("a panic aborts the process")
    }

    /// Publishes the backlog and the pressure, and wakes the threads that have work.
    fn unlock_log(&self, mut log: MutexGuard<'_, SharedLog<F>>) {
        if !self.uses_rings.load(Ordering::Relaxed) {
            log.delegate_next_write();
        }
        self.backlog_bytes.store(log.writer.get_metrics().pending_bytes, Ordering::Relaxed);
        for (shared, bits) in
            self.pressure_bits.iter().zip(log.writer.compute_pressure(0).to_bits())
        {
            shared.store(bits, Ordering::Relaxed);
        }
        let needs_image_write =
            log.writer.needs_image_write() && std::mem::take(&mut log.is_image_thread_idle);
        let has_request = log.delegated_request.is_some();
        let needs_maintenance = log.writer.needs_maintenance()
            || log.is_watermark_timer_stopped && log.writer.is_watermark_behind();
        drop(log);
        if has_request {
            self.write_signal.notify_one();
        }
        if needs_image_write {
            self.image_signal.notify_one();
        }
        if needs_maintenance {
            self.maintenance_signal.notify_one();
        }
    }
}
