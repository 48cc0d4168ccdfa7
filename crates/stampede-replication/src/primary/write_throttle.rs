//! Slows the writes of a partition until the target of an operator's move can follow them.

use stampede_protocol::time::Timestamp;

use super::progress::{Progress, STALL_TIMEOUT_FACTOR};
use crate::View;
use crate::log::ReplicatedLog;

/// Writes may log this part of what the target receives, so the pass or the backlog gets the rest.
const CREDIT_DIVISOR: u64 = 3;

/// Measures the target of one replacement. All offsets count the bytes that the log has held.
pub struct WriteThrottle {
    /// The offset from which the move is evidently not converging.
    activation_offset: u64,
    /// Writes may wait once the log ends at this offset.
    limit_offset: u64,
    is_active: bool,
    /// The offset up to which the target has the log, and the size of its image so far.
    target_offset: u64,
    received_bytes: u64,
    last_progress_time: Timestamp,
}

impl WriteThrottle {
    /// Lets the log grow by the `state_bytes` of the partition, and half of its limit, without delay.
    pub fn new(log: &ReplicatedLog, state_bytes: u64, view: View<'_>) -> Self {
        let offset = log.get_end_offset();
        Self {
            activation_offset: offset + state_bytes + view.turn.settings.max_log_bytes / 2,
            limit_offset: offset,
            is_active: false,
            target_offset: offset,
            received_bytes: 0,
            last_progress_time: view.turn.now,
        }
    }

    /// Returns whether writes must wait for the target.
    pub fn is_credit_exhausted(&self, log: &ReplicatedLog) -> bool {
        self.is_active && log.get_end_offset() >= self.limit_offset
    }

    /// Credits the progress of `target`. With `is_cutover_late`, any lag of it throttles the writes.
    pub fn update_credit(
        &mut self,
        target: Option<&Progress>,
        is_cutover_late: bool,
        log: &ReplicatedLog,
        view: View<'_>,
    ) {
        let Some(target) = target else {
            self.is_active = false;
            return;
        };
        let (now, settings) = (view.turn.now, &view.turn.settings);
        let (end_offset, image) = (log.get_end_offset(), target.get_image());
        let target_offset = end_offset - log.count_bytes_after(target.get_needed_index());
        let received_bytes = image.map_or(0, |image| image.received_bytes);
        let progress_bytes = match image {
            Some(_) => received_bytes.saturating_sub(self.received_bytes),
            // Trimming moves the offset of a target that the log no longer reaches.
            None if target.get_match_index() < log.get_base().index => 0,
            None => target_offset.saturating_sub(self.target_offset),
        };
        (self.target_offset, self.received_bytes) = (target_offset, received_bytes);
        if !self.is_active {
            self.limit_offset = end_offset;
        }
        if progress_bytes > 0 {
            self.limit_offset = self.limit_offset.min(end_offset) + progress_bytes / CREDIT_DIVISOR;
            self.last_progress_time = now;
        }
        let commit_offset = end_offset - log.count_bytes_after(log.get_commit_index());
        let max_lag_bytes = if is_cutover_late { 0 } else { settings.caught_up_bytes / 2 };
        let is_behind = image.is_some() || commit_offset > target_offset + max_lag_bytes;
        let is_overdue =
            is_cutover_late || target.get_image_count() > 1 || end_offset > self.activation_offset;
        // Writes never wait for a target that has stalled, or whose fetch is queued behind others.
        let is_advancing =
            now - self.last_progress_time < settings.failure_timeout * STALL_TIMEOUT_FACTOR;
        self.is_active = is_behind && is_overdue && is_advancing;
    }
}
