//! How much disk space the log takes, reserves and needs.
//!
//! Only a checkpoint cycle frees space, and it needs space first. So the log keeps the space of one
//! cycle in allocated spare files, which no other user of the file system can take.

use crate::options::LogOptions;

/// Below this multiple of the data, the log could do little but write checkpoints.
const MIN_LOG_RATIO: u64 = 3;
/// An urgent cycle logs its checkpoint, and at most as many other bytes.
const CYCLE_RATIO: u64 = 2;
/// A cycle keeps a margin for the turns in progress and for unused ends of segments: this many
/// segments and this part of the data, but at most this part of the capacity.
const MARGIN_SEGMENT_COUNT: u64 = 2;
const MARGIN_DATA_DIVISOR: u64 = 8;
const MARGIN_CAPACITY_DIVISOR: u64 = 4;
/// Entries have stopped when a fetch reaches the margin, so it keeps only this part of what their turns
/// need. The allocated files then hold the segment in which the last cycle began, its checkpoint, a fetched
/// image of the same size, and the checkpoint that follows if the fetch fails.
const FETCH_MARGIN_DIVISOR: u64 = 2;

/// The records for which free space is computed.
#[derive(Clone, Copy)]
pub(crate) enum SpaceUsage {
    Entries,
    Fetches,
}

/// What the driver of the log measures.
#[derive(Clone, Copy, Debug)]
pub struct SpaceSample {
    /// The size of the data that a checkpoint cycle would write.
    pub data_bytes: u64,
    /// What the log may occupy: its files and the free space, within any limit.
    pub capacity_bytes: u64,
    /// The same without the limit.
    pub available_bytes: u64,
}

/// The thresholds that follow from a [`SpaceSample`].
#[derive(Clone, Copy, Debug)]
pub struct SpaceBudget {
    pub(crate) options: LogOptions,
    pub(crate) sample: SpaceSample,
}

impl SpaceBudget {
    /// Returns the largest size of the data for which the capacity suffices.
    pub fn compute_max_data_bytes(&self) -> u64 {
        let usable_bytes =
            self.sample.capacity_bytes.saturating_sub(2 * self.options.segment_bytes);
        let interval_bytes = self.options.min_checkpoint_interval_bytes;
        let interval_limit = usable_bytes.saturating_sub(interval_bytes) / (1 + CYCLE_RATIO);
        interval_limit.min(usable_bytes / (MIN_LOG_RATIO + CYCLE_RATIO))
    }

    /// Returns whether a log of `live_count` segments must complete a cycle as soon as it can.
    pub(crate) fn is_space_low(&self, live_count: u64) -> bool {
        live_count + self.compute_reserve_count() >= self.compute_capacity_count()
    }

    /// Returns the space that a log of `used_bytes` does not need to end a cycle, which has written
    /// `cycle_bytes` of its checkpoints.
    pub(crate) fn compute_free_bytes(
        &self,
        used_bytes: u64,
        cycle_bytes: u64,
        usage: SpaceUsage,
    ) -> u64 {
        let (segment_bytes, data_bytes) = (self.options.segment_bytes, self.sample.data_bytes);
        // Within a limit that is too low for the data, no copy could be fetched between two cycles.
        let required_bytes = (MIN_LOG_RATIO + CYCLE_RATIO) * data_bytes + 4 * segment_bytes;
        let capacity_bytes =
            self.sample.capacity_bytes.max(required_bytes).min(self.sample.available_bytes);
        let capacity_bytes = capacity_bytes - capacity_bytes % segment_bytes;
        let divisor = match usage {
            SpaceUsage::Entries => 1,
            SpaceUsage::Fetches => FETCH_MARGIN_DIVISOR,
        };
        let margin_bytes = (MARGIN_SEGMENT_COUNT * segment_bytes / divisor
            + data_bytes / MARGIN_DATA_DIVISOR)
            .min(capacity_bytes / MARGIN_CAPACITY_DIVISOR / divisor);
        capacity_bytes
            .saturating_sub(used_bytes + data_bytes.saturating_sub(cycle_bytes) + margin_bytes)
    }

    /// Returns the number of sealed segments at which the log starts a cycle.
    pub(crate) fn compute_cycle_threshold(&self, is_space_low: bool) -> u64 {
        let LogOptions { segment_bytes, min_checkpoint_interval_bytes, max_log_ratio, .. } =
            self.options;
        let data_bytes = self.sample.data_bytes;
        if is_space_low {
            return data_bytes / segment_bytes + 1;
        }
        (data_bytes * max_log_ratio)
            .max(data_bytes + min_checkpoint_interval_bytes)
            .div_ceil(segment_bytes)
    }

    /// Returns how many files a log of `live_count` segments keeps allocated.
    pub(crate) fn compute_min_file_count(&self, live_count: u64) -> u64 {
        // The next cycle must fit beside what the first one leaves, too.
        let reserve_count = self.compute_reserve_count();
        (live_count.max(reserve_count + 1) + reserve_count).min(self.compute_capacity_count())
    }

    /// Returns how many files a log of `live_count` segments uses up to the end of the next cycle.
    /// Overwriting a file is cheaper to sync than filling a new one, and a removal can stall the whole
    /// device while it discards the blocks.
    pub(crate) fn compute_max_file_count(&self, live_count: u64) -> u64 {
        let peak_count = live_count.max(self.compute_cycle_threshold(self.is_space_low(0)) + 2);
        (peak_count + 2 * self.compute_reserve_count()).min(self.compute_capacity_count())
    }

    /// Returns the number of further segments that an urgent cycle can fill.
    fn compute_reserve_count(&self) -> u64 {
        CYCLE_RATIO * self.sample.data_bytes / self.options.segment_bytes + 1
    }

    fn compute_capacity_count(&self) -> u64 {
        self.sample.capacity_bytes / self.options.segment_bytes
    }
}
