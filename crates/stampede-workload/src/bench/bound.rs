//! The latency bound, within which a rate counts.

use serde::{Deserialize, Serialize};

use crate::load::{FeedKind, Histogram, Interval, TransactionType};

const MAX_CHECKOUT_P99_MS: f64 = 10.0;
const MAX_CHECKOUT_P999_MS: f64 = 100.0;
const MAX_FAILED_FRACTION: f64 = 0.0001;
const MAX_READ_P99_MS: f64 = 25.0;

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
}

impl Bound {
    /// Returns the names of the conditions that the transactions of `interval` miss.
    pub fn list_misses(self, interval: &Interval) -> Vec<String> {
        let latency = interval.checkouts.latency.compute_quantiles_ms();
        let failed_fraction = interval.compute_total().compute_failed_fraction();
        let conditions = [
            ("no_checkouts", interval.checkouts.get_count() == 0),
            ("checkout_p99", latency.p99 > MAX_CHECKOUT_P99_MS),
            ("checkout_p999", latency.p999 > MAX_CHECKOUT_P999_MS),
            ("failed_fraction", failed_fraction > MAX_FAILED_FRACTION),
        ];
        let missed = conditions.into_iter().filter(|&(_, is_missed)| is_missed);
        let mut misses: Vec<_> = missed.map(|(name, _)| name.to_owned()).collect();
        if let Self::Production { max_feed_lag_ms } = self {
            let get_p99_ms = |histogram: &Histogram| histogram.compute_quantiles_ms().p99;
            for (name, latency) in TransactionType::READS.iter().zip(&interval.read_latencies) {
                misses
                    .extend((get_p99_ms(latency) > MAX_READ_P99_MS).then(|| format!("{name}_p99")));
            }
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
