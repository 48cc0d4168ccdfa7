//! The gauges of the change feeds.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::feed::FeedSlot;

/// The state of one feed in a set of primaries.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedMetrics {
    /// The size of the unacknowledged changes.
    pub backlog_bytes: u64,
    /// The longest time for which a backlog has exceeded its partition's share.
    pub excess_duration: Duration,
    /// The dropped changes whose loss no consumer has acknowledged.
    pub lost_count: u64,
    /// The partitions in which the feed is suspended.
    pub suspended_count: u64,
}

impl FeedMetrics {
    /// Adds the primaries of `other`.
    pub fn merge_metrics(&mut self, other: &Self) {
        self.backlog_bytes = self.backlog_bytes.saturating_add(other.backlog_bytes);
        self.excess_duration = self.excess_duration.max(other.excess_duration);
        self.lost_count = self.lost_count.saturating_add(other.lost_count);
        self.suspended_count += other.suspended_count;
    }
}

impl FeedSlot {
    /// Adds the feeds of this primary to `metrics`, by name.
    pub fn add_feed_metrics(&self, metrics: &mut BTreeMap<String, FeedMetrics>, now: Timestamp) {
        let cursors = self.get_feeds().into_iter().flat_map(|feeds| &feeds.cursors);
        for cursor in cursors.filter(|cursor| !cursor.incarnation.is_deleted) {
            let total = metrics.entry(cursor.definition.name.clone()).or_default();
            total.merge_metrics(&cursor.get_metrics(now));
        }
    }
}
