//! Chooses the cuts of a capture among those that the servers have certified (R30, R32).
//!
//! Timestamps follow real time only as far as the clocks agree. So an arbitrary timestamp can separate two commits
//! in the wrong order, whereas a certified cut is one instant with any clocks.

use std::ops::RangeInclusive;
use std::time::Duration;

use stampede_protocol::cut::Cut;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use super::CaptureOptions;

/// The poll intervals for which all partitions may answer without a common certified cut, in a capture that keeps
/// running and in one that ends with its first cut. A cluster that cannot certify still needs its backups.
const RESUMABLE_TIMEOUT_INTERVAL_COUNT: u32 = 8;
const SINGLE_TIMEOUT_INTERVAL_COUNT: u32 = 50;

pub(super) struct CertifiedCuts {
    /// The cuts in the last complete page of each partition, or `None` if its server is of release 0.2.0.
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
        if self.lists.iter().any(Option::is_none) {
            return Some(resolved);
        }
        // An outage of a partition does not count, so the last cut before a failure of the cluster is certified.
        let page_time = *self.page_times.iter().min()?;
        let elapsed = self
            .poll_interval
            .min(page_time - std::mem::replace(&mut self.oldest_page_time, page_time));
        let lists = self.lists.iter().flatten();
        let common_cut = lists.clone().next()?.iter().rfind(|cut| {
            cut.timestamp >= self.min_timestamp
                && range.contains(&cut.timestamp)
                && lists.clone().all(|list| list.contains(cut))
        });
        if let Some(cut) = common_cut {
            self.min_timestamp = CommitTimestamp(cut.timestamp.0 + 1);
            self.uncertified_duration = Duration::ZERO;
            return Some(cut.timestamp);
        }
        if range.is_empty() {
            return None;
        }
        let interval_count = if self.is_resumable {
            RESUMABLE_TIMEOUT_INTERVAL_COUNT
        } else {
            SINGLE_TIMEOUT_INTERVAL_COUNT
        };
        let timeout = self.poll_interval * interval_count;
        let was_overdue = self.uncertified_duration >= timeout;
        self.uncertified_duration += elapsed;
        let is_overdue = self.uncertified_duration >= timeout;
        if is_overdue && !was_overdue {
            tracing::warn!(
                "the partitions have had no certified cut in common for {timeout:?}; until they do, a cut orders \
                 unrelated commits only as exactly as the clocks agree"
            );
        }
        is_overdue.then_some(resolved)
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

    #[test]
    fn only_answers_of_all_partitions_lead_to_an_uncertified_cut() {
        let mut cuts = create_cuts([&[], &[]]);
        let first_cut = (0..200).find_map(|index: u32| {
            for id in if index < 100 { 0..1 } else { 0..2 } {
                cuts.record_cuts(
                    PartitionId(id),
                    Some(Vec::new()),
                    Timestamp(0) + POLL_INTERVAL * index,
                );
            }
            choose_cut(&mut cuts, index.into())
        });
        assert_eq!(first_cut, Some(107));
    }
}
