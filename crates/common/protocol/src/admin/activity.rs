//! What happened to the transactions of a worker, a server or the cluster during some period.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::latency::{LatencyHistogram, Stage, TransactionKind};
use super::status::{FailureRate, KindLatency, SlowTransaction, StageTime, TransactionSummary};
use crate::error::ErrorCode;

/// The number of slow transactions that an [`Activity`] keeps.
const SLOW_TRANSACTION_COUNT: usize = 5;

/// The latencies and the failures of one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// Indexed by [`TransactionKind`].
    pub latencies: [LatencyHistogram; TransactionKind::ALL.len()],
    /// The total time of all transactions, indexed by [`Stage`].
    pub stage_times: [Duration; Stage::ALL.len()],
    /// The aborted and refused transactions per second, for each code that occurred.
    pub failure_rates: Vec<(ErrorCode, f32)>,
    /// The slowest first.
    pub slow_transactions: Vec<SlowTransaction>,
}

impl Activity {
    /// Adds the activity of another worker or server.
    pub fn merge_activity(&mut self, other: &Self) {
        for (histogram, added) in self.latencies.iter_mut().zip(&other.latencies) {
            histogram.merge_histogram(added);
        }
        self.stage_times.iter_mut().zip(other.stage_times).for_each(|(sum, time)| *sum += time);
        other.failure_rates.iter().for_each(|&(code, rate)| self.add_failure_rate(code, rate));
        self.add_slow_transactions(&other.slow_transactions);
    }

    /// Derives the figures of a status.
    pub fn into_summary(mut self) -> TransactionSummary {
        let latencies = TransactionKind::ALL.into_iter().filter_map(|kind| {
            let estimate_ms = |quantile| {
                self.latencies[kind as usize].estimate_quantile(quantile).map(convert_to_ms)
            };
            Some(KindLatency { kind, p50_ms: estimate_ms(0.5)?, p99_ms: estimate_ms(0.99)? })
        });
        let count: u64 = self.latencies.iter().map(LatencyHistogram::count_durations).sum();
        let stages = Stage::ALL.into_iter().filter(|_| count > 0).map(|stage| {
            let mean_ms = convert_to_ms(self.stage_times[stage as usize].div_f64(count as f64));
            StageTime { stage, mean_ms }
        });
        self.failure_rates.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let failures = self.failure_rates.iter().map(|&(code, per_s)| FailureRate { code, per_s });
        TransactionSummary {
            latencies: latencies.collect(),
            stages: stages.collect(),
            failures: failures.collect(),
            slow_transactions: self.slow_transactions,
        }
    }

    /// Adds `added_rate` to the failures with `code`.
    pub fn add_failure_rate(&mut self, code: ErrorCode, added_rate: f32) {
        match self.failure_rates.iter_mut().find(|(other, _)| *other == code) {
            Some((_, rate)) => *rate += added_rate,
            None => self.failure_rates.push((code, added_rate)),
        }
    }

    /// Adds `transactions`, and keeps the slowest.
    pub fn add_slow_transactions(&mut self, transactions: &[SlowTransaction]) {
        self.slow_transactions.extend_from_slice(transactions);
        self.slow_transactions.sort_by(|a, b| b.duration_ms.total_cmp(&a.duration_ms));
        self.slow_transactions.truncate(SLOW_TRANSACTION_COUNT);
    }
}

/// Converts `duration` to the unit of a status.
pub fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
