//! How the files of the pool are divided between the images and the log.
//!
//! The pool keeps allocated what a checkpoint cycle needs, so that no other user of the file system can
//! take it: room for a few unfinished images, and for what is logged meanwhile.

use crate::options::LogOptions;

/// The capacity must be this multiple of the data, plus [`MIN_LOG_FILE_COUNT`] files.
const CAPACITY_RATIO: u64 = 3;
/// The active segment, the next one, and the margin.
const MIN_LOG_FILE_COUNT: u64 = 2 + MARGIN_SEGMENT_COUNT;
/// Entries leave a margin for the turns in progress and for the switches of a cycle: this many segments and
/// the largest transactions, but at most this part of the log's capacity.
const MARGIN_SEGMENT_COUNT: u64 = 2;
const MAX_MARGIN_PERCENT: u64 = 70;
/// Beyond its credit, a turn may log one transaction of its own and one of each other member. Each may rewrite
/// a whole partition.
const EXCESS_TRANSACTION_COUNT: u64 = 3;
/// An image holds an uncommitted entry again, and also the rows that it has replaced.
pub(crate) const UNSTABLE_COPY_COUNT: u64 = 2;
/// The spare files let the log grow by this part of the data, too.
const HEADROOM_DATA_DIVISOR: u64 = 8;
/// An image also holds the changes during its pass, and so may have this multiple of its partition's size.
const IMAGE_GROWTH_FACTOR: u64 = 2;
/// A small log reaches this multiple of the data before a cycle, and grows by as much during it. Checkpoints then
/// add only the inverse of that to the writes.
const SMALL_LOG_RATIO: u64 = 4;
/// While a cycle runs, a larger log grows by this share of the size at which the cycle starts.
const CYCLE_GROWTH_PERCENT: u64 = 60;

/// What the driver of the log measures.
#[derive(Clone, Copy, Debug)]
pub struct SpaceSample {
    /// The size of the data that a checkpoint cycle would write.
    pub data_bytes: u64,
    /// The size of the partitions that it writes at once: the largest one of each worker.
    pub concurrent_bytes: u64,
    /// What the pool may occupy: its files and the free space, within any limit.
    pub capacity_bytes: u64,
    /// The same without the limit.
    pub available_bytes: u64,
}

/// The thresholds that follow from a [`SpaceSample`].
#[derive(Clone, Copy, Debug)]
pub struct SpaceBudget {
    pub(crate) options: LogOptions,
    pub(crate) sample: SpaceSample,
    /// The stored size of the current images, and the files that they occupy.
    pub(crate) image_bytes: u64,
    pub(crate) image_file_count: u64,
    /// The size of the entries that images hold besides the data, because they are uncommitted or unapplied.
    pub(crate) unstable_bytes: u64,
    /// The most that images lose by filling whole blocks.
    pub(crate) padding_bytes: u64,
}

impl SpaceBudget {
    /// Returns the largest size of the data for which the capacity suffices.
    pub fn compute_max_data_bytes(&self) -> u64 {
        let fixed_bytes = MIN_LOG_FILE_COUNT * self.options.segment_bytes;
        self.sample.capacity_bytes.saturating_sub(fixed_bytes) / CAPACITY_RATIO
    }

    /// Returns the number of files that the pool may have.
    pub(crate) fn compute_capacity_count(&self) -> u64 {
        let SpaceSample { data_bytes, capacity_bytes, available_bytes, .. } = self.sample;
        // A limit that is too low for the data refuses growth, but must not stop deletes.
        let required_bytes =
            CAPACITY_RATIO * data_bytes + MIN_LOG_FILE_COUNT * self.options.segment_bytes;
        capacity_bytes.max(required_bytes).min(available_bytes) / self.options.segment_bytes
    }

    /// Returns the number of files that the images have or may need during a cycle.
    pub(crate) fn compute_image_file_count(&self) -> u64 {
        let SpaceSample { data_bytes, concurrent_bytes, .. } = self.sample;
        let complete_bytes = self.image_bytes.max(
            data_bytes
                + UNSTABLE_COPY_COUNT * self.unstable_bytes
                + self.padding_bytes.min(data_bytes),
        );
        let byte_count = complete_bytes + IMAGE_GROWTH_FACTOR * concurrent_bytes;
        (byte_count / self.options.segment_bytes + 1).max(self.image_file_count)
    }

    /// Returns the space for entries in a log of `used_bytes`.
    pub(crate) fn compute_free_bytes(&self, used_bytes: u64) -> u64 {
        let file_count =
            self.compute_capacity_count().saturating_sub(self.compute_image_file_count());
        let capacity_bytes = file_count * self.options.segment_bytes;
        let margin_bytes = ((MARGIN_SEGMENT_COUNT + self.compute_excess_count())
            * self.options.segment_bytes)
            .min(capacity_bytes / 100 * MAX_MARGIN_PERCENT);
        (capacity_bytes - margin_bytes).saturating_sub(used_bytes)
    }

    /// Returns whether a cycle is due in a log of `sealed_count` segments. The images of deleted data count
    /// like segments.
    pub(crate) fn is_cycle_due(&self, sealed_count: u64) -> bool {
        let obsolete_bytes = self
            .image_bytes
            .saturating_sub(IMAGE_GROWTH_FACTOR * self.sample.data_bytes + self.padding_bytes);
        let threshold_bytes = self.compute_cycle_threshold().saturating_sub(obsolete_bytes);
        sealed_count >= (threshold_bytes / self.options.segment_bytes).max(1)
    }

    /// Returns how much is logged during a cycle at its ordinary pace.
    pub(crate) fn compute_cycle_growth(&self) -> u64 {
        let [min_bytes, max_bytes] =
            [self.compute_cycle_threshold(), self.compute_free_bytes(0) / 2]
                .map(|byte_count| byte_count / 100 * CYCLE_GROWTH_PERCENT);
        self.compute_small_log_bytes().clamp(min_bytes, max_bytes)
    }

    /// Returns how many files the pool keeps allocated beside a log of `sealed_count` segments.
    pub(crate) fn compute_min_file_count(&self, sealed_count: u64) -> u64 {
        let headroom_count =
            self.sample.data_bytes / HEADROOM_DATA_DIVISOR / self.options.segment_bytes;
        let log_count =
            sealed_count + MIN_LOG_FILE_COUNT + self.compute_excess_count() + headroom_count;
        (self.compute_image_file_count() + log_count).min(self.compute_capacity_count())
    }

    /// Returns how many files the pool uses up to the end of the next cycle. Overwriting a file is cheaper to
    /// sync than filling a new one, and a removal can stall the whole device while it discards the blocks.
    pub(crate) fn compute_max_file_count(&self, sealed_count: u64) -> u64 {
        // Otherwise each file that another program takes would shorten the cycles, and so make another one excess.
        let sample =
            SpaceSample { capacity_bytes: u64::MAX, available_bytes: u64::MAX, ..self.sample };
        let unlimited = Self { sample, ..*self };
        let peak_bytes = unlimited.compute_cycle_threshold() + unlimited.compute_cycle_growth();
        self.compute_min_file_count(
            sealed_count.max(peak_bytes.div_ceil(self.options.segment_bytes)),
        )
    }

    /// Returns the files that large transactions can fill once the credit is used up.
    fn compute_excess_count(&self) -> u64 {
        let byte_count = (EXCESS_TRANSACTION_COUNT * self.sample.concurrent_bytes)
            .min(self.sample.data_bytes)
            .min(u64::from(self.options.max_backlog_bytes) / 2);
        (1 + UNSTABLE_COPY_COUNT) * byte_count / self.options.segment_bytes
    }

    fn compute_small_log_bytes(&self) -> u64 {
        (SMALL_LOG_RATIO * self.sample.data_bytes).min(self.options.max_small_log_bytes)
    }

    /// Returns the size of the log at which a cycle starts.
    fn compute_cycle_threshold(&self) -> u64 {
        let ample_bytes = (self.sample.data_bytes.max(self.compute_small_log_bytes()))
            .max(self.options.min_checkpoint_interval_bytes);
        ample_bytes.min(self.compute_free_bytes(0) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_during_a_cycle_follows_the_data_below_the_minimum_interval() {
        for (data_mib, expected_mib) in [(1, 153), (30, 153), (50, 200), (500, 2000)] {
            let budget = SpaceBudget {
                options: LogOptions::new(true, 0),
                sample: SpaceSample {
                    data_bytes: data_mib << 20,
                    concurrent_bytes: 0,
                    capacity_bytes: 1 << 40,
                    available_bytes: 1 << 40,
                },
                image_bytes: 0,
                image_file_count: 0,
                unstable_bytes: 0,
                padding_bytes: 0,
            };
            assert_eq!(budget.compute_cycle_growth() >> 20, expected_mib, "data_mib={data_mib}");
        }
    }
}
