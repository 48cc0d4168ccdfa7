//! What a consumer carries from one page to the next, and the requests that follow from it.
//!
//! A poll asks a partition for the size of its backlog, and for a few changes if the feed is busy. A fetch
//! then asks for a bounded part of the rest. So the size of a page is known before it is read, and only
//! partitions that have just answered get a long timeout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{FeedId, MAX_CHANGE_PAGE_BYTES, Receipt};
use stampede_protocol::frame::{decode, read_trailing_field};
use stampede_protocol::id::PartitionId;

use super::poll_round::PollRound;

/// The number of partitions that are polled together.
pub(super) const POLLED_PARTITION_COUNT: usize = 128;
/// The number of backlogs that are requeued after a fetch, and of partitions that are polled with every
/// batch because they have failed or wait.
pub(super) const REVISITED_PARTITION_COUNT: usize = 64;
const MAX_FETCH_COUNT: usize = 2 * REVISITED_PARTITION_COUNT;
/// The polls of a batch share this fraction of a page, because their timeout is shorter than that of a fetch.
const POLL_PAGE_DIVISOR: u32 = 4;
/// One round empties a feed, and a second finds it empty.
const UNPACED_ROUND_COUNT: u8 = 2;
/// A consumer that keeps up fetches this much of a backlog at a time, or this fraction if that is more. A
/// worker runs no transaction while it reads or deletes the changes of one fetch.
const PACED_FETCH_BYTES: u32 = 48 << 10;
const PACED_FETCH_DIVISOR: u32 = 16;
/// A partition with a backlog of this size is busy. Its worker would otherwise sort the changes of a whole
/// round of polls in one turn.
const BUSY_BACKLOG_BYTES: u64 = 32 << 10;
const MAX_BUSY_PARTITION_COUNT: usize = 16;
/// A consumer that polls less often needs whole pages.
const MAX_PACED_CALL_INTERVAL: Duration = Duration::from_millis(50);
/// The size of a page is this much, doubled once for each of its [`ReadState::page_scale`].
const MIN_PAGE_BYTES: u32 = 32 << 10;
const INITIAL_PAGE_SCALE: u8 = 3;
/// The highest scale under a memory budget. A page exceeds it only after one with a large backlog.
const BUDGETED_PAGE_SCALE: u8 = 6;
/// It leaves 64 KiB for each of [`MAX_FETCH_COUNT`] backlogs.
const MAX_PAGE_SCALE: u8 = 8;
/// Pages shrink if their fetches take longer than this, and grow below half of it.
const TARGET_FETCH_DURATION: Duration = Duration::from_secs(2);
/// The timeout for a partition that has answered its previous request, and the longest one of a poll.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A change cannot be divided, so a fetch also allows for its first one at this rate.
const MIN_BYTES_PER_S: u32 = 32 << 10;
/// The timeout of a poll while every partition answers, which covers a failover, and otherwise.
const HEALTHY_POLL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_TIMEOUT: Duration = Duration::from_millis(4);
/// While there are backlogs, their fetches get this multiple of the time that failed requests take.
const FETCH_CREDIT_FACTOR: u32 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PageCursor {
    /// The index, within the segment, of the next partition to poll.
    pub next_index: usize,
    pub receipts: BTreeMap<PartitionId, Receipt>,
    /// Some partitions whose last request has failed. They are polled with every batch.
    pub failed_partitions: Vec<PartitionId>,
    /// The number of rounds over the partitions that have ended since a fetch left a large backlog.
    pub round_count: u8,
    #[serde(deserialize_with = "read_trailing_field")]
    pub state: ReadState,
    #[serde(deserialize_with = "read_trailing_field")]
    pub round: PollRound,
    /// The partitions with many changes. They are polled with every batch until a poll finds none.
    #[serde(deserialize_with = "read_trailing_field")]
    pub busy_partitions: BTreeSet<PartitionId>,
}

/// What a consumer has learned about its feed and its connections.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadState {
    name: String,
    pub feed_id: Option<FeedId>,
    /// The partitions to fetch, in order.
    pub backlogs: VecDeque<Backlog>,
    page_scale: u8,
    /// The median response time of the last polls that were answered.
    pub poll_latency: Duration,
    /// The time for which fetches still run without polls, after failed requests have delayed them.
    pub fetch_credit: Duration,
}

impl Default for ReadState {
    fn default() -> Self {
        Self {
            name: String::new(),
            feed_id: None,
            backlogs: VecDeque::new(),
            page_scale: INITIAL_PAGE_SCALE,
            poll_latency: Duration::ZERO,
            fetch_credit: Duration::ZERO,
        }
    }
}

/// The unread changes of one partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Backlog {
    pub partition: PartitionId,
    pub first_change_bytes: u32,
    pub total_bytes: u32,
    /// Whether a fetch has reported it, and not a poll.
    pub is_requeued: bool,
}

impl Backlog {
    /// Returns the size of a fetch that empties the backlog, which may have grown since its report.
    fn estimate_fetch_bytes(&self) -> u32 {
        self.total_bytes.saturating_mul(2).max(self.first_change_bytes).min(MAX_CHANGE_PAGE_BYTES)
    }
}

impl ReadState {
    /// Queues `backlog`. Beyond [`REVISITED_PARTITION_COUNT`] requeued backlogs, the smallest waits for its
    /// next poll, so that the polls of the other partitions go on.
    pub fn queue_backlog(&mut self, backlog: Backlog) {
        self.backlogs.push_back(backlog);
        let requeued = self.backlogs.iter().enumerate().filter(|(_, other)| other.is_requeued);
        if requeued.clone().count() > REVISITED_PARTITION_COUNT
            && let Some((index, _)) = requeued.min_by_key(|(_, other)| other.total_bytes)
        {
            self.backlogs.remove(index);
        }
    }

    /// Accounts for a batch whose successful requests took `success_duration`, and its failed ones
    /// `failure_duration`.
    pub fn record_batch(&mut self, success_duration: Duration, failure_duration: Duration) {
        let earned = FETCH_CREDIT_FACTOR * failure_duration.saturating_sub(success_duration);
        self.fetch_credit =
            (self.fetch_credit.saturating_sub(success_duration).saturating_add(earned))
                .min(RESPONSE_TIMEOUT);
    }

    /// Limits the next page to [`BUDGETED_PAGE_SCALE`].
    pub fn limit_page_scale(&mut self) {
        self.page_scale = self.page_scale.min(BUDGETED_PAGE_SCALE);
    }
}

/// Returns the max-min fair share of `page_bytes`: large backlogs divide what small ones do not need.
fn compute_share_bytes(backlogs: &VecDeque<Backlog>, mut page_bytes: u32) -> u32 {
    let mut sizes =
        Vec::from_iter(backlogs.iter().take(MAX_FETCH_COUNT).map(Backlog::estimate_fetch_bytes));
    sizes.sort_unstable();
    for (index, &fetch_bytes) in sizes.iter().enumerate() {
        let share_bytes = page_bytes / (sizes.len() - index) as u32;
        if fetch_bytes > share_bytes {
            return share_bytes;
        }
        page_bytes -= fetch_bytes;
    }
    MAX_CHANGE_PAGE_BYTES
}

/// What a batch asks of one partition, besides applying its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PartitionRequest {
    Acknowledge,
    Poll { max_bytes: u32, timeout: Duration },
    Fetch { max_bytes: u32, timeout: Duration },
}

impl PartitionRequest {
    pub fn get_max_bytes(self) -> u32 {
        match self {
            Self::Acknowledge => 0,
            Self::Poll { max_bytes, .. } | Self::Fetch { max_bytes, .. } => max_bytes,
        }
    }

    pub fn get_timeout(self) -> Duration {
        match self {
            Self::Acknowledge => RESPONSE_TIMEOUT,
            Self::Poll { timeout, .. } | Self::Fetch { timeout, .. } => timeout,
        }
    }
}

impl PageCursor {
    /// Decodes a cursor of the feed `name`, or creates the first one.
    pub fn decode(name: &str, bytes: Option<&[u8]>) -> Result<Self, Error> {
        let is_valid =
            |Self { receipts, failed_partitions, state, round, busy_partitions, .. }: &Self| {
                receipts
                    .len()
                    .max(failed_partitions.len())
                    .max(state.backlogs.len())
                    .max(round.backlog_timestamps.len())
                    <= 4 * POLLED_PARTITION_COUNT
                    && busy_partitions.len() <= MAX_BUSY_PARTITION_COUNT
                    && (state.feed_id.is_none() || state.name == name)
            };
        let cursor = bytes.map_or(Some(Self::default()), |bytes| decode(bytes).ok());
        let mut cursor = cursor.filter(is_valid).ok_or_else(|| {
            Error::new(
                ErrorCode::InvalidRequest,
                format!("cursor was not returned by feed {name:?}"),
            )
        })?;
        if cursor.state.feed_id.is_none() {
            cursor.receipts.clear();
            name.clone_into(&mut cursor.state.name);
        }
        Ok(cursor)
    }

    /// Returns whether the consumer keeps up.
    pub fn is_paced(&self) -> bool {
        self.round_count >= UNPACED_ROUND_COUNT
    }

    /// Records that `partition` had a backlog of `backlog_bytes` after its last receipt.
    pub fn record_backlog(&mut self, partition: PartitionId, backlog_bytes: u64) {
        if backlog_bytes == 0 {
            self.busy_partitions.remove(&partition);
        } else if backlog_bytes >= BUSY_BACKLOG_BYTES
            && self.busy_partitions.len() < MAX_BUSY_PARTITION_COUNT
            && self.is_paced()
        {
            self.busy_partitions.insert(partition);
        }
    }

    /// Removes the backlogs that the next page fetches, and returns their requests.
    pub fn plan_fetches(&mut self, unix_time: Duration) -> BTreeMap<PartitionId, PartitionRequest> {
        let is_paced = self.is_paced()
            && !self.round.compute_delay(MAX_PACED_CALL_INTERVAL, unix_time).is_zero();
        let ReadState { backlogs, page_scale, .. } = &mut self.state;
        // Only a page with many backlogs needs to exceed the budgeted size.
        let max_page_bytes = ((MIN_PAGE_BYTES << MAX_PAGE_SCALE) / MAX_FETCH_COUNT as u32
            * backlogs.len() as u32)
            .max(MIN_PAGE_BYTES << BUDGETED_PAGE_SCALE);
        let mut free_bytes = max_page_bytes.min(MIN_PAGE_BYTES << MAX_PAGE_SCALE.min(*page_scale));
        let share_bytes = compute_share_bytes(backlogs, free_bytes);
        let mut requests = BTreeMap::new();
        while requests.len() < MAX_FETCH_COUNT
            && let Some(backlog @ &Backlog { partition, first_change_bytes, .. }) = backlogs.front()
        {
            let min_bytes = first_change_bytes.clamp(1, MAX_CHANGE_PAGE_BYTES);
            let mut max_bytes = share_bytes.min(backlog.estimate_fetch_bytes());
            if is_paced {
                max_bytes =
                    max_bytes.min(PACED_FETCH_BYTES.max(backlog.total_bytes / PACED_FETCH_DIVISOR));
            }
            let max_bytes = max_bytes.max(min_bytes);
            if max_bytes > free_bytes && !requests.is_empty() {
                break;
            }
            let timeout =
                RESPONSE_TIMEOUT + Duration::from_secs((min_bytes / MIN_BYTES_PER_S).into());
            requests.insert(partition, PartitionRequest::Fetch { max_bytes, timeout });
            free_bytes = free_bytes.saturating_sub(max_bytes);
            backlogs.pop_front();
        }
        requests
    }

    /// Returns the size of the changes that a batch of polls asks for, beside fetches of `fetch_bytes`.
    pub fn compute_poll_bytes(&self, fetch_bytes: u32) -> u32 {
        let page_bytes = MIN_PAGE_BYTES << BUDGETED_PAGE_SCALE.min(self.state.page_scale);
        let is_busy = self.round.has_found_changes && self.failed_partitions.is_empty();
        u32::from(is_busy)
            * page_bytes.saturating_sub(fetch_bytes).min(page_bytes / POLL_PAGE_DIVISOR)
    }

    /// Adapts the size of a page to the `duration` of the last one's fetches of `fetched_bytes`.
    pub fn record_fetch_duration(&mut self, duration: Duration, fetched_bytes: usize) {
        let scale = &mut self.state.page_scale;
        // The duration of a small page does not show the bandwidth of the link.
        let is_large = fetched_bytes >= (MIN_PAGE_BYTES << BUDGETED_PAGE_SCALE) as usize / 4;
        let max_scale = if is_large { MAX_PAGE_SCALE } else { BUDGETED_PAGE_SCALE };
        if duration > TARGET_FETCH_DURATION {
            *scale = scale.saturating_sub(1);
        } else if duration < TARGET_FETCH_DURATION / 2 && *scale < max_scale {
            *scale += 1;
        }
    }

    /// Returns the timeout for the polls of one batch, which is at least `min_timeout`.
    ///
    /// An unavailable partition delays its batch by the whole timeout, but a slow one needs a long
    /// timeout. So after a failure each doubling has half the probability, and the same share of the time.
    pub fn draw_poll_timeout(&self, min_timeout: Duration, random_bits: u16) -> Duration {
        let timeout = if self.failed_partitions.is_empty() {
            HEALTHY_POLL_TIMEOUT
        } else {
            MIN_POLL_TIMEOUT * (1 << random_bits.trailing_zeros())
        };
        timeout
            .max(self.state.poll_latency.saturating_mul(4))
            .max(min_timeout)
            .min(RESPONSE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_fit_the_timeout_of_a_slow_link_and_grow_on_a_fast_one() {
        for (bytes_per_s, expected_bytes) in [(60_000, 64 << 10), (100_000_000, 8 << 20)] {
            let (mut cursor, mut page_bytes) = (PageCursor::default(), 0);
            for _ in 0..10 {
                let create_backlog = |number| Backlog {
                    partition: PartitionId(number),
                    first_change_bytes: 400,
                    total_bytes: 1 << 20,
                    is_requeued: false,
                };
                cursor.state.backlogs = (0..128).map(create_backlog).collect();
                page_bytes = cursor
                    .plan_fetches(Duration::ZERO)
                    .values()
                    .map(|request| request.get_max_bytes())
                    .sum::<u32>();
                let duration = Duration::from_secs(page_bytes.into()) / bytes_per_s;
                assert!(duration < RESPONSE_TIMEOUT, "{page_bytes} bytes take {duration:?}");
                cursor.record_fetch_duration(duration, page_bytes as usize);
            }
            assert_eq!(page_bytes, expected_bytes);
        }
    }
}
