//! The change feeds of one partition.
//!
//! The entry that changes a row of a feed's table also appends the change to a queue in the replicated
//! state. So whatever undoes, copies or saves the row does the same to its change (R1). Each table has
//! one queue, and a feed has a cursor into the queues of its tables. See `journal/change-feed.md`.

mod change;
mod cursor;
mod deletions;
mod item;
mod lifecycle;
mod metrics;
mod queue;
mod retention;
mod settlement;
mod slot;

use std::ops::Bound;

use smallvec::SmallVec;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    CHANGE_GROUP_PREFIX, ChangeKind, FeedRequest, FeedStatus, FencingToken, MAX_FEED_COUNT,
    QueuedChange, ReadOptions,
};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::split_group;
use stampede_protocol::quote_bytes;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_state::{PartitionState, iterate_before_images};
use stampede_store::{Key, Record};

use self::change::ChangeReader;
use self::cursor::{CURSOR_GROUP, FeedCursor};
use self::deletions::DeletionRun;
use self::item::QueuePoint;
pub(crate) use self::item::{ChangeRecord, decode_new_changes};
use self::lifecycle::{DELETION_TOKEN_GROUP, issue_token};
pub use self::metrics::FeedMetrics;
use self::queue::{Queue, StepLimit};
pub(crate) use self::retention::enforce_retention;
pub(crate) use self::settlement::SettledChange;
pub(crate) use self::slot::FeedSlot;
use crate::records::decode_record;

/// The feeds of one primary, which are at least one.
#[derive(Default)]
pub(crate) struct Feeds {
    cursors: SmallVec<[FeedCursor; 1]>,
    /// One for each table of some feed.
    queues: SmallVec<[Queue; 1]>,
    /// A buffer.
    record: ChangeRecord,
    /// The limit of the next step of [`enforce_retention`].
    retention_limit: StepLimit,
    /// The work that the budget of the turn has yet to be charged.
    work_bytes: usize,
}

impl Feeds {
    /// Reads the feeds from `state`, whose last restore or forced recovery is at `recovery_index`. Returns
    /// `None` if there are none.
    pub fn load(state: &PartitionState, recovery_index: LogIndex) -> Option<Box<Self>> {
        let range = (Bound::Unbounded, Bound::Unbounded);
        let records = state.get_store(Space::Metadata).scan(CURSOR_GROUP, range, false);
        let mut feeds: Option<Box<Self>> = None;
        for record in records {
            let mut cursor: FeedCursor = decode_record(record.value);
            cursor.detect_data_loss(record.version, recovery_index);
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

    /// Queues the changes that the open entry has applied to the rows `keys`. An absent row has the change
    /// `removal_kind`. Returns whether a backlog has grown beyond its share.
    #[inline(never)]
    pub fn queue_changes<'a>(
        &mut self,
        primary: &mut PrimaryHandle,
        keys: impl IntoIterator<Item = Key<'a>>,
        removal_kind: ChangeKind,
        transaction_id: Option<TransactionId>,
        partition_count: u16,
    ) -> bool {
        let reader = ChangeReader::new(removal_kind, transaction_id);
        let (entry_index, mut change_count) = (primary.get_next_index(), 0);
        let mut deletions = DeletionRun::default();
        for key in keys {
            let Some(queue_index) = self.find_group_queue(key.group) else { continue };
            let queue = &mut self.queues[queue_index];
            queue.prefetch_end(primary.get_state());
            self.record.prefetch_buffer();
            let change = reader.read_change(primary.get_state(), key);
            let (location, byte_count) =
                (queue.choose_location(&change, entry_index), queue.append_change(&change));
            change_count += 1;
            let mut has_excess = false;
            for cursor in
                self.cursors.iter_mut().filter(|cursor| cursor.find_point(queue).is_some())
            {
                has_excess |= cursor.record_change(byte_count, partition_count);
            }
            if has_excess {
                self.retention_limit.extend_for_change(byte_count);
            }
            if change.row.is_none() {
                let QueuedChange { kind, version, transaction_id, .. } = change;
                if !deletions.can_append(queue.end) {
                    deletions.write_record(primary, &mut self.record);
                }
                let Key { group, sort_key } = key;
                let deletion =
                    QueuedChange { group, sort_key, kind, version, transaction_id, row: None };
                deletions.append_deletion(queue.end, deletion);
                continue;
            }
            self.record.set_change(queue.end, location, &change);
            primary.open_entry().write_mutation(self.record.to_mutation());
            self.record.clear_value();
        }
        deletions.write_record(primary, &mut self.record);
        if change_count > 0 {
            self.move_replaced_rows(primary, change_count);
        }
        self.retention_limit != StepLimit::default()
    }

    /// Returns the new record of the change that refers to the row `replaced`, if one does. It must be
    /// stored with the write that replaces the row.
    pub fn move_row(&self, state: &PartitionState, replaced: Record) -> Option<ChangeRecord> {
        self.queues[self.find_group_queue(replaced.key.group)?].move_row(state, replaced)
    }

    /// Applies [`Self::move_row`] to what the last `change_count` changes of the open entry have replaced.
    fn move_replaced_rows(&self, primary: &mut PrimaryHandle, change_count: usize) {
        let state = primary.get_state();
        let is_change = |image: &VersionedMutation| {
            image.mutation.space == Space::Rows && self.has_group(image.mutation.group)
        };
        let move_row = |VersionedMutation { version, mutation }| {
            let Mutation { group, sort_key, value, .. } = mutation;
            self.move_row(state, Record { key: Key { group, sort_key }, version, value: value? })
        };
        let images = iterate_before_images(state, primary.get_next_index()).filter(is_change);
        for record in Vec::from_iter(images.take(change_count).filter_map(move_row)) {
            primary.open_entry().write_mutation(record.to_mutation());
        }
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
        primary: &mut PrimaryHandle,
        request: FeedRequest,
        partition_count: u16,
        now: Timestamp,
    ) -> Result<Vec<u8>, Error> {
        let mut results = Vec::new();
        match request {
            FeedRequest::IssueToken => encode(&mut results, &issue_token(primary)),
            FeedRequest::Create(definition, options) => {
                encode(&mut results, &self.create_feed(primary, definition, options)?)
            }
            FeedRequest::Delete(name, token) => {
                encode(&mut results, &self.delete_feed(primary, &name, token)?)
            }
            FeedRequest::List => encode(&mut results, &self.list_statuses()),
            FeedRequest::Resume(name) => {
                let index = self.find_readable_cursor(primary, &name, ReadOptions::default())?;
                if std::mem::take(&mut self.cursors[index].is_suspended) {
                    self.cursors[index].log_state(primary);
                }
            }
            FeedRequest::Advance { name, receipt, needs_page, options } => {
                let index = self.find_readable_cursor(primary, &name, options)?;
                let cursor = &mut self.cursors[index];
                if cursor.is_suspended {
                    return Err(create_suspension_error(primary, &name));
                }
                if receipt.is_some() || options.max_bytes != Some(0) {
                    for queue in &self.queues {
                        cursor
                            .find_point(queue)
                            .inspect(|&point| queue.prefetch_changes(primary.get_state(), point));
                    }
                }
                if let Some(receipt) = receipt {
                    cursor.apply_receipt(primary, receipt);
                    cursor.record_receipt(partition_count, now);
                    cursor.log_state(primary);
                }
                if needs_page {
                    results = cursor.read_page(primary, options.max_bytes);
                }
            }
        }
        self.work_bytes += results.len();
        Ok(results)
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
            if self.cursors[cursor_index].find_point(queue).is_some() {
                let points = self.cursors.iter().filter_map(|cursor| cursor.find_point(queue));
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

fn create_suspension_error(primary: &PrimaryHandle, name: &str) -> Error {
    let message = format!(
        "feed {name:?} is suspended: a restore or a lossy recovery of partition {} may have lost \
         changes that it had delivered; compare the consumer's data with a scan of the feed's tables, \
         and then resume the feed (stampede feed resume)",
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

/// Returns whether `mutation` writes or deletes the cursor of a feed.
pub(crate) fn is_cursor_record(mutation: Mutation) -> bool {
    (mutation.space, mutation.group) == (Space::Metadata, CURSOR_GROUP)
}

/// Returns whether a metadata record of a restored image has the form that this module reads, if it does.
pub(crate) fn is_valid_feed_record(key: Key, value: &[u8]) -> bool {
    match key.group {
        CURSOR_GROUP => decode(value).is_ok_and(|cursor: FeedCursor| cursor.is_valid_record(key)),
        DELETION_TOKEN_GROUP => decode::<FencingToken>(value).is_ok(),
        group if group.starts_with(CHANGE_GROUP_PREFIX) => item::is_valid_value(value),
        _ => true,
    }
}
