//! One feed in one partition: its definition, its durable cursor and its retention.

use std::time::Duration;

use crate::metadata::write_record;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::feed::{
    ChangePosition, FeedDefinition, FeedId, FeedStatus, FencingToken, Receipt,
};
use stampede_protocol::frame::read_trailing_field;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;
use stampede_store::Key;

use crate::feed::index::ChangeIndex;
use crate::feed::metrics::FeedMetrics;
use crate::feed::queue::StepLimit;
use crate::feed::record::{QueuePoint, QueueRecord};

/// The metadata group with one [`FeedCursor`] for each feed, by name.
pub(super) const CURSOR_GROUP: &[u8] = b"feeds";
/// A backlog may exceed its partition's share for this long, by at most this much. So a burst or one
/// large transaction costs a prompt consumer nothing.
const EXCESS_DURATION: Duration = Duration::from_secs(60);
const MAX_EXCESS_BYTES: u64 = 64 << 20;
/// A new primary leaves the rest of that time to a consumer that has yet to reach it.
const MAX_INHERITED_DURATION: Duration = Duration::from_secs(40);
/// How often the duration of an excess is logged, for the next primary.
const EXCESS_LOG_INTERVAL: Duration = Duration::from_secs(2);
/// How often a partition with an excess checks whether its server is at the memory or disk limit.
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns what a receipt adds to the number of lost changes, to name the log of `recovery_index` (R68). The
/// indexes of two restores can differ by less than that number, so Fibonacci hashing spreads them.
pub(super) fn compute_receipt_offset(recovery_index: LogIndex) -> u64 {
    recovery_index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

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
    /// For each table of the definition, the last record in its queue that the feed does not need.
    pub points: SmallVec<[QueuePoint; 1]>,
    pub lost_count: u64,
    pub acknowledged_lost_count: u64,
    #[serde(deserialize_with = "read_trailing_field")]
    pub incarnation: Incarnation,
    /// Whether reads fail until the consumer resumes the feed. It may have received changes that the
    /// partition has lost, and the acknowledgements that would show this are lost with them.
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_suspended: bool,
    /// The consumer needs no change up to this one. Some may follow `points`, behind a higher one.
    #[serde(deserialize_with = "read_trailing_field")]
    pub acknowledged_position: ChangePosition,
    /// The highest position that the retention has dropped.
    #[serde(deserialize_with = "read_trailing_field")]
    pub dropped_position: ChangePosition,
    /// How long the excess had lasted, under all primaries, when the cursor was logged.
    #[serde(deserialize_with = "read_trailing_field")]
    logged_excess_duration: Duration,
    /// How long it had lasted at `excess_start`.
    #[serde(skip)]
    inherited_excess_duration: Duration,
    #[serde(skip)]
    pub index: Option<Box<ChangeIndex>>,
    /// Whether the cursor has changed since it was logged.
    #[serde(skip)]
    has_changed: bool,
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
    /// Whether, since `excess_start`, the server has been at its memory or disk limit, or the backlogs
    /// of all partitions have exceeded the feed's `max_bytes`.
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
            acknowledged_position: ChangePosition::default(),
            dropped_position: ChangePosition::default(),
            logged_excess_duration: Duration::ZERO,
            inherited_excess_duration: Duration::ZERO,
            index: None,
            has_changed: false,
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
            && self.points.iter().map(|point| point.get_queue_id()).all_unique()
    }

    pub fn get_key(&self) -> Key<'_> {
        Key { group: CURSOR_GROUP, sort_key: self.definition.name.as_bytes() }
    }

    /// Adds the cursor to the open entry.
    pub fn log_state(&mut self, primary: &mut PrimaryHandle) {
        self.has_changed = false;
        write_record(primary, Space::Metadata, self.get_key(), self);
    }

    /// It must precede the deletion of the records that the cursor has passed.
    pub fn log_if_changed(&mut self, primary: &mut PrimaryHandle) {
        if self.has_changed {
            self.log_state(primary);
        }
    }

    /// Iterates over the tables, each with the cursor's point in its queue.
    #[inline]
    pub fn iterate_points(&self) -> impl Iterator<Item = (&str, QueuePoint)> {
        self.definition.tables.iter().map(String::as_str).zip(self.points.iter().copied())
    }

    /// Returns the cursor's point in the queue `queue_id`, if the feed has its table.
    #[inline]
    pub fn find_point(&self, queue_id: u8) -> Option<QueuePoint> {
        self.points.iter().copied().find(|point| point.get_queue_id() == queue_id)
    }

    pub fn get_status(&self) -> FeedStatus {
        let Self { ref definition, backlog_bytes, lost_count, .. } = *self;
        FeedStatus { definition: definition.clone(), backlog_bytes, lost_count }
    }

    pub fn get_metrics(&self, now: Timestamp) -> FeedMetrics {
        FeedMetrics {
            backlog_bytes: self.backlog_bytes,
            excess_duration: self
                .excess_start
                .map_or(Duration::ZERO, |start| now - start + self.inherited_excess_duration),
            lost_count: self.lost_count.saturating_sub(self.acknowledged_lost_count),
            suspended_count: self.is_suspended.into(),
        }
    }

    /// Suspends the feed if a restore or a lossy recovery has followed `logged_index`, the last entry
    /// that wrote the cursor.
    pub fn detect_data_loss(&mut self, logged_index: LogIndex, data_loss_index: LogIndex) {
        self.is_suspended |= data_loss_index > logged_index;
    }

    /// Moves the cursor forward to `point`, in the queue of that point.
    pub fn advance_to(&mut self, point: QueuePoint) {
        let is_behind =
            |own: &&mut QueuePoint| own.get_queue_id() == point.get_queue_id() && **own < point;
        for own in self.points.iter_mut().filter(is_behind) {
            let passed_bytes = point.offset.saturating_sub(own.offset);
            self.backlog_bytes = self.backlog_bytes.saturating_sub(passed_bytes);
            (*own, self.has_changed) = (point, true);
        }
    }

    /// No change has a position above `end` yet. A receipt that was not issued since `recovery_index`, the last
    /// restore or forced recovery, may be of another continuation of this log. It acknowledges no loss, and only a
    /// change that the backlog holds (R68).
    pub fn apply_receipt(
        &mut self,
        state: &PartitionState,
        queue_ends: &[QueuePoint],
        receipt: Receipt,
        end: ChangePosition,
        recovery_index: LogIndex,
    ) {
        let lost_count =
            receipt.total_lost_count.wrapping_sub(compute_receipt_offset(recovery_index));
        let lost_count = (lost_count <= self.lost_count).then_some(lost_count);
        if (self.acknowledged_position..=end).contains(&receipt.position)
            && (lost_count.is_some()
                || self.has_change(state, queue_ends, receipt.position)
                || is_mutated("foreign-receipt-acknowledges-changes"))
        {
            self.acknowledged_position = receipt.position;
        }
        self.acknowledged_lost_count = self.acknowledged_lost_count.max(lost_count.unwrap_or(0));
    }

    /// Returns whether the start of a backlog, as far as one request reads it, has a change at `position`.
    #[cold]
    fn has_change(
        &self,
        state: &PartitionState,
        queue_ends: &[QueuePoint],
        position: ChangePosition,
    ) -> bool {
        self.iterate_backlogs(state, queue_ends).any(|records| {
            let mut limit = StepLimit::REQUEST;
            (records.take_while_inclusive(|record| limit.charge_record(record.body.len() as u64)))
                .any(|record| (record.position..=record.get_last_position()).contains(&position))
        })
    }

    /// Moves `points` over some records whose changes are all acknowledged. Returns whether none is left.
    pub fn skip_acknowledged_records(
        &mut self,
        state: &PartitionState,
        queue_ends: &[QueuePoint],
    ) -> bool {
        let (position, previous_bytes, mut limit) =
            (self.acknowledged_position, self.backlog_bytes, StepLimit::REQUEST);
        let mut records = (self.iterate_backlogs(state, queue_ends)).flat_map(|records| {
            records.take_while_inclusive(|record| record.get_last_position() <= position)
        });
        let is_complete = records.all(|record| {
            if record.get_last_position() <= position {
                self.skip_record(&record);
            } else if record.position <= position {
                self.advance_to(record.locate_deletion(position));
            }
            limit.charge_record(record.body.len() as u64)
        });
        self.old_backlog_bytes =
            self.old_backlog_bytes.saturating_sub(previous_bytes - self.backlog_bytes);
        is_complete
    }

    /// Notes that the consumer has acknowledged a page.
    pub fn record_receipt(&mut self, partition_count: u16, now: Timestamp) {
        self.last_receipt_time = Some(now);
        if self.get_excess_bytes(partition_count) == 0 || self.old_backlog_bytes == 0 {
            (self.excess_start, self.has_reached_limit) = (None, false);
            self.logged_excess_duration = Duration::ZERO;
        }
    }

    /// Notes that the backlogs of all partitions exceed the feed's `max_bytes`.
    pub fn record_full_feed(&mut self) {
        self.has_reached_limit |= self.excess_start.is_some();
    }

    /// Adds a change of `byte_count` bytes to the backlog. Returns whether the retention must run at once.
    #[inline]
    pub fn record_change(&mut self, byte_count: u64, partition_count: u16) -> bool {
        self.backlog_bytes = self.backlog_bytes.saturating_add(byte_count);
        let has_excess = self.get_excess_bytes(partition_count) > 0;
        self.last_receipt_time.take_if(|_| has_excess);
        self.has_excess_grown = has_excess;
        has_excess
            && (self.excess_start.is_none()
                || self.logged_excess_duration >= EXCESS_DURATION - EXCESS_LOG_INTERVAL
                || self.get_excess_bytes(partition_count) > MAX_EXCESS_BYTES)
    }

    /// Skips the oldest changes if the backlog has exceeded its share for too long or by too much.
    /// Returns when to call it again.
    ///
    /// A partition cannot tell a stopped consumer from one that is reading other partitions. So it keeps
    /// an excess that does not grow, unless `has_reached_limit` is set and the receipts have stopped.
    pub fn enforce_retention(
        &mut self,
        primary: &PrimaryHandle,
        queue_ends: &[QueuePoint],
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
            self.inherited_excess_duration =
                self.logged_excess_duration.min(MAX_INHERITED_DURATION);
            now
        });
        let duration = (now - start + self.inherited_excess_duration).min(EXCESS_DURATION);
        if duration.saturating_sub(self.logged_excess_duration) >= EXCESS_LOG_INTERVAL {
            (self.logged_excess_duration, self.has_changed) = (duration, true);
        }
        let is_overdue = duration == EXCESS_DURATION
            && self.last_receipt_time.is_none_or(|time| now >= time + EXCESS_DURATION);
        self.has_reached_limit |= is_server_full || self.backlog_bytes > self.definition.max_bytes;
        let is_due = is_overdue && (self.has_excess_grown || self.has_reached_limit);
        self.has_excess_grown &= is_due;
        let (max_excess_bytes, mut deadline) = if is_due {
            (0, Timestamp::NEVER)
        } else {
            (MAX_EXCESS_BYTES, now + PRESSURE_CHECK_INTERVAL)
        };
        if self.get_excess_bytes(partition_count) <= max_excess_bytes {
            return deadline;
        }
        let records = (self.iterate_backlogs(primary.get_state(), queue_ends))
            .kmerge_by(|first, second| first.position < second.position);
        for record in records {
            let previous_bytes = self.backlog_bytes;
            let lost_count = (record.iterate_keys())
                .filter(|&(position, ..)| position > self.acknowledged_position)
                .count();
            self.skip_record(&record);
            self.lost_count = self.lost_count.saturating_add(lost_count as u64);
            self.dropped_position = self.dropped_position.max(record.get_last_position());
            if self.get_excess_bytes(partition_count) <= max_excess_bytes {
                break;
            }
            if !limit.charge_record(previous_bytes - self.backlog_bytes) {
                deadline = now;
                break;
            }
        }
        deadline
    }

    #[inline]
    fn get_excess_bytes(&self, partition_count: u16) -> u64 {
        self.backlog_bytes.saturating_sub(self.definition.max_bytes / u64::from(partition_count))
    }

    /// Moves the cursor over `record`, the next one of its table.
    fn skip_record(&mut self, record: &QueueRecord) {
        self.advance_to(record.point);
        self.index.take_if(|index| !index.remove_record(record));
    }

    /// Iterates over the records after the cursor, for each of its tables.
    fn iterate_backlogs<'a>(
        &self,
        state: &'a PartitionState,
        queue_ends: &'a [QueuePoint],
    ) -> impl Iterator<Item = impl Iterator<Item = QueueRecord<'a>> + use<'a>> + use<'a> {
        (self.points.clone().into_iter().zip(queue_ends))
            .map(|(point, &end)| QueueRecord::iterate_between(state, point, end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_of_a_close_recovery_index_is_foreign_although_many_changes_were_lost() {
        const RECOVERY_INDEX: LogIndex = 1 << 50;
        const LOST_COUNT: u64 = 1 << 30;
        let position = ChangePosition::from_number(1);
        for distance in -1000..=1000 {
            let definition =
                FeedDefinition { name: "feed".into(), tables: Vec::new(), max_bytes: 0 };
            let mut cursor = FeedCursor::new(definition, SmallVec::new(), Incarnation::default());
            cursor.lost_count = LOST_COUNT;
            let offset = compute_receipt_offset(RECOVERY_INDEX.wrapping_add_signed(250 * distance));
            let receipt = Receipt { position, total_lost_count: offset.wrapping_add(LOST_COUNT) };
            cursor.apply_receipt(&PartitionState::new(0), &[], receipt, position, RECOVERY_INDEX);
            assert_eq!(cursor.acknowledged_position == position, distance == 0);
        }
    }
}
