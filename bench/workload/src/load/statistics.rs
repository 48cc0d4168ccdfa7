//! What the generator measures. Everything here merges, across threads and across machines.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;

use super::Histogram;
use super::recorder::compute_delay_us;

/// The resolution of the timeline.
pub const INTERVAL: Duration = Duration::from_millis(100);

/// The transactions of all workloads, as reports name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionType {
    /// Reads one stock row.
    ReadStock,
    /// Replaces one cart.
    WriteCart,
    /// Takes stock, inserts an order and deletes a cart.
    Checkout,
    /// Marks a reserved order as paid.
    Pay,
    /// Deletes a reserved order and returns its stock.
    Cancel,
    /// Scans the orders of one shopper.
    ListOrders,
    /// A transaction of a list history.
    List,
    /// A transaction of a counter history.
    Counter,
    /// Reads a cart and the stock rows of its items.
    ViewCart,
    /// A checkout of `hot-reads` with more than 8 items.
    LargeCheckout,
    /// Adds stock.
    Restock,
}

impl TransactionType {
    /// Every type, in the order of the discriminants.
    pub const ALL: [Self; 11] = {
        use TransactionType::*;
        [
            ReadStock,
            WriteCart,
            Checkout,
            Pay,
            Cancel,
            ListOrders,
            List,
            Counter,
            ViewCart,
            LargeCheckout,
            Restock,
        ]
    };
    /// The reads of a sale.
    pub const READS: [Self; 2] = [Self::ReadStock, Self::ViewCart];
}

impl std::fmt::Display for TransactionType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The change feeds of a sale, as reports name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FeedKind {
    /// Has one change for each checkout.
    Orders,
    /// Has one change for each item of a checkout.
    Stock,
}

impl FeedKind {
    /// Every feed, in the order of the discriminants.
    pub const ALL: [Self; 2] = [Self::Orders, Self::Stock];
}

impl std::fmt::Display for FeedKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The end of one transaction.
#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// What the transaction did.
    pub transaction_type: TransactionType,
    /// When the arrival process scheduled it. Latency runs from here.
    pub arrival: Timestamp,
    /// The final outcome, after all retries.
    pub result: Result<(), ErrorCode>,
    /// The number of times that the client ran it.
    pub attempt_count: u32,
}

/// Transactions by outcome, and their latencies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    /// The number that committed.
    pub committed_count: u64,
    /// The number with a false condition, such as "sold out". That is an answer, not a failure.
    pub rejected_count: u64,
    /// The number that were shed, timed out or ended with any other error.
    pub failed_count: u64,
    /// The latencies of all of them, in microseconds.
    pub latency: Histogram,
}

impl Outcomes {
    #[inline]
    pub(super) fn record_result(&mut self, result: Result<(), ErrorCode>, latency_us: u32) {
        *match result {
            Ok(()) => &mut self.committed_count,
            Err(ErrorCode::ConditionFailed) => &mut self.rejected_count,
            Err(_) => &mut self.failed_count,
        } += 1;
        self.latency.record_sample(latency_us);
    }

    /// Returns the number of transactions.
    pub fn get_count(&self) -> u64 {
        self.committed_count + self.rejected_count + self.failed_count
    }

    /// Returns the share of the transactions that failed.
    pub fn compute_failed_fraction(&self) -> f64 {
        self.failed_count as f64 / self.get_count().max(1) as f64
    }

    /// Returns the sum of `parts`.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.merge(part));
        sum
    }

    fn merge(&mut self, other: &Self) {
        self.committed_count += other.committed_count;
        self.rejected_count += other.rejected_count;
        self.failed_count += other.failed_count;
        self.latency.merge(&other.latency);
    }
}

/// The transactions that ended in one span of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    /// The checkouts.
    pub checkouts: Outcomes,
    /// The transactions of all other types.
    pub others: Outcomes,
    /// The latencies of each of [`TransactionType::READS`], which `others` includes.
    pub read_latencies: [Histogram; TransactionType::READS.len()],
    /// The lag of the changes that each feed delivered, in microseconds.
    pub feed_lags: [Histogram; FeedKind::ALL.len()],
}

impl Interval {
    /// Returns the transactions of all types.
    pub fn compute_total(&self) -> Outcomes {
        Outcomes::sum([&self.checkouts, &self.others])
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.checkouts.merge(&other.checkouts);
        self.others.merge(&other.others);
        merge_histograms(&mut self.read_latencies, &other.read_latencies);
        merge_histograms(&mut self.feed_lags, &other.feed_lags);
    }
}

fn merge_histograms(sums: &mut [Histogram], parts: &[Histogram]) {
    sums.iter_mut().zip(parts).for_each(|(sum, part)| sum.merge(part));
}

/// The measurements of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// The transactions that arrived after the warm-up, indexed by [`TransactionType`].
    pub types: [Outcomes; TransactionType::ALL.len()],
    /// How many of those failed with each error.
    pub error_counts: HashMap<ErrorCode, u64>,
    /// The attempt counts of the checkouts among them.
    pub checkout_attempts: Histogram,
    /// The largest attempt count among them.
    pub max_attempt_count: u32,
    /// How long after its arrival the generator sent each of them, in microseconds.
    pub lag: Histogram,
    /// For each feed, the time from a commit after the warm-up to the delivery of its changes.
    pub feed_lags: [Histogram; FeedKind::ALL.len()],
    /// All transactions by the [`INTERVAL`] in which they ended, from the start of the clock.
    pub timeline: Vec<Interval>,
}

impl Statistics {
    /// Adds the measurements of another thread or process that used the same start time.
    pub fn merge(&mut self, other: &Self) {
        self.types.iter_mut().zip(&other.types).for_each(|(sum, part)| sum.merge(part));
        for (&code, count) in &other.error_counts {
            *self.error_counts.entry(code).or_default() += count;
        }
        self.checkout_attempts.merge(&other.checkout_attempts);
        self.max_attempt_count = self.max_attempt_count.max(other.max_attempt_count);
        self.lag.merge(&other.lag);
        merge_histograms(&mut self.feed_lags, &other.feed_lags);
        for (index, interval) in other.timeline.iter().enumerate() {
            self.get_interval_mut(index).merge(interval);
        }
    }

    /// Records a change of `feed` that was acknowledged at the start of `span` and delivered at its end.
    pub fn record_feed_lag(
        &mut self,
        feed: FeedKind,
        span: Range<Timestamp>,
        measurement_start: Timestamp,
    ) {
        let lag_us = compute_delay_us(span.start, span.end);
        self.get_interval_mut(get_interval_index(span.end)).feed_lags[feed as usize]
            .record_sample(lag_us);
        if span.start >= measurement_start {
            self.feed_lags[feed as usize].record_sample(lag_us);
        }
    }

    /// Returns the transactions that arrived after the warm-up.
    pub fn sum_arrivals(&self) -> Interval {
        let types = TransactionType::ALL.into_iter().zip(&self.types);
        let other_types = types.filter(|&(name, _)| name != TransactionType::Checkout);
        Interval {
            checkouts: self.types[TransactionType::Checkout as usize].clone(),
            others: Outcomes::sum(other_types.map(|(_, outcomes)| outcomes)),
            read_latencies: TransactionType::READS
                .map(|read| self.types[read as usize].latency.clone()),
            feed_lags: self.feed_lags.clone(),
        }
    }

    /// Returns the transactions that ended during `span`, whose ends are rounded down.
    pub fn sum_timeline(&self, span: Range<Timestamp>) -> Interval {
        let mut sum = Interval::default();
        let intervals = self.timeline.iter().take(get_interval_index(span.end));
        intervals.skip(get_interval_index(span.start)).for_each(|interval| sum.merge(interval));
        sum
    }

    pub(super) fn get_interval_mut(&mut self, index: usize) -> &mut Interval {
        if index >= self.timeline.len() {
            self.timeline.resize_with(index + 1, Interval::default);
        }
        &mut self.timeline[index]
    }
}

/// Returns the index in [`Statistics::timeline`] of the interval that contains `time`.
#[inline]
pub fn get_interval_index(time: Timestamp) -> usize {
    (time.0 / INTERVAL.as_micros() as u64) as usize
}
