//! Rebuilds the orders and the stock from their feeds, and measures how late each change arrives.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stampede_protocol::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::mix::MAX_QUANTITY;
use super::{Digest, Feature, Inventory, ItemId, Ledger};
use crate::load::{FeedKind, Statistics};

/// The lag is measured for one transaction in this many.
const SAMPLING_PERIOD: u64 = 8;

impl From<FeedKind> for Feature {
    fn from(feed: FeedKind) -> Self {
        match feed {
            FeedKind::Orders => Self::OrderFeed,
            FeedKind::Stock => Self::StockFeed,
        }
    }
}

/// The times of some transactions' events. All values of this type sample the same transactions.
#[derive(Debug, Default)]
pub struct TimeSamples(Vec<(u64, Timestamp)>);

impl TimeSamples {
    /// Records an event at `time`, if `transaction_id` is in the sample.
    #[inline]
    pub fn record_event(&mut self, transaction_id: impl Hash, time: Timestamp) {
        let hash = xxh3_64(&rustc_hash::FxBuildHasher.hash_one(transaction_id).to_le_bytes());
        if hash.is_multiple_of(SAMPLING_PERIOD) {
            self.0.push((hash, time));
        }
    }

    /// Adds the samples of another thread.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Adds the time from each of these acknowledgements to its `deliveries` to `statistics`.
    pub fn record_lags(
        &self,
        feed: FeedKind,
        deliveries: &Self,
        measurement_start: Timestamp,
        statistics: &mut Statistics,
    ) {
        let commit_times: FxHashMap<_, _> = self.0.iter().copied().collect();
        for (hash, delivery_time) in &deliveries.0 {
            if let Some(&commit_time) = commit_times.get(hash) {
                statistics.record_feed_lag(feed, commit_time..*delivery_time, measurement_start);
            }
        }
    }
}

/// What the consumers of one feed have received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedContents {
    /// The number of changes, without repeats.
    pub change_count: u64,
    /// The number of changes that the feed reported as dropped.
    pub lost_count: u64,
    /// The number of reads that failed and were repeated.
    pub error_count: u64,
    /// The orders, and the number of changes that no checkout makes.
    pub rebuilt: Inventory,
    /// The number of stock rows that differ from their last change.
    pub differing_row_count: u64,
    /// The item of each change of the stock.
    changed_items: Digest,
}

impl FeedContents {
    /// Adds a change of the stock of `item` from `previous_count`, which is unknown for its first
    /// change, to `available_count`.
    #[inline]
    pub fn add_stock_change(
        &mut self,
        item: ItemId,
        previous_count: Option<i64>,
        available_count: i64,
    ) {
        self.changed_items.merge(Digest::from_unit(item));
        let quantity = previous_count.map_or(1, |count| count.wrapping_sub(available_count));
        let is_valid = available_count >= 0 && (1..=MAX_QUANTITY as i64).contains(&quantity);
        self.rebuilt.invalid_row_count += u64::from(!is_valid);
    }

    /// Adds the contents of another segment.
    pub fn merge(&mut self, other: &Self) {
        self.change_count += other.change_count;
        self.lost_count += other.lost_count;
        self.error_count += other.error_count;
        self.rebuilt.merge(&other.rebuilt);
        self.differing_row_count += other.differing_row_count;
        self.changed_items.merge(other.changed_items);
    }

    /// Returns one sentence for each way in which `feed` contradicts the `stored` orders of the
    /// streams of `ledger`. A feed that has reported a loss misses the bound instead.
    pub fn find_violations(
        &self,
        feed: FeedKind,
        ledger: &Ledger,
        stored: &Inventory,
    ) -> Vec<String> {
        if self.lost_count > 0 {
            return Vec::new();
        }
        let stored = stored.sum_streams(ledger);
        let (actual, expected) = match feed {
            FeedKind::Orders => (self.rebuilt.sum_streams(ledger).orders, stored.orders),
            FeedKind::Stock => (self.changed_items, stored.lines),
        };
        let mut violations = Vec::from_iter((actual != expected).then(|| {
            format!(
                "the {} changes in the {feed} feed differ from the {} of the stored orders",
                actual.count, expected.count
            )
        }));
        for (count, defect) in [
            (self.rebuilt.invalid_row_count, "changes that no checkout makes"),
            (self.differing_row_count, "rows whose last change differs from the stored row"),
        ] {
            violations.extend((count > 0).then(|| format!("the {feed} feed has {count} {defect}")));
        }
        violations
    }
}
