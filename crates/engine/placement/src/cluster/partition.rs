//! What the planner knows of one partition.

use std::time::Duration;

use stampede_protocol::control::{PartitionLoad, PartitionReport};
use stampede_protocol::routing::Route;
use stampede_protocol::time::Timestamp;

use super::REPORT_TIMEOUT;
use crate::record::Placement;

/// One partition.
#[derive(Default)]
pub(crate) struct Partition {
    pub route: Route,
    pub placement: Placement,
    /// The size in [`Totals`]: [`BASE_WEIGHT`] plus roughly `load.byte_count`.
    pub weight: i64,
    pub load: PartitionLoad,
    /// The worker that has the primary role, or is about to.
    pub worker_index: u16,
    /// [`ServerReport::follower_share`](stampede_protocol::control::ServerReport::follower_share) of its primary.
    pub follower_share: f32,
    /// The newest report with the version of `route`, and the time at which it becomes void.
    pub report: Option<(PartitionReport, Timestamp)>,
    /// When `report` arrived.
    pub reported_at: Timestamp,
    /// The latest reports of a second group, if there were any.
    pub split: Option<Box<Split>>,
    pub degraded_since: Option<Timestamp>,
    /// No automatic move other than a repair or a drain starts before this time.
    pub cooldown_until: Timestamp,
    /// Whether the last move was a handover for load. A copy may follow one during its cooldown.
    pub was_handed_over_for_load: bool,
    /// When the primary last changed, if this planner has seen that.
    pub primary_changed_at: Option<Timestamp>,
    /// When the scan last asked for a handover.
    pub handover_requested_at: Option<Timestamp>,
}

/// A series of reports from a group that shares no server with the group of the newest route.
pub(crate) struct Split {
    description: String,
    first_reported_at: Timestamp,
    last_reported_at: Timestamp,
}

impl Partition {
    /// Returns the work rate of each follower.
    pub fn compute_follower_rate(&self) -> f32 {
        self.follower_share * self.load.request_rate
    }

    /// Records a report of a second group.
    pub fn record_split(&mut self, description: String, now: Timestamp) {
        let running =
            self.split.take().filter(|split| now - split.last_reported_at < REPORT_TIMEOUT);
        let first_reported_at = running.map_or(now, |split| split.first_reported_at);
        self.split =
            Some(Box::new(Split { description, first_reported_at, last_reported_at: now }));
    }

    /// Describes the two groups that serve the partition, once they have both reported for longer than a
    /// report is valid. A delayed report from before several moves looks the same.
    pub fn describe_split(&self, now: Timestamp) -> Option<String> {
        let split = self.split.as_ref()?;
        let is_lasting = split.last_reported_at - split.first_reported_at >= REPORT_TIMEOUT;
        (is_lasting && now - split.last_reported_at < REPORT_TIMEOUT)
            .then(|| split.description.clone())
    }

    /// Returns whether the primary has changed in the `period` before `now`.
    pub fn has_new_primary(&self, period: Duration, now: Timestamp) -> bool {
        self.primary_changed_at.is_some_and(|time| now - time < period)
    }

    /// Returns the report of the serving primary, if there is a recent one.
    pub fn get_report(&self, now: Timestamp) -> Option<&PartitionReport> {
        self.report.as_ref().filter(|(_, void_at)| now < *void_at).map(|(report, _)| report)
    }
}
