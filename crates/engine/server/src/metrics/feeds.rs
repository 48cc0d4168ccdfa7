//! The metrics of the change feeds. Each partition is counted by its primary.

use std::collections::BTreeMap;
use std::fmt;

use stampede_worker::FeedMetrics;

use super::writer::MetricWriter;
use crate::state::WorkerStatus;

/// A name, a description, and how to read the value.
type FeedGauge = (&'static str, &'static str, fn(&FeedMetrics) -> u64);

#[rustfmt::skip]
const FEED_GAUGES: [FeedGauge; 4] = [
    ("feed_backlog_bytes", "Unacknowledged changes", |feed| feed.backlog_bytes),
    ("feed_excess_seconds", "Longest time of a backlog above its partition's share", |feed| feed.excess_duration.as_secs()),
    ("feed_lost_changes", "Dropped changes whose loss is unacknowledged", |feed| feed.lost_count),
    ("feed_suspended_partitions", "Partitions in which the feed is suspended", |feed| feed.suspended_count),
];

pub(super) fn write_feeds(writer: &mut MetricWriter, statuses: &[WorkerStatus]) -> fmt::Result {
    let mut feeds = BTreeMap::<_, FeedMetrics>::new();
    for (name, metrics) in statuses.iter().flat_map(|status| &status.core.feeds) {
        feeds.entry(name).or_default().merge_metrics(metrics);
    }
    FEED_GAUGES.into_iter().try_for_each(|(name, help, get_value)| {
        let series = feeds.iter().map(|(feed, metrics)| (feed, get_value(metrics) as f64));
        writer.write_series(name, "feed", help, series)
    })
}
