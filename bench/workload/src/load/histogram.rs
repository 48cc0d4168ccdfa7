//! A histogram that can be merged, saved and summarized.

use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 2;

/// Counts integer samples with a relative error of at most 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
pub struct Histogram(hdrhistogram::Histogram<u64>);

/// The usual quantiles of a [`Histogram`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Quantiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The largest sample.
    pub max: f64,
}

impl Histogram {
    /// Adds one sample.
    #[inline]
    pub fn record_sample(&mut self, sample: u32) {
        self.record_samples(sample, 1);
    }

    #[inline]
    fn record_samples(&mut self, sample: u32, count: u64) {
        self.0.record_n(sample.into(), count).expect("the histogram resizes itself");
    }

    /// Returns whether there is no sample.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds all the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the quantiles, each divided by `unit`. They are 0 if there is no sample.
    pub fn compute_quantiles(&self, unit: f64) -> Quantiles {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|quantile| self.0.value_at_quantile(quantile) as f64 / unit);
        Quantiles { p50, p99, p999, max }
    }

    /// Returns the quantiles of microsecond samples in milliseconds.
    pub fn compute_quantiles_ms(&self) -> Quantiles {
        self.compute_quantiles(1000.0)
    }
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is constant"))
    }
}

impl From<Vec<(u32, u64)>> for Histogram {
    fn from(buckets: Vec<(u32, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(sample, count)| histogram.record_samples(sample, count));
        histogram
    }
}

impl From<Histogram> for Vec<(u32, u64)> {
    fn from(histogram: Histogram) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to() as u32, bucket.count_at_value())).collect()
    }
}
