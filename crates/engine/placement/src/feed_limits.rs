//! Finds the feeds whose backlogs exceed their `max_bytes` in total, which no single partition can tell.

use std::collections::BTreeMap;

use stampede_protocol::control::ServerReport;
use stampede_protocol::feed::{FeedBacklog, FeedId};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;

use crate::cluster::REPORT_TIMEOUT;

#[derive(Default)]
pub(crate) struct FeedLimits {
    /// The last report of each server that has backlogs, and its time.
    reports: BTreeMap<ServerId, (Timestamp, Vec<FeedBacklog>)>,
    /// The feeds above their limit, and since when.
    excess_starts: Vec<(FeedId, Timestamp)>,
}

impl FeedLimits {
    pub fn record_report(&mut self, report: &ServerReport, now: Timestamp) {
        if report.feed_backlogs.is_empty() {
            self.reports.remove(&report.info.id);
        } else {
            self.reports.insert(report.info.id, (now, report.feed_backlogs.clone()));
        }
    }

    /// Sums up the reports.
    pub fn update_totals(&mut self, now: Timestamp) {
        self.reports.retain(|_, (reported_at, _)| now - *reported_at < REPORT_TIMEOUT);
        let mut totals = Vec::new();
        let backlogs = self.reports.values().flat_map(|(_, backlogs)| backlogs);
        backlogs.for_each(|backlog| backlog.add_to_totals(&mut totals));
        let find_start = |total: &FeedBacklog| {
            let known = self.excess_starts.iter().find(|(id, _)| *id == total.id);
            known.copied().unwrap_or((total.id, now))
        };
        let excesses = totals.iter().filter(|total| total.byte_count > total.max_bytes);
        self.excess_starts = excesses.map(find_start).collect();
    }

    /// Returns the feeds of `report` that are above their limit. After a change of primary, two reports hold the
    /// same backlog, so an excess counts only once it has outlasted a report.
    pub fn list_full_feeds(&self, report: &ServerReport, now: Timestamp) -> Vec<FeedId> {
        let is_full = |id: &FeedId| {
            (self.excess_starts.iter())
                .any(|&(other, start)| other == *id && now - start > REPORT_TIMEOUT)
        };
        report.feed_backlogs.iter().map(|backlog| backlog.id).filter(is_full).collect()
    }
}
