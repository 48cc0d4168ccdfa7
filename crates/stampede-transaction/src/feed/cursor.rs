//! One feed in one partition: its definition, its durable cursor and its retention.

use std::time::Duration;

use arrayvec::ArrayVec;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_protocol::feed::{
    ChangePage, FeedDefinition, FeedId, FeedStatus, FencingToken, MAX_CHANGE_PAGE_BYTES,
    MIN_DATA_LOSS_INDEX_GAP, Receipt,
};
use stampede_protocol::frame::{encode, read_trailing_field};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_state::{Intent, PartitionState};
use stampede_store::Key;

use super::item::{QueueItem, QueuePoint};
use super::metrics::FeedMetrics;
use super::queue::{PREFETCHED_COUNT, Queue, StepLimit};
use crate::records::write_record;

/// The metadata group with one [`FeedCursor`] for each feed, by name.
pub(super) const CURSOR_GROUP: &[u8] = b"feeds";
const PAGE_BYTES: usize = 64 << 10;
/// Bounds the work for a page of tiny changes. It is that of two of the largest transactions.
const MAX_PAGE_CHANGE_COUNT: usize = 8192;
/// A backlog may exceed its partition's share for this long, by at most this much. So a burst or one
/// large transaction costs a prompt consumer nothing.
const EXCESS_DURATION: Duration = Duration::from_secs(60);
const MAX_EXCESS_BYTES: u64 = 64 << 20;
/// How often a partition with an excess checks whether its server is at the memory or disk limit.
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The rows of intents that one page inspects. It assumes that the next one is in a table of the feed.
const MAX_INSPECTED_KEY_COUNT: usize = 1024;

/// One of the feeds that have had the same name. Its encoding is part of the disk format.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Incarnation {
    pub id: FeedId,
    /// The token of the last request that has created the feed, or found that it exists.
    pub token: FencingToken,
    pub is_deleted: bool,
}

/// Its encoding is part of the disk format.
#[derive(Serialize, Deserialize)]
pub(super) struct FeedCursor {
    pub definition: FeedDefinition,
    /// For each table of the definition, the last change in its queue that the feed does not need.
    points: SmallVec<[QueuePoint; 1]>,
    pub lost_count: u64,
    acknowledged_lost_count: u64,
    #[serde(deserialize_with = "read_trailing_field")]
    pub incarnation: Incarnation,
    /// Whether reads fail until the consumer resumes the feed. It may have received changes that the
    /// partition has lost, and the acknowledgements that would show this are lost with them.
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_suspended: bool,
    /// The size of the changes after `points`.
    #[serde(skip)]
    pub backlog_bytes: u64,
    /// When the backlog exceeded its share, unless the consumer has since reduced it to that, or has
    /// acknowledged as much as it held then.
    #[serde(skip)]
    excess_start: Option<Timestamp>,
    /// The backlog at `excess_start`, less what the consumer has acknowledged since.
    #[serde(skip)]
    old_backlog_bytes: u64,
    /// When the consumer last acknowledged a page, unless the backlog has since grown beyond its share.
    #[serde(skip)]
    last_receipt_time: Option<Timestamp>,
    /// Whether the excess has grown since the last step of the retention that kept it.
    #[serde(skip)]
    has_excess_grown: bool,
    /// Whether, since `excess_start`, the server has been at its memory or disk limit, or the backlog
    /// has exceeded the `max_bytes` of the whole feed.
    #[serde(skip)]
    has_reached_limit: bool,
}

impl FeedCursor {
    pub fn new(
        definition: FeedDefinition,
        points: SmallVec<[QueuePoint; 1]>,
        incarnation: Incarnation,
    ) -> Self {
        Self {
            definition,
            points,
            lost_count: 0,
            acknowledged_lost_count: 0,
            incarnation,
            is_suspended: false,
            backlog_bytes: 0,
            excess_start: None,
            old_backlog_bytes: 0,
            last_receipt_time: None,
            has_excess_grown: false,
            has_reached_limit: false,
        }
    }

    /// Returns whether the cursor, from an untrusted source, can be the record `key`.
    pub fn is_valid_record(&self, key: Key) -> bool {
        self.get_key() == key
            && self.definition.validate().is_ok()
            && self.points.len() == self.definition.tables.len()
    }

    pub fn get_key(&self) -> Key<'_> {
        Key { group: CURSOR_GROUP, sort_key: self.definition.name.as_bytes() }
    }

    /// Adds the cursor to the open entry.
    pub fn log_state(&self, primary: &mut PrimaryHandle) {
        write_record(primary, Space::Metadata, self.get_key(), self);
    }

    /// Iterates over the tables, each with the cursor's point in its queue.
    #[inline]
    pub fn iterate_points(&self) -> impl Iterator<Item = (&str, QueuePoint)> {
        self.definition.tables.iter().map(String::as_str).zip(self.points.iter().copied())
    }

    /// Returns the cursor's point in `queue`, if the feed has its table.
    #[inline]
    pub fn find_point(&self, queue: &Queue) -> Option<QueuePoint> {
        self.points.iter().copied().find(|point| point.get_queue_id() == queue.end.get_queue_id())
    }

    pub fn get_status(&self) -> FeedStatus {
        let Self { ref definition, backlog_bytes, lost_count, .. } = *self;
        FeedStatus { definition: definition.clone(), backlog_bytes, lost_count }
    }

    pub fn get_metrics(&self, now: Timestamp) -> FeedMetrics {
        FeedMetrics {
            backlog_bytes: self.backlog_bytes,
            excess_duration: self.excess_start.map_or(Duration::ZERO, |start| now - start),
            lost_count: self.lost_count.saturating_sub(self.acknowledged_lost_count),
            suspended_count: self.is_suspended.into(),
        }
    }

    /// Suspends the feed if a restore or a lossy recovery has followed `logged_index`, the last entry
    /// that wrote the cursor.
    pub fn detect_data_loss(&mut self, logged_index: LogIndex, recovery_index: LogIndex) {
        self.is_suspended |= recovery_index.saturating_sub(logged_index) >= MIN_DATA_LOSS_INDEX_GAP;
    }

    /// Moves the cursor forward to `point`, in the queue of that point.
    pub fn advance_to(&mut self, point: QueuePoint) {
        let is_behind =
            |own: &&mut QueuePoint| own.get_queue_id() == point.get_queue_id() && **own < point;
        for own in self.points.iter_mut().filter(is_behind) {
            let passed_bytes = point.offset.saturating_sub(own.offset);
            self.backlog_bytes = self.backlog_bytes.saturating_sub(passed_bytes);
            *own = point;
        }
    }

    /// A receipt may date from before a restore, so it moves the cursor only to a change that exists, and
    /// acknowledges losses only if it follows the last restore or forced recovery.
    pub fn apply_receipt(&mut self, primary: &PrimaryHandle, receipt: Receipt) {
        let (state, previous_bytes) = (primary.get_state(), self.backlog_bytes);
        let is_last = |item: &QueueItem| item.get_position() == receipt.position;
        // The position of a restored change does not give its number in the queue.
        let search_backlog = || {
            (self.iterate_backlog(state).take(MAX_PAGE_CHANGE_COUNT))
                .find(|item| item.get_position() >= receipt.position)
        };
        let last = QueueItem::find(state, receipt.position.sequence).filter(is_last);
        if let Some(last) = last.or_else(search_backlog).filter(is_last) {
            self.advance_to(last.point);
            (self.iterate_backlog(state).take(MAX_PAGE_CHANGE_COUNT))
                .take_while(|item| item.get_position() < receipt.position)
                .for_each(|item| self.advance_to(item.point));
        }
        self.old_backlog_bytes =
            self.old_backlog_bytes.saturating_sub(previous_bytes - self.backlog_bytes);
        let lost_count = (receipt.total_lost_count.checked_sub(primary.get_recovery_index()))
            .filter(|&count| count <= self.lost_count)
            .unwrap_or(0);
        self.acknowledged_lost_count = self.acknowledged_lost_count.max(lost_count);
    }

    /// Notes that the consumer has acknowledged a page.
    pub fn record_receipt(&mut self, partition_count: u16, now: Timestamp) {
        self.last_receipt_time = Some(now);
        if self.get_excess_bytes(partition_count) == 0 || self.old_backlog_bytes == 0 {
            (self.excess_start, self.has_reached_limit) = (None, false);
        }
    }

    /// Adds a change of `byte_count` bytes to the backlog. Returns whether that exceeds its share.
    #[inline]
    pub fn record_change(&mut self, byte_count: u64, partition_count: u16) -> bool {
        self.backlog_bytes = self.backlog_bytes.saturating_add(byte_count);
        let has_excess = self.get_excess_bytes(partition_count) > 0;
        self.last_receipt_time.take_if(|_| has_excess);
        self.has_excess_grown = has_excess;
        has_excess
    }

    /// Returns the encoded [`ChangePage`].
    pub fn read_page(&self, primary: &PrimaryHandle, max_bytes: Option<u32>) -> Vec<u8> {
        let state = primary.get_state();
        let page_bytes =
            max_bytes.map_or(PAGE_BYTES, |bytes| bytes.min(MAX_CHANGE_PAGE_BYTES) as usize);
        let (mut changes, mut position) =
            (Vec::with_capacity(page_bytes.min(self.backlog_bytes as usize)), Default::default());
        let mut items = self.iterate_backlog(state);
        let first_items: ArrayVec<_, PREFETCHED_COUNT> =
            items.by_ref().take(PREFETCHED_COUNT.min(page_bytes)).collect();
        let mut lookups = Lookups::new();
        first_items.iter().for_each(|item| item.prefetch_row(state, &mut lookups));
        while lookups.advance_lookups() {}
        let mut items = first_items.into_iter().chain(items).enumerate().peekable();
        while let Some((..MAX_PAGE_CHANGE_COUNT, item)) = items.peek() {
            let start = changes.len();
            let max_length =
                if max_bytes.is_none() && start == 0 { usize::MAX } else { page_bytes };
            if start + item.estimate_page_bytes().start() > max_length {
                break;
            }
            item.write_change(state, &mut changes);
            if changes.len() > max_length {
                changes.truncate(start);
                break;
            }
            position = item.get_position();
            items.next();
        }
        let next_change_bytes =
            items.next().map(|(_, item)| *item.estimate_page_bytes().end() as u32);
        let has_backlog = !changes.is_empty() || next_change_bytes.is_some();
        let total_lost_count = primary.get_recovery_index().saturating_add(self.lost_count);
        let page = ChangePage {
            lost_count: self.lost_count.saturating_sub(self.acknowledged_lost_count),
            changes: &changes,
            receipt: Receipt { position, total_lost_count },
            has_more: next_change_bytes.is_some(),
            feed_id: self.incarnation.id,
            next_change_bytes: next_change_bytes.unwrap_or(0),
            backlog_bytes: self.backlog_bytes,
            first_intent_index: if has_backlog { None } else { self.find_first_intent(state) },
            next_index: primary.get_next_index(),
        };
        let mut bytes = Vec::with_capacity(changes.len() + size_of::<ChangePage>());
        encode(&mut bytes, &page);
        bytes
    }

    /// Skips the oldest changes if the backlog has exceeded its share for too long or by too much.
    /// Returns when to call it again.
    ///
    /// A partition cannot tell a stopped consumer from one that is reading other partitions. So it keeps
    /// an excess that does not grow, unless `has_reached_limit` is set and the receipts have stopped.
    pub fn enforce_retention(
        &mut self,
        primary: &mut PrimaryHandle,
        partition_count: u16,
        mut limit: StepLimit,
        is_server_full: bool,
        now: Timestamp,
    ) -> Timestamp {
        if self.get_excess_bytes(partition_count) == 0 {
            return Timestamp::NEVER;
        }
        let start = *self.excess_start.get_or_insert_with(|| {
            self.old_backlog_bytes = self.backlog_bytes;
            now
        });
        let end = self.last_receipt_time.map_or(start, |time| time.max(start)) + EXCESS_DURATION;
        self.has_reached_limit |= is_server_full || self.backlog_bytes > self.definition.max_bytes;
        let is_due = now >= end && (self.has_excess_grown || self.has_reached_limit);
        self.has_excess_grown &= is_due;
        let (max_excess_bytes, mut deadline) = if is_due {
            (0, Timestamp::NEVER)
        } else {
            (MAX_EXCESS_BYTES, now + PRESSURE_CHECK_INTERVAL)
        };
        if self.get_excess_bytes(partition_count) <= max_excess_bytes {
            return deadline;
        }
        for item in self.iterate_backlog(primary.get_state()) {
            let previous_bytes = self.backlog_bytes;
            self.advance_to(item.point);
            self.lost_count = self.lost_count.saturating_add(1);
            if self.get_excess_bytes(partition_count) <= max_excess_bytes {
                break;
            }
            if !limit.charge_change(previous_bytes - self.backlog_bytes) {
                deadline = now;
                break;
            }
        }
        self.log_state(primary);
        deadline
    }

    #[inline]
    fn get_excess_bytes(&self, partition_count: u16) -> u64 {
        self.backlog_bytes.saturating_sub(self.definition.max_bytes / u64::from(partition_count))
    }

    /// Returns the index of the oldest intent that may write a table of the feed.
    fn find_first_intent(&self, state: &PartitionState) -> Option<LogIndex> {
        let mut inspected_count = 0;
        let mut may_be_queued = |key: Key| {
            inspected_count += 1;
            inspected_count > MAX_INSPECTED_KEY_COUNT
                || split_group(key.group).is_some_and(|(table, _)| {
                    self.definition.tables.iter().any(|name| name.as_bytes() == table)
                })
        };
        state.get_intents().iterate().find_map(|(index, payload)| {
            Intent::iterate_written_keys(payload).any(&mut may_be_queued).then_some(index)
        })
    }

    /// Iterates over the changes of all its tables after the cursor, in the order of their positions.
    fn iterate_backlog<'a>(
        &self,
        state: &'a PartitionState,
    ) -> impl Iterator<Item = QueueItem<'a>> + use<'a> {
        (self.points.clone().into_iter().map(|point| QueueItem::iterate_after(state, point)))
            .kmerge_by(|first, second| first.get_position() < second.get_position())
    }
}
