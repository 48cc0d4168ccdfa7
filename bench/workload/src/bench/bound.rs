//! The latency bound, within which a rate counts.

use serde::{Deserialize, Serialize};

use crate::load::{FeedKind, Histogram, Interval, TransactionType};

const MAX_CHECKOUT_P99_MS: f64 = 10.0;
const MAX_CHECKOUT_P999_MS: f64 = 100.0;
const MAX_FAILED_FRACTION: f64 = 0.0001;
const MAX_READ_P99_MS: f64 = 25.0;
const MAX_HOT_READ_P99_MS: f64 = 50.0;
/// A higher median latency means that a queue grows.
const MAX_SUSTAINED_P50_MS: f64 = 100.0;

/// The conditions that a run must meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    /// Limits the latency of checkouts and the share of failures.
    #[default]
    Checkouts,
    /// Also limits the latency of each type of read, and the lag of each feed.
    Production {
        /// The limit on the 99th percentile of the lag.
        max_feed_lag_ms: u32,
    },
    /// Limits the latency of checkouts and of reads, and allows no failure.
    HotReads,
    /// Requires only that the cluster sustains the rate.
    Capacity,
}

impl Bound {
    /// Returns the names of the conditions that the transactions of `interval` miss.
    pub fn list_misses(self, interval: &Interval) -> Vec<String> {
        let latency = interval.checkouts.latency.compute_quantiles_ms();
        let total = interval.compute_total();
        let max_failed_fraction = if self == Self::HotReads { 0.0 } else { MAX_FAILED_FRACTION };
        let limits_latency = self != Self::Capacity;
        let conditions = [
            ("no_checkouts", interval.checkouts.get_count() == 0),
            ("checkout_p99", limits_latency && latency.p99 > MAX_CHECKOUT_P99_MS),
            ("checkout_p999", limits_latency && latency.p999 > MAX_CHECKOUT_P999_MS),
            (
                "p50",
                !limits_latency && total.latency.compute_quantiles_ms().p50 > MAX_SUSTAINED_P50_MS,
            ),
            ("failed_fraction", total.compute_failed_fraction() > max_failed_fraction),
        ];
        let missed = conditions.into_iter().filter(|&(_, is_missed)| is_missed);
        let mut misses: Vec<_> = missed.map(|(name, _)| name.to_owned()).collect();
        let get_p99_ms = |histogram: &Histogram| histogram.compute_quantiles_ms().p99;
        let max_read_p99_ms = match self {
            Self::Production { .. } => MAX_READ_P99_MS,
            Self::HotReads => MAX_HOT_READ_P99_MS,
            Self::Checkouts | Self::Capacity => f64::INFINITY,
        };
        for (name, latency) in TransactionType::READS.iter().zip(&interval.read_latencies) {
            misses.extend((get_p99_ms(latency) > max_read_p99_ms).then(|| format!("{name}_p99")));
        }
        if let Self::Production { max_feed_lag_ms } = self {
            for (feed, lag) in FeedKind::ALL.iter().zip(&interval.feed_lags) {
                let is_missed = get_p99_ms(lag) > max_feed_lag_ms.into();
                misses.extend(is_missed.then(|| format!("{feed}_feed_lag_p99")));
            }
        }
        misses
    }

    /// Returns whether the transactions of `interval` meet every condition.
    pub fn is_met(self, interval: &Interval) -> bool {
        self.list_misses(interval).is_empty()
    }
}
