//! Flow control: what the workers may log, and how far their checkpoints should be.

use super::WalWriter;
use crate::batch::LogPressure;
use crate::file_system::FileSystem;
use crate::space::{SpaceBudget, UNSTABLE_COPY_COUNT};

/// The credit is this part of the free space, because images may hold each entry too.
const CREDIT_DIVISOR: u64 = 1 + UNSTABLE_COPY_COUNT;
/// Between two cycles, the log takes at least this part of a segment, so that deletes commit without free space.
pub(super) const MIN_CREDIT_DIVISOR: u64 = 8;

impl<F: FileSystem> WalWriter<F> {
    /// Returns what the workers may log now. `queued_bytes` are those that the driver has yet to
    /// append.
    pub fn compute_pressure(&self, queued_bytes: u64) -> LogPressure {
        let space = self.get_space_budget();
        let backlog_bytes = self.metrics.pending_bytes + queued_bytes;
        let unsynced_bytes = self.pending_record_bytes + queued_bytes;
        let free_bytes =
            space.compute_free_bytes(self.segments.count_used_bytes() + unsynced_bytes);
        let mut space_credit_bytes = free_bytes.div_ceil(CREDIT_DIVISOR);
        let mut due_cycle_fraction = 0.0;
        if self.is_checkpointing() {
            let logged_bytes =
                self.segments.get_end_offset().saturating_sub(self.cycle_boundary_offset);
            let remaining_bytes =
                space.compute_cycle_growth().saturating_sub(logged_bytes).min(free_bytes);
            due_cycle_fraction =
                (logged_bytes + 1) as f32 / (logged_bytes + 1 + remaining_bytes) as f32;
        } else {
            let min_bytes = self.options.segment_bytes / MIN_CREDIT_DIVISOR;
            space_credit_bytes = space_credit_bytes.max(min_bytes.saturating_sub(unsynced_bytes));
        }
        let max_backlog_bytes = u64::from(self.options.max_backlog_bytes);
        let credit_bytes = max_backlog_bytes.saturating_sub(backlog_bytes).min(space_credit_bytes);
        // An image that does not fit shrinks once its partition's entries commit, so followers may use the margin.
        let log_bytes =
            (self.count_files() - self.images.count_files()) * self.options.segment_bytes;
        let can_use_margin = self.images.is_out_of_space
            && self.is_checkpointing()
            && self.segments.count_used_bytes() + unsynced_bytes + self.options.segment_bytes / 2
                < log_bytes;
        let is_space_exhausted = self.is_checkpointing() && free_bytes == 0;
        // Between cycles a bound would last forever, because only further entries start the next one.
        let follower_credit_bytes =
            if is_space_exhausted { self.compute_margin_credit(unsynced_bytes) } else { u64::MAX };
        LogPressure {
            credit_bytes: credit_bytes as u32,
            follower_credit_bytes: follower_credit_bytes
                .min(LogPressure::MAX_FOLLOWER_CREDIT_BYTES.into())
                as u32,
            // Followers stop first, because their partitions commit without them.
            is_congested: credit_bytes == 0 && !can_use_margin
                || backlog_bytes > max_backlog_bytes / 2,
            is_space_exhausted,
            // Only the driver has a clock.
            is_blocked: false,
            due_cycle_fraction,
            exclusive_image: self.images.exclusive_partition,
        }
    }

    /// Returns the size of the entries that fit in the log's margin after `unsynced_bytes`, and leave space
    /// for the switches of a cycle. A group that does not fit would block those switches forever.
    fn compute_margin_credit(&self, unsynced_bytes: u64) -> u64 {
        let segment_bytes = self.options.segment_bytes;
        let unused_count = (self.sample.available_bytes / segment_bytes)
            .saturating_sub(self.count_files())
            + self.segments.spares.count_files();
        let file_count = self.segments.count_live_segments()
            + unused_count.saturating_sub(self.count_image_spares());
        // A group that starts the next segment leaves up to its own size unused.
        let remaining_bytes = (file_count * segment_bytes)
            .saturating_sub(self.segments.count_used_bytes() + 2 * unsynced_bytes);
        let usable_bytes = remaining_bytes.min(segment_bytes).max(remaining_bytes / 2);
        usable_bytes.saturating_sub(segment_bytes / MIN_CREDIT_DIVISOR)
    }

    /// Without a sample, the images stand for the data.
    pub(super) fn get_space_budget(&self) -> SpaceBudget {
        let mut sample = self.sample;
        if !self.has_sample {
            sample.data_bytes = sample.data_bytes.max(self.images.live_bytes);
        }
        SpaceBudget {
            unstable_bytes: self.unstable_bytes.iter().sum(),
            options: self.options,
            sample,
            image_bytes: self.images.live_bytes,
            image_file_count: self.images.count_files(),
            padding_bytes: (self.checkpoints.count_partitions() * F::BLOCK_BYTES) as u64,
        }
    }
}
