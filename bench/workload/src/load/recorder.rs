//! Collects the measurements of one generator thread without synchronization.

use std::sync::Mutex;

use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;

use super::Clock;
use super::statistics::{Completion, Interval, Statistics, TransactionType, get_interval_index};

/// Measures completions, and publishes them to the shared [`Statistics`] once per interval.
pub struct Recorder<'a> {
    clock: Clock,
    measurement_start: Timestamp,
    shared: &'a Mutex<Statistics>,
    /// Has an empty timeline.
    totals: Statistics,
    interval: Interval,
    interval_index: usize,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(
        clock: Clock,
        measurement_start: Timestamp,
        shared: &'a Mutex<Statistics>,
    ) -> Self {
        let (totals, interval) = Default::default();
        Self { clock, measurement_start, shared, totals, interval, interval_index: 0 }
    }

    /// Returns the current time on the run's clock, after publishing an interval that has ended.
    #[inline]
    pub fn get_time(&mut self) -> Timestamp {
        let now = self.clock.get_time();
        if get_interval_index(now) != self.interval_index {
            self.publish_statistics();
            self.interval_index = get_interval_index(now);
        }
        now
    }

    /// Records a transaction that has just ended, and returns the current time.
    #[inline]
    pub fn record_completion(&mut self, completion: Completion) -> Timestamp {
        let Completion { transaction_type, arrival, result, attempt_count } = completion;
        let now = self.get_time();
        let latency_us = compute_delay_us(arrival, now);
        let is_checkout = transaction_type == TransactionType::Checkout;
        let Interval { checkouts, others, read_latencies, .. } = &mut self.interval;
        (if is_checkout { checkouts } else { others }).record_result(result, latency_us);
        if let Some(index) =
            TransactionType::READS.iter().position(|&read| read == transaction_type)
        {
            read_latencies[index].record_sample(latency_us);
        }
        if arrival < self.measurement_start {
            return now;
        }
        let totals = &mut self.totals;
        totals.types[transaction_type as usize].record_result(result, latency_us);
        totals.max_attempt_count = totals.max_attempt_count.max(attempt_count);
        if is_checkout {
            totals.checkout_attempts.record_sample(attempt_count);
        }
        if let Some(code) = result.err().filter(|&code| code != ErrorCode::ConditionFailed) {
            *totals.error_counts.entry(code).or_default() += 1;
        }
        now
    }

    #[inline]
    pub(super) fn record_lag(&mut self, arrival: Timestamp, now: Timestamp) {
        if arrival >= self.measurement_start {
            self.totals.lag.record_sample(compute_delay_us(arrival, now));
        }
    }

    #[cold]
    pub(super) fn publish_statistics(&mut self) {
        let mut shared = self.shared.lock().expect("a panic aborts the process");
        shared.merge(&std::mem::take(&mut self.totals));
        shared.get_interval_mut(self.interval_index).merge(&std::mem::take(&mut self.interval));
    }
}

#[inline]
pub(super) fn compute_delay_us(start: Timestamp, end: Timestamp) -> u32 {
    u32::try_from(end.0.saturating_sub(start.0)).unwrap_or(u32::MAX)
}
