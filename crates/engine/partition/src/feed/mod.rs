//! The change feeds of one partition.
//!
//! The entry that changes a row of a feed's table also appends the change to a queue in the replicated
//! state. So whatever undoes, copies or saves the row does the same to its change (R1). Each table has
//! one queue, and a feed has a cursor into the queues of its tables. A read sorts the changes by
//! timestamp. See `journal/decisions/change-feed.md` and
//! `journal/decisions/feeds-in-timestamp-order.md`.

mod builder;
mod context;
mod cursor;
mod index;
mod lifecycle;
mod metrics;
mod page;
mod prefetch;
mod queue;
mod record;
mod retention;
mod short_backlog;
mod slot;
mod small_queue;

use std::ops::Bound;

use crate::history::{CommitStamp, RowChange};
use crate::metadata::{decode_record, to_key};
use smallvec::SmallVec;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    CHANGE_GROUP_PREFIX, ChangePosition, FeedRequest, FeedStatus, FencingToken, MAX_FEED_COUNT,
    ReadOptions, SuspensionState,
};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_protocol::quote_bytes;
use stampede_protocol::recovery::RESTORE_TIME_GROUP;
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::{DATA_LOSS_GROUP, PrimaryHandle};
use stampede_state::PartitionState;
use stampede_store::Key;

pub use self::builder::RecordBuilder;
pub use self::context::{FeedContext, FeedEffects};
use self::cursor::{CURSOR_GROUP, FeedCursor};
use self::lifecycle::{DELETION_TOKEN_GROUP, issue_token};
pub use self::metrics::FeedMetrics;
pub use self::page::ResolvedPage;
use self::queue::{Queue, StepLimit, prefetch_records};
use self::record::QueuePoint;
pub use self::slot::FeedSlot;

/// The answer to a [`FeedRequest`].
pub enum FeedReply {
    /// The encoded results.
    Results(Vec<u8>),
    /// The next changes.
    Page(ResolvedPage),
}

/// The feeds of one primary, which are at least one.
#[derive(Default)]
pub struct Feeds {
    cursors: SmallVec<[FeedCursor; 2]>,
    /// One for each table of some feed.
    queues: SmallVec<[Queue; 2]>,
    /// The limit of the next step of [`FeedSlot::enforce_retention`].
    retention_limit: StepLimit,
    /// The work that the budget of the turn has yet to be charged.
    work_bytes: usize,
}

impl Feeds {
    /// Reads the feeds from `state`, whose last restore or lossy recovery is at `data_loss_index`. Returns
    /// `None` if there are none.
    pub fn load(state: &PartitionState, data_loss_index: LogIndex) -> Option<Box<Self>> {
        let range = (Bound::Unbounded, Bound::Unbounded);
        let records = state.get_store(Space::Metadata).scan(CURSOR_GROUP, range, false);
        let mut feeds: Option<Box<Self>> = None;
        for record in records {
            let mut cursor: FeedCursor = decode_record(record.value);
            let data_loss_index = if has_only_old_restores(state, &cursor, record.value) {
                let loss = state.get_store(Space::Metadata).get(to_key(DATA_LOSS_GROUP));
                loss.map_or(0, |loss| loss.version).min(data_loss_index)
            } else {
                data_loss_index
            };
            cursor.detect_data_loss(record.version, data_loss_index);
            feeds.get_or_insert_default().load_cursor(state, cursor);
        }
        feeds
    }

    /// Returns the status of each feed that is not being deleted.
    pub fn list_statuses(&self) -> Vec<FeedStatus> {
        let cursors = self.cursors.iter().filter(|cursor| !cursor.incarnation.is_deleted);
        cursors.map(FeedCursor::get_status).collect()
    }

    /// Returns whether the rows of `group` are in the table of a feed.
    #[inline]
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.find_group_queue(group).is_some()
    }

    /// Adds `change` to `builder` if a feed has its table. Its record will have the version `index`, and its
    /// row has `version`, if that differs.
    #[inline(never)]
    pub fn queue_change(
        &mut self,
        builder: &mut RecordBuilder,
        change: &RowChange,
        index: LogIndex,
        version: Option<LogIndex>,
    ) {
        if let Some(queue_index) = self.find_group_queue(change.key.group) {
            let queue = &mut self.queues[queue_index];
            builder.add_change(queue, change, version);
            queue.first_index = queue.first_index.min(index);
        }
    }

    /// Returns the end of the queue of each table of the feed `cursor_index`.
    fn list_queue_ends(&self, cursor_index: usize) -> SmallVec<[QueuePoint; 1]> {
        let find_end = |&point: &QueuePoint| {
            let mut ends = self.queues.iter().map(|queue| queue.end);
            ends.find(|end| end.get_queue_id() == point.get_queue_id()).unwrap_or(point)
        };
        self.cursors[cursor_index].points.iter().map(find_end).collect()
    }

    /// Adds `cursor`, and the queues of its tables that no other feed has.
    fn load_cursor(&mut self, state: &PartitionState, mut cursor: FeedCursor) {
        let mut backlog_bytes = 0u64;
        for (table, point) in cursor.iterate_points() {
            let end = self.open_queue(state, table, point);
            backlog_bytes = backlog_bytes.saturating_add(end.offset.saturating_sub(point.offset));
        }
        cursor.backlog_bytes = backlog_bytes;
        self.cursors.push(cursor);
    }

    /// Returns the end of the queue of `table`. If it has none, it gets the one around `point`.
    fn open_queue(&mut self, state: &PartitionState, table: &str, point: QueuePoint) -> QueuePoint {
        let index = self.find_queue(table.as_bytes()).unwrap_or_else(|| {
            self.queues.push(Queue::load(state, table, point));
            self.queues.len() - 1
        });
        self.queues[index].end
    }

    fn apply_request(
        &mut self,
        context: &mut FeedContext,
        request: FeedRequest,
    ) -> Result<FeedReply, Error> {
        let (partition_count, primary) = (context.partition_count, &mut *context.primary);
        let mut results = Vec::new();
        match request {
            FeedRequest::IssueToken => encode(&mut results, &issue_token(primary)),
            FeedRequest::Create(definition, options) => encode(
                &mut results,
                &self.create_feed(primary, context.data_loss_index, definition, options)?,
            ),
            FeedRequest::Delete(name, token) => {
                encode(&mut results, &self.delete_feed(primary, &name, token)?)
            }
            FeedRequest::List => encode(&mut results, &self.list_statuses()),
            FeedRequest::InspectSuspension(name) => {
                let index = self.find_readable_cursor(primary, &name, ReadOptions::default())?;
                let (is_suspended, data_loss_index) =
                    (self.cursors[index].is_suspended, context.data_loss_index);
                encode(&mut results, &SuspensionState { is_suspended, data_loss_index });
            }
            FeedRequest::Resume(name, expected_index) => {
                let index = self.find_readable_cursor(primary, &name, ReadOptions::default())?;
                if expected_index.is_some_and(|expected| expected != context.data_loss_index) {
                    return Err(create_suspension_error(primary, &name));
                }
                if std::mem::take(&mut self.cursors[index].is_suspended) {
                    self.cursors[index].log_state(primary);
                }
            }
            FeedRequest::Advance { name, receipt, needs_page, options } => {
                let index = self.find_readable_cursor(primary, &name, options)?;
                let (queue_ends, cursor) = (self.list_queue_ends(index), &mut self.cursors[index]);
                if cursor.is_suspended {
                    return Err(create_suspension_error(primary, &name));
                }
                if let Some(receipt) = receipt {
                    let end = ChangePosition::find_last(
                        context.data_loss_index,
                        context.latest_timestamp,
                    );
                    let state = primary.get_state();
                    cursor.apply_receipt(state, &queue_ends, receipt, end, context.recovery_index);
                    for (&point, &end) in cursor.points.iter().zip(&queue_ends) {
                        prefetch_records(primary.get_state(), point, end);
                    }
                    let is_current =
                        cursor.skip_acknowledged_records(primary.get_state(), &queue_ends);
                    cursor.record_receipt(partition_count, context.now);
                    cursor.log_state(primary);
                    if !self.trim_queues(primary, index, StepLimit::default()) || !is_current {
                        context.effects.retention_deadline = context.now;
                    }
                }
                if needs_page {
                    let page =
                        self.cursors[index].read_page(context, &queue_ends, options.max_bytes);
                    return Ok(FeedReply::Page(page));
                }
            }
        }
        Ok(FeedReply::Results(results))
    }

    fn find_readable_cursor(
        &self,
        primary: &PrimaryHandle,
        name: &str,
        options: ReadOptions,
    ) -> Result<usize, Error> {
        let index =
            self.find_cursor(name).filter(|&index| !self.cursors[index].incarnation.is_deleted);
        let problem = match index {
            Some(index)
                if options.feed_id.is_none_or(|id| id == self.cursors[index].incarnation.id) =>
            {
                return Ok(index);
            }
            Some(_) => {
                "was deleted and created again since cursor was returned; read it without a \
                        cursor, and then scan its tables"
                    .to_owned()
            }
            None => format!("does not exist in partition {}", primary.get_partition()),
        };
        Err(Error::new(
            ErrorCode::InvalidRequest,
            format!("feed {} {problem}", quote_bytes(name.as_bytes())),
        ))
    }

    /// Deletes some changes that every cursor has passed, in the tables of the feed `cursor_index`.
    /// Returns whether none is left.
    fn trim_queues(
        &mut self,
        primary: &mut PrimaryHandle,
        cursor_index: usize,
        limit: StepLimit,
    ) -> bool {
        let mut is_trimmed = true;
        for queue in &mut self.queues {
            if self.cursors[cursor_index].find_point(queue.end.get_queue_id()).is_some() {
                let points = self
                    .cursors
                    .iter()
                    .filter_map(|cursor| cursor.find_point(queue.end.get_queue_id()));
                let oldest = points.fold(queue.end, Ord::min);
                is_trimmed &= queue.delete_up_to(primary, oldest, limit, &mut self.work_bytes);
            }
        }
        is_trimmed
    }

    #[inline]
    fn find_group_queue(&self, group: &[u8]) -> Option<usize> {
        self.find_queue(split_group(group)?.0)
    }

    #[inline]
    fn find_queue(&self, table: &[u8]) -> Option<usize> {
        self.queues.iter().position(|queue| *queue.table == *table)
    }

    fn find_free_queue_id(&self) -> u8 {
        const { assert!(MAX_FEED_COUNT * MAX_FEED_COUNT <= 1 << u8::BITS) };
        let is_free = |&id: &u8| self.queues.iter().all(|queue| queue.end.get_queue_id() != id);
        (0..=u8::MAX).find(is_free).expect("there is an id for each table of each feed")
    }

    fn find_cursor(&self, name: &str) -> Option<usize> {
        self.cursors.iter().position(|cursor| cursor.definition.name == name)
    }
}

/// Returns whether release 0.1.0 has written `cursor` as `value`, and no later release has restored `state`.
/// That release continued a feed after a restore, and its cursors end before the later fields.
fn has_only_old_restores(state: &PartitionState, cursor: &FeedCursor, value: &[u8]) -> bool {
    let mut current_value = Vec::new();
    encode(&mut current_value, cursor);
    value.len() < current_value.len()
        && state.get_store(Space::Metadata).get(to_key(RESTORE_TIME_GROUP)).is_none()
}

/// Iterates over the records of the cursors that were written since the data loss at `data_loss_index`.
pub fn iterate_current_cursors(
    state: &PartitionState,
    data_loss_index: LogIndex,
) -> impl Iterator<Item = stampede_store::Record<'_>> {
    let range = (Bound::Unbounded, Bound::Unbounded);
    let records = state.get_store(Space::Metadata).scan(CURSOR_GROUP, range, false);
    records.filter(move |record| record.version >= data_loss_index)
}

/// Returns the data loss index in the positions of the intent `intent_index`, given the current
/// `data_loss_index`. Copies that a recovery has lost may have delivered its changes, so they keep their era.
#[inline]
pub fn select_data_loss_index(
    state: &PartitionState,
    data_loss_index: LogIndex,
    intent_index: Option<LogIndex>,
) -> LogIndex {
    (intent_index.filter(|&index| index < data_loss_index))
        .and_then(|index| stampede_replication::find_earlier_data_loss_index(state, index))
        .unwrap_or(data_loss_index)
}

/// Returns the position of the first change of the commit with `stamp`, which the entry `index` applies.
#[inline]
pub fn locate_commit(
    data_loss_index: LogIndex,
    stamp: CommitStamp,
    index: LogIndex,
) -> ChangePosition {
    if stamp.timestamp == CommitTimestamp::UNDATED {
        return ChangePosition { index, sequence: 0 };
    }
    ChangePosition::from_commit(data_loss_index, stamp.timestamp, stamp.home)
}

fn create_suspension_error(primary: &PrimaryHandle, name: &str) -> Error {
    let message = format!(
        "feed {name:?} is suspended: a restore or a lossy recovery of partition {} may have lost \
         changes that it had delivered; compare the consumer's data with a scan of the feed's tables, \
         and then resume the feed (stampede feed resume --history-id)",
        primary.get_partition()
    );
    Error::new(ErrorCode::ConditionFailed, message)
}

/// Fails unless `image`, which is to replace `state`, has each feed of `state` with all of its tables.
pub fn check_restored_feeds(state: &PartitionState, image: &PartitionState) -> Result<(), Error> {
    let [own_tables, image_tables] = [state, image].map(|state| {
        let statuses = Feeds::load(state, 0).map(|feeds| feeds.list_statuses());
        Vec::from_iter(statuses.into_iter().flatten().flat_map(FeedStatus::into_tables))
    });
    own_tables.iter().find(|pair| !image_tables.contains(pair)).map_or(Ok(()), |(name, table)| {
        let message = format!(
            "it has the feed {name:?} of table {table:?}, which the backup lacks; delete the feed"
        );
        Err(Error::new(ErrorCode::InvalidRequest, message))
    })
}

/// Returns whether a metadata record of a restored image has the form that this module reads, if it does.
pub fn is_valid_feed_record(key: Key, value: &[u8]) -> bool {
    match key.group {
        CURSOR_GROUP => decode(value).is_ok_and(|cursor: FeedCursor| cursor.is_valid_record(key)),
        DELETION_TOKEN_GROUP => decode::<FencingToken>(value).is_ok(),
        group if group.starts_with(CHANGE_GROUP_PREFIX) => record::is_valid_value(value),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::feed::FeedDefinition;
    use stampede_protocol::mutation::{Mutation, VersionedMutation};

    use super::cursor::Incarnation;
    use super::*;

    #[test]
    fn cursor_of_release_0_1_0_is_suspended_only_by_a_data_loss_of_a_later_release() {
        let definition =
            FeedDefinition { name: "feed".into(), tables: vec!["orders".into()], max_bytes: 1 };
        let mut cursor = Vec::new();
        let points = vec![QueuePoint::from_queue_id(0)];
        encode(&mut cursor, &(definition, points, 0_u64, 0_u64, Incarnation::default()));
        for later_group in [None, Some(RESTORE_TIME_GROUP), Some(DATA_LOSS_GROUP)] {
            let mut state = PartitionState::new(0);
            let mut put_record = |version, group, sort_key, value| {
                let mutation =
                    Mutation { space: Space::Metadata, group, sort_key, value: Some(value) };
                state.apply_record(VersionedMutation { version, mutation })
            };
            put_record(1, CURSOR_GROUP, b"feed", &cursor);
            later_group.inspect(|group| put_record(2, group, &[], &[0]));
            let feeds = Feeds::load(&state, 2).unwrap();
            assert_eq!(feeds.cursors[0].is_suspended, later_group.is_some());
        }
    }
}
