//! Flow control: what the workers may log, given the backlog and the space that a cycle needs.

use super::WalWriter;
use crate::batch::LogPressure;
use crate::file_system::FileSystem;
use crate::space::SpaceUsage;

/// A checkpoint writes an uncommitted entry again, and also the rows that it replaced.
const UNSTABLE_COPY_COUNT: u64 = 2;
/// Between two cycles, a log without free space still queues this part of a segment, so that
/// deletes commit.
const MIN_CREDIT_DIVISOR: u64 = 8;
/// Checkpoints that run ahead of their pace fill this part of the largest backlog.
const CHECKPOINT_BACKLOG_DIVISOR: u64 = 8;
/// A cycle is overdue once the log has this share of the size at which cycles start.
const OVERDUE_PERCENT: u64 = 250;

impl<F: FileSystem> WalWriter<F> {
    /// Returns what the workers may log now. `queued_bytes` are those that the driver has yet to
    /// append.
    pub fn compute_pressure(&self, queued_bytes: u64) -> LogPressure {
        let backlog_bytes = self.metrics.pending_bytes + queued_bytes;
        let free_bytes = self.compute_free_bytes(SpaceUsage::Entries).saturating_sub(queued_bytes);
        let mut space_credit_bytes = free_bytes.div_ceil(1 + UNSTABLE_COPY_COUNT);
        if !self.is_checkpointing() {
            let min_bytes = self.options.segment_bytes / MIN_CREDIT_DIVISOR;
            space_credit_bytes = space_credit_bytes
                .max(min_bytes.saturating_sub(self.pending_record_bytes + queued_bytes));
        }
        let max_backlog_bytes = u64::from(self.options.max_backlog_bytes);
        let credit_bytes = max_backlog_bytes.saturating_sub(backlog_bytes).min(space_credit_bytes);
        LogPressure {
            credit_bytes: credit_bytes as u32,
            // Followers stop first, because their partitions commit without them.
            is_congested: credit_bytes == 0 || backlog_bytes > max_backlog_bytes / 2,
            has_backlog: backlog_bytes > max_backlog_bytes / CHECKPOINT_BACKLOG_DIVISOR,
            is_space_low: self.is_space_low() || self.is_cycle_overdue(),
            is_space_exhausted: self.is_checkpointing()
                && self.compute_free_bytes(SpaceUsage::Fetches) <= queued_bytes,
            // Only the driver can detect a stall.
            is_blocked: false,
        }
    }

    /// Returns whether checkpoints must run at full speed for the log to stay within its capacity.
    pub(super) fn is_space_low(&self) -> bool {
        self.space.is_space_low(self.segments.count_live_segments())
            || self.compute_free_bytes(SpaceUsage::Entries) == 0
    }

    /// A log without free space cannot wait for a sample or for the next segment.
    pub(super) fn start_cycle_if_exhausted(&mut self) {
        if self.bytes_since_cycle >= self.options.segment_bytes / MIN_CREDIT_DIVISOR
            && self.compute_free_bytes(SpaceUsage::Entries) == 0
        {
            self.checkpoints.allow_next_cycle();
            self.start_cycle_if_due();
        }
    }

    /// Returns whether the log has outgrown what a cycle at its ordinary pace leaves.
    fn is_cycle_overdue(&self) -> bool {
        let threshold_bytes =
            self.space.compute_cycle_threshold(false) * self.options.segment_bytes;
        self.segments.count_used_bytes() + self.pending_record_bytes
            > threshold_bytes * OVERDUE_PERCENT / 100
    }

    /// Returns the space that neither the backlog nor the current or next cycle needs.
    fn compute_free_bytes(&self, usage: SpaceUsage) -> u64 {
        let used_bytes = self.segments.count_used_bytes()
            + self.pending_record_bytes
            + UNSTABLE_COPY_COUNT * self.unstable_bytes.iter().sum::<u64>();
        self.space.compute_free_bytes(used_bytes, self.checkpoints.get_cycle_bytes(), usage)
    }
}
