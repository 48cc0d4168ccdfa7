//! The queue of the server's log, and the disk thread.
//!
//! One thread at a time leases the log, and syncs the batches of all workers. Usually that is a
//! worker, through its [`DiskRing`]. The disk thread does whatever blocks: it changes files, retries
//! after errors, and does every sync where there is no ring.
//!
//! A worker never waits for the disk. While the disk is slow or failing, the server only withholds
//! its acknowledgements and votes, and the other two copies commit. If that lasts too long or the
//! backlog outgrows its limit, the disk is abandoned and the server stops.

#[cfg_attr(not(target_os = "linux"), path = "no_ring.rs")]
mod ring;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use stampede_wal::{
    DiskBatch, FileSystem, Log, LogMetrics, Maintenance, OsFileSystem, SyncReport, WalError,
};

pub(crate) use self::ring::DiskRing;

/// The time between two calls of [`DiskQueue::check_health`].
pub(crate) const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The backlog may take this part of the memory limit, within the bounds below.
const BACKLOG_DIVISOR: u64 = 8;
const MIN_BACKLOG_LIMIT_BYTES: u64 = 256 << 20;
const MAX_BACKLOG_LIMIT_BYTES: u64 = 2 << 30;
/// The backlog above which a final checkpoint waits.
const PACED_BACKLOG_BYTES: u64 = 32 << 20;
const PACING_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The exclusive use of the log for one sync.
struct LogLease<F: FileSystem> {
    log: Box<Log<F>>,
    start: Instant,
}

struct Pending<F: FileSystem> {
    /// The batches that the log has not received, in order, with their worker indexes.
    batches: Vec<(u16, DiskBatch)>,
    /// The log, unless it is leased.
    idle_log: Option<Box<Log<F>>>,
    /// Whether the next lease belongs to the disk thread.
    is_delegated: bool,
    is_closed: bool,
}

/// The state of the log after the last sync.
#[derive(Clone, Default)]
pub(crate) struct DiskStatus {
    pub log: LogMetrics,
    /// The total duration of the successful syncs.
    pub sync_time: Duration,
    /// The error of the last sync, if it failed.
    pub error: Option<String>,
    /// For how long [`DiskQueue::check_health`] has observed the current sync, if there is one.
    observed_sync_time: Option<Duration>,
}

pub(crate) struct DiskQueue<F: FileSystem = OsFileSystem> {
    pending: Mutex<Pending<F>>,
    /// Signals that the log is both idle and delegated.
    delegation: Condvar,
    /// The size of the records that are submitted but not durable.
    backlog_bytes: AtomicU64,
    backlog_limit_bytes: u64,
    /// Why the disk was abandoned. No later batch is queued, so none is ever reported durable.
    abandonment: OnceLock<String>,
    status: Mutex<DiskStatus>,
    /// Whether a checkpoint cycle must end soon for the log to stay within the disk limit.
    pub is_space_low: AtomicBool,
    /// Whether the log of any more data would exceed the disk limit.
    pub is_out_of_space: AtomicBool,
}

impl<F: FileSystem> DiskQueue<F> {
    pub fn new(memory_limit_bytes: u64) -> Self {
        let pending =
            Pending { batches: Vec::new(), idle_log: None, is_delegated: false, is_closed: false };
        Self {
            pending: Mutex::new(pending),
            delegation: Condvar::new(),
            backlog_bytes: AtomicU64::new(0),
            backlog_limit_bytes: (memory_limit_bytes / BACKLOG_DIVISOR)
                .clamp(MIN_BACKLOG_LIMIT_BYTES, MAX_BACKLOG_LIMIT_BYTES),
            abandonment: OnceLock::new(),
            status: Mutex::default(),
            is_space_low: AtomicBool::new(false),
            is_out_of_space: AtomicBool::new(false),
        }
    }

    /// Queues `batch` without waiting. [`DiskRing::start_sync`] or [`Self::request_sync`] must follow.
    pub fn submit(&self, worker_index: u16, batch: DiskBatch) {
        if self.abandonment.get().is_some() {
            return;
        }
        let limit = self.backlog_limit_bytes;
        if self.backlog_bytes.fetch_add(batch.records.len() as u64, Ordering::Relaxed) > limit {
            self.abandonment.get_or_init(|| format!("its backlog exceeds {limit} bytes"));
        } else {
            self.lock_pending().batches.push((worker_index, batch));
        }
    }

    /// Queues `batch` once the backlog is short. Only for a worker that runs no more turns.
    pub fn submit_paced(&self, worker_index: u16, batch: DiskBatch) {
        while self.get_backlog_bytes() > PACED_BACKLOG_BYTES && self.abandonment.get().is_none() {
            std::thread::sleep(PACING_INTERVAL);
        }
        self.submit(worker_index, batch);
        self.request_sync();
    }

    /// Makes the disk thread sync the queued batches.
    pub fn request_sync(&self) {
        let mut pending = self.lock_pending();
        pending.is_delegated = true;
        self.wake_disk_thread(pending);
    }

    /// Ends the disk thread after the queued batches.
    pub fn close(&self) {
        self.lock_pending().is_closed = true;
        self.request_sync();
    }

    /// Abandons the disk if one sync has not succeeded within `timeout`. Returns the reason if the
    /// disk is abandoned.
    ///
    /// Each call counts as one [`HEALTH_CHECK_INTERVAL`]. The clock would also count the time for
    /// which the whole process was suspended.
    pub fn check_health(&self, timeout: Duration) -> Result<(), String> {
        let mut status = self.lock_status();
        // Batches also wait while the disk thread is blocked in maintenance.
        let waiting_time = (self.get_backlog_bytes() > 0).then_some(Duration::ZERO);
        let time = status.observed_sync_time.or(waiting_time);
        status.observed_sync_time = time.map(|time| time + HEALTH_CHECK_INTERVAL);
        if status.observed_sync_time.is_some_and(|time| time > timeout) {
            let describe_stall = || format!("a sync has not completed in {timeout:?}");
            self.abandonment.get_or_init(|| status.error.clone().unwrap_or_else(describe_stall));
        }
        self.abandonment.get().cloned().map_or(Ok(()), Err)
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes.load(Ordering::Relaxed)
    }

    pub fn lock_status(&self) -> MutexGuard<'_, DiskStatus> {
        self.status.lock().expect("a panic aborts the process")
    }

    /// Runs the disk thread until [`Self::close`]. `report` is called with the index of each worker
    /// to notify.
    pub fn run_disk_thread(
        &self,
        log: Log<F>,
        worker_count: u16,
        mut report: impl FnMut(u16, SyncReport),
    ) -> Result<(), WalError> {
        let mut announced_segment = 0;
        let mut maintenance: Option<Maintenance<F>> = None;
        self.lock_pending().idle_log = Some(Box::new(log));
        loop {
            // A worker that found the log leased may be asleep. An empty report starts a turn.
            if let Some(worker_index) = self.find_waiting_worker() {
                report(worker_index, SyncReport::default());
            }
            // The workers keep syncing meanwhile.
            let result = maintenance.take().map(Maintenance::run);
            if result.is_some() {
                self.request_sync();
            }
            let (mut lease, is_closed) = self.wait_for_lease();
            let log = &mut lease.log;
            if let Some(Err(error)) = result.map(|result| log.finish_maintenance(result)) {
                tracing::warn!(%error, "cannot maintain the log; starting a new segment");
            }
            log.set_space_low(self.is_space_low.load(Ordering::Relaxed));
            self.sync_until_success(log, &mut report);
            if is_closed {
                self.publish_status(&lease);
                self.lock_status().observed_sync_time = Some(Duration::ZERO);
                return lease.log.close();
            }
            let request = log.create_report(0);
            if request.cycle_start_segment > announced_segment {
                announced_segment = request.cycle_start_segment;
                (0..worker_count).for_each(|worker_index| report(worker_index, request));
            }
            maintenance = log.begin_maintenance();
            self.finish_sync(lease);
        }
    }

    /// Returns a worker whose batch is queued, unless the disk thread will sync it.
    fn find_waiting_worker(&self) -> Option<u16> {
        let pending = self.lock_pending();
        pending.batches.first().filter(|_| !pending.is_delegated).map(|(index, _)| *index)
    }

    /// Blocks until the log is delegated and idle. Also returns whether the queue is closed.
    fn wait_for_lease(&self) -> (LogLease<F>, bool) {
        let is_unavailable =
            |pending: &mut Pending<F>| !pending.is_delegated || pending.idle_log.is_none();
        let pending = self.delegation.wait_while(self.lock_pending(), is_unavailable);
        let mut pending = pending.expect("a panic aborts the process");
        pending.is_delegated = false;
        let is_closed = pending.is_closed;
        (self.lease_log(pending).expect("the log is idle"), is_closed)
    }

    /// Leases the log to a worker, if batches are queued and no other thread will sync them.
    fn try_lease_log(&self) -> Option<LogLease<F>> {
        let pending = self.lock_pending();
        if pending.batches.is_empty() || pending.is_delegated {
            return None;
        }
        self.lease_log(pending)
    }

    /// Takes the log if it is idle, and appends the queued batches to it.
    fn lease_log(&self, mut pending: MutexGuard<'_, Pending<F>>) -> Option<LogLease<F>> {
        let mut log = pending.idle_log.take()?;
        pending.batches.drain(..).for_each(|(worker_index, batch)| log.append(worker_index, batch));
        drop(pending);
        self.lock_status().observed_sync_time = Some(Duration::ZERO);
        Some(LogLease { log, start: Instant::now() })
    }

    /// Returns the log after a successful sync. A worker must then call [`DiskRing::start_sync`]
    /// before it sleeps, because others may have queued batches during the lease.
    fn finish_sync(&self, lease: LogLease<F>) {
        self.publish_status(&lease);
        let needs_maintenance = lease.log.needs_maintenance();
        self.return_log(lease, needs_maintenance);
    }

    /// Returns the log for the disk thread to complete the sync.
    fn delegate_sync(&self, lease: LogLease<F>) {
        self.return_log(lease, true);
    }

    fn return_log(&self, lease: LogLease<F>, is_delegated: bool) {
        let mut pending = self.lock_pending();
        pending.idle_log = Some(lease.log);
        pending.is_delegated |= is_delegated;
        self.wake_disk_thread(pending);
    }

    fn wake_disk_thread(&self, pending: MutexGuard<'_, Pending<F>>) {
        let has_work = pending.is_delegated && pending.idle_log.is_some();
        drop(pending);
        if has_work {
            self.delegation.notify_one();
        }
    }

    fn lock_pending(&self) -> MutexGuard<'_, Pending<F>> {
        self.pending.lock().expect("a panic aborts the process")
    }

    fn sync_until_success(&self, log: &mut Log<F>, mut report: impl FnMut(u16, SyncReport)) {
        while let Err(error) = log.sync_batches(&mut report) {
            if self.lock_status().error.replace(error.to_string()).is_none() {
                tracing::error!(%error, "cannot write to the log; retrying");
            }
            std::thread::sleep(RETRY_DELAY);
        }
        if self.lock_status().error.take().is_some() {
            tracing::info!("the log is writable again");
        }
    }

    fn publish_status(&self, lease: &LogLease<F>) {
        let metrics = lease.log.get_metrics();
        let mut status = self.lock_status();
        let synced_bytes = metrics.synced_bytes - status.log.synced_bytes;
        self.backlog_bytes.fetch_sub(synced_bytes, Ordering::Relaxed);
        status.log = metrics;
        status.sync_time += lease.start.elapsed();
        status.observed_sync_time = None;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use stampede_wal::{LogOptions, MemoryFileSystem, Recovery};

    use super::*;

    fn create_batch(sequence: u64, byte_count: usize) -> DiskBatch {
        DiskBatch { sequence, records: vec![0; byte_count], ..DiskBatch::default() }
    }

    #[test]
    fn batch_is_reported_only_after_a_failing_disk_recovers() {
        let file_system = MemoryFileSystem::new(1);
        let mut recovery = Recovery::open(file_system.clone(), LogOptions::new(true, 1)).unwrap();
        recovery.replay(drop).unwrap();
        let log = recovery.finish().unwrap();
        let queue = DiskQueue::new(0);
        let (report_sender, reports) = mpsc::channel();
        file_system.set_failing(true);
        queue.submit(1, create_batch(7, 100));
        queue.request_sync();
        std::thread::scope(|scope| {
            let report = |index, synced: SyncReport| report_sender.send((index, synced.sequence));
            let queue = &queue;
            scope.spawn(move || queue.run_disk_thread(log, 2, |i, s| report(i, s).unwrap()));
            while queue.lock_status().error.is_none() {
                std::thread::yield_now();
            }
            assert!(reports.try_recv().is_err());
            assert_eq!(queue.check_health(Duration::MAX), Ok(()));
            file_system.set_failing(false);
            assert_eq!(reports.recv(), Ok((1, 7)));
            queue.close();
        });
        assert_eq!(queue.get_backlog_bytes(), 0);
    }

    #[test]
    fn backlog_above_the_limit_abandons_the_disk() {
        let queue = DiskQueue::<MemoryFileSystem>::new(0);
        (1..10).for_each(|sequence| queue.submit(0, create_batch(sequence, 100 << 20)));
        assert_eq!(queue.lock_pending().batches.len(), 3);
        assert!(queue.check_health(Duration::MAX).unwrap_err().contains("backlog"));
    }
}
