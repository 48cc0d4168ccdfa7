//! One feed in one partition: its definition, its durable cursor and its retention.

use std::time::Duration;

use arrayvec::ArrayVec;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_protocol::feed::{ChangePage, FeedDefinition, FeedStatus, Receipt};
use stampede_protocol::frame::encode;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::Key;

use super::item::{QueueItem, QueuePoint};
use super::queue::{MAX_STEP_COUNT, PREFETCHED_COUNT, Queue};
use crate::records::write_record;

/// The metadata group with one [`FeedCursor`] for each feed, by name.
pub(super) const CURSOR_GROUP: &[u8] = b"feeds";
const PAGE_BYTES: usize = 64 << 10;
/// A backlog may exceed its partition's share for this long, by at most this much. So a burst or one
/// large transaction costs a prompt consumer nothing.
const EXCESS_DURATION: Duration = Duration::from_secs(60);
const MAX_EXCESS_BYTES: u64 = 64 << 20;
/// The number of changes that retention drops for each new one.
const MAX_SKIPPED_COUNT: usize = 16;

/// Its encoding is part of the disk format.
#[derive(Serialize, Deserialize)]
pub(super) struct FeedCursor {
    pub definition: FeedDefinition,
    /// For each table of the definition, the last change in its queue that the feed does not need.
    points: SmallVec<[QueuePoint; 1]>,
    lost_count: u64,
    acknowledged_lost_count: u64,
    /// The size of the changes after `points`.
    #[serde(skip)]
    pub backlog_bytes: u64,
    #[serde(skip)]
    excess_start: Option<Timestamp>,
}

impl FeedCursor {
    pub fn new(definition: FeedDefinition, points: SmallVec<[QueuePoint; 1]>) -> Self {
        Self {
            definition,
            points,
            lost_count: 0,
            acknowledged_lost_count: 0,
            backlog_bytes: 0,
            excess_start: None,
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

    /// A receipt may date from before a restore, so it moves the cursor only to a change that exists.
    pub fn apply_receipt(&mut self, state: &PartitionState, receipt: Receipt) {
        if let Some(last) = QueueItem::find(state, receipt.position.sequence)
            && last.get_position() == receipt.position
        {
            self.advance_to(last.point);
            (self.iterate_backlog(state).take(MAX_STEP_COUNT))
                .take_while(|item| item.get_position() < receipt.position)
                .for_each(|item| self.advance_to(item.point));
        }
        let lost_count = receipt.total_lost_count.min(self.lost_count);
        self.acknowledged_lost_count = self.acknowledged_lost_count.max(lost_count);
    }

    /// Returns the encoded [`ChangePage`].
    pub fn read_page(&self, state: &PartitionState) -> Vec<u8> {
        let (mut changes, mut position) =
            (Vec::with_capacity(PAGE_BYTES.min(self.backlog_bytes as usize)), Default::default());
        let mut items = self.iterate_backlog(state);
        let first_items: ArrayVec<_, PREFETCHED_COUNT> =
            items.by_ref().take(PREFETCHED_COUNT).collect();
        let mut lookups = Lookups::new();
        first_items.iter().for_each(|item| item.prefetch_row(state, &mut lookups));
        while lookups.advance_lookups() {}
        let mut items = first_items.into_iter().chain(items);
        for item in items.by_ref().take(MAX_STEP_COUNT) {
            position = item.get_position();
            item.write_change(state, &mut changes);
            if changes.len() >= PAGE_BYTES {
                break;
            }
        }
        let page = ChangePage {
            lost_count: self.lost_count.saturating_sub(self.acknowledged_lost_count),
            changes: &changes,
            receipt: Receipt { position, total_lost_count: self.lost_count },
            has_more: items.next().is_some(),
        };
        let mut bytes = Vec::with_capacity(changes.len() + size_of::<ChangePage>());
        encode(&mut bytes, &page);
        bytes
    }

    /// Skips the oldest changes if the backlog has exceeded `share_bytes` for too long or by too much.
    /// Returns whether it did.
    #[inline]
    pub fn enforce_retention(
        &mut self,
        state: &PartitionState,
        share_bytes: u64,
        now: Timestamp,
    ) -> bool {
        let excess_bytes = self.backlog_bytes.saturating_sub(share_bytes);
        if excess_bytes == 0 {
            self.excess_start = None;
            return false;
        }
        if now - *self.excess_start.get_or_insert(now) < EXCESS_DURATION
            && excess_bytes < MAX_EXCESS_BYTES
        {
            return false;
        }
        for item in self.iterate_backlog(state).take(MAX_SKIPPED_COUNT) {
            self.advance_to(item.point);
            self.lost_count = self.lost_count.saturating_add(1);
            if self.backlog_bytes <= share_bytes {
                break;
            }
        }
        true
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
