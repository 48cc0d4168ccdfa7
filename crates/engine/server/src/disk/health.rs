//! Tracks the failures and the progress of the log.

use std::time::Duration;

use stampede_wal::{LogMetrics, WalError};

/// The time between two calls of [`DiskQueue::check_health`](super::DiskQueue::check_health).
pub(crate) const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The time without a completed write after which the primaries no longer wait for the disk.
const STALL_THRESHOLD: Duration = Duration::from_millis(500);

/// The state of the log after its last write or maintenance.
#[derive(Clone, Default)]
pub(crate) struct DiskStatus {
    pub log: LogMetrics,
    /// The total duration of the successful writes.
    pub sync_time: Duration,
    /// The error that keeps batches from becoming durable, if there is one.
    pub error: Option<String>,
    pub(super) is_closing: bool,
    has_maintenance_failed: bool,
    has_write_failed: bool,
    /// For how long the health checks have observed no progress.
    stall_duration: Duration,
    /// The error of the last write of an image, if it has failed.
    image_error: Option<String>,
    /// Whether a write of an image is in progress, or is about to be repeated.
    pub(super) is_writing_image: bool,
    /// For how long the health checks have observed that since the last successful one.
    image_stall_duration: Duration,
    /// For how long they have observed a log without space for entries.
    exhaustion_duration: Duration,
}

impl DiskStatus {
    /// Returns whether the last maintenance, or a write since the last call, has failed. The steps that
    /// follow a successful maintenance need no delay, even while `error` is set.
    pub(super) fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_write_failed) || self.has_maintenance_failed
    }

    /// Returns whether writes fail or do not return.
    pub fn is_failing(&self) -> bool {
        self.error.is_some() || self.is_stalled()
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.stall_duration >= STALL_THRESHOLD
    }

    pub(super) fn record_write(
        &mut self,
        result: Result<(), WalError>,
        duration: Duration,
        metrics: LogMetrics,
    ) {
        self.log = metrics;
        self.has_write_failed |= result.is_err();
        match result {
            Ok(()) => {
                self.sync_time += duration;
                self.record_progress();
            }
            Err(error) => self.record_error(&error),
        }
    }

    /// `was_blocking` tells whether batches were waiting for the maintenance.
    pub(super) fn record_maintenance(
        &mut self,
        result: Result<(), WalError>,
        was_blocking: bool,
        metrics: LogMetrics,
    ) {
        self.log = metrics;
        let is_repeated = std::mem::replace(&mut self.has_maintenance_failed, result.is_err());
        match result {
            Ok(()) if metrics.pending_bytes == 0 => self.record_progress(),
            Err(error) if was_blocking => self.record_error(&error),
            Err(error) if !is_repeated => {
                tracing::warn!(%error, "cannot maintain the log; retrying")
            }
            _ => {}
        }
    }

    /// `was_blocking` tells whether batches were waiting, as those of a final checkpoint do.
    pub(super) fn record_image_write(
        &mut self,
        result: Result<(), WalError>,
        was_blocking: bool,
        metrics: LogMetrics,
    ) {
        let is_repeated = self.image_error.is_some();
        self.image_error = result.as_ref().err().map(WalError::to_string);
        if result.is_ok() {
            (self.is_writing_image, self.image_stall_duration) = (false, Duration::ZERO);
        }
        match result {
            Ok(()) if was_blocking => self.record_progress(),
            Err(error) if was_blocking => self.record_error(&error),
            Err(error) if !is_repeated => tracing::warn!(%error, "cannot write an image; retrying"),
            _ => {}
        }
        self.log = metrics;
    }

    /// Returns whether the log `is_exhausted`, and has been for as long as a stall. Each call counts as one
    /// [`HEALTH_CHECK_INTERVAL`].
    pub(super) fn check_exhaustion(&mut self, is_exhausted: bool) -> bool {
        self.exhaustion_duration = if is_exhausted {
            self.exhaustion_duration + HEALTH_CHECK_INTERVAL
        } else {
            Duration::ZERO
        };
        self.exhaustion_duration >= STALL_THRESHOLD
    }

    /// Fails once work has waited for longer than `timeout`.
    ///
    /// Each call counts as one [`HEALTH_CHECK_INTERVAL`]. The clock would also count the time for
    /// which the whole process was suspended.
    pub(super) fn check_progress(
        &mut self,
        backlog_bytes: u64,
        timeout: Duration,
    ) -> Result<(), String> {
        if backlog_bytes > 0 || self.is_closing {
            self.stall_duration += HEALTH_CHECK_INTERVAL;
        }
        // Without images no cycle ends. The log then fills and accepts no batch, so it has no backlog.
        if self.is_writing_image {
            self.image_stall_duration += HEALTH_CHECK_INTERVAL;
        }
        let error = if self.stall_duration > timeout {
            &self.error
        } else if self.image_stall_duration > timeout {
            &self.image_error
        } else {
            return Ok(());
        };
        Err(error.clone().unwrap_or_else(|| format!("a sync has not completed in {timeout:?}")))
    }

    fn record_progress(&mut self) {
        self.stall_duration = Duration::ZERO;
        if self.error.take().is_some() {
            tracing::info!("the log is writable again");
        }
    }

    fn record_error(&mut self, error: &WalError) {
        if self.error.replace(error.to_string()).is_none() {
            tracing::error!(%error, "cannot write to the log; retrying");
        }
    }
}
