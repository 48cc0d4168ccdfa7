//! Decides for how long a capture asks the servers for the longest period of cuts (R32).

use stampede_protocol::cut::{PROBE_DURATION_NS, find_probe_index};
use stampede_protocol::time::CommitTimestamp;

/// The consecutive probe intervals with a common cut that end the first request of a capture.
const MIN_PROBE_COUNT: u32 = 2;
/// The limit of that number, which doubles with each request, because an intermittent fault passes some probes.
const MAX_PROBE_COUNT: u32 = 16;

/// Lasts from an overdue cut until the usual period yields cuts again.
#[derive(Default)]
pub(super) struct PeriodRequest {
    /// The consecutive probe intervals with a common cut that end the request, or 0 before the first one.
    required_probe_count: u32,
    /// Their number so far.
    passed_probe_count: u32,
    last_probe_index: u64,
}

impl PeriodRequest {
    pub fn is_active(&self) -> bool {
        self.passed_probe_count < self.required_probe_count
    }

    pub fn record_overdue_cut(&mut self) {
        if !self.is_active() {
            self.required_probe_count =
                (2 * self.required_probe_count).clamp(MIN_PROBE_COUNT, MAX_PROBE_COUNT);
        }
        self.passed_probe_count = 0;
    }

    /// Records a cut at `timestamp` that all partitions have listed.
    pub fn record_cut(&mut self, timestamp: CommitTimestamp) {
        // The cut at the start of a probe interval still has the longest period.
        if self.is_active()
            && !timestamp.0.is_multiple_of(PROBE_DURATION_NS)
            && let Some(probe_index) = find_probe_index(timestamp)
            && probe_index > self.last_probe_index
        {
            let is_consecutive = probe_index == self.last_probe_index + 1;
            self.passed_probe_count = if is_consecutive { self.passed_probe_count + 1 } else { 1 };
            self.last_probe_index = probe_index;
        }
    }
}
