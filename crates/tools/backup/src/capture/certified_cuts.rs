//! Chooses the cuts of a capture among those that the servers have certified (R30, R32).
//!
//! Timestamps follow real time only as far as the clocks agree. So an arbitrary timestamp can separate two commits
//! in the wrong order, whereas a certified cut is one instant with any clocks.

use std::ops::RangeInclusive;
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::cut::Cut;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use super::CaptureOptions;
use super::period_request::PeriodRequest;

/// The poll intervals for which all partitions may answer without a common certified cut, before the servers are
/// asked to wait longer for each other.
const OVERDUE_INTERVAL_COUNT: u32 = 8;
/// The limit of that time for long poll intervals, because it adds to the age of a backup.
const MAX_OVERDUE_DURATION: Duration = Duration::from_millis(1500);
/// The poll intervals after which the capture warns.
const WARNING_INTERVAL_COUNT: u32 = 50;
/// Says why a capture whose partitions all answer has no cut.
pub(crate) const UNCERTIFIED_MESSAGE: &str =
    "the partitions have no certified cut in common; check the links between the servers";

pub(super) struct CertifiedCuts {
    /// The cuts in the last complete page of each partition, or `None` below cluster version 2.
    lists: Vec<Option<Vec<Cut>>>,
    /// When each of those pages arrived.
    page_times: Vec<Timestamp>,
    poll_interval: Duration,
    is_resumable: bool,
    /// No cut below this is chosen: the first resolved timestamp, and then the successor of the last choice.
    pub min_timestamp: CommitTimestamp,
    /// The earliest of `page_times` at the last choice.
    oldest_page_time: Timestamp,
    /// For how long all partitions have answered since the last certified cut.
    uncertified_duration: Duration,
    next_demand_at: Timestamp,
    pub period_request: PeriodRequest,
}

impl CertifiedCuts {
    pub fn new(partition_count: usize, options: &CaptureOptions) -> Self {
        Self {
            lists: vec![None; partition_count],
            poll_interval: options.poll_interval,
            is_resumable: options.is_resumable,
            min_timestamp: CommitTimestamp::ZERO,
            page_times: vec![Timestamp::default(); partition_count],
            oldest_page_time: Timestamp::default(),
            uncertified_duration: Duration::ZERO,
            next_demand_at: Timestamp::default(),
            period_request: PeriodRequest::default(),
        }
    }

    /// Returns whether a request at `now` should make the servers run cuts, which delay their commits slightly.
    pub fn take_demand(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_demand_at;
        if is_due && self.is_resumable {
            self.next_demand_at = now + self.poll_interval / 2;
        }
        is_due
    }

    /// Returns whether all partitions have long answered without a common certified cut.
    pub fn is_overdue(&self) -> bool {
        self.uncertified_duration
            >= MAX_OVERDUE_DURATION.min(self.poll_interval * OVERDUE_INTERVAL_COUNT)
    }

    pub fn record_cuts(&mut self, id: PartitionId, cuts: Option<Vec<Cut>>, now: Timestamp) {
        (self.lists[usize::from(id.0)], self.page_times[usize::from(id.0)]) = (cuts, now);
    }

    /// Returns the timestamp of the next cut, among those of `range`, which every partition has resolved.
    pub fn choose_cut(
        &mut self,
        range: RangeInclusive<CommitTimestamp>,
    ) -> Option<CommitTimestamp> {
        let resolved = *range.end();
        if self.min_timestamp == CommitTimestamp::ZERO {
            // An earlier process may have emitted any lower cut.
            self.min_timestamp = resolved;
        }
        if self.lists.iter().any(Option::is_none) || is_mutated("capture-takes-an-uncertified-cut")
        {
            return Some(resolved);
        }
        // An outage of a partition does not count, because longer cuts would not end it.
        let page_time = *self.page_times.iter().min()?;
        let elapsed = self
            .poll_interval
            .min(page_time - std::mem::replace(&mut self.oldest_page_time, page_time));
        let lists = self.lists.iter().flatten();
        let mut common_cuts = lists.clone().next()?.iter().filter(|cut| {
            cut.timestamp >= self.min_timestamp
                && range.contains(&cut.timestamp)
                && lists.clone().all(|list| list.contains(cut))
        });
        common_cuts.clone().for_each(|cut| self.period_request.record_cut(cut.timestamp));
        if let Some(cut) = common_cuts.next_back() {
            self.min_timestamp = CommitTimestamp(cut.timestamp.0 + 1);
            self.uncertified_duration = Duration::ZERO;
            return Some(cut.timestamp);
        }
        if range.is_empty() {
            return None;
        }
        // An intent in doubt does not count either. It stops `resolved`, which otherwise has at least half speed.
        let max_duration =
            2 * Duration::from_nanos(resolved.0.saturating_sub(self.min_timestamp.0));
        let old_duration = self.uncertified_duration;
        self.uncertified_duration = max_duration.min(old_duration + elapsed);
        if self.is_overdue() {
            self.period_request.record_overdue_cut();
        }
        let warning_delay = self.poll_interval * WARNING_INTERVAL_COUNT;
        if old_duration < warning_delay && self.uncertified_duration >= warning_delay {
            tracing::warn!("{UNCERTIFIED_MESSAGE}");
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::cut::MemberDigest;

    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_millis(100);

    fn create_cuts(lists: [&[(u64, u64)]; 2]) -> CertifiedCuts {
        let options = CaptureOptions {
            poll_interval: POLL_INTERVAL,
            tables: Vec::new(),
            is_resumable: true,
            is_standby: false,
        };
        let mut cuts = CertifiedCuts::new(2, &options);
        let to_cut = |&(timestamp, digest): &(u64, u64)| Cut {
            timestamp: CommitTimestamp(timestamp),
            members: MemberDigest(digest),
        };
        for (list, id) in lists.into_iter().zip(0..) {
            cuts.record_cuts(
                PartitionId(id),
                Some(list.iter().map(to_cut).collect()),
                Timestamp(0),
            );
        }
        cuts
    }

    fn choose_cut(cuts: &mut CertifiedCuts, resolved: u64) -> Option<u64> {
        cuts.choose_cut(CommitTimestamp::ZERO..=CommitTimestamp(resolved)).map(|cut| cut.0)
    }

    #[test]
    fn cut_is_new_and_has_the_same_members_in_every_partition() {
        let mut cuts =
            create_cuts([&[(5, 1), (20, 1), (30, 1), (40, 1)], &[(5, 1), (20, 1), (30, 2)]]);
        assert_eq!(choose_cut(&mut cuts, 10), None);
        assert_eq!(choose_cut(&mut cuts, 50), Some(20));
        assert_eq!(choose_cut(&mut cuts, 60), None);
    }

    /// Polls 200 times, before `outage_end_index` only the first partition. Returns the first poll with an overdue cut.
    fn poll_without_cuts(outage_end_index: u32, resolved_step_ns: u64) -> Option<u32> {
        let mut cuts = create_cuts([&[], &[]]);
        (0..200).find(|&index| {
            for id in if index < outage_end_index { 0..1 } else { 0..2 } {
                let now = Timestamp(0) + POLL_INTERVAL * index;
                cuts.record_cuts(PartitionId(id), Some(Vec::new()), now);
            }
            assert_eq!(choose_cut(&mut cuts, 1 + resolved_step_ns * u64::from(index)), None);
            cuts.is_overdue()
        })
    }

    #[test]
    fn cut_is_overdue_only_if_all_partitions_answer_and_resolve() {
        let step_ns = POLL_INTERVAL.as_nanos() as u64;
        assert_eq!(poll_without_cuts(0, step_ns), Some(8));
        assert_eq!(poll_without_cuts(100, step_ns), Some(107));
        assert_eq!(poll_without_cuts(200, step_ns), None);
        assert_eq!(poll_without_cuts(0, 0), None);
    }
}
