//! How long transactions take, as their homes measure it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The upper bound of the first bucket of a [`LatencyHistogram`].
const FIRST_BOUND_US: f64 = 62.5;
/// The bounds double after this many buckets.
pub const BUCKETS_PER_DOUBLING: usize = 2;
/// The last bucket, which begins at about 33 s, has no upper bound.
pub const BUCKET_COUNT: usize = 40;

/// The kinds of request whose latencies are kept apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum TransactionKind {
    /// A transaction in one partition that cannot write.
    Read,
    /// Any other transaction in one partition.
    Write,
    /// A transaction in several partitions, without that of its idempotency key.
    MultiPartition,
    /// The wait of an interactive transaction for its turn on all of its contended rows.
    Schedule,
    /// Its reservation of the rows in one partition.
    Reservation,
}

impl TransactionKind {
    /// Every kind, in the order of the discriminants.
    pub const ALL: [Self; 5] =
        [Self::Read, Self::Write, Self::MultiPartition, Self::Schedule, Self::Reservation];
}

/// What a transaction waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The home's worker, which is busy with earlier requests.
    Admission,
    /// A row that another transaction has locked or reserved.
    LockWait,
    /// The other partitions, each of which executes and replicates its part.
    Votes,
    /// A quorum of the home's copies, and their disks.
    Replication,
}

impl Stage {
    /// Every stage, in the order of the discriminants.
    pub const ALL: [Self; 4] = [Self::Admission, Self::LockWait, Self::Votes, Self::Replication];
}

/// Counts durations in buckets of exponentially growing width.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// It ends with the last bucket that is not empty.
    counts: Vec<u64>,
    sum_us: u64,
}

impl LatencyHistogram {
    /// Returns the largest duration in the bucket `index`.
    pub fn get_upper_bound(index: usize) -> Duration {
        compute_bound(index as f64)
    }

    /// Counts `duration` `weight` times.
    pub fn record_duration(&mut self, duration: Duration, weight: u64) {
        let duration_us = duration.as_micros() as u64;
        let position = (duration_us as f64 / FIRST_BOUND_US).log2() * BUCKETS_PER_DOUBLING as f64;
        let index = (position.ceil() as usize).min(BUCKET_COUNT - 1);
        self.counts.resize(self.counts.len().max(index + 1), 0);
        self.counts[index] += weight;
        self.sum_us += duration_us * weight;
    }

    /// Adds the durations of `other`.
    pub fn merge_histogram(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, added)| *count += added);
        self.sum_us += other.sum_us;
    }

    /// Returns the number of durations in the bucket `index`.
    pub fn get_bucket_count(&self, index: usize) -> u64 {
        self.counts.get(index).copied().unwrap_or(0)
    }

    /// Returns the number of durations.
    pub fn count_durations(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Returns the sum of the durations.
    pub fn get_sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Estimates the duration that a share `quantile` of all do not exceed, unless there are none.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<Duration> {
        let mut remaining_count = quantile * self.count_durations() as f64;
        self.counts.iter().enumerate().find_map(|(index, &count)| {
            remaining_count -= count as f64;
            let is_reached = count > 0 && remaining_count <= 0.0;
            is_reached.then(|| compute_bound(index as f64 + remaining_count / count as f64))
        })
    }
}

fn compute_bound(position: f64) -> Duration {
    Duration::from_secs_f64(FIRST_BOUND_US * (position / BUCKETS_PER_DOUBLING as f64).exp2() / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_follow_the_weights() {
        let (mut histogram, mut slow) = (LatencyHistogram::default(), LatencyHistogram::default());
        assert_eq!(histogram.estimate_quantile(0.5), None);
        histogram.record_duration(Duration::ZERO, 1);
        histogram.record_duration(Duration::from_millis(3), 96);
        slow.record_duration(Duration::from_millis(2600), 3);
        histogram.merge_histogram(&slow);
        for (quantile, expected_ms) in [(0.5, 3.0), (0.99, 2600.0)] {
            let estimate_ms = histogram.estimate_quantile(quantile).unwrap().as_secs_f64() * 1e3;
            assert!((0.7..1.42).contains(&(estimate_ms / expected_ms)), "{estimate_ms}");
        }
        assert_eq!(histogram.get_sum(), Duration::from_millis(96 * 3 + 3 * 2600));
    }

    #[test]
    fn bucket_includes_its_upper_bound_and_the_last_has_none() {
        let mut histogram = LatencyHistogram::default();
        histogram.record_duration(LatencyHistogram::get_upper_bound(8), 1);
        histogram.record_duration(Duration::from_secs(3600), 2);
        assert_eq!([8, BUCKET_COUNT - 1].map(|index| histogram.get_bucket_count(index)), [1, 2]);
    }
}
